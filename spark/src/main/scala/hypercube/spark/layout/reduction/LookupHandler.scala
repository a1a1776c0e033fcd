package hypercube.spark.layout.reduction

import hypercube.spark.ledger.GatheringHandler
import org.apache.spark.sql.hypercube.SparkSchedulerState

/**
 * On a cluster, places the fetches of a scan that one task gathers outside any cell, as it does the right side of an outer
 * join. The query's ledger grants them.
 */
private[spark] final class LookupHandler(survivors: SurvivorService, scheduler: SparkSchedulerState)
    extends GatheringHandler(mayBeLost = true, scheduler) {

  override protected def charge(reader: Long, input: Int, rows: Long): Boolean = survivors.grantLookup(input, rows)

  override def drop(): Set[String] = {
    forgetReaders()
    super.drop()
  }
}
