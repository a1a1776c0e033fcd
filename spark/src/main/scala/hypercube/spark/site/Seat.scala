package hypercube.spark.site

import java.util.function.BooleanSupplier

import scala.annotation.tailrec
import scala.util.Try

import hypercube.core.join.{Cursor, Join, JoinOrder}
import hypercube.core.query.Query
import hypercube.core.round.{Answer, Attempt}
import hypercube.core.shuffle.{Cargo, Holding, Manifest, SliceRun}
import hypercube.core.tile.Rows
import hypercube.spark.columns.{Generated, TupleRow}
import hypercube.spark.recognise.{Totals, Tuples}
import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.SQLExecution
import org.apache.spark.sql.hypercube.Scheduler

/**
 * What every task of a round's join needs.
 *
 * @param execution the SQL query that began the round, if one did
 * @param mappedBytes of all the tiles
 * @param cellBytes the most memory that one cell may hold
 */
final case class Joining(
    round: Int,
    execution: Option[String],
    query: Query,
    order: JoinOrder,
    cargo: java.util.List[Cargo],
    tuples: Tuples,
    totals: Option[Totals],
    splits: Int,
    mappedBytes: Long,
    cellBytes: Long,
    batchRows: Int)

/** One task of the join: the tuples of whichever slices the placement gives it, one after another. */
final class Seat(joining: Joining, scan: RDD[Rows], index: Int, task: TaskContext)
    extends Iterator[InternalRow]
    with Join.Host {
  private val site = Site.here
  private val round = site.round(joining.round)
  private val attempt =
    new Attempt(
      index,
      task.taskAttemptId(),
      round.server.executor,
      Seat.reader(task, joining.execution),
      site.serials.incrementAndGet())

  private lazy val join = new Join(joining.query, joining.order, this, joining.batchRows)
  private lazy val output = Yield(joining, join)

  private var lot: Option[Int] = None
  private var slice: SliceRun = _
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

  override def condition(condition: Int, cursors: Array[Cursor]): BooleanSupplier = {
    val tested = new TupleRow(joining.tuples.fields, cursors)
    lazy val predicate = Generated.predicate(joining.tuples.conditions(condition))
    () => { stopIfCancelled(); predicate.eval(tested) }
  }

  override def pulse(): Unit = site.giveWay()

  override def stopIfCancelled(): Unit = Scheduler.stopIfKilled(task)

  @tailrec private def nextSlice(): Unit = {
    closeSlice()
    stopIfCancelled()
    pulse()
    val (answer, delivery) = round.claim(attempt, task.stageId(), lot, fetchMillis)(open)
    fetchMillis = 0
    lot = PartialFunction.condOpt(answer) { case work: Answer.Work => work.lot }
    answer match {
      case work: Answer.Work =>
        val start = System.nanoTime
        delivery.get.await(task, remap)
        fetchMillis = (System.nanoTime - start) / 1000000
        slice = new SliceRun(delivery.get.holding, work.slice, join, site.cores)
        rows = output.rows(slice)
      case pause: Answer.Wait =>
        Thread.sleep(pause.millis)
        nextSlice()
      case _: Answer.Done => done = true
      case _: Answer.Decline =>
        Scheduler.decline(task)
      case other => throw new IllegalStateException(s"$attempt may not go on: $other")
    }
  }

  private def open(manifest: Manifest): Delivery = {
    val holding =
      new Holding(manifest, joining.cargo, site.memory.capped(joining.cellBytes), () => site.storage.scratchFile())
    new Delivery(holding, site, round, joining.splits, manifest.bytes.toDouble / joining.mappedBytes)
  }

  private def remap(order: Remap): Unit = {
    val ran =
      site.run(Wire.read[Errand](order.errand), order.split, scan.iterator(Wire.read[Partition](order.partition), task))
    site.ask[Any](round.id, Request.Remapped(ran.result.get.asInstanceOf[Mapped]))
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
      Try(site.ask[Any](round.id, Request.Failed(attempt, failure.filter(_ => worked).map(Wire.write))))
    } else {
      lot.foreach(round.leave)
      site.ask[Any](round.id, Request.StoppedEarly(attempt))
    }
  }
}

private object Seat {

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
