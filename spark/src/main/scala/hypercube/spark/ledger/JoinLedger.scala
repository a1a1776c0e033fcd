package hypercube.spark.ledger

import hypercube.core.report.JoinReport
import hypercube.core.schedule.JoinStageScheduler

/** Counts the rows of a join as they move. */
private[spark] trait JoinLedger {

  /** From 0 to 1. */
  def progress: Double

  /** Gives up to so many rows of its retry budget to the query's other fetches, and returns how many. */
  def lend(rows: Long): Long = 0

  def report(workers: Int, round: Int, phaseMillis: java.util.Map[String, java.lang.Long]): JoinReport
}

private[spark] object JoinLedger {
  def of(scheduler: JoinStageScheduler): JoinLedger = new JoinLedger {
    override def progress: Double = scheduler.progress

    override def lend(rows: Long): Long = scheduler.lend(rows)

    override def report(workers: Int, round: Int, phaseMillis: java.util.Map[String, java.lang.Long]): JoinReport =
      scheduler.report(workers, round, phaseMillis)
  }
}
