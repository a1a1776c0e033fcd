package hypercube.spark.executor

import java.util.concurrent.{
  CancellationException,
  CompletableFuture,
  ConcurrentHashMap,
  Future,
  ScheduledExecutorService,
  TimeUnit
}
import java.util.function.Consumer

import scala.jdk.CollectionConverters._
import scala.util.Try

import hypercube.core.exchange._
import hypercube.core.layout.{LayoutBuilder, LayoutStorage, LocalLayout, ShardAssignment}
import hypercube.core.reduce.{ReductionResult, SemiJoinReducer}
import hypercube.core.tile.ColumnarRows
import hypercube.spark.codegen.{KeyWords, SessionSettings}
import hypercube.spark.limits.TaskReaper
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.Partition
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.hypercube.{DetachedTask, PeerAddress, PeerEndpoint}

/**
 * One executor's part in one building of a layout: its shards, its end of the exchange, and its reductions.
 *
 * @param send delivers a message of the exchange to another member
 */
private final class LayoutMember(
    open: LayoutCommand.Open,
    grid: RelayGrid,
    timer: ScheduledExecutorService,
    pool: PriorityThreadPool,
    space: LayoutSpace,
    workspace: MemoryQueue,
    send: (PeerAddress, Array[Byte]) => CompletableFuture[MessageReceipt])
    extends ExchangeHost {
  val exchange = new PeerExchange(open.self, grid, this)

  private val storage = newStorage()
  private val added = new ConcurrentHashMap[Int, LayoutMember.AddedTable]().asScala
  private val reducer = new CompletableFuture[SemiJoinReducer]
  private val measurements = new ConcurrentHashMap[Long, CompletableFuture[SemiJoinReducer.StringSizes]]().asScala
  @volatile private var base: LayoutCommand.Build = _

  /** The member to do without, if the exchange has broken because one could not be reached. */
  def suspect: Option[PeerAddress] = Try(exchange.broken.getNow(null)).failed.toOption.map(_.getCause).collect {
    case unreachable: UnreachableMemberException => open.members(unreachable.suspect)
  }

  override def send(peer: Int, message: Array[Byte]): CompletableFuture[MessageReceipt] =
    send(open.members(peer), message)

  override def envelopeBytes: Int = PeerEndpoint.EnvelopeBytes

  override def schedule(delayMillis: Long, action: Runnable): Future[_] =
    timer.schedule(action, delayMillis, TimeUnit.MILLISECONDS)

  /** A reduction that fails on one member is released on all, since they would wait for that one for ever. */
  override def hear(notice: Array[Byte]): Unit = MessageSerializer.read[LayoutCommand](notice) match {
    case LayoutCommand.Reduce(id, plan, addedTables) =>
      val tables = addedTables.flatMap(added.get).flatMap(_.layout)
      val outcome =
        if (tables.size == addedTables.size) reducer.join().reduce(id, plan, tables.asJava)
        else CompletableFuture.failedFuture[ReductionResult](new NoSuchElementException("A table has been dropped"))
      releaseOnFailure(id, outcome)
    case LayoutCommand.Release(id, reason) => reducer.join().release(id, new CancellationException(reason))
    case measure: LayoutCommand.Measure => addUpStrings(measure)
    case other => throw new IllegalArgumentException(s"$other is no notice")
  }

  def tryLinks(): CompletableFuture[Unit] = {
    val step = new PeerExchange.Step(LayoutMember.TrialOperation, 0)
    open.members.indices.foreach(exchange.post(_, step, Array.emptyByteArray))
    exchange.finish(step).thenApply(_ => ())
  }

  def build(command: LayoutCommand.Build): CompletableFuture[BuiltLayout] = {
    base = command
    val scans = new LayoutMember.Scans(command.tables, command.settings, workspace)
    build(
      new LayoutBuilder(LayoutMember.BaseOperation, command.spec, assignment, exchange, pool, storage, scans),
      storage) { layout =>
      val watcher: SemiJoinReducer.Watcher =
        (isCancelled, work) => TaskReaper.watching(isCancelled.getAsBoolean)(work.run())
      reducer.complete(new SemiJoinReducer(layout, command.workingBytes, exchange, pool, watcher))
    }.whenComplete((_, failure) => if (failure != null) exchange.close(failure))
  }

  /** A failure leaves the layout whole. The other members wait for this one until the table is dropped. */
  def add(command: LayoutCommand.AddTable): CompletableFuture[BuiltLayout] = {
    val spec = base.spec.withTables(java.util.List.of(command.table))
    val scans = new LayoutMember.Scans(Seq(command.scan), base.settings, workspace)
    val own = newStorage()
    val builder = new LayoutBuilder(LayoutMember.operationOf(command.id), spec, assignment, exchange, pool, own, scans)
    val table = new LayoutMember.AddedTable(builder, own)
    added(command.id) = table
    build(builder, own)(layout => table.layout = Some(layout))
  }

  def drop(id: Int): Unit = {
    val cause = new CancellationException("The table has been dropped")
    for (table <- added.remove(id)) {
      table.builder.stop(cause)
      table.storage.close()
    }
    exchange.abandon(LayoutMember.operationOf(id), cause)
  }

  def reduce(command: LayoutCommand.Reduce): CompletableFuture[ReductionResult] = {
    exchange.announce(command.id, MessageSerializer.write(command))
    reducer.join().ended(command.id)
  }

  def release(command: LayoutCommand.Release): Unit = exchange.announce(command.id, MessageSerializer.write(command))

  def measure(command: LayoutCommand.Measure): CompletableFuture[SemiJoinReducer.StringSizes] = {
    val sums = new CompletableFuture[SemiJoinReducer.StringSizes]
    measurements(command.id) = sums
    exchange.announce(command.id, MessageSerializer.write(command))
    sums
  }

  def addresses: Seq[PeerAddress] = open.members

  def holds(shard: Int): Boolean = reducer.isDone && assignment.owner(shard) == open.self

  def hasFiles: Boolean = storage.hasFiles || added.values.exists(_.storage.hasFiles)

  /** Another member may have ended the reduction a moment before this one does, so this may wait for that moment. */
  def survivors(set: SurvivorSet, shard: Int): Iterator[ColumnarRows] = {
    reducer.join().ended(set.reduction).get()
    reducer.join().survivors(set.reduction, set.atom, shard, set.keys, set.columns).asScala
  }

  def close(): Unit = {
    val cause = new CancellationException("The layout has been closed")
    exchange.close(cause)
    reducer.completeExceptionally(cause)
    added.keys.foreach(drop)
    storage.close()
  }

  private def releaseOnFailure(reduction: Long, outcome: CompletableFuture[_]): Unit =
    outcome.whenComplete { (_, thrown) =>
      for (failure <- Option(thrown).map(ExceptionUtils.getRootCause) if !failure.isInstanceOf[CancellationException]) {
        release(LayoutCommand.Release(reduction, failure.toString))
      }
    }

  private def addUpStrings(command: LayoutCommand.Measure): Unit = {
    val sums = reducer.join().stringBytes(command.id, command.atoms, command.columns)
    releaseOnFailure(command.id, sums)
    for (asked <- measurements.remove(command.id)) {
      sums.whenComplete((bytes, failure) =>
        if (failure == null) asked.complete(bytes) else asked.completeExceptionally(failure))
    }
  }

  /** A damaged file ends this generation of the layout on every member, and the driver has it built again. */
  private def newStorage(): LayoutStorage = {
    val created = new LayoutStorage(space)
    created.damage.thenAccept(exchange.close(_))
    created
  }

  private def assignment = new ShardAssignment(base.spec.shards, open.members.size)

  private def build(builder: LayoutBuilder, storage: LayoutStorage)(keep: LocalLayout => Unit) =
    builder.build().thenApply[BuiltLayout] { layout =>
      keep(layout)
      val tables = 0 until layout.spec.tables.size
      val samples = tables.map(layout.sample(_, LayoutMember.SampledRows).asScala.toVector)
      BuiltLayout(tables.map(layout.summary), samples, layout.bytes, storage.heapBytes, builder.networkBytes)
    }
}

private object LayoutMember {
  private val SampledRows = 4096

  private val TrialOperation = Long.MinValue

  private val BaseOperation = -1L

  private def operationOf(addedTable: Int): Long = BaseOperation - 1 - addedTable

  private final class AddedTable(val builder: LayoutBuilder, val storage: LayoutStorage) {
    @volatile var layout: Option[LocalLayout] = None
  }

  private final class Scans(tables: Seq[TableScan], settings: SessionSettings, override val workspace: MemoryQueue)
      extends LayoutBuilder.Host {
    override def splits(table: Int): Array[Int] = tables(table).splits.keys.toArray.sorted

    /** As in a task, each split has a copy of the scan to itself. */
    override def scan(table: Int, split: Int, chunks: Consumer[ColumnarRows]): Unit = settings.applyTo {
      DetachedTask.run(split) { task =>
        val rdd = MessageSerializer.read[RDD[ColumnarRows]](tables(table).rdd)
        rdd
          .iterator(MessageSerializer.read[Partition](tables(table).splits(split)), task)
          .foreach(chunks.accept)
      }
    }

    override def keys(table: Int, copy: Int, rows: ColumnarRows): Array[Long] =
      settings.applyTo(KeyWords.of(tables(table).keys(copy), rows))
  }
}
