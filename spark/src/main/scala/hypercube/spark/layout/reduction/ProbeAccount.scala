package hypercube.spark.layout.reduction

import java.util.concurrent.atomic.AtomicReference

import scala.jdk.CollectionConverters._

import hypercube.core.report.{JoinEstimate, JoinReport, QueryEstimate}
import hypercube.spark.ledger.{FetchReason, JoinProgress, QueryListener, RowLedger, Work}
import hypercube.spark.logical.MultiJoin

/**
 * The estimate and the count of a block that runs as probes, which has no operator of its own to keep them.
 *
 * The block is charged once, on the driver, for the rows that its largest input looks up. Its copies and exchanges, and
 * shards that a task reads on another executor, are granted as they move. They borrow from the block's budget.
 */
private[spark] final class ProbeAccount private (
    val progress: JoinProgress,
    lookedUpRows: Long,
    events: java.util.List[JoinReport.Event]) {
  private val uncharged: AtomicReference[Option[RowLedger]] = new AtomicReference(None)

  /** Adds the block to the query's estimate, and tells that again if it has been told. */
  def reportTo(listener: QueryListener): Unit = {
    val ledger = listener.ledger
    ledger.open(progress, progress.estimate.get.rows, keptRows = lookedUpRows, isEnforced = false)
    progress.countedBy(() => JoinProgress.Counts(ledger.rowsOf(progress), events = events.asScala.toSeq))
    uncharged.set(Some(ledger))
    listener.follow(progress)
    if (listener.hasEstimate) listener.announce()
  }

  /** The block's tasks are about to run. */
  def begin(): Unit = {
    uncharged.getAndSet(None).foreach(_.grant(Work.Block(progress, reader = 0), Nil, lookedUpRows, FetchReason.Planned))
    progress.enter("join")
  }
}

private[spark] object ProbeAccount {
  private val Note: String =
    "There is no grid: the largest input probes the others. The rows that are copied or exchanged for that count as other rows."

  /**
   * @param likelyRows by atom
   * @param otherRows the most that the block's copies, exchanges and repeated reads can move, unless the query's bound has them
   */
  def apply(
      block: MultiJoin,
      executors: Int,
      likelyRows: Seq[Long],
      lookedUpRows: Long,
      otherRows: Option[Double],
      events: java.util.List[JoinReport.Event]): ProbeAccount = {
    val atoms = block.query.atoms.asScala.zip(likelyRows).map { case (atom, rows) =>
      new JoinEstimate.AtomEstimate(atom.name, java.util.List.of(), rows, 0)
    }
    val rows = QueryEstimate.capped(lookedUpRows + otherRows.getOrElse(0.0))
    val (shares, notes) = (java.util.Map.of[String, Integer](), java.util.List.of(Note))
    val progress = new JoinProgress(block.round)
    progress.estimated(new JoinEstimate(executors, executors, shares, atoms.asJava, rows, 0, 0, 0, 0, notes), None)
    progress.runsAsProbes(lookedUpRows)
    new ProbeAccount(progress, lookedUpRows, events)
  }
}
