package hypercube.spark.limits

import java.lang.management.{ManagementFactory, MemoryType}
import java.util.concurrent.{Executors, TimeUnit}

import scala.collection.mutable
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._

import hypercube.core.error.ErrorCode
import org.apache.commons.lang3.concurrent.BasicThreadFactory
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.{ExceptionFailure, SparkContext, TaskContext, TaskFailedReason}
import org.apache.spark.api.plugin.{DriverPlugin, ExecutorPlugin, PluginContext, SparkPlugin}
import org.apache.spark.scheduler.{SparkListener, SparkListenerJobEnd, SparkListenerJobStart, SparkListenerTaskEnd}
import org.apache.spark.sql.hypercube.LaneTask
import org.slf4j.LoggerFactory

/**
 * Keeps one query's tasks from costing everybody their executors. It decides in Spark's stead which errors an executor
 * survives, and so needs `spark.executor.killOnFatalError.depth=0`.
 */
final class GreedyTaskPlugin extends SparkPlugin {
  override def executorPlugin: ExecutorPlugin = new ExecutorGuard

  override def driverPlugin: DriverPlugin = new DriverPlugin {
    override def init(context: SparkContext, plugin: PluginContext): java.util.Map[String, String] = {
      context.addSparkListener(new OutOfMemoryListener(context))
      java.util.Map.of()
    }
  }
}

object GreedyTaskPlugin {
  @volatile private[limits] var isExitingForMemory = false

  /** Whether this process, which is its own executor, is ending because it has run out of memory. */
  def hasRunOutOfMemory: Boolean = isExitingForMemory
}

/**
 * An overflow of the stack, or one request for more than the heap has free, strikes only the thread that caused it. A heap
 * that has filled up may have failed any thread at any point, so that executor exits, as it does in Spark.
 */
private final class ExecutorGuard extends ExecutorPlugin {
  import ExecutorGuard._

  private val timer = Executors.newSingleThreadScheduledExecutor(
    BasicThreadFactory.builder().namingPattern("hypercube-task-reaper").daemon(true).build())

  private val oldGeneration = ManagementFactory.getMemoryPoolMXBeans.asScala.toSeq.filter { pool =>
    pool.getType == MemoryType.HEAP && pool.isUsageThresholdSupported && pool.isCollectionUsageThresholdSupported
  }
  private val fillingsAtStart = ThreadLocal.withInitial[Long](() => 0L)
  @volatile private var isEmbedded = false

  override def init(plugin: PluginContext, settings: java.util.Map[String, String]): Unit = {
    oldGeneration.foreach(pool => pool.setCollectionUsageThreshold(fullAt(pool.getUsage.getMax.max(0))))
    val patience = plugin.conf.getTimeAsMs("spark.task.reaper.killTimeout", "60s").millis
    isEmbedded = plugin.executorID == "driver"
    val isReplaceable = !isEmbedded && patience > Duration.Zero
    def reap(): Unit = try {
      if (TaskReaper.reap() > patience && isReplaceable) exit(ReapedExitCode, s"a cancelled task has run for $patience")
    } catch { case _: OutOfMemoryError => }
    timer.scheduleWithFixedDelay(() => reap(), ReapEveryMillis, ReapEveryMillis, TimeUnit.MILLISECONDS)
    LaneTask.plugins.add(this)
  }

  override def shutdown(): Unit = {
    LaneTask.plugins.remove(this)
    timer.shutdownNow()
  }

  override def onTaskStart(): Unit = {
    val task = TaskContext.get()
    val watch = TaskReaper.watch(() => task.isInterrupted())
    task.addTaskCompletionListener[Unit](_ => watch.close())
    fillingsAtStart.set(fillings)
  }

  override def onTaskFailed(reason: TaskFailedReason): Unit = errorsOf(reason).foreach {
    case _: StackOverflowError =>
    case error: OutOfMemoryError if isOneRequest(error) =>
    case error: OutOfMemoryError if isEmbedded =>
      GreedyTaskPlugin.isExitingForMemory = true
      exit(FailedCommandExitCode, error.toString)
    case error: OutOfMemoryError => exit(OutOfMemoryExitCode, error.toString)
    case error => exit(FatalErrorExitCode, error.toString)
  }

  /** How often a collection has left the heap full. */
  private def fillings: Long = oldGeneration.map(_.getCollectionUsageThresholdCount).sum

  private def isOneRequest(error: OutOfMemoryError): Boolean =
    OfTheHeap.matches(String.valueOf(error.getMessage)) && oldGeneration.nonEmpty &&
      fillings == fillingsAtStart.get && !oldGeneration.exists(_.isCollectionUsageThresholdExceeded)

  /** The delay lets the driver hear which task failed, and why. */
  private def exit(code: Int, why: String): Unit = {
    timer.schedule((() => System.exit(code)): Runnable, ExitDelayMillis, TimeUnit.MILLISECONDS)
    LoggerFactory.getLogger(getClass).error(s"This executor exits: $why")
  }
}

private object ExecutorGuard {
  private val Full = 0.8
  private val FullPart = 0.95
  private val OfTheHeap = "(Java heap space|Requested array size|Required \\w*\\s*length).*".r
  private val ReapEveryMillis = 500L
  private val ExitDelayMillis = 100L

  /** The old generation is the whole heap for some collectors, and only a part of it for others. */
  private def fullAt(oldBytes: Long): Long = math.min(Runtime.getRuntime.maxMemory * Full, oldBytes * FullPart).toLong

  private val FailedCommandExitCode = 1

  /** These are Spark's own. */
  private val FatalErrorExitCode = 50
  private val OutOfMemoryExitCode = 52
  private val ReapedExitCode = 57

  /** Spark's refusal of managed memory is of a subclass of the JVM's error, and is an ordinary failure. */
  def errorsOf(reason: TaskFailedReason): Seq[VirtualMachineError] = reason match {
    case failure: ExceptionFailure =>
      failure.exception.toSeq.flatMap(ExceptionUtils.getThrowableList(_).asScala).collect {
        case error: VirtualMachineError if error.getClass.getName.startsWith("java.") => error
      }
    case _ => Nil
  }
}

/**
 * Fails a job when one of its partitions has run out of heap twice, since each further attempt may cost an executor. The
 * first time it may only have run beside the culprit.
 */
private final class OutOfMemoryListener(context: SparkContext) extends SparkListener {
  private final class Job(val stages: Set[Int]) {
    val struck = mutable.Set.empty[(Int, Int)]
  }

  private val jobs = mutable.Map.empty[Int, Job]

  override def onJobStart(start: SparkListenerJobStart): Unit = jobs(start.jobId) = new Job(start.stageIds.toSet)

  override def onJobEnd(end: SparkListenerJobEnd): Unit = jobs -= end.jobId

  override def onTaskEnd(end: SparkListenerTaskEnd): Unit = end.reason match {
    case failure: TaskFailedReason if ExecutorGuard.errorsOf(failure).exists(_.isInstanceOf[OutOfMemoryError]) =>
      for ((id, job) <- jobs if job.stages(end.stageId) && !job.struck.add(end.stageId -> end.taskInfo.partitionId)) {
        context.cancelJob(
          id,
          s"[${ErrorCode.OUT_OF_MEMORY}] A task has twice run out of an executor's heap. " +
            "Look for a very large value or group, such as one of collect_list."
        )
      }
    case _ =>
  }
}
