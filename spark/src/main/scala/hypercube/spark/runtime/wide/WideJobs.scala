package hypercube.spark.runtime.wide

import java.util.concurrent.atomic.AtomicLong

import scala.util.Try

import hypercube.spark.runtime.DriverRuntime
import org.apache.spark.{SparkContext, SparkException}
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.hypercube.{DividedJob, MapOutputs, SparkJob}
import org.apache.spark.sql.hypercube.{Lineage, ReadsALayout, SchedulerProbes, StoredMapInputRdd}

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

  /** False if the job is not a wide one, and is still to be submitted to Spark. It may first wait for shuffles below it. */
  def launch(job: SparkJob): Boolean = job.divided.filter(_ => job.checkpoints.isEmpty).exists { divided =>
    val isReady = job.isAMapStage || writeShufflesBelow(job, divided)
    // Spark meets any error again, such as one of serialisation, and reports it in its own words.
    !isReady || Try(prepare(job, divided)).toOption.flatten.map(_.start()).isDefined
  }

  /**
   * Adaptive execution submits each shuffle by itself, but not the one inside an `ORDER BY` with a `LIMIT`, which Spark's
   * scheduler would write with tasks. False if one has failed, and the job with it.
   */
  private def writeShufflesBelow(job: SparkJob, divided: DividedJob): Boolean = try {
    for (shuffle <- LanePlacement.shufflesReadBy(divided.rdd) if MapOutputs.canBeGathered(shuffle)) {
      if (Try(place(job, shuffle.rdd, shuffle.rdd.partitions.indices, isAMapStage = true)).toOption.exists(_.nonEmpty))
        MapOutputs.write(shuffle)
    }
    true
  } catch {
    case interrupted: InterruptedException =>
      divided.fail(new SparkException("The job's thread was interrupted", interrupted))
      throw interrupted
    case failure: Exception =>
      divided.fail(failure)
      false
  }

  /** The executor of each result that lanes are to compute. Empty if Spark is to have them all. */
  private def place(
      job: SparkJob,
      rdd: RDD[_],
      partitions: IndexedSeq[Int],
      isAMapStage: Boolean): Seq[(String, Int)] = {
    // Nothing reads a shuffle before it has all its outputs, and its checksums tell if one is replaced after that.
    val mayChange = job.shuffles.filterNot(job.writesWithChecksums).exists(MapOutputs.mayChange)
    val finishedShuffles = job.shuffles.filter(!mayChange && MapOutputs.areComplete(_)).map(_.shuffleId)
    val placement = new LanePlacement(runtime.executorMemory.keySet, finishedShuffles.toSet)
    val placed = partitions.indices.flatMap(result => placement.executorOf(rdd, partitions(result)).map(_ -> result))
    // A grid's tasks know each other by their stage, so a map stage leaves Spark only constants, such as a ROLLUP's empty total.
    def leftToSpark = partitions.indices.diff(placed.map(_._2)).map(partitions)
    val isPossible = !isAMapStage || !mayChange && leftToSpark.forall(Lineage.isFromTheDriver(rdd, _))
    if (isPossible && placed.size >= WideJobs.FewestPartitions) placed else Nil
  }

  private def prepare(job: SparkJob, divided: DividedJob): Option[WideJob] = {
    val rdd: RDD[_] = divided.rdd
    val partitions: IndexedSeq[Int] = divided.partitions
    val placed = place(job, rdd, partitions, job.isAMapStage)
    Option.when(placed.nonEmpty) {
      job.rdds.collect { case input: StoredMapInputRdd => input }.foreach(_.beginOutsideAStage())
      val work = LaneWork.write(LaneWork(rdd, divided.function))
      val firstId = takeTaskIds(divided, partitions.size)
      val byExecutor = placed.groupMap(_._1) { case (_, result) =>
        LaneAssignment(result, firstId + result, rdd.partitions(partitions(result)))
      }
      val allowedBytes = if (job.isAMapStage) Long.MaxValue else job.properties.getProperty(WideJobs.Property).toLong
      val resultBytes = runtime.mostResultBytes.min(allowedBytes)
      val id = runtime.scheduler.newShuffleId()
      val spec = WideJobSpec(id, work, rdd.getNumPartitions, divided.properties, resultBytes / placed.size)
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
  def allowingUpTo[T](context: SparkContext, resultBytes: Long)(submit: => T): T =
    withProperty(context, Property, resultBytes.toString)(submit)

  /** @param isSingleUse whether its query's plans are discarded afterwards. Other queries' shuffles are left to Spark */
  private[runtime] def isAllowed(job: SparkJob, isSingleUse: Boolean): Boolean =
    (job.properties.containsKey(Property) || job.isAMapStage && isSingleUse) && ReadsALayout.anyOf(job.rdds)

  private def withProperty[T](context: SparkContext, name: String, value: String)(submit: => T): T = {
    val outer = context.getLocalProperty(name)
    context.setLocalProperty(name, value)
    try submit
    finally context.setLocalProperty(name, outer)
  }
}
