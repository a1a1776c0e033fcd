package hypercube.spark.driver

import java.util.LinkedHashMap

import scala.jdk.CollectionConverters._

import hypercube.core.report.{JoinEstimate, JoinReport}
import hypercube.core.schedule.JoinStageScheduler

/** The phase, estimate and timings of one join. It holds no object of Spark's, so a report can outlive the query. */
final class JoinProgress(round: Int) {
  private val phaseMillis = new LinkedHashMap[String, java.lang.Long]
  private var current = "survey"
  private var sinceNanos = System.nanoTime
  private var planned: Option[JoinEstimate] = None
  private var joinScheduler: Option[JoinStageScheduler] = None
  private var notes = Seq.empty[String]

  def estimate: Option[JoinEstimate] = synchronized(planned.map(_.noting(notes.asJava)))

  def addNote(note: String): Unit = synchronized(notes :+= note)

  def phase: String = synchronized {
    def reached(step: String) = current == step || phaseMillis.containsKey(step)
    if (reached("join")) "joining" else if (reached("map")) "packing" else "surveying"
  }

  def fraction: Double = synchronized(current) match {
    case "survey" => 0
    case "plan" | "turn" | "map" => 0.3
    case "join" => 0.5 + 0.5 * synchronized(joinScheduler).fold(1.0)(_.progress)
    case _ => 1
  }

  def report: Option[JoinReport] = {
    val (estimate, scheduler, millis) = synchronized((planned, joinScheduler, new LinkedHashMap(phaseMillis)))
    estimate.map { block =>
      val none = java.util.List.of[java.lang.Long]()
      scheduler.fold(new JoinReport(block.workers, round, 0, 0, none, none, millis, java.util.List.of()))(
        _.report(block.workers, round, millis))
    }
  }

  private[driver] def enter(phase: String): Unit = synchronized {
    val now = System.nanoTime
    phaseMillis.put(current, (now - sinceNanos) / 1000000)
    current = phase
    sinceNanos = now
  }

  private[driver] def fetched(millis: Long): Unit =
    synchronized(phaseMillis.merge("fetch, summed over tasks", millis, (sum, more) => sum + more))

  private[driver] def estimated(estimate: JoinEstimate, scheduler: Option[JoinStageScheduler]): Unit = synchronized {
    planned = Some(estimate)
    joinScheduler = scheduler
  }
}
