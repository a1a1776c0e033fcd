package hypercube.spark.executor

import hypercube.core.schedule.slices.{RunPacer, SchedulerReply, TaskAttempt}
import hypercube.core.shuffle.{FetchManifest, TileBuffer}
import org.apache.spark.TaskContext
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.hypercube.SparkSchedulerState

/**
 * Asks the scheduler for one run of slices after another, and fetches and joins them on this executor.
 *
 * @param task the attempt's own, or one that stands in for it if that runs on another executor
 * @param remap maps a lost split again, and returns when the driver knows of the new output
 */
private final class LocalAttempt(
    descriptor: JoinTaskDescriptor,
    val attempt: TaskAttempt,
    task: TaskContext,
    remap: RemapCommand => Unit)
    extends AttemptOutput {
  private val runtime = ExecutorRuntime.here
  private val round = runtime.round(descriptor.round)
  private val joiner = new ParallelSliceJoiner(
    descriptor,
    () => runtime.ask[JoinTaskDescriptor](round.id, DriverRequest.Descriptor),
    runtime,
    task)
  private val pace = new RunPacer

  private var group: Option[Int] = None
  private var rows: Iterator[InternalRow] = Iterator.empty
  private var fetchMillis = 0L
  private var isOver = false
  private var destination: Option[String] = None

  override def hasNext: Boolean = {
    SparkSchedulerState.stopIfKilled(task)
    while (!isOver && !rows.hasNext) nextRun()
    !isOver
  }

  override def next(): InternalRow = if (hasNext) rows.next() else throw new NoSuchElementException

  override def movedTo: Option[String] = destination

  override def isAtWork: Boolean = group.isDefined

  override def stop(): Unit = end().foreach(round.leave)

  override def abandon(wasKilled: Boolean): Unit = end().foreach(round.abandon(_, wasKilled))

  private def nextRun(): Unit = {
    endRun()
    SparkSchedulerState.stopIfKilled(task)
    runtime.yieldToPasses()
    val most = math.max(pace.nextLength(System.nanoTime), 1 + joiner.idleCores)
    val (assignment, fetcher) = round.claim(attempt, group, most, fetchMillis)(open)
    fetchMillis = 0
    enter(PartialFunction.condOpt(assignment.reply) { case work: SchedulerReply.Work => work.group })
    assignment.reply match {
      case work: SchedulerReply.Work =>
        val start = System.nanoTime
        fetcher.get.await(task, attempt, remap)
        fetchMillis = (System.nanoTime - start) / 1000000
        val slices = work.slice +: assignment.more
        pace.begin(slices.length, System.nanoTime)
        rows = joiner.rows(fetcher.get.buffer, slices.toSeq)
      case pause: SchedulerReply.Wait => Thread.sleep(pause.millis)
      case _: SchedulerReply.Superfluous => Thread.sleep(LocalAttempt.AwaitKillMillis)
      case _: SchedulerReply.Done => isOver = true
      case move: SchedulerReply.Move =>
        isOver = true
        destination = Some(move.executor)
      case other => throw new IllegalStateException(s"$attempt may not go on: $other")
    }
  }

  private def open(manifest: FetchManifest): TileFetcher = {
    val buffer =
      new TileBuffer(
        manifest,
        descriptor.schemas,
        runtime.memory.capped(descriptor.cellBytes),
        () => runtime.storage.scratchFile())
    new TileFetcher(buffer, runtime, round, descriptor.splits, manifest.bytes.toDouble / descriptor.mappedBytes)
  }

  private def endRun(): Unit = {
    joiner.endRun()
    rows = Iterator.empty
  }

  private def enter(next: Option[Int]): Unit = {
    runtime.joiningThreads.addAndGet(next.size - group.size)
    group = next
  }

  /** Returns the fetch group that the attempt was in. */
  private def end(): Option[Int] = {
    val last = group
    enter(None)
    endRun()
    last
  }
}

private object LocalAttempt {

  /** The driver has Spark kill the task of a superfluous attempt, which takes a moment. */
  private val AwaitKillMillis = 20L
}
