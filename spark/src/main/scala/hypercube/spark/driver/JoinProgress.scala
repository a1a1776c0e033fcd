package hypercube.spark.driver

import java.util.LinkedHashMap

import scala.concurrent.duration._
import scala.jdk.CollectionConverters._

import hypercube.core.report.{ExecutionState, JoinEstimate, JoinReport}

/** The state, estimate and timings of one join. It holds no plan and no RDD, so a report can outlive the query. */
private[spark] final class JoinProgress(round: Int) extends ExecutionProgress(ExecutionState.SURVEYING) {
  private var planned: Option[JoinEstimate] = None
  private var ledger: Option[JoinLedger] = None
  private var reduction: Option[ReductionCost] = None
  private var fetchMillis: Option[Long] = None
  private var nextUpdate = Deadline.now
  private var remoteFraction = 0.0
  private var notes = Seq.empty[String]

  def estimate: Option[JoinEstimate] = synchronized {
    planned.map(_.after(reduction.fold(0L)(_.filterBytes), reduction.fold(0)(_.passes), notes.asJava))
  }

  /** The tiles that went from one executor to another, if cells lie as evenly as their mappers. */
  def networkBytes: Long = (report.fold(0L)(_.bytes) * synchronized(remoteFraction)).toLong

  def addNote(note: String): Unit = synchronized(notes :+= note)

  def phase: String = timeline.lastActive.phase

  def fraction: Double = state match {
    case ExecutionState.SURVEYING => 0
    case ExecutionState.JOINING => 0.5 + 0.5 * synchronized(ledger).fold(1.0)(_.progress)
    case ExecutionState.DONE => 1
    case _ => 0.3
  }

  def report: Option[JoinReport] = {
    val (estimate, counted, millis) = synchronized((planned, ledger, millisSoFar))
    estimate.map { block =>
      val none = java.util.List.of[java.lang.Long]()
      counted.fold(new JoinReport(block.workers, round, 0, 0, none, none, millis, java.util.List.of()))(
        _.report(block.workers, round, millis))
    }
  }

  /** Has the join report a reduction that came before it. */
  def reduced(cost: ReductionCost, remarks: Seq[String]): Unit = synchronized {
    reduction = Some(reduction.fold(cost)(_.plus(cost)))
    notes ++= remarks
  }

  def estimated(estimate: JoinEstimate, counted: Option[JoinLedger]): Unit = {
    synchronized {
      planned = Some(estimate)
      ledger = counted
    }
    enter(ExecutionState.ESTIMATED)
  }

  override protected def counts: Map[ExecutionFigure, Long] = {
    val told = synchronized(planned).toSeq.flatMap { own =>
      Seq(
        ExecutionFigure.SurveyPasses -> own.surveyPasses.toLong,
        ExecutionFigure.SurveyBytes -> own.surveyBytes,
        ExecutionFigure.Cells -> own.cells.toLong,
        ExecutionFigure.EstimatedRows -> own.rows
      )
    }
    val moved =
      report.toSeq.flatMap(own =>
        Seq(ExecutionFigure.ShuffledRows -> own.rows, ExecutionFigure.ShuffledBytes -> own.bytes))
    (told ++ moved).toMap
  }

  private[driver] def spreadOver(executors: Int): Unit = synchronized { remoteFraction = 1 - 1.0 / executors }

  private[driver] def sendsEveryRow(): Unit = synchronized { remoteFraction = 1 }

  /** A grid's tasks claim thousands of slices, so its observers hear of them only now and then until it is done. */
  private[driver] def fetched(millis: Long): Unit = {
    val isDue = synchronized {
      fetchMillis = Some(fetchMillis.getOrElse(0L) + millis)
      val isDue = nextUpdate.isOverdue()
      if (isDue) nextUpdate = JoinProgress.UpdateInterval.fromNow
      isDue
    }
    if (isDue || state == ExecutionState.DONE) changed()
  }

  /** A single cell's join lasts as long as its query, whose report is published before either has ended. */
  private def millisSoFar: LinkedHashMap[String, java.lang.Long] = {
    val millis = new LinkedHashMap[String, java.lang.Long]
    reduction.foreach(cost => millis.put(ExecutionState.REDUCING.key, cost.millis))
    val joining = Option.when(state == ExecutionState.JOINING)(timeline.millisInPresentState)
    timeline.millisSpent.forEach((left, spent) => millis.put(left.key, spent))
    joining.foreach(millis.putIfAbsent(ExecutionState.JOINING.key, _))
    fetchMillis.foreach(millis.put("fetch, summed over tasks", _))
    millis
  }
}

private object JoinProgress {
  private val UpdateInterval = 1.second
}

/** What a reduction has cost, as the first of its query's joins reports it. */
private[spark] final case class ReductionCost(filterBytes: Long, passes: Int, millis: Long) {
  def plus(other: ReductionCost): ReductionCost =
    ReductionCost(filterBytes + other.filterBytes, passes + other.passes, millis + other.millis)
}
