package hypercube.spark.ledger

import hypercube.spark.layout.reduction.SurvivorService
import org.apache.spark.sql.hypercube.SparkSchedulerState

/**
 * On a cluster, grants the fetches of a scan that one task gathers outside any cell, as it does the right side of an outer
 * join. They are among the query's other rows.
 */
private[spark] final class LookupLedger(survivors: SurvivorService, scheduler: SparkSchedulerState)
    extends GatheringLedger(mayBeLost = true, scheduler) {

  override protected def charge(reader: Long, rows: Long, isRepeated: Boolean): Boolean =
    survivors.grant(rows, if (isRepeated) FetchReason.Recovery else FetchReason.Planned)

  override def drop(): Set[String] = {
    forgetReaders()
    super.drop()
  }
}
