package hypercube.spark.round

import java.util.LinkedHashMap

import scala.jdk.CollectionConverters._

import hypercube.core.report.{BlockEstimate, BlockReport}
import hypercube.core.round.Placement

/** How far a round has come. It holds nothing of Spark's, so a report can outlive the query. */
final class Progress(round: Int) {
  private val phaseMillis = new LinkedHashMap[String, java.lang.Long]
  private var current = "survey"
  private var sinceNanos = System.nanoTime
  private var planned: Option[BlockEstimate] = None
  private var placement: Option[Placement] = None
  private var remarks = Seq.empty[String]

  def estimate: Option[BlockEstimate] = synchronized(planned.map(_.noting(remarks.asJava)))

  def remark(note: String): Unit = synchronized(remarks :+= note)

  def phase: String = synchronized {
    def reached(step: String) = current == step || phaseMillis.containsKey(step)
    if (reached("join")) "joining" else if (reached("map")) "packing" else "surveying"
  }

  def fraction: Double = synchronized(current) match {
    case "survey" => 0
    case "plan" | "turn" | "map" => 0.3
    case "join" => 0.5 + 0.5 * synchronized(placement).fold(1.0)(_.progress)
    case _ => 1
  }

  def report: Option[BlockReport] = {
    val (estimate, joining, millis) = synchronized((planned, placement, new LinkedHashMap(phaseMillis)))
    estimate.map { block =>
      val none = java.util.List.of[java.lang.Long]()
      joining.fold(new BlockReport(block.workers, round, 0, 0, none, none, millis, java.util.List.of()))(
        _.report(block.workers, round, millis))
    }
  }

  private[round] def enter(phase: String): Unit = synchronized {
    val now = System.nanoTime
    phaseMillis.put(current, (now - sinceNanos) / 1000000)
    current = phase
    sinceNanos = now
  }

  private[round] def fetched(millis: Long): Unit =
    synchronized(phaseMillis.merge("fetch, summed over tasks", millis, (sum, more) => sum + more))

  private[round] def estimated(estimate: BlockEstimate, joining: Option[Placement]): Unit = synchronized {
    planned = Some(estimate)
    placement = joining
  }
}
