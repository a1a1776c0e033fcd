package org.apache.spark.sql.hypercube

import java.util.Properties
import java.util.concurrent.CopyOnWriteArraySet
import java.util.concurrent.atomic.AtomicLong

import org.apache.spark.{ExceptionFailure, MapOutputTrackerWorker, SparkContext, SparkEnv, TaskContext, TaskContextImpl}
import org.apache.spark.api.plugin.ExecutorPlugin
import org.apache.spark.memory.{MemoryMode, TaskMemoryManager}
import org.apache.spark.network.util.JavaUtils
import org.apache.spark.rdd.InputFileBlockHolder
import org.apache.spark.util.AccumulatorV2

/**
 * Lets one of our threads compute a partition as a task would, although Spark's scheduler has launched none.
 *
 * @param id is no other task's. Memory, locks on blocks and the names of files go by it
 * @param partitions how many the RDD has
 */
final class LaneTask(val id: Long, partition: Int, partitions: Int, properties: Properties) {
  private val env: SparkEnv = SparkEnv.get
  private val memory: TaskMemoryManager = new TaskMemoryManager(env.memoryManager, id)
  private val context: TaskContextImpl =
    new TaskContextImpl(LaneTask.NoStage, 0, partition, id, 0, partitions, memory, properties, env.metricsSystem)
  private var thread: Option[Thread] = None

  /** Runs `work` on this thread, and frees what it has left behind. The plugins hear of it as of a task. */
  def run[T](plugins: Iterable[ExecutorPlugin])(work: TaskContext => T): T = {
    (env.mapOutputTracker, Option(properties.getProperty(LaneTask.EpochProperty))) match {
      case (tracker: MapOutputTrackerWorker, Some(epoch)) => tracker.updateEpoch(epoch.toLong)
      case _ =>
    }
    env.blockManager.registerTask(id)
    InputFileBlockHolder.initialize()
    TaskContext.setTaskContext(context)
    synchronized { thread = Some(Thread.currentThread) }
    try {
      plugins.foreach(_.onTaskStart())
      val result = withListeners(work)
      plugins.foreach(_.onTaskSucceeded())
      result
    } catch {
      case failure: Throwable =>
        plugins.foreach(_.onTaskFailed(new ExceptionFailure(failure, Nil)))
        throw failure
    } finally release()
  }

  /** Any thread may call this, also before [[run]]. */
  def kill(reason: String): Unit = synchronized {
    context.markInterrupted(reason)
    if (properties.getProperty(SparkContext.SPARK_JOB_INTERRUPT_ON_CANCEL) == "true") thread.foreach(_.interrupt())
  }

  /** What it has read from Spark's shuffles, whether or not it has failed. */
  def fetchedRows: Long = {
    context.taskMetrics.mergeShuffleReadMetrics()
    context.taskMetrics.shuffleReadMetrics.recordsRead
  }

  /** The value as Spark would send it to the driver, with what the task has added to accumulators. */
  def outcome(value: Any): LaneTask.Outcome = LaneTask.Outcome(
    JavaUtils.bufferToArray(env.serializer.newInstance().serialize(value)),
    context.taskMetrics.withExternalAccums(_.filterNot(_.isZero).toVector))

  private def withListeners[T](work: TaskContext => T): T = {
    val result =
      try {
        context.killTaskIfInterrupted()
        work(context)
      } catch {
        case failure: Throwable =>
          try {
            try context.markTaskFailed(failure)
            finally context.markTaskCompleted(Some(failure))
          } catch { case other: Throwable => if (other ne failure) failure.addSuppressed(other) }
          throw failure
      }
    context.markTaskCompleted(None)
    // An iterator may end early for a task that is killed, so its result must not count.
    context.killTaskIfInterrupted()
    context.fetchFailed.foreach(swallowed => throw swallowed)
    result
  }

  private def release(): Unit = try {
    synchronized {
      thread = None
      if (context.isInterrupted()) Thread.interrupted()
    }
    MemoryMode.values.foreach(env.blockManager.memoryStore.releaseUnrollMemoryForThisTask(_))
    env.blockManager.releaseAllLocksForTask(id)
    memory.cleanUpAllAllocatedMemory()
    env.memoryManager.synchronized(env.memoryManager.notifyAll())
  } finally {
    TaskContext.unset()
    InputFileBlockHolder.unset()
  }
}

object LaneTask {
  private[spark] val EpochProperty: String = "hypercube.mapOutputEpoch"
  private val NoStage: Int = -1

  /** Spark's tasks count upwards from 0, and it gives -1024 to a thread that is no task. */
  private val ownIds: AtomicLong = new AtomicLong(-1024)

  /**
   * The plugins that hear of each lane's start and end, as Spark tells them of a task's. One that only answers a failure
   * need not: if a lane fails, one of Spark's tasks meets the same trouble next.
   */
  val plugins: java.util.Set[ExecutorPlugin] = new CopyOnWriteArraySet[ExecutorPlugin]

  final case class Outcome(value: Array[Byte], accumulators: Seq[AccumulatorV2[_, _]])

  /** One accumulator for each that the lanes have used. It changes those of the outcomes. */
  def addedUp(outcomes: Iterable[Outcome]): Seq[AccumulatorV2[_, _]] = outcomes
    .flatMap(_.accumulators.map(_.asInstanceOf[AccumulatorV2[Any, Any]]))
    .groupMapReduce(_.id)(identity) { (total, more) => total.merge(more); total }
    .values
    .toVector

  /** For a scan that no job asks for. A lost layout must be built again while tasks that wait for it may hold every slot. */
  def outsideAJob[T](partition: Int)(work: TaskContext => T): T =
    new LaneTask(ownIds.decrementAndGet(), partition, partition + 1, new Properties).run(Nil)(work)
}
