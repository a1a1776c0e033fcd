package org.apache.spark.sql.hypercube

import java.util.Properties
import java.util.concurrent.{CompletableFuture, ThreadLocalRandom, TimeUnit}

import scala.collection.mutable.ArrayBuffer

import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.{SparkContext, TaskContext, TaskKilledException}
import org.apache.spark.executor.CommitDeniedException
import org.apache.spark.internal.config.{CPUS_PER_TASK, STORAGE_DECOMMISSION_ENABLED}
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler._
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend
import org.apache.spark.scheduler.hypercube.TaskPlacement
import org.apache.spark.shuffle.FetchFailedException
import org.apache.spark.shuffle.sort.io.LocalDiskShuffleDriverComponents
import org.apache.spark.util.Utils

/** What Spark's scheduler knows at this moment. Listeners hear it later, and may miss it. */
final class SparkSchedulerState(context: SparkContext) {

  /** Without those that dynamic allocation is releasing. */
  def executors: Set[String] = context.schedulerBackend match {
    case cluster: CoarseGrainedSchedulerBackend =>
      val listed = cluster.getExecutorIds().toSet -- WithdrawnExecutors.of(context)
      if (context.executorAllocationManager.isDefined) listed.filter(cluster.isExecutorActive) else listed
    case _ => Set(SparkContext.DRIVER_IDENTIFIER)
  }

  /** Also if it has been withdrawn, and is given no tasks. */
  def hasExecutor(executor: String): Boolean = inScheduler(false)(_.isExecutorAlive(executor))

  def slots: Int = math.max(1, context.maxNumConcurrentTasks(context.resourceProfileManager.defaultResourceProfile))

  def runningTasks: Int = inScheduler(0)(_.taskIdToExecutorId.size)

  def runsATaskWith(property: String, value: String): Boolean =
    TaskPlacement.runsATaskWith(context.taskScheduler, property, value)

  /** Whether tasks have taken all of the executor's slots. */
  def isFull(executor: String): Boolean = context.schedulerBackend match {
    case cluster: CoarseGrainedSchedulerBackend =>
      cluster.getExecutorAvailableCpus(executor).exists(_ < context.conf.get(CPUS_PER_TASK))
    case _ => false
  }

  def ended(tasks: Iterable[Long]): Set[Long] =
    inScheduler(tasks.toSet)(scheduler => tasks.filterNot(scheduler.taskIdToExecutorId.contains).toSet)

  /** A context that has stopped has no scheduler. */
  private def inScheduler[T](onceStopped: => T)(read: TaskSchedulerImpl => T): T = context.taskScheduler match {
    case scheduler: TaskSchedulerImpl => scheduler.synchronized(read(scheduler))
    case _ => onceStopped
  }

  /**
   * Offers a stage no slot until just after one of its tasks has ended. Spark would otherwise give that task's slot
   * straight back to the same stage, for ever, when it is another executor that the stage needs. Fair sharing likewise
   * gives a slot back to the analyst who has left it, so a task that has often been declined then goes first.
   *
   * @param instead where the task may run again, although its input is elsewhere
   */
  def holdBack(task: Long, instead: Set[String]): Unit =
    holdBackUntil(CompletableFuture.completedFuture(()), task, instead)

  /** The same, and also until what the task needs is ready. That must not fail. */
  def holdBackUntil(ready: CompletableFuture[Unit], task: Long, instead: Set[String]): Unit = {
    val scheduler = context.taskScheduler
    def release(tasks: TaskSetManager, pen: Option[Pool], polls: Int): Unit = SparkSchedulerState.soon { () =>
      if (polls > 0) release(tasks, pen, if (TaskPlacement.hasEnded(scheduler, tasks, task)) 0 else polls - 1)
      else {
        scheduler.synchronized {
          TaskPlacement.alsoPrefer(tasks, task, instead)
          for (held <- pen) {
            held.parent.removeSchedulable(held)
            held.schedulableQueue.forEach(held.parent.addSchedulable(_))
            if (TaskPlacement.attemptOf(tasks, task) >= SparkSchedulerState.StuckAttempt) putFirst(tasks)
          }
        }
        if (!context.isStopped) context.schedulerBackend.reviveOffers()
      }
    }
    scheduler.synchronized {
      for (tasks <- TaskPlacement.setOf(scheduler, task)) {
        val pen = Option.unless(tasks.parent.isInstanceOf[SparkSchedulerState.SilentPool]) {
          val held = new SparkSchedulerState.SilentPool(s"held back ${tasks.name}")
          tasks.parent.removeSchedulable(tasks)
          tasks.parent.addSchedulable(held)
          held.addSchedulable(tasks)
          held
        }
        ready.thenRun(() => release(tasks, pen, SparkSchedulerState.MaxPolls))
      }
    }
  }

  /** Until one of its tasks starts, or for a second. The caller holds the scheduler's lock. */
  private def putFirst(tasks: TaskSetManager): Unit = {
    val (scheduler, front) = (context.taskScheduler, new SparkSchedulerState.FrontPool(tasks))
    scheduler.rootPool.addSchedulable(front)
    CompletableFuture
      .delayedExecutor(1, TimeUnit.SECONDS, _.run())
      .execute(() => scheduler.synchronized(scheduler.rootPool.removeSchedulable(front)))
  }

  /** Each executor's host, and the preferred location that names the executor. */
  def locations: Map[String, (String, String)] = {
    val alive = executors
    context.env.blockManager.master.getMemoryStatus.keys.collect {
      case id if alive(id.executorId) =>
        id.executorId -> (id.host, locationOf(id.host, id.executorId))
    }.toMap
  }

  /** By executor, where Spark has been told of racks. */
  def racks: Map[String, String] =
    context.env.blockManager.master.getMemoryStatus.keys.flatMap(id => id.topologyInfo.map(id.executorId -> _)).toMap

  /** The preferred location that names an executor. */
  def locationOf(host: String, executor: String): String = ExecutorCacheTaskLocation(host, executor).toString

  def preferredHosts(rdd: RDD[_], partition: Int): Seq[String] = context.getPreferredLocs(rdd, partition).map(_.host)

  /** As if the last attempt at one of its tasks had failed with the error. */
  def failStage(stage: Int, error: Throwable): Unit = context.dagScheduler
    .taskSetFailed(new TaskSet(Array.empty, stage, 0, 0, null, 0, None), error.toString, Some(error))

  def isStopped: Boolean = context.isStopped

  /** Kills the task. Spark starts it again, and counts no failure. */
  def restart(task: Long, reason: String): Unit = context.killTaskAttempt(task, interruptThread = true, reason): Unit

  def newShuffleId(): Int = context.newShuffleId()

  /**
   * Deletes a shuffle's files and forgets its map outputs, so that a job which needs them computes them again.
   *
   * @param areExecutorsTold whether each has deleted its own. Only a shuffle service or a plugin can then have any
   */
  def removeShuffle(id: Int, areExecutorsTold: Boolean): Unit = if (!context.isStopped) {
    val hasOtherStores = context.env.blockManager.externalShuffleServiceEnabled ||
      !context.shuffleDriverComponents.isInstanceOf[LocalDiskShuffleDriverComponents]
    if (hasOtherStores || !areExecutorsTold) context.shuffleDriverComponents.removeShuffle(id, true)
    context.env.mapOutputTracker.unregisterShuffle(id)
  }

  /** It takes a message to each executor, and does not wait. */
  def removeRdd(id: Int): Unit = context.unpersistRDD(id, blocking = false)

  /** Whether Spark goes by its list of blocks to choose executors that it can release, or to move blocks off one. */
  def needsListedBlocks: Boolean =
    Utils.isDynamicAllocationEnabled(context.conf) || context.conf.get(STORAGE_DECOMMISSION_ENABLED)

  /** A copy of this thread's. */
  def localProperties: Properties = Utils.cloneProperties(context.getLocalProperties)

  /** Gives the listener a queue of its own, so that no slow listener can make it miss events. */
  def listenApart(listener: SparkListener): Unit = context.listenerBus.addToQueue(listener, "hypercube")
}

object SparkSchedulerState {
  private val MaxPolls = 20
  private val StuckAttempt = 8

  /** In a pool that offers nothing, a stage still hears of lost executors. */
  private final class SilentPool(name: String) extends Pool(name, SchedulingMode.FIFO, 0, 1) {
    override def getSortedTaskSetQueue: ArrayBuffer[TaskSetManager] = ArrayBuffer.empty
  }

  /** Always short of its share, and so first. It only lists the stage, which stays in its own pool. */
  private final class FrontPool(tasks: TaskSetManager)
      extends Pool(s"first ${tasks.name} ${TaskPlacement.started(tasks)}", SchedulingMode.FIFO, Int.MaxValue, 1) {
    private val started = TaskPlacement.started(tasks)

    override def getSortedTaskSetQueue: ArrayBuffer[TaskSetManager] =
      ArrayBuffer(tasks).filter(TaskPlacement.started(_) == started)
  }

  private def soon(work: Runnable): Unit =
    CompletableFuture
      .delayedExecutor(ThreadLocalRandom.current.nextLong(5, 15), TimeUnit.MILLISECONDS, _.run())
      .execute(work)

  /** The executor that a preferred location names, if it names more than a host. */
  def executorAt(location: String): Option[String] =
    Some(TaskLocation(location)).collect { case place: ExecutorCacheTaskLocation => place.executorId }

  /** Ends a task so that Spark runs it again, and does not count a failure. */
  def decline(task: TaskContext): Nothing =
    throw new CommitDeniedException("The work is on another executor", task.stageId(), task.partitionId(), 0)

  /** Whether the task has only been declined or killed, or has missed another executor's output. */
  def isBlameless(failure: Throwable): Boolean = ExceptionUtils.getThrowables(failure).exists {
    case _: CommitDeniedException | _: TaskKilledException | _: FetchFailedException => true
    case _ => false
  }

  /** Lets this thread evaluate expressions for the task, which read their settings from its context. */
  def actFor(task: TaskContext): Unit = TaskContext.setTaskContext(task)

  /** This is also where a query that is held to its share pauses, so no lock that other queries need may be held. */
  def stopIfKilled(task: TaskContext): Unit = {
    task.killTaskIfInterrupted()
    if (HeldTasks.throttle.holdsAny) HeldTasks.pace(task)
  }
}
