package hypercube.spark.batch

import java.util.concurrent.{CompletableFuture, ConcurrentHashMap, TimeUnit}
import java.util.concurrent.atomic.{AtomicBoolean, AtomicLong, AtomicReference}

import scala.collection.mutable
import scala.concurrent.ExecutionContext
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._
import scala.util.{Failure, Success}

import hypercube.core.layout.{LocalLayout, ShardAssignment}
import hypercube.core.reduce.{ReductionPlan, ReductionResult, SemiJoinReducer}
import hypercube.core.tile.{ColumnarRows, TileBlock, TileBlockReader}
import hypercube.spark.driver.{DriverRuntime, QueryListener, RequestHandler}
import hypercube.spark.executor._
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.hypercube.PeerAddress

/** A layout is gone from the executors, or could not be built there. It can be built again. */
private class LayoutLostException(reason: String) extends RuntimeException(reason)

/** A building broke off after its rows had begun to move. A lost member cannot say how many had, so they all count. */
private final class BrokenBuildingException(reason: String, rows: Long) extends LayoutLostException(reason) {
  private val uncounted = new AtomicLong(rows)

  /** Only the first caller gets them. */
  def takeRows(): Long = uncounted.getAndSet(0)
}

/**
 * One building of a layout, on a fixed set of executors. It ends for good when one of them is lost or cannot reach
 * another, and whatever was under way on it then fails with a [[LayoutLostException]].
 *
 * @param onCutOff is told of executors that are alive and cannot reach each other
 */
private final class LayoutGeneration(
    runtime: DriverRuntime,
    definition: LayoutDefinition,
    val executors: Seq[String],
    onCutOff: Seq[String] => Unit)
    extends RequestHandler {
  val id: Int = runtime.scheduler.newShuffleId()
  val assignment = new ShardAssignment(definition.spec.shards, executors.size)

  val covers = new CoverCache(this, SemiJoinReducer.coverBytes(definition.workingBytes))

  private val loss = new AtomicReference[LayoutLostException]
  private val unanswered = ConcurrentHashMap.newKeySet[CompletableFuture[_]]
  private val accounted = mutable.Set(id)
  private val reductions = new AtomicLong
  private val unreportedCost = new AtomicReference[Option[LayoutCost]](None)

  private var hasMovedRows = false

  @volatile private var addresses = Seq.empty[PeerAddress]
  @volatile private var summaries = Seq.empty[LocalLayout.TableSummary]

  @volatile private var sampled = Seq.empty[ColumnarRows]

  /** By table, once it is built. */
  def samples: Seq[ColumnarRows] = sampled

  def members: Seq[PeerAddress] = addresses

  /** By table, once it is built. */
  def tables: Seq[LocalLayout.TableSummary] = summaries

  def isLost: Boolean = loss.get != null

  /** Returns when every member has built its shards. */
  def build(): Unit = try {
    val start = System.nanoTime
    runtime.open(id, this)
    watchExecutors()
    addresses = askAll[PeerAddress](_ => LayoutCommand.Listen)
    askAll[Unit](member => LayoutCommand.Open(member, addresses, definition.heapBytes))
    askAll[Unit](_ => LayoutCommand.TryLinks)
    val scans = definition.tables.map(table => scansOf(table.copies, table.scan))
    hasMovedRows = true
    val built = askAll[BuiltLayout] { member =>
      LayoutCommand.Build(definition.spec, scans.map(_(member)), definition.workingBytes, definition.settings)
    }
    val described = definition.tables.indices.map(table => describe(definition.tables(table).copies, built, table))
    summaries = described.map(_._1)
    sampled = described.map(_._2)
    account(id, built)
    val seconds = (System.nanoTime - start) / 1e9
    unreportedCost.set(
      Some(LayoutCost(definition.movedRows, built.map(_.networkBytes).sum, built.map(_.bytes).sum, seconds)))
  } catch {
    case failure: Exception =>
      lose(Option(failure.getCause).getOrElse(failure).getMessage)
      val reason = s"The layout could not be built: ${loss.get.getMessage}"
      throw if (hasMovedRows) new BrokenBuildingException(reason, definition.movedRows) else loss.get
  }

  /** Only the first caller gets it. */
  def takeCost(): Option[LayoutCost] = unreportedCost.getAndSet(None)

  /** Lays out one more table, until it is dropped. A failure drops it. Gives its number, and what it is to come. */
  def add(copies: TableCopies, rows: RDD[ColumnarRows]): (Int, CompletableFuture[AddedTable]) = {
    val table = runtime.scheduler.newShuffleId()
    accounted.synchronized(accounted += table)
    val replies = scansOf(copies, rows).zipWithIndex.map { case (scan, member) =>
      ask[BuiltLayout](member, LayoutCommand.AddTable(table, copies.spec, scan))
    }
    val outcome = CompletableFuture.allOf(replies: _*).thenApply[AddedTable] { _ =>
      val built = replies.map(_.join())
      val (summary, sample) = describe(copies, built, 0)
      account(table, built)
      AddedTable(
        table,
        summary,
        sample,
        built.map(_.bytes).sum,
        summary.rows * copies.keys.size,
        built.map(_.networkBytes).sum)
    }
    replies.foreach(_.whenComplete((_, failure) => if (failure != null) outcome.completeExceptionally(failure)))
    outcome.whenComplete((_, failure) => if (failure != null) drop(table))
    table -> outcome
  }

  def drop(table: Int): Unit = {
    if (!isLost) executors.indices.foreach(ask[Unit](_, LayoutCommand.DropTable(table)))
    forget(table)
  }

  /**
   * The reduction's number, and its result to come.
   *
   * @param addedTables those that the plan numbers on from the layout's own
   */
  def reduce(plan: ReductionPlan, addedTables: Seq[Int] = Nil): (Long, CompletableFuture[ReductionResult]) = {
    val reduction = reductions.incrementAndGet()
    reduction -> ask[ReductionResult](leaderOf(reduction), LayoutCommand.Reduce(reduction, plan, addedTables))
  }

  /** By atom, the bytes of the strings that the survivors of a reduction which has ended have in these columns. */
  def stringBytes(reduction: Long, columns: Map[Int, Array[Int]], query: QueryListener): Map[Int, Long] = {
    val atoms = columns.keys.toArray
    val bytes =
      if (atoms.isEmpty) Array.emptyLongArray
      else {
        val command = LayoutCommand.Measure(reduction, atoms, atoms.map(columns))
        val sizes = ask[SemiJoinReducer.StringSizes](leaderOf(reduction), command).get()
        query.sent(0, sizes.networkBytes)
        sizes.bytes
      }
    atoms.zip(bytes).toMap.withDefaultValue(0)
  }

  def release(reduction: Long): Unit =
    if (!isLost) ask[Unit](leaderOf(reduction), LayoutCommand.Release(reduction, "The query has ended"))

  def lose(reason: String): Unit = if (loss.compareAndSet(null, new LayoutLostException(reason))) {
    accounted.synchronized(accounted.toSeq).foreach(forget)
    if (!runtime.context.isStopped)
      executors.foreach(runtime.ask(_, ExecutorCommand.ForLayout(id, LayoutCommand.Close)))
    unanswered.forEach(_.completeExceptionally(loss.get))
  }

  /** As [[lose]], where the executors themselves seem alive. */
  def cutOff(reason: String, suspects: Seq[String]): Unit = if (!isLost) {
    if (suspects.forall(runtime.scheduler.executors)) onCutOff(suspects)
    lose(reason)
  }

  override def answer(request: DriverRequest): Any = request match {
    case DriverRequest.LayoutBroken(reason, suspects) => cutOff(reason, suspects)
    case DriverRequest.RelaySurvivors(survivors, shard) =>
      ask[Array[Byte]](assignment.owner(shard), LayoutCommand.Pack(survivors, shard)).asScala
    case other => throw new IllegalArgumentException(s"$other is not for a layout")
  }

  /** The summary and the sample of one of the tables that the members have built. */
  private def describe(copies: TableCopies, built: Seq[BuiltLayout], table: Int) = {
    val summary = built.map(_.tables(table)).reduce(_.and(_))
    if (summary.rows != copies.table.rows) {
      throw new IllegalStateException(
        s"A scan of ${copies.table.name} gave ${summary.rows} of ${copies.table.rows} rows")
    }
    val blocks = built.flatMap(_.samples(table)).map(TileBlock.of(_, 0))
    summary -> TileBlockReader.read(blocks.asJava, copies.columns.indices.toArray, 0)
  }

  /** Tells the driver of memory that cells cannot have, unless that part has been dropped meanwhile. */
  private def account(part: Int, built: Seq[BuiltLayout]): Unit = accounted.synchronized {
    if (accounted(part)) runtime.setLayoutBytes(part, executors.zip(built.map(_.heapBytes)).toMap)
  }

  private def forget(part: Int): Unit = accounted.synchronized {
    if (accounted.remove(part)) runtime.setLayoutBytes(part, Map.empty)
  }

  private def leaderOf(reduction: Long): Int = (reduction % executors.size).toInt

  private def askAll[T](command: Int => LayoutCommand): Seq[T] = {
    val replies = executors.indices.map(member => ask[T](member, command(member)))
    replies.foreach(_.whenComplete((_, failure) => if (failure != null) lose(failure.getMessage)))
    replies.map(_.get())
  }

  private def ask[T](member: Int, command: LayoutCommand): CompletableFuture[T] = {
    val reply = new CompletableFuture[T]
    unanswered.add(reply)
    reply.whenComplete((_, _) => unanswered.remove(reply))
    if (isLost) reply.completeExceptionally(loss.get)
    else {
      runtime
        .ask(executors(member), ExecutorCommand.ForLayout(id, command))
        .map(MessageSerializer.read[Either[LayoutFailure, T]])(ExecutionContext.parasitic)
        .onComplete {
          case Success(Right(result)) => reply.complete(result)
          case Success(Left(LayoutFailure(reason, false, _))) =>
            reply.completeExceptionally(new RuntimeException(reason))
          case Success(Left(LayoutFailure(reason, true, suspects))) => cutOff(reason, suspects)
          case Failure(cause) => lose(s"Executor ${executors(member)} did not answer: $cause")
        }(ExecutionContext.parasitic)
    }
    reply
  }

  private def watchExecutors(): Unit = if (!isLost) {
    if (runtime.context.isStopped) lose("Spark was stopped")
    else executors.filterNot(runtime.scheduler.executors).foreach(executor => lose(s"Executor $executor was lost"))
    CompletableFuture
      .delayedExecutor(LayoutGeneration.WatchMillis, TimeUnit.MILLISECONDS, _.run())
      .execute(() => watchExecutors())
  }

  /** By member. Every one gets as many splits, and as far as that allows, those whose files are on its machine. */
  private def scansOf(copies: TableCopies, scan: RDD[ColumnarRows]): Seq[TableScan] = {
    val partitions = scan.partitions
    val fair = (partitions.length + executors.size - 1) / executors.size
    val byHost = addresses.indices.groupBy(addresses(_).host)
    val splits = IndexedSeq.fill(executors.size)(mutable.ArrayBuffer.empty[Int])
    val remote = partitions.indices.filterNot { split =>
      val near = runtime.scheduler.preferredHosts(scan, split).flatMap(byHost.getOrElse(_, Nil))
      near.map(splits).minByOption(_.size).filter(_.size < fair).map(_ += split).isDefined
    }
    remote.foreach(splits.minBy(_.size) += _)
    val rdd = MessageSerializer.write(scan)
    val keys = copies.keys.map(_.word(copies.columnOf(_).get))
    splits.map(own => TableScan(rdd, own.map(split => split -> MessageSerializer.write(partitions(split))).toMap, keys))
  }
}

private object LayoutGeneration {
  private val WatchMillis = 100L
}

/** A table that has been added to one generation of a layout, with a few of its rows. */
private final case class AddedTable(
    id: Int,
    summary: LocalLayout.TableSummary,
    sample: ColumnarRows,
    memoryBytes: Long,
    movedRows: Long,
    networkBytes: Long) {
  private val isReported = new AtomicBoolean

  /** Only the first call counts. */
  def reportTo(query: QueryListener): Unit = if (!isReported.getAndSet(true)) {
    query.moved(movedRows)
    query.sent(0, networkBytes)
  }
}

/** What one building of a layout moved and took. */
private final case class LayoutCost(rows: Long, networkBytes: Long, memoryBytes: Long, seconds: Double)
