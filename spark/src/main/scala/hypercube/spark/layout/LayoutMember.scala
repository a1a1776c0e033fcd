package hypercube.spark.layout

import java.util.{BitSet, Optional}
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
import scala.jdk.OptionConverters._
import scala.util.Try

import hypercube.core.exchange._
import hypercube.core.layout._
import hypercube.core.reduce.{CoverStore, FactMaker, ReductionResult, SemiJoinReducer}
import hypercube.core.tile.ColumnarRows
import hypercube.spark.layout.facts.MadeFact
import hypercube.spark.limits.TaskReaper
import hypercube.spark.runtime.MessageSerializer
import hypercube.spark.runtime.codegen.{KeyWords, SessionSettings}
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.Partition
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.hypercube.{LaneTask, PeerAddress, PeerEndpoint}

/**
 * One executor's part in one generation of a layout: its shards, its end of the exchange, and its reductions.
 *
 * @param send delivers a message of the exchange to another member
 */
private[layout] final class LayoutMember(
    open: LayoutCommand.Open,
    grid: RelayGrid,
    timer: ScheduledExecutorService,
    pool: PriorityThreadPool,
    val space: LayoutSpace,
    workspace: MemoryQueue,
    send: (PeerAddress, Array[Byte]) => CompletableFuture[MessageReceipt])
    extends ExchangeHost {
  val exchange = new PeerExchange(open.self, grid, this)

  @volatile private var isDamaged = false
  @volatile private var isHalted = false
  private val storage = newStorage()
  private val covers = new CoverStore(open.holders, exchange)
  private val added = new ConcurrentHashMap[Int, LayoutMember.AddedTable]().asScala
  private val reducer = new CompletableFuture[SemiJoinReducer]
  private val measurements = new ConcurrentHashMap[(Long, Int), CompletableFuture[SemiJoinReducer.Sums]]().asScala
  @volatile private var base: LayoutCommand.Build = _
  @volatile private var carried = Map.empty[Int, CarriedTable]

  /** The member to do without, if the exchange has broken because one could not be reached, or this one's disk has failed. */
  def suspect: Option[PeerAddress] = Try(exchange.broken.getNow(null)).failed.toOption.map(_.getCause).collect {
    case unreachable: UnreachableMemberException => open.members(unreachable.suspect)
    case _ if isDamaged => open.members(open.self)
  }

  def predecessor: Option[Int] = open.predecessor

  /** Whether the driver knows that this generation has ended. */
  def hasEnded: Boolean = isHalted

  override def send(peer: Int, message: Array[Byte]): CompletableFuture[MessageReceipt] =
    send(open.members(peer), message)

  override def envelopeBytes: Int = PeerEndpoint.EnvelopeBytes

  override def schedule(delayMillis: Long, action: Runnable): Future[_] =
    timer.schedule(action, delayMillis, TimeUnit.MILLISECONDS)

  /** A reduction that fails on one member is released on all, since they would wait for that one for ever. */
  override def hear(notice: Array[Byte]): Unit = MessageSerializer.read[LayoutCommand](notice) match {
    case LayoutCommand.Reduce(id, plan, addedTables, Some(placement)) =>
      val tables = addedTables.flatMap(added.get).flatMap(_.layout)
      val outcome =
        if (tables.size == addedTables.size) reducer.join().reduce(id, plan, placement, tables.asJava)
        else CompletableFuture.failedFuture[ReductionResult](new NoSuchElementException("A table has been dropped"))
      releaseOnFailure(id, outcome)
    case LayoutCommand.Release(id, reason) => reducer.join().release(id, new CancellationException(reason))
    case LayoutCommand.Measure(id, atoms, columns) => answer(id, 0, reducer.join().stringBytes(id, atoms, columns))
    case LayoutCommand.CountKeys(id, trip, keys) =>
      answer(id, trip, reducer.join().addUp(id, trip, keys.size, at => rowsByBucket(id, keys(at))))
    case other => throw new IllegalArgumentException(s"$other is no notice")
  }

  def tryLinks(): CompletableFuture[Unit] = {
    val step = new PeerExchange.Step(LayoutMember.TrialOperation, 0)
    open.members.indices.foreach(exchange.post(_, step, Array.emptyByteArray))
    exchange.finish(step).thenApply(_ => ())
  }

  def carry(command: LayoutCommand.Carry, donor: LayoutMember): Unit =
    carried = command.tables.transform((_, theirs) => donor.layout.carry(theirs, storage))

  def attach(
      command: LayoutCommand.Attach,
      folder: Option[ShardFolder]): CompletableFuture[Map[Int, (BitSet, Long)]] = {
    val own = Array.tabulate(assignment.count(open.self))(assignment.shard(open.self, _))
    val reading =
      command.names.transform((table, name) => folder.get.attach(name, command.spec, table, own, storage, pool))
    CompletableFuture.allOf(reading.values.toSeq: _*).thenApply { _ =>
      carried = reading.transform((_, table) => table.join())
      carried.transform { (_, table) =>
        val missing = new BitSet
        own.indices.filterNot(table.has).foreach(place => missing.set(own(place)))
        missing -> table.rows
      }
    }
  }

  /** Once it is built. */
  def layout: LocalLayout = builtReducer.get.layout

  def build(
      command: LayoutCommand.Build,
      earlier: Option[LayoutMember],
      threads: PriorityThreadPool): CompletableFuture[BuiltLayout] = {
    base = command
    val scans = new LayoutMember.Scans(command.tables, command.settings, workspace)
    val builder =
      new LayoutBuilder(LayoutMember.BaseOperation, command.spec, assignment, exchange, threads, storage, scans)
        .inWaves(command.waves)
    for ((table, shards) <- carried) command.starts.get(table) match {
      case Some(TableStart(Some(fileNumbers), _)) => builder.merge(table, shards, fileNumbers)
      case Some(TableStart(None, missing)) => builder.carry(table, shards, missing)
      case None => shards.releaseAll(storage)
    }
    val before = earlier.flatMap(_.builtReducer)
    val estate =
      for (member <- earlier; own <- before) yield own.layout.placedAs(member.holders.placing(command.fromSpares))
    describe(builder, builder.build(estate.toJava, command.inherited, command.shipped), storage) { layout =>
      for (own <- before; shard <- command.keptSpares.stream.toArray if holders.deputy(shard) == open.self)
        layout.keepSpare(shard, own.layout)
      val watcher: SemiJoinReducer.Watcher =
        (isCancelled, work) => TaskReaper.watching(isCancelled.getAsBoolean)(work.run())
      reducer.complete(
        new SemiJoinReducer(layout, command.workingBytes, exchange, pool, watcher, covers, before.toJava))
    }.whenComplete((_, failure) => if (failure != null) exchange.close(failure))
  }

  def inheritCovers(
      command: LayoutCommand.InheritCovers,
      earlier: Option[LayoutMember]): CompletableFuture[(Array[Long], Long)] =
    covers
      .inherit(command.id, earlier.map(_.covers).toJava, command.reductions, command.sources, pool)
      .thenApply(whole => (whole, exchange.sentBytes(command.id)))

  /** A failure leaves the layout whole. The other members wait for this one until the table is dropped. */
  def add(command: LayoutCommand.AddTable): CompletableFuture[BuiltLayout] = {
    val spec = base.spec.withTables(java.util.List.of(command.table))
    val table = newTable(command.id, spec, Seq(command.scan), command.atDeputies, pool)
    describe(table.builder, table.builder.build(), table.storage)(layout => table.layout = Some(layout))
  }

  /** Likewise. The spares are one more layout, whose owners are the deputies, and to which all shards are shipped. */
  def sendSpares(
      command: LayoutCommand.SendSpares,
      threads: PriorityThreadPool): CompletableFuture[(Seq[LocalLayout.ShardDigest], Long)] = {
    val (all, missing) = (SpareShards.everyShard(assignment.shards), SpareShards.everyShard(assignment.shards))
    missing.andNot(command.present)
    val spares = newTable(command.id, base.spec, Nil, all, threads)
    val held = layout.placedAs(holders.placing(command.present))
    spares.builder.build(Optional.of(held), command.present, missing).thenApply { arrived =>
      spares.layout = Some(arrived)
      (arrived.digests.asScala.toVector, spares.builder.networkBytes)
    }
  }

  def keepSpares(id: Int): Long = {
    val arrived = added(id).layout.get
    (0 until arrived.places).foreach(place => layout.keepSpare(arrived.shardAt(place), arrived))
    storage.heapBytes
  }

  /** An error of the definition is no query's, so it only leaves the fact unmade. */
  def make(command: LayoutCommand.MakeFact): CompletableFuture[(MadeFact, Long)] = {
    val maker = new FactMaker(command.id, command.definition, reducer.join().layout, exchange, pool)
    maker.make(storage, Option.when(command.isForSpares)(holders).toJava).thenApply { outcome =>
      val fact = outcome.toScala
      fact.foreach(reducer.join().add)
      val sentBytes = exchange.sentBytes(command.id)
      MadeFact(fact.map(_.extremes), fact.fold(0L)(_.bytes), maker.sentRows, sentBytes) -> storage.heapBytes
    }
  }

  def drop(id: Int): Unit = {
    val cause = new CancellationException("The table has been dropped")
    for (table <- added.remove(id)) {
      table.builder.stop(cause)
      table.storage.close()
    }
    exchange.abandon(LayoutMember.operationOf(id), cause)
  }

  def reduce(command: LayoutCommand.Reduce): CompletableFuture[(ReductionResult, BitSet)] = {
    val placed = command.copy(placement = command.placement.orElse(Some(reducer.join().advisedPlacement)))
    exchange.announce(command.id, MessageSerializer.write(placed))
    reducer.join().ended(command.id).thenApply(_ -> reducer.join().endedAtDeputies(command.id).get)
  }

  def release(command: LayoutCommand.Release): Unit = exchange.announce(command.id, MessageSerializer.write(command))

  def measure(command: LayoutCommand.Measure): CompletableFuture[SemiJoinReducer.Sums] = askAll(command.id, 0, command)

  def countKeys(command: LayoutCommand.CountKeys): CompletableFuture[SemiJoinReducer.Sums] =
    askAll(command.id, command.trip, command)

  def degrees(table: Int, copy: Int): CopyDegrees = CopyDegrees.of(reducer.join().layout, table, copy)

  def waitingForMemory: Array[Int] = reducer.join().waitingForMemory

  def load: MemberLoad = reducer.join().load

  def advise(atDeputies: BitSet): Unit = reducer.join().advise(atDeputies)

  def locate(set: SurvivorSet): Option[SurvivorLocation] =
    survivorsAssignment(set.reduction).filterNot(_ => exchange.isBroken).map(SurvivorLocation(set, open.members, _))

  def holds(reduction: Long, shard: Int): Boolean = survivorsAssignment(reduction).exists(_.owner(shard) == open.self)

  def hasFiles: Boolean = storage.hasFiles || added.values.exists(_.storage.hasFiles)

  /** Another member may have ended the reduction a moment before this one does, so this may wait for that moment. */
  def survivors(set: SurvivorSet, shard: Int): Iterator[ColumnarRows] = {
    reducer.join().ended(set.reduction).get()
    reducer.join().survivors(set.reduction, set.atom, shard, set.keys, set.columns).asScala
  }

  def survivingRows(set: SurvivorSet, shard: Int): ShardRows = {
    reducer.join().ended(set.reduction).get()
    reducer.join().survivingRows(set.reduction, set.atom, shard, set.keys)
  }

  /** Keeps only the shards, their verdicts and the survivors of covering queries. */
  def halt(): Unit = {
    val cause = new CancellationException("The layout has been closed")
    isHalted = true
    exchange.close(cause)
    reducer.completeExceptionally(cause)
    builtReducer.foreach(_.halt(cause))
    added.keys.foreach(drop)
  }

  /** @param others this executor's other generations, which may share its shards */
  def close(others: Iterable[LayoutMember]): Unit = {
    halt()
    builtReducer.foreach(_.leaveVerdictsTo(others.flatMap(_.builtReducer).toSeq.asJava))
    storage.close()
  }

  private def builtReducer: Option[SemiJoinReducer] =
    Option.when(reducer.isDone && !reducer.isCompletedExceptionally)(reducer.join())

  private def survivorsAssignment(reduction: Long): Option[ShardAssignment] =
    builtReducer.flatMap(_.survivorsAssignment(reduction).toScala)

  private def newTable(
      id: Int,
      spec: LayoutSpec,
      tables: Seq[TableScan],
      atDeputies: BitSet,
      threads: PriorityThreadPool): LayoutMember.AddedTable = {
    val (own, scans) = (newStorage(), new LayoutMember.Scans(tables, base.settings, workspace))
    val builder =
      new LayoutBuilder(LayoutMember.operationOf(id), spec, holders.placing(atDeputies), exchange, threads, own, scans)
    added.getOrElseUpdate(id, new LayoutMember.AddedTable(builder, own))
  }

  private def releaseOnFailure(reduction: Long, outcome: CompletableFuture[_]): Unit =
    outcome.whenComplete { (_, thrown) =>
      for (failure <- Option(thrown).map(ExceptionUtils.getRootCause) if !failure.isInstanceOf[CancellationException]) {
        release(LayoutCommand.Release(reduction, failure.toString))
      }
    }

  private def askAll(reduction: Long, trip: Int, command: LayoutCommand): CompletableFuture[SemiJoinReducer.Sums] = {
    val sums = new CompletableFuture[SemiJoinReducer.Sums]
    measurements(reduction -> trip) = sums
    exchange.announce(reduction, MessageSerializer.write(command))
    sums
  }

  private def answer(reduction: Long, trip: Int, sums: CompletableFuture[SemiJoinReducer.Sums]): Unit = {
    releaseOnFailure(reduction, sums)
    for (asked <- measurements.remove(reduction -> trip)) {
      sums.whenComplete((all, failure) =>
        if (failure == null) asked.complete(all) else asked.completeExceptionally(failure))
    }
  }

  /** A row with a null in its key meets no other, and is left out. */
  private def rowsByBucket(reduction: Long, key: CountedKey): Array[Long] = {
    val counts = new Array[Long](key.buckets)
    for {
      shard <- reducer.join().endedShards(reduction).toArray
      rows <- reducer
        .join()
        .survivors(reduction, key.atom, shard, KeySelection.ALL, key.columns)
        .asScala
    } {
      val words = base.settings.applyTo(KeyWords.of(key.word, rows))
      val nullable = rows.columns.filter(_.nulls != null)
      for (row <- 0 until rows.size)
        if (nullable.isEmpty || !nullable.exists(_.isNull(row)))
          counts(KeyDegrees.bucketOf(words(row), key.buckets)) += 1
    }
    counts
  }

  /** A damaged file ends this generation of the layout on every member, and the driver has this one's shards built elsewhere. */
  private def newStorage(): LayoutStorage = {
    val created = new LayoutStorage(space)
    created.damage.thenAccept { failure =>
      isDamaged = true
      exchange.close(failure)
    }
    created
  }

  private def holders = open.holders

  private def assignment = holders.owners

  private def describe(builder: LayoutBuilder, built: CompletableFuture[LocalLayout], storage: LayoutStorage)(
      keep: LocalLayout => Unit) =
    built.thenApply[BuiltLayout] { layout =>
      keep(layout)
      val tables = 0 until layout.spec.tables.size
      val samples = tables.map(layout.sample(_, LayoutMember.SampledRows).asScala.toVector)
      BuiltLayout(
        tables.map(layout.summary),
        samples,
        layout.digests.asScala.toVector,
        tables.map(layout.checksum),
        layout.bytes,
        storage.heapBytes,
        builder.networkBytes)
    }
}

private[layout] object LayoutMember {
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
      LaneTask.outsideAJob(split) { task =>
        val rdd = MessageSerializer.read[RDD[ColumnarRows]](tables(table).rdd)
        rdd
          .iterator(MessageSerializer.read[Partition](tables(table).splits(split)), task)
          .foreach(chunks.accept)
      }
    }

    override def keyReads(table: Int, copy: Int, column: Int): Boolean =
      KeyWords.reads(tables(table).keys(copy), column)

    override def keys(table: Int, copy: Int, rows: ColumnarRows): Array[Long] =
      settings.applyTo(KeyWords.of(tables(table).keys(copy), rows))
  }
}
