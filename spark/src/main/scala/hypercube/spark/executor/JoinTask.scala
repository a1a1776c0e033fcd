package hypercube.spark.executor

import java.util.function.BooleanSupplier

import scala.annotation.tailrec
import scala.util.Try

import hypercube.core.join.{AtomCursor, JoinOrder, LocalJoin}
import hypercube.core.query.JoinQuery
import hypercube.core.schedule.{SchedulerReply, TaskAttempt}
import hypercube.core.shuffle.{FetchManifest, SliceRunner, TileBuffer, TileSchema}
import hypercube.core.tile.ColumnarRows
import hypercube.spark.codegen.{GeneratedCode, TupleRow}
import hypercube.spark.recognise.{GroupedOutput, TupleExpressions}
import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.SQLExecution
import org.apache.spark.sql.hypercube.SparkSchedulerState

/**
 * What every task of a round's join needs.
 *
 * @param execution the SQL query that began the round, if one did
 * @param mappedBytes of all the tiles
 * @param cellBytes the most memory that one cell may hold
 */
final case class JoinTaskDescriptor(
    round: Int,
    execution: Option[String],
    query: JoinQuery,
    order: JoinOrder,
    cargo: java.util.List[TileSchema],
    tuples: TupleExpressions,
    totals: Option[GroupedOutput],
    splits: Int,
    mappedBytes: Long,
    cellBytes: Long,
    batchRows: Int)

/** One task of the join: the tuples of whichever slices the placement gives it, one after another. */
final class JoinTask(joining: JoinTaskDescriptor, scan: RDD[ColumnarRows], index: Int, task: TaskContext)
    extends Iterator[InternalRow]
    with LocalJoin.Host {
  private val site = ExecutorRuntime.here
  private val round = site.round(joining.round)
  private val attempt =
    new TaskAttempt(
      index,
      task.taskAttemptId(),
      round.server.executor,
      JoinTask.reader(task, joining.execution),
      site.serials.incrementAndGet())

  private lazy val join = new LocalJoin(joining.query, joining.order, this, joining.batchRows)
  private lazy val output = OutputProjector(joining, join)

  private var lot: Option[Int] = None
  private var slice: SliceRunner = _
  private var rows: Iterator[InternalRow] = Iterator.empty
  private var fetchMillis = 0L
  private var done = false
  private var failure: Option[Throwable] = None

  task.addTaskFailureListener((_, cause) => failure = Some(cause))
  task.addTaskCompletionListener[Unit](_ => finish())

  override def hasNext: Boolean = {
    stopIfCancelled()
    while (!done && !rows.hasNext) nextSlice()
    !done
  }

  override def next(): InternalRow = if (hasNext) rows.next() else throw new NoSuchElementException

  override def condition(condition: Int, cursors: Array[AtomCursor]): BooleanSupplier = {
    val tested = new TupleRow(joining.tuples.fields, cursors)
    lazy val predicate = GeneratedCode.predicate(joining.tuples.conditions(condition))
    () => { stopIfCancelled(); predicate.eval(tested) }
  }

  override def pulse(): Unit = site.giveWay()

  override def stopIfCancelled(): Unit = SparkSchedulerState.stopIfKilled(task)

  @tailrec private def nextSlice(): Unit = {
    closeSlice()
    stopIfCancelled()
    pulse()
    val (answer, delivery) = round.claim(attempt, task.stageId(), lot, fetchMillis)(open)
    fetchMillis = 0
    lot = PartialFunction.condOpt(answer) { case work: SchedulerReply.Work => work.lot }
    answer match {
      case work: SchedulerReply.Work =>
        val start = System.nanoTime
        delivery.get.await(task, remap)
        fetchMillis = (System.nanoTime - start) / 1000000
        slice = new SliceRunner(delivery.get.holding, work.slice, join, site.cores)
        rows = output.rows(slice)
      case pause: SchedulerReply.Wait =>
        Thread.sleep(pause.millis)
        nextSlice()
      case _: SchedulerReply.Done => done = true
      case _: SchedulerReply.Decline =>
        SparkSchedulerState.decline(task)
      case other => throw new IllegalStateException(s"$attempt may not go on: $other")
    }
  }

  private def open(manifest: FetchManifest): TileFetcher = {
    val holding =
      new TileBuffer(manifest, joining.cargo, site.memory.capped(joining.cellBytes), () => site.storage.scratchFile())
    new TileFetcher(holding, site, round, joining.splits, manifest.bytes.toDouble / joining.mappedBytes)
  }

  private def remap(order: RemapCommand): Unit = {
    val ran =
      site.run(
        MessageSerializer.read[ScanTaskDescriptor](order.errand),
        order.split,
        scan.iterator(MessageSerializer.read[Partition](order.partition), task))
    site.ask[Any](round.id, DriverRequest.Remapped(ran.result.get.asInstanceOf[MapPassResult]))
  }

  private def closeSlice(): Unit = if (slice != null) {
    slice.close()
    slice = null
    rows = Iterator.empty
  }

  private def finish(): Unit = if (!done) {
    closeSlice()
    if (task.isFailed() || task.isInterrupted()) {
      val worked = lot.isDefined
      lot.foreach(round.abandon(_, task.isInterrupted()))
      // If this does not get through, the driver finds out from the scheduler.
      Try(
        site
          .ask[Any](round.id, DriverRequest.Failed(attempt, failure.filter(_ => worked).map(MessageSerializer.write))))
    } else {
      lot.foreach(round.leave)
      site.ask[Any](round.id, DriverRequest.StoppedEarly(attempt))
    }
  }
}

private object JoinTask {

  /**
   * Equal for a task and whichever redoes it. The round's own query reads each seat once, though it may make a lost
   * output again under a new stage. Any other program may read a seat from several partitions, and each is a new reading.
   */
  private def reader(task: TaskContext, own: Option[String]): Long = {
    val execution = Option(task.getLocalProperty(SQLExecution.EXECUTION_ID_KEY))
    val partition = if (execution.isDefined && execution == own) 0 else task.partitionId()
    (execution.fold(-1L - task.stageId())(_.toLong) << 32) + partition
  }
}
