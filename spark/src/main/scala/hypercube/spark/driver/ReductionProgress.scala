package hypercube.spark.driver

import java.util.Optional
import java.util.concurrent.atomic.AtomicReference

import scala.jdk.OptionConverters._

import hypercube.core.report.{ExecutionState, LayoutEstimate, ReductionFigures, ReductionReport, ScanEstimate}

/**
 * How far one reduction has come, and what it has told in advance. One thread writes it, and any may read it.
 *
 * A reduction that is repeated after a loss is the same reduction, so its figures replace the earlier ones.
 */
private[spark] final class ReductionProgress extends ExecutionProgress(ExecutionState.PREPARING) {
  @volatile private var told = ReductionReport.NONE
  @volatile private var survivors = Seq.empty[ScanEstimate]
  private val untold = new AtomicReference[JoinProgress => Unit](_ => ())

  /** None before the query waits for a layout or is reduced, and afterwards. */
  def phase: Option[String] =
    Some(state).filter(Set(ExecutionState.AWAITING_LAYOUT, ExecutionState.REDUCING)).map(_.phase)

  def report: ReductionReport = told

  /** None unless the query reads the survivors. */
  def scans: Seq[ScanEstimate] = survivors

  /** @param layout None while it is still being chosen */
  def awaitingLayout(layout: Option[LayoutEstimate]): Unit = {
    layout.foreach(cost => told = new ReductionReport(Optional.of(cost), told.ceilings, told.measured))
    enter(ExecutionState.AWAITING_LAYOUT)
  }

  def reducing(ceilings: ReductionFigures): Unit = {
    told = new ReductionReport(told.layout, Optional.of(ceilings), told.measured)
    enter(ExecutionState.REDUCING)
  }

  def measured(figures: ReductionFigures): Unit =
    told = new ReductionReport(told.layout, told.ceilings, Optional.of(figures))

  def left(scans: Seq[ScanEstimate]): Unit = survivors = scans

  /** What the first of the query's blocks is to report of it. */
  def reduced(filterBytes: Long, passes: Int, millis: Long, notes: Seq[String]): Unit =
    untold.set(_.reduced(ReductionCost(filterBytes, passes, millis), notes))

  def declined(reason: String): Unit =
    untold.set(_.addNote(s"The join reads its tables unreduced: $reason."))

  def handOver(round: JoinProgress): Unit = untold.getAndSet(_ => ())(round)

  override protected def counts: Map[ExecutionFigure, Long] = told.measured.toScala.toSeq.flatMap { own =>
    Seq(
      ExecutionFigure.SurvivingRows -> own.rows,
      ExecutionFigure.Passes -> own.passes.toLong,
      ExecutionFigure.FilterBytes -> own.filterBytes)
  }.toMap
}
