package hypercube.spark.batch

import java.util.concurrent.{CompletableFuture, ConcurrentHashMap, TimeUnit}
import java.util.concurrent.atomic.{AtomicLong, AtomicReference}

import scala.collection.mutable
import scala.concurrent.ExecutionContext
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._
import scala.util.{Failure, Success}

import hypercube.core.layout.{LocalLayout, ShardAssignment}
import hypercube.core.reduce.{ReductionPlan, ReductionResult, SemiJoinReducer}
import hypercube.core.tile.{ColumnarRows, TileBlock, TileBlockReader}
import hypercube.spark.driver.{DriverRuntime, RequestHandler}
import hypercube.spark.executor._
import org.apache.spark.sql.hypercube.PeerAddress

/** A layout is gone from the executors, or could not be built there. It can be built again. */
private final class LayoutLostException(reason: String) extends RuntimeException(reason)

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
  private val reductions = new AtomicLong
  private val unreportedCost = new AtomicReference[Option[LayoutCost]](None)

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
    askAll[Unit](member => LayoutCommand.Open(member, addresses, share(definition.bytes, member)))
    val scans = definition.tables.map(scansOf)
    val built = askAll[BuiltLayout] { member =>
      LayoutCommand.Build(definition.spec, scans.map(_(member)), definition.workingBytes, definition.settings)
    }
    summaries = built.map(_.tables).transpose.map(_.reduce(_.and(_)))
    sampled = built.map(_.samples).transpose.zip(definition.tables).map { case (blocks, table) =>
      TileBlockReader.read(blocks.flatten.map(TileBlock.of(_, 0)).asJava, table.copies.columns.indices.toArray, 0)
    }
    for ((table, summary) <- definition.tables.zip(summaries) if summary.rows != table.rows) {
      throw new IllegalStateException(
        s"A scan of ${table.copies.table.name} gave ${summary.rows} of ${table.rows} rows")
    }
    runtime.setLayoutBytes(id, executors.zip(built.map(_.bytes)).toMap)
    if (isLost) runtime.setLayoutBytes(id, Map.empty)
    val seconds = (System.nanoTime - start) / 1e9
    unreportedCost.set(
      Some(LayoutCost(definition.movedRows, built.map(_.networkBytes).sum, built.map(_.bytes).sum, seconds)))
  } catch {
    case failure: Exception =>
      lose(Option(failure.getCause).getOrElse(failure).getMessage)
      throw loss.get
  }

  /** Only the first caller gets it. */
  def takeCost(): Option[LayoutCost] = unreportedCost.getAndSet(None)

  /** The reduction's number, and its result to come. */
  def reduce(plan: ReductionPlan): (Long, CompletableFuture[ReductionResult]) = {
    val reduction = reductions.incrementAndGet()
    reduction -> ask[ReductionResult](leaderOf(reduction), LayoutCommand.Reduce(reduction, plan))
  }

  def release(reduction: Long): Unit =
    if (!isLost) ask[Unit](leaderOf(reduction), LayoutCommand.Release(reduction, "The query has ended"))

  def lose(reason: String): Unit = if (loss.compareAndSet(null, new LayoutLostException(reason))) {
    runtime.setLayoutBytes(id, Map.empty)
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

  private def leaderOf(reduction: Long): Int = (reduction % executors.size).toInt

  private def share(bytes: Long, member: Int): Long = bytes / assignment.shards * assignment.count(member)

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
  private def scansOf(table: LaidOutTable): Seq[TableScan] = {
    val partitions = table.scan.partitions
    val fair = (partitions.length + executors.size - 1) / executors.size
    val byHost = addresses.indices.groupBy(addresses(_).host)
    val splits = IndexedSeq.fill(executors.size)(mutable.ArrayBuffer.empty[Int])
    val remote = partitions.indices.filterNot { split =>
      val near = runtime.scheduler.preferredHosts(table.scan, split).flatMap(byHost.getOrElse(_, Nil))
      near.map(splits).minByOption(_.size).filter(_.size < fair).map(_ += split).isDefined
    }
    remote.foreach(splits.minBy(_.size) += _)
    val rdd = MessageSerializer.write(table.scan)
    val keys = table.copies.keys.map(_.word(table.copies.columnOf(_).get))
    splits.map(own => TableScan(rdd, own.map(split => split -> MessageSerializer.write(partitions(split))).toMap, keys))
  }
}

private object LayoutGeneration {
  private val WatchMillis = 100L
}

/** What one building of a layout moved and took. */
private final case class LayoutCost(rows: Long, networkBytes: Long, memoryBytes: Long, seconds: Double)
