package hypercube.spark.driver

import java.util.concurrent.CopyOnWriteArrayList

import scala.jdk.CollectionConverters._

import hypercube.core.report.{ExecutionState, ExecutionTimeline}

/** A figure of a reduction or a join that the driver knows, under its name in Spark's SQL tab. */
private[spark] sealed abstract class ExecutionFigure(val name: String)

private[spark] object ExecutionFigure {
  final case class Count(override val name: String) extends ExecutionFigure(name)

  final case class Millis(override val name: String) extends ExecutionFigure(name)

  val SurvivingRows: ExecutionFigure = Count("surviving rows")
  val Passes: ExecutionFigure = Count("semi-join passes")
  val FilterBytes: ExecutionFigure = Count("semi-join filter bytes")
  val SurveyPasses: ExecutionFigure = Count("survey passes")
  val SurveyBytes: ExecutionFigure = Count("survey bytes")
  val Cells: ExecutionFigure = Count("cells")
  val EstimatedRows: ExecutionFigure = Count("estimated rows")
  val ShuffledRows: ExecutionFigure = Count("shuffled rows")
  val ShuffledBytes: ExecutionFigure = Count("shuffled bytes")

  /** Joining is not among them. It lasts as long as Spark reads the rows, so the tasks time it themselves. */
  val TimeIn: Map[ExecutionState, ExecutionFigure] = Map(
    ExecutionState.AWAITING_LAYOUT -> Millis("time awaiting the layout"),
    ExecutionState.REDUCING -> Millis("time reducing"),
    ExecutionState.SURVEYING -> Millis("time surveying"),
    ExecutionState.PLANNING -> Millis("time planning"),
    ExecutionState.AWAITING_TURN -> Millis("time awaiting a turn"),
    ExecutionState.PACKING -> Millis("time packing")
  )

  val OfReduction: Seq[ExecutionFigure] =
    Seq(ExecutionState.AWAITING_LAYOUT, ExecutionState.REDUCING).map(TimeIn) ++ Seq(SurvivingRows, Passes, FilterBytes)

  val OfBroadcast: Seq[ExecutionFigure] =
    Seq(TimeIn(ExecutionState.SURVEYING), EstimatedRows, ShuffledRows, ShuffledBytes)

  val OfJoin: Seq[ExecutionFigure] = OfBroadcast ++ Seq(SurveyPasses, SurveyBytes, Cells) ++
    Seq(ExecutionState.PLANNING, ExecutionState.AWAITING_TURN, ExecutionState.PACKING).map(TimeIn)
}

/** The state and the figures of a reduction or a join. Any thread may read them. */
private[spark] abstract class ExecutionProgress(first: ExecutionState) {
  protected val timeline = new ExecutionTimeline(first, () => System.nanoTime)
  private val observers = new CopyOnWriteArrayList[Runnable]

  def state: ExecutionState = timeline.state

  def enter(next: ExecutionState): Unit = {
    timeline.enter(next)
    changed()
  }

  def figures: Map[ExecutionFigure, Long] = counts ++ timeline.millisSpent.asScala.flatMap { case (left, millis) =>
    ExecutionFigure.TimeIn.get(left).map(_ -> millis.toLong)
  }

  /** Runs the observer now, and whenever the figures have changed. */
  def observe(observer: Runnable): Unit = {
    observers.add(observer)
    observer.run()
  }

  /** The caller must hold no lock. */
  def changed(): Unit = observers.forEach(_.run())

  protected def counts: Map[ExecutionFigure, Long]
}
