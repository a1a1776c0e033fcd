package hypercube.spark.runtime.wide

import java.util.concurrent.atomic.AtomicLong

import scala.util.Try

import hypercube.spark.runtime.DriverRuntime
import org.apache.spark.SparkContext
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.hypercube.{DividedJob, SparkJob}
import org.apache.spark.sql.hypercube.SchedulerProbes

/**
 * Launches the jobs over a layout without Spark's scheduler, whose one thread cannot start tasks for thousands of cores.
 * Each executor gets one message, and computes its own partitions in [[Lanes]]. See journal/decisions/wide-jobs.md.
 */
private[spark] final class WideJobs(runtime: DriverRuntime) {
  private val finished: AtomicLong = new AtomicLong
  private var launched: Long = 0

  /** The partitions whose results lanes have given. */
  def finishedLanes: Long = finished.get

  /** Lanes take their ids from the counter of Spark's tasks, and are left out here. */
  def sparkTasks: Long = synchronized(SchedulerProbes.tasksLaunchedBy(runtime.context) - launched)

  /** False if the job is not a wide one, and is still to be submitted to Spark. */
  def launch(job: SparkJob): Boolean = job.divided.filter(_ => job.checkpoints.isEmpty).exists { divided =>
    // Spark meets any error again, such as one of serialisation, and reports it in its own words.
    Try(prepare(job, divided)).toOption.flatten.map(_.start()).isDefined
  }

  private def prepare(job: SparkJob, divided: DividedJob): Option[WideJob] = {
    val rdd: RDD[_] = divided.rdd
    val partitions: IndexedSeq[Int] = divided.partitions
    val placement = new LanePlacement(runtime.executorMemory.keySet)
    val placed = partitions.indices.flatMap(result => placement.executorOf(rdd, partitions(result)).map(_ -> result))
    Option.when(placed.size >= WideJobs.FewestPartitions) {
      val work = LaneWork.write(LaneWork(rdd, divided.function))
      val shipped = placed.map { case (_, result) =>
        result -> LaneWork.write(rdd.partitions(partitions(result)))
      }.toMap
      val firstId = takeTaskIds(divided, partitions.size)
      val byExecutor = placed.groupMap(_._1) { case (_, result) =>
        LaneAssignment(result, firstId + result, partitions(result), shipped(result))
      }
      val resultBytes = runtime.mostResultBytes.min(job.properties.getProperty(WideJobs.Property).toLong)
      val id = runtime.scheduler.newShuffleId()
      val spec = WideJobSpec(id, work, rdd.getNumPartitions, job.properties, resultBytes / placed.size)
      new WideJob(runtime, job, divided, spec, byExecutor, finished)
    }
  }

  private[wide] def takeTaskIds(job: DividedJob, count: Int): Long = synchronized {
    launched += count
    job.takeTaskIds(count)
  }
}

object WideJobs {
  private val Property: String = "hypercube.mayRunInLanes"

  /** A job with fewer costs Spark's scheduler next to nothing. */
  private val FewestPartitions: Int = 3

  /**
   * Lets the job that this thread submits in `submit` run in lanes. Its function must be ours, must need no stage of
   * Spark's, as a commit of files does, and must bear being run twice for a partition.
   */
  def allowing[T](context: SparkContext)(submit: => T): T = allowingUpTo(context, Long.MaxValue)(submit)

  /** The same, where lanes may send the driver only so many bytes of results in all. */
  def allowingUpTo[T](context: SparkContext, resultBytes: Long)(submit: => T): T = {
    val outer = context.getLocalProperty(Property)
    context.setLocalProperty(Property, resultBytes.toString)
    try submit
    finally context.setLocalProperty(Property, outer)
  }

  private[runtime] def isAllowed(job: SparkJob): Boolean = job.properties.containsKey(Property)
}
