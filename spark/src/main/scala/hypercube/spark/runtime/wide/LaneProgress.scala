package hypercube.spark.runtime.wide

import java.util.concurrent.ConcurrentHashMap
import java.util.concurrent.atomic.AtomicInteger

import scala.jdk.CollectionConverters._

/**
 * A wide job as the driver last heard of it. Spark's listeners hear nothing of lanes.
 *
 * @param id is no other wide job's
 * @param group Spark's job group, or nothing
 * @param partitions those that it has given to lanes
 */
final case class WideJobStatus(
    id: Int,
    group: String,
    beganMillis: Long,
    partitions: Int,
    runningLanes: Int,
    finishedLanes: Int,
    hasEnded: Boolean)

/** Follows the wide jobs that run, and remembers the latest of the others. Any thread may call it. */
final class LaneProgress {
  private val tallies: ConcurrentHashMap[Int, LaneProgress.Tally] = new ConcurrentHashMap

  def jobs: java.util.List[WideJobStatus] = tallies.values.asScala.map(_.status).toSeq.asJava

  /** @param counts each executor's, by job */
  private[runtime] def measured(counts: Seq[Map[Int, LaneCount]]): Unit = {
    val byJob = counts.flatten.groupMapReduce(_._1)(_._2)(_ + _)
    tallies.forEach((id, tally) => tally.measured(byJob.getOrElse(id, LaneCount(0, 0))))
  }

  private[wide] def begin(spec: WideJobSpec, partitions: Int): LaneProgress.Tally = {
    if (tallies.size > LaneProgress.MostJobs) {
      val ended = jobs.asScala.filter(_.hasEnded).map(_.id).sorted
      ended.dropRight(LaneProgress.MostJobs / 2).foreach(tallies.remove)
    }
    val group = spec.properties.getProperty(LaneProgress.GroupProperty, "")
    val tally = new LaneProgress.Tally(WideJobStatus(spec.id, group, System.currentTimeMillis, partitions, 0, 0, false))
    tallies.put(spec.id, tally)
    tally
  }
}

private[wide] object LaneProgress {
  private val MostJobs: Int = 2000
  private val GroupProperty: String = "spark.jobGroup.id"

  final class Tally(atFirst: WideJobStatus) {
    private val accepted, finished: AtomicInteger = new AtomicInteger
    @volatile private var running: Int = 0
    @volatile private var hasEnded: Boolean = false

    def accept(): Unit = finished.accumulateAndGet(accepted.incrementAndGet(), _ max _)

    def end(): Unit = hasEnded = true

    /** An executor counts its finished lanes only until it has answered. */
    def measured(count: LaneCount): Unit = {
      running = count.running
      finished.accumulateAndGet((accepted.get + count.finished).min(atFirst.partitions), _ max _)
    }

    def status: WideJobStatus = atFirst.copy(runningLanes = running, finishedLanes = finished.get, hasEnded = hasEnded)
  }
}
