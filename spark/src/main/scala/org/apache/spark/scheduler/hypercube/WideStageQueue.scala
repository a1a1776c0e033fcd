package org.apache.spark.scheduler.hypercube

import java.util.WeakHashMap
import java.util.function.LongSupplier

import scala.collection.mutable.ArrayBuffer

import org.apache.spark.scheduler.TaskSetManager

/**
 * Holds the [[QueryPool]]'s stages, and lets only a few wide ones start tasks at a time. Spark's one scheduler thread
 * offers each free slot to every stage that it is shown, so its cost for a task grows with their number. See
 * journal/decisions/fewer-stages-and-tasks.md.
 *
 * A stage is wide only while many of its tasks wait to start. So one that merely runs, or waits with its last tasks for
 * one executor, keeps no other out. And turns end, so that stages which are long or cannot start their tasks delay the
 * others but never stop them. The caller holds the scheduler's lock.
 *
 * @param places how many wide stages have their turns at once
 * @param narrowTasks a stage with no more waiting tasks than this needs no turn
 * @param offerAgain has Spark offer all free slots, soon
 */
final class WideStageQueue(places: Int, narrowTasks: Int, nanoTime: LongSupplier, offerAgain: Runnable) {
  import WideStageQueue._

  private val admitted: ArrayBuffer[PooledStage] = ArrayBuffer.empty
  private val line: ArrayBuffer[PooledStage] = ArrayBuffer.empty

  /** Those in the line that have had a turn, and so may have tasks running. */
  private val interrupted: ArrayBuffer[PooledStage] = ArrayBuffer.empty

  /** A stage keeps its turn while it is out of the pool, as after one of its tasks has declined. */
  private val turns: WeakHashMap[TaskSetManager, Turn] = new WeakHashMap

  private[hypercube] def add(stage: PooledStage): Unit = {
    val isNew = TaskPlacement.started(stage.tasks) == 0
    val mustWait = isNew && isWide(stage) && (line.nonEmpty || admitted.count(isWide) >= places)
    (if (mustWait) line else admitted) += stage
  }

  private[hypercube] def remove(tasks: TaskSetManager): Unit =
    Seq(admitted, line, interrupted).foreach(_.filterInPlace(_.tasks ne tasks))

  private[hypercube] def running: ArrayBuffer[PooledStage] = (admitted ++ interrupted).filter(_.tasks.runningTasks > 0)

  /**
   * Moves the line on, and returns the stages that may be offered slots.
   *
   * @param needsNoPlace for stages that are meant to wait for long
   */
  private[hypercube] def advance(needsNoPlace: PooledStage => Boolean): ArrayBuffer[PooledStage] = {
    if (line.nonEmpty) {
      val now = nanoTime.getAsLong
      val wide = admitted.filter(stage => isWide(stage) && !needsNoPlace(stage))
      val haveStalled = wide.map(turnOf(_, now)).forall(now - _.progressNanos >= StalledNanos)
      val (over, going) =
        wide.partition(stage => haveStalled || now - turns.get(stage.tasks).beganNanos >= LongestTurnNanos)
      admitted --= over
      line ++= over
      interrupted ++= over
      val next = line.take(places - going.size)
      line.dropInPlace(next.size)
      next.foreach(admit(_, now))
      // This offer may be of one executor only. And if these stages start all their tasks, the next must get their turns.
      if (next.nonEmpty) offerAgain.run()
    }
    admitted.filter(_.wantsSlots())
  }

  /**
   * The stage has not heard of new executors meanwhile. Nor has it waited for the executors that hold its data, so it
   * must not give up on them now, unless it could start nothing in its last turn either.
   */
  private def admit(stage: PooledStage, now: Long): Unit = {
    val last = Option(turns.put(stage.tasks, new Turn(TaskPlacement.started(stage.tasks), now)))
    stage.tasks.executorAdded()
    if (last.forall(_.hasStartedAny)) stage.tasks.resetDelayScheduleTimer(None)
    interrupted -= stage
    admitted += stage
  }

  private def turnOf(stage: PooledStage, now: Long): Turn = {
    val turn = turns.computeIfAbsent(stage.tasks, tasks => new Turn(TaskPlacement.started(tasks), now))
    turn.noteProgress(TaskPlacement.started(stage.tasks), now)
    turn
  }

  private def isWide(stage: PooledStage): Boolean =
    !stage.isInteractive && !stage.tasks.isZombie && stage.waitingTasks > narrowTasks
}

object WideStageQueue {
  val Places: Int = 32
  val NarrowTasks: Int = 32

  /** All turns end when none of their stages has started a task for this long. One alone may just be outranked. */
  private val StalledNanos: Long = 1000L * 1000 * 1000

  /** With short turns no stage would end until all are nearly done, and Spark would then be shown them all at once. */
  private val LongestTurnNanos: Long = 10 * StalledNanos

  /** @param startedBefore the stage's tasks that had started when the turn began */
  private final class Turn(startedBefore: Int, val beganNanos: Long) {
    private var started: Int = startedBefore
    var progressNanos: Long = beganNanos

    def hasStartedAny: Boolean = started > startedBefore

    def noteProgress(startedByNow: Int, now: Long): Unit = if (startedByNow > started) {
      started = startedByNow
      progressNanos = now
    }
  }
}
