package hypercube.spark.ledger

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.report.{JoinEstimate, JoinReport}
import hypercube.spark.layout.reduction.SurvivorService
import org.apache.spark.sql.hypercube.SparkSchedulerState

/** Charges each fetch of a single cell's rows as it is granted, and refuses one that would pass 1.5 times the estimate. */
private[spark] final class SingleCellLedger(
    estimate: JoinEstimate,
    survivors: SurvivorService,
    mayBeLost: Boolean,
    scheduler: SparkSchedulerState)
    extends GatheringHandler(mayBeLost, scheduler)
    with JoinLedger {
  private val chargedRows = mutable.Map.empty[Long, Long].withDefaultValue(0L)
  private var lent = 0L
  private var shuffledBytes = 0L

  override protected def charge(reader: Long, input: Int, rows: Long): Boolean = {
    val isAffordable = !mayBeLost || chargedRows(reader) + rows <= limit
    if (isAffordable) chargedRows(reader) += rows
    isAffordable
  }

  override protected def fetched(bytes: Long): Unit = shuffledBytes += bytes

  override def lend(rows: Long): Long = synchronized {
    val spared = rows.min(limit - chargedRows.values.sum.max(estimate.workerRowsMax)).max(0)
    lent += spared
    spared
  }

  /** The query that has borrowed is over. Until then it may run the cell again, for a stage that it has lost. */
  def forgetLoans(): Unit = synchronized { lent = 0 }

  override def progress: Double = 0

  override def report(workers: Int, round: Int, phaseMillis: java.util.Map[String, java.lang.Long]): JoinReport = {
    val (rows, bytes) = synchronized((chargedRows.values.sum, shuffledBytes))
    val cellRows = java.util.List.of[java.lang.Long](estimate.workerRowsMax)
    val cellMillis = java.util.List.of(phaseMillis.getOrDefault("join", 0L))
    new JoinReport(workers, round, rows, bytes, cellRows, cellMillis, phaseMillis, survivors.events.asJava)
  }

  private def limit: Long = (1.5 * estimate.rows).toLong - lent
}
