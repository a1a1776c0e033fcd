package hypercube.spark.exec.grid

import scala.annotation.tailrec
import scala.concurrent.duration.FiniteDuration
import scala.util.Try

import hypercube.core.join.JoinOrder
import hypercube.core.query.JoinQuery
import hypercube.core.schedule.{RunPacer, SchedulerReply, TaskAttempt}
import hypercube.core.shuffle.{FetchManifest, TileBuffer, TileSchema}
import hypercube.core.tile.{ColumnarRows, WordHash}
import hypercube.spark.logical.{GroupedOutput, TupleExpressions}
import hypercube.spark.runtime.{DriverRequest, ExecutorRuntime, MessageSerializer, RemapCommand, SharedCores}
import hypercube.spark.runtime.codegen.SessionSettings
import org.apache.spark.{BarrierTaskContext, Partition, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.SQLExecution
import org.apache.spark.sql.hypercube.SparkSchedulerState

/**
 * What every task of a round's join needs.
 *
 * @param execution the SQL query that began the round, if one did
 * @param mappedBytes of all the tiles
 * @param breakableRows the most rows of one mapper's outputs that a cell may be fetching from at once
 * @param cellBytes the most memory that one cell may hold
 * @param keepsTilesOnDisk whether only a cell's indexes take memory
 * @param cores how many tasks an executor can run at once
 * @param aloneFor how long a task runs before idle cores join for it
 * @param isReadAsRdd whether a program has the output, and so may read each partition many times
 */
final case class JoinTaskDescriptor(
    round: Int,
    execution: Option[String],
    query: JoinQuery,
    order: JoinOrder,
    schemas: java.util.List[TileSchema],
    tuples: TupleExpressions,
    totals: Option[GroupedOutput],
    splits: Int,
    mappedBytes: Long,
    breakableRows: Long,
    cellBytes: Long,
    keepsTilesOnDisk: Boolean,
    batchRows: Int,
    cores: Int,
    aloneFor: FiniteDuration,
    settings: SessionSettings,
    isReadAsRdd: Boolean)

/**
 * One task of the join: the tuples of whichever slices the scheduler gives it, one run after another.
 *
 * @param reader who reads the output, as [[JoinTask.reader]] gives it
 * @param mayMove whether the task may be started again on the executor that keeps this partition's cells
 */
final class JoinTask private (
    descriptor: JoinTaskDescriptor,
    scan: RDD[ColumnarRows],
    index: Int,
    task: TaskContext,
    reader: Long,
    mayMove: Boolean)
    extends Iterator[InternalRow] {
  private val runtime = ExecutorRuntime.here
  private val round = runtime.round(descriptor.round)
  private val attempt =
    new TaskAttempt(index, task.taskAttemptId(), round.server.executor, reader, runtime.serials.incrementAndGet())

  private val joiner = new ParallelSliceJoiner(
    descriptor,
    () => runtime.ask[JoinTaskDescriptor](round.id, DriverRequest.Descriptor),
    runtime,
    task)
  private val pace = new RunPacer

  private var group: Option[Int] = None
  private var rows: Iterator[InternalRow] = Iterator.empty
  private var fetchMillis = 0L
  private var done = false
  private var mayAdopt = task.attemptNumber() > 0
  private var failure: Option[Throwable] = None

  task.addTaskFailureListener((_, cause) => failure = Some(cause))
  task.addTaskCompletionListener[Unit](_ => finish())

  override def hasNext: Boolean = {
    SparkSchedulerState.stopIfKilled(task)
    while (mayAdopt) adoptSplit()
    while (!done && !rows.hasNext) nextRun()
    !done
  }

  override def next(): InternalRow = if (hasNext) rows.next() else throw new NoSuchElementException

  @tailrec private def nextRun(): Unit = {
    endRun()
    SparkSchedulerState.stopIfKilled(task)
    runtime.yieldToPasses()
    val most = math.max(pace.nextLength(System.nanoTime), 1 + joiner.idleCores)
    val (assignment, fetcher) = round.claim(attempt, group, most, fetchMillis, mayMove, descriptor.isReadAsRdd)(open)
    fetchMillis = 0
    moveTo(PartialFunction.condOpt(assignment.reply) { case work: SchedulerReply.Work => work.group })
    assignment.reply match {
      case work: SchedulerReply.Work =>
        val start = System.nanoTime
        fetcher.get.await(task, remap)
        fetchMillis = (System.nanoTime - start) / 1000000
        val slices = work.slice +: assignment.more
        pace.begin(slices.length, System.nanoTime)
        rows = joiner.rows(fetcher.get.buffer, slices.toSeq)
      case pause: SchedulerReply.Wait =>
        Thread.sleep(pause.millis)
        nextRun()
      case _: SchedulerReply.Done => done = true
      case _: SchedulerReply.Decline =>
        SparkSchedulerState.decline(task)
      case other => throw new IllegalStateException(s"$attempt may not go on: $other")
    }
  }

  private def open(manifest: FetchManifest): TileFetcher = {
    val buffer =
      new TileBuffer(
        manifest,
        descriptor.schemas,
        runtime.memory.capped(descriptor.cellBytes),
        () => runtime.storage.scratchFile(),
        descriptor.keepsTilesOnDisk)
    val breakable = new BreakableFetchLimit(descriptor.breakableRows, round.server)
    new TileFetcher(
      buffer,
      runtime,
      round,
      descriptor.splits,
      manifest.bytes.toDouble / descriptor.mappedBytes,
      breakable)
  }

  private def adoptSplit(): Unit = runtime
    .ask[Option[RemapCommand]](round.id, DriverRequest.AdoptSplit(task.taskAttemptId()))
    .fold { mayAdopt = false }(remap)

  private def remap(command: RemapCommand): Unit = descriptor.settings.applyTo {
    val passResult =
      runtime.run(
        MessageSerializer.read[ScanTaskDescriptor](command.scanTask),
        command.split,
        scan.iterator(MessageSerializer.read[Partition](command.partition), task))
    runtime.ask[Any](round.id, DriverRequest.Remapped(passResult.result.get.asInstanceOf[MapPassResult]))
  }

  private def endRun(): Unit = {
    joiner.endRun()
    rows = Iterator.empty
  }

  private def moveTo(next: Option[Int]): Unit = {
    SharedCores.joiningThreads.addAndGet(next.size - group.size)
    group = next
  }

  private def finish(): Unit = if (!done) {
    val last = group
    moveTo(None)
    endRun()
    if (task.isFailed() || task.isInterrupted()) {
      val worked = last.isDefined
      last.foreach(round.abandon(_, task.isInterrupted()))
      // If this does not get through, the driver finds out from the scheduler.
      Try(
        runtime
          .ask[Any](round.id, DriverRequest.Failed(attempt, failure.filter(_ => worked).map(MessageSerializer.write))))
    } else {
      last.foreach(round.leave)
      runtime.ask[Any](round.id, DriverRequest.StoppedEarly(attempt))
    }
  }
}

private[spark] object JoinTask {

  /** The rows of one partition. A program that has the join's RDD may ask for them several times in one task. */
  def rows(
      descriptor: JoinTaskDescriptor,
      scan: RDD[ColumnarRows],
      index: Int,
      task: TaskContext): Iterator[InternalRow] = {
    val first = reader(task, descriptor.execution)
    if (isOf(descriptor.execution, task)) new JoinTask(descriptor, scan, index, task, first, mayMove = false)
    else {
      JoinReaders.open(task, descriptor.round, index) { (earlierReads, isFirstRead) =>
        // Declining a barrier's task would fail its whole stage.
        val mayMove = isFirstRead && !task.isInstanceOf[BarrierTaskContext]
        new JoinTask(descriptor, scan, index, task, WordHash.route(first) + earlierReads, mayMove)
      }
    }
  }

  /**
   * Identifies who reads the output, and is equal for a task and any task that redoes it. The round's own query reads
   * each partition once, though it may recompute a lost output under a new stage. Any other program may read one
   * partition from several stages and from several partitions of each, and each of those counts as a new reader.
   */
  def reader(task: TaskContext, own: Option[String]): Long =
    if (isOf(own, task)) 0 else ((-1L - task.stageId()) << 32) + task.partitionId()

  private def isOf(execution: Option[String], task: TaskContext): Boolean =
    execution.contains(task.getLocalProperty(SQLExecution.EXECUTION_ID_KEY))
}
