package hypercube.spark.ledger

import java.util.Optional
import java.util.concurrent.atomic.AtomicReference

import hypercube.core.report.{ReductionFigures, ReductionReport, ScanEstimate}

/**
 * How far one reduction has come, and what it has told in advance. One thread writes it, and any may read it.
 *
 * A reduction that is repeated after a loss is the same reduction, so its figures replace the earlier ones.
 */
final class ReductionProgress {
  @volatile private var current: Option[String] = None
  @volatile private var told = ReductionReport.NONE
  @volatile private var survivors = Seq.empty[ScanEstimate]
  private val untold = new AtomicReference[JoinProgress => Unit](_ => ())

  /** None before the query waits for a layout or is reduced, and afterwards. */
  def phase: Option[String] = current

  def report: ReductionReport = told

  /** None unless the query reads the survivors. */
  def scans: Seq[ScanEstimate] = survivors

  private[spark] def awaitingLayout(): Unit = current = Some("awaiting layout")

  private[spark] def reducing(ceilings: ReductionFigures): Unit = {
    told = new ReductionReport(told.layout, Optional.of(ceilings), told.measured)
    current = Some("reducing")
  }

  private[spark] def measured(figures: ReductionFigures): Unit =
    told = new ReductionReport(told.layout, told.ceilings, Optional.of(figures))

  private[spark] def left(scans: Seq[ScanEstimate]): Unit = survivors = scans

  /** What the first of the query's blocks is to report of it. */
  private[spark] def reduced(filterBytes: Long, passes: Int, millis: Long, notes: Seq[String]): Unit =
    untold.set(_.reduced(filterBytes, passes, millis, notes))

  private[spark] def declined(reason: String): Unit =
    untold.set(_.addNote(s"The join reads its tables unreduced: $reason."))

  private[spark] def handOver(round: JoinProgress): Unit = untold.getAndSet(_ => ())(round)

  private[spark] def end(): Unit = current = None
}
