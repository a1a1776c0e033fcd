package hypercube.spark.layout

import java.util.BitSet
import java.util.concurrent.{CompletableFuture, ConcurrentHashMap, ConcurrentLinkedQueue, TimeUnit}
import java.util.concurrent.atomic.{AtomicBoolean, AtomicLong, AtomicReference}

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._

import hypercube.core.layout.{CopyDegrees, LayoutStorage, LocalLayout, MemberLoad, ShardAssignment}
import hypercube.core.reduce.{ReductionPlacement, ReductionPlan, ReductionResult, SemiJoinReducer}
import hypercube.core.tile.{ColumnarRows, TileBlock, TileBlockReader}
import hypercube.spark.layout.facts.{FactFunction, MadeFact}
import hypercube.spark.ledger.{LayoutBuilding, QueryListener}
import hypercube.spark.runtime.{DriverRequest, DriverRuntime, ExecutorCommand, MessageSerializer, RequestHandler}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.hypercube.PeerAddress
import org.slf4j.LoggerFactory

/** A layout is gone from the executors, or could not be built there. It can be built again. */
private[layout] class LayoutLostException(reason: String) extends RuntimeException(reason)

/** A building broke off after its rows had begun to move. A lost member cannot say how many had, so they all count. */
private[spark] final class BrokenBuildingException(reason: String, rows: Long) extends LayoutLostException(reason) {
  private val uncounted = new AtomicLong(rows)

  /** Only the first caller gets them. */
  def takeRows(): Long = uncounted.getAndSet(0)
}

/** A building was given up before any row moved, since it would have moved more than its query can afford. */
private final class CostlyBuildingException(val rows: Long)
    extends LayoutLostException(f"The layout's building would move $rows%,d rows")

/**
 * A layout on a fixed set of executors. It ends for good when one of them is lost or cannot reach another, and whatever
 * was under way on it then fails with a [[LayoutLostException]]. The members keep their shards for the next generation.
 *
 * @param reductions numbers them through all the generations
 * @param onHalt is run once it has ended with its shards kept
 */
private[spark] final class LayoutGeneration(
    runtime: DriverRuntime,
    definition: LayoutDefinition,
    val executors: Seq[String],
    roster: LayoutRoster,
    reductions: AtomicLong,
    onHalt: Runnable)
    extends RequestHandler
    with CoverCache.Host {
  val id: Int = runtime.scheduler.newShuffleId()

  val covers = new CoverCache(this, SemiJoinReducer.coverBytes(definition.workingBytes))

  private val calls = new MemberCalls(runtime, id, executors, cutOff)
  import calls.{ask, askEach, loss, tellAll}

  private val knownDegrees = new ConcurrentHashMap[(Int, Int), CompletableFuture[CopyDegrees]]
  private val facts = new ConcurrentHashMap[(Int, Int), CompletableFuture[MadeFact]]
  private val unreportedFacts = new ConcurrentLinkedQueue[(Long, Long)]
  private val accounted = mutable.Set(id)
  private val openReductions = ConcurrentHashMap.newKeySet[Long]
  private val superseded = new CompletableFuture[Unit]
  private val isClosed = new AtomicBoolean
  private val coverBytes = new AtomicLong
  private val unreportedCost = new AtomicReference[Option[LayoutCost]](None)

  @volatile private var isBuilt = false
  @volatile private var isDraining = false
  @volatile private var cores = Seq.empty[Int]
  @volatile private var placement: ShardPlacement = _
  @volatile private var spareShards: SpareShards = _
  @volatile private var digests = IndexedSeq.empty[LocalLayout.ShardDigest]
  @volatile private var checksums = Seq.empty[Long]
  @volatile private var rowsByTable = Seq.empty[Long]
  @volatile private var summaries = Seq.empty[LocalLayout.TableSummary]

  @volatile private var sampled = Seq.empty[ColumnarRows]

  @volatile private var size = 0L
  @volatile private var sizeOnHeaps = 0L

  /** What its files take of the scratch space, once it is built. */
  def fileBytes: Long = LayoutStorage.filesFor((size - sizeOnHeaps).max(0))

  /** What its shards take in memory and in files, once it is built. */
  def bytes: Long = size

  /** What its building has moved of each table, unless it had a predecessor. */
  def movedRowsByTable: Seq[Long] = rowsByTable

  /** By shard, once it is built. */
  def shardDigests: Seq[LocalLayout.ShardDigest] = digests

  /** By table, once it is built. */
  def samples: Seq[ColumnarRows] = sampled

  def members: Seq[PeerAddress] = placement.members

  /** The shards' owners. */
  def assignment: ShardAssignment = placement.assignment

  /** Which holder would get each shard of a reduction that began now. */
  def advisedAssignment: ShardAssignment = spares.best

  /** Once it is built. */
  private[layout] def spares: SpareShards = spareShards

  /** Whether every shard has a second holder by now. */
  def hasSpares: Boolean = spares.available.cardinality == assignment.shards

  /** What the next generation can have of it, once it is built. */
  private[layout] def estate: ShardPlacement.Estate =
    ShardPlacement.Estate(placement, spares.available, executors.filter(roster.isSound).toSet)

  /** By member, as they were last measured. */
  def speeds: Seq[Double] = executors.lazyZip(cores).map(roster.speedOf(_) * _)

  /** By table, once it is built. */
  def tables: Seq[LocalLayout.TableSummary] = summaries

  def isLost: Boolean = loss.isDefined

  /** Runs the action once it has ended or has an heir, which may be now. */
  def whenSuperseded(action: Runnable): Unit = superseded.thenRunAsync(action)

  /** Whether the members still have their shards. */
  def canBeInherited: Boolean = isBuilt && !isClosed.get

  /**
   * Returns when every member has its shards. Those that it has from the predecessor are not built again.
   *
   * @param donation only without a predecessor, and with a generation of the donor that has the same executors
   * @param saved only without either
   */
  def build(
      predecessor: Option[LayoutGeneration],
      donation: Option[(Donation, LayoutGeneration)],
      saved: Option[SavedLayout],
      building: LayoutBuilding,
      isInBackground: Boolean): Unit = try {
    val start = System.nanoTime
    runtime.open(id, this)
    watchExecutors()
    open(predecessor, donation.map(_._2), saved)
    for ((offered, donor) <- donation) {
      askAll[Unit](_ => LayoutCommand.Carry(donor.id, offered.tables))
      offered.close()
    }
    val attached = saved.fold(Map.empty[Int, SavedTable])(_.tablesFor(definition))
    val begun = donation.fold(attach(attached))(_._1.buildings)
    val plans =
      definition.tables.indices.map(table => begun.getOrElse(table, TableBuilding.whole(definition.tables(table))))
    val scans = definition.tables.zip(plans).filter(_ => placement.lacksShards).map { case (table, plan) =>
      plan.scan
        .fold(executors.map(_ => TableScan(Array.empty, Map.empty, table.copies.keyWords)))(scansOf(table.copies, _))
    }
    val starts = begun.flatMap { case (table, plan) => plan.start.map(table -> _) }
    val inherited = placement.inherited
    rowsByTable = plans.map(_.movedRows)
    val movedRows =
      rowsByTable.sum - predecessor.fold(0L)(before => inherited.stream.mapToLong(before.digests(_).rows).sum)
    if (movedRows > building.mostRows) throw new CostlyBuildingException(movedRows)
    building.rows = movedRows
    val built = askAll[BuiltLayout] { member =>
      val own = scans.map(_(member))
      LayoutCommand.Build(
        definition.spec,
        own,
        starts,
        inherited,
        placement.shipped,
        placement.fromSpares,
        placement.keptSpares,
        definition.workingBytes,
        definition.settings,
        definition.room.on(executors.size).wavesFor(definition.size),
        isInBackground
      )
    }
    digests = built.flatMap(_.digests).sortBy(_.shard).toIndexedSeq
    predecessor.filter(_.digests != digests && !(inherited.isEmpty && placement.shipped.isEmpty)).foreach { before =>
      // Its twins would no longer be those that the inherited shards name.
      before.lose("A shard came out differently when it was built again")
      throw new IllegalStateException("A shard came out differently when it was built again")
    }
    checksums = built.map(_.checksums).transpose.map(_.sum)
    for ((table, own) <- attached
      if starts.get(table).exists(_.fileNumbers.isEmpty) && checksums(table) != own.checksum)
      throw new IllegalStateException("A table's shards are not those that were saved")
    val described = definition.tables.indices.map(table => describe(definition.tables(table).copies, built, table))
    summaries = described.map(_._1)
    sampled = described.map(_._2)
    val keptCovers = predecessor.filter(_.digests == digests).fold(0)(before => covers.inherit(before.covers))
    account(id, built.map(_.heapBytes))
    predecessor.foreach(before => before.forget(before.id))
    val seconds = (System.nanoTime - start) / 1e9
    val networkBytes = built.map(_.networkBytes).sum + coverBytes.get
    size = built.map(_.bytes).sum
    sizeOnHeaps = built.map(_.heapBytes).sum
    unreportedCost.set(Some(LayoutCost(movedRows, networkBytes, size, seconds)))
    spareShards = new SpareShards(runtime, definition, this, calls, placement, cores)
    isBuilt = true
    LayoutGeneration.log.info(
      f"Generation $id of a layout took $seconds%.2f s on ${executors.size} executors. It kept ${inherited.cardinality} " +
        f"of ${assignment.shards} shards and $keptCovers covering queries, shipped ${placement.shipped.cardinality}, and " +
        f"moved $movedRows%,d rows. The slowest executor has ${speeds.min / speeds.max}%.2f of the speed of the fastest")
  } catch {
    case costly: CostlyBuildingException =>
      lose(costly.getMessage)
      throw costly
    case failure: Exception =>
      lose(Option(failure.getCause).getOrElse(failure).getMessage)
      val reason = s"The layout could not be built: ${loss.get.getMessage}"
      throw if (building.rows > 0) new BrokenBuildingException(reason, building.rows) else loss.get
  }

  /** Has the members keep its public tables in their folders, in place of all else. Nobody waits for that. */
  def save(): Unit = if (!isLost && definition.tables.exists(_.files.isDefined)) {
    val tables = for {
      (table, number) <- definition.tables.zipWithIndex if SavedTable.isWorthIt(runtime.context, definition.movedRows)
      if definition.room.canSave(table.bytes, fileBytes)
      outline <- table.outline if table.isPublic && !definition.hasPrivateKeys
    } yield number -> SavedTable(outline, definition.spec.shards, definition.spec.heavyKeys.toVector, checksums(number))
    val names = tables.toMap.transform((_, table) => table.name)
    val descriptions = tables.toMap.transform((_, table) => table.bytes)
    val (describers, others) = executors.splitAt(LayoutGeneration.Describers)
    runtime.tell(describers.toSet, ExecutorCommand.ForLayout(id, LayoutCommand.Save(names, descriptions)))
    runtime.tell(others.toSet, ExecutorCommand.ForLayout(id, LayoutCommand.Save(names, Map.empty)))
    val strangers = runtime.scheduler.executors.diff(executors.toSet)
    runtime.tell(strangers, ExecutorCommand.ForLayout(id, LayoutCommand.KeepSaved(names.values.toSet)))
  }

  /** Tells the operator if memory, and not the cores, limits the reductions. */
  def logWaiting(): Unit = ask[Array[Int]](0, LayoutCommand.CountWaiting).thenAccept { waiting =>
    if (waiting.sum > 0) {
      LayoutGeneration.log.info(s"${waiting(0)} reductions wait for memory for bitmaps, and ${waiting(1)} for masks")
    }
  }

  /** By member. */
  def loads(): CompletableFuture[Seq[MemberLoad]] = MemberCalls.all(askEach[MemberLoad](_ => LayoutCommand.Load))

  /** Only the first caller gets it. */
  def takeCost(): Option[LayoutCost] = unreportedCost.getAndSet(None)

  /**
   * Lays out one more table, until it is dropped. A failure drops it. Gives its number, and what it is to come.
   *
   * @param isCharged whether a query has already been charged for the rows
   */
  private[layout] def add(
      copies: TableCopies,
      rows: RDD[ColumnarRows],
      fixed: FixedPlacement,
      isCharged: Boolean): (Int, CompletableFuture[AddedTable]) = {
    val table = openTable()
    val commands = scansOf(copies, rows).map(LayoutCommand.AddTable(table, copies.spec, _, fixed.in(this)))
    val outcome = MemberCalls.all(askEach[BuiltLayout](commands)).thenApply[AddedTable] { built =>
      val (summary, sample) = describe(copies, built, 0)
      account(table, built.map(_.heapBytes))
      AddedTable(
        table,
        summary,
        sample,
        built.map(_.bytes).sum,
        if (isCharged) 0 else summary.rows * copies.keys.size,
        built.map(_.networkBytes).sum,
        copies.table.isComputed)
    }
    outcome.whenComplete((_, failure) => if (failure != null) drop(table))
    table -> outcome
  }

  /** A number for rows that the members are to hold until they are dropped. */
  private[layout] def openTable(): Int = {
    val table = runtime.scheduler.newShuffleId()
    accounted.synchronized(accounted += table)
    table
  }

  def drop(table: Int): Unit = {
    if (!isLost) askEach[Unit](_ => LayoutCommand.DropTable(table))
    forget(table)
    closeIfDrained()
  }

  /**
   * The reduction's number, and to come its result and where its survivors are.
   *
   * @param addedTables those that the plan numbers on from the layout's own
   * @param fixed that of those tables, if there are any. Without one, the shards follow the members' speeds
   */
  private[layout] def reduce(
      plan: ReductionPlan,
      addedTables: Seq[Int],
      fixed: Option[FixedPlacement]): (Long, CompletableFuture[(ReductionResult, ShardAssignment)]) = {
    val reduction = reductions.incrementAndGet()
    val ended = start(reduction, plan, addedTables, fixed)
    reduction -> ended.thenApply { case (result, atDeputies) => result -> placement.holders.placing(atDeputies) }
  }

  override def reduce(plan: ReductionPlan, addedTables: Seq[Int]): (Long, CompletableFuture[ReductionResult]) = {
    val reduction = reductions.incrementAndGet()
    reduction -> reduceAs(reduction, plan, addedTables)
  }

  /** @param reduction a number that only earlier generations have used */
  override def reduceAs(
      reduction: Long,
      plan: ReductionPlan,
      addedTables: Seq[Int]): CompletableFuture[ReductionResult] =
    start(reduction, plan, addedTables, None).thenApply(_._1)

  private def start(reduction: Long, plan: ReductionPlan, addedTables: Seq[Int], fixed: Option[FixedPlacement]) = {
    openReductions.add(reduction)
    val placed = fixed.map(own => new ReductionPlacement(own.in(this), true))
    ask[(ReductionResult, BitSet)](leaderOf(reduction), LayoutCommand.Reduce(reduction, plan, addedTables, placed))
  }

  /** Has the members take over the survivors of the predecessor's covering queries. Gives those that are whole. */
  def inheritCovers(finished: Seq[Long]): CompletableFuture[Set[Long]] = {
    val command = LayoutCommand.InheritCovers(reductions.incrementAndGet(), finished.toArray, placement.coverSources)
    val replies = executors.indices.map(ask[(Array[Long], Long)](_, command))
    // The others would wait for ever for a member that has failed.
    replies.foreach(_.whenComplete((_, failure) => if (failure != null) halt(failure.getMessage)))
    CompletableFuture.allOf(replies: _*).thenApply { _ =>
      coverBytes.addAndGet(replies.map(_.join()._2).sum)
      replies.head.join()._1.toSet
    }
  }

  /** By atom, the bytes of the strings that the survivors of a reduction which has ended have in these columns. */
  def stringBytes(reduction: Long, columns: Map[Int, Array[Int]], query: QueryListener): Map[Int, Long] = {
    val atoms = columns.keys.toArray
    val bytes =
      if (atoms.isEmpty) Array.emptyLongArray
      else {
        val command = LayoutCommand.Measure(reduction, atoms, atoms.map(columns))
        val sizes = ask[SemiJoinReducer.Sums](leaderOf(reduction), command).get()
        query.sent(0, sizes.networkBytes)
        sizes.figures
      }
    atoms.zip(bytes).toMap.withDefaultValue(0)
  }

  /** For each key, the survivors in each of its buckets. */
  def countKeys(reduction: Long, trip: Int, keys: Seq[CountedKey], onSent: Long => Unit): Seq[Array[Long]] = {
    val sums = ask[SemiJoinReducer.Sums](leaderOf(reduction), LayoutCommand.CountKeys(reduction, trip, keys)).get()
    onSent(sums.networkBytes)
    val starts = keys.scanLeft(0)(_ + _.buckets)
    starts.zip(starts.tail).map { case (from, to) => sums.figures.slice(from, to) }
  }

  /** The members are asked once for each copy. */
  def degrees(table: Int, copy: Int): CompletableFuture[CopyDegrees] = knownDegrees.computeIfAbsent(
    table -> copy,
    _ =>
      askEach[CopyDegrees](_ => LayoutCommand.Degrees(table, copy))
        .reduce((some, more) => some.thenCombine[CopyDegrees, CopyDegrees](more, _.and(_)))
  )

  /** Has the members make the fact, unless they have been told to before. */
  def fact(function: FactFunction): CompletableFuture[MadeFact] = {
    val made = new CompletableFuture[MadeFact]
    Option(facts.putIfAbsent(function.table -> function.column, made))
      .getOrElse {
        val command = LayoutCommand.MakeFact(reductions.incrementAndGet(), function, spares.isPlanned)
        val replies = executors.indices.map(ask[(MadeFact, Long)](_, command))
        // The others would wait for ever for a member that has failed.
        replies.foreach(_.whenComplete { (_, failure) =>
          if (failure != null) {
            halt(failure.getMessage)
            made.completeExceptionally(loss.get)
          }
        })
        CompletableFuture.allOf(replies: _*).thenRun { () =>
          val (parts, heapBytes) = replies.map(_.join()).unzip
          account(id, heapBytes)
          val whole = parts.reduce(_.and(_))
          unreportedFacts.add((whole.sentRows, whole.sentBytes))
          made.complete(whole)
        }
        val bytes = MessageSerializer.write(command).length.toLong * runtime.cluster.movesToDriver
        unreportedFacts.add((function.copiedRows * executors.size, bytes * executors.size))
        made
      }
      .copy()
  }

  /** Charges the query for what the making of facts has sent, unless another has been. */
  def reportFactsTo(query: QueryListener): Unit =
    for ((rows, networkBytes) <- Iterator.continually(unreportedFacts.poll()).takeWhile(_ != null).toSeq)
      query.sent(rows, networkBytes)

  /** The same for the sending of spare shards. */
  def reportSparesTo(query: QueryListener): Unit = spares.reportTo(query)

  def holdFor(reduction: Long): Unit = openReductions.add(reduction)

  def release(reduction: Long): Unit = {
    if (!isLost) ask[Unit](leaderOf(reduction), LayoutCommand.Release(reduction, "The query has ended"))
    openReductions.remove(reduction)
    closeIfDrained()
  }

  /** Ends it, and frees the shards that no other generation has. */
  def lose(reason: String): Unit = {
    end(reason)
    if (isClosed.compareAndSet(false, true)) {
      forget(id)
      tellAll(LayoutCommand.Close)
    }
  }

  /** Ends it, and leaves the shards for the next generation. */
  def halt(reason: String): Unit = if (!isBuilt || isDraining) lose(reason)
  else if (end(reason)) {
    tellAll(LayoutCommand.Halt)
    onHalt.run()
  }

  /** As [[halt]], where the executors themselves seem alive. */
  def cutOff(reason: String, suspects: Seq[String]): Unit = if (!isLost) {
    if (suspects.forall(runtime.scheduler.executors)) roster.suspend(suspects)
    halt(reason)
  }

  /** For a generation that has an heir. It is freed once its reductions and added tables have been released. */
  def drain(): Unit = {
    isDraining = true
    superseded.complete(())
    covers.close()
    closeIfDrained()
  }

  override def answer(request: DriverRequest): Any = request match {
    case DriverRequest.LayoutBroken(reason, suspects) => cutOff(reason, suspects)
    case DriverRequest.RelaySurvivors(survivors, shard, executor) =>
      ask[Array[Byte]](executors.indexOf(executor), LayoutCommand.Pack(survivors, shard)).asScala
    case other => throw new IllegalArgumentException(s"$other is not for a layout")
  }

  /** Has the members read these tables' shards from their folders. */
  private def attach(tables: Map[Int, SavedTable]): Map[Int, TableBuilding] = {
    val command = LayoutCommand.Attach(definition.spec, tables.transform((_, table) => table.name))
    val found = if (tables.isEmpty) Nil else askAll[Map[Int, (BitSet, Long)]](_ => command)
    tables.transform { (number, _) =>
      val (table, missing) = (definition.tables(number), new BitSet)
      found.foreach(own => missing.or(own(number)._1))
      TableBuilding.from(table, table.merge, missing, found.map(_(number)._2).sum)
    }
  }

  private def open(
      predecessor: Option[LayoutGeneration],
      donor: Option[LayoutGeneration],
      saved: Option[SavedLayout]): Unit = {
    val (addresses, ownCores) = askAll[(PeerAddress, Int)](_ => LayoutCommand.Listen).toVector.unzip
    cores = ownCores
    val (estate, racks) = (predecessor.map(_.estate), runtime.scheduler.racks)
    def even = ShardAssignment.balanced(Array.fill(definition.spec.shards)(ShardAssignment.NOBODY), speeds.toArray)
    placement = donor
      .map(_.placement.forAnotherLayout)
      .orElse(estate.map(ShardPlacement.after(_, addresses, racks, speeds)))
      .getOrElse(ShardPlacement.anew(addresses, racks, saved.fold(even)(_.assignment(executors, speeds))))
    askAll[Unit] { member =>
      val earlier = predecessor.filter(_ => estate.exists(_.trusted(executors(member)))).map(_.id)
      LayoutCommand.Open(member, addresses, placement.holders, definition.heapBytes, earlier)
    }
    askAll[Unit](_ => LayoutCommand.TryLinks)
  }

  /** Fails whatever is under way. Returns whether it had not ended before. */
  private def end(reason: String): Boolean = calls.end(reason) {
    openTables.foreach(forget)
    superseded.complete(())
  }

  private def openTables: Seq[Int] = accounted.synchronized(accounted.toSeq).filter(_ != id)

  private def closeIfDrained(): Unit =
    if (isDraining && (isLost || openReductions.isEmpty && openTables.isEmpty)) lose("The layout has moved")

  /** The summary and the sample of one of the tables that the members have built. */
  private def describe(copies: TableCopies, built: Seq[BuiltLayout], table: Int) = {
    val summary = built.map(_.tables(table)).reduce(_.and(_))
    if (summary.rows != copies.table.rows) throw new MiscountedRowsException(copies.table, summary.rows)
    val blocks = built.flatMap(_.samples(table)).map(TileBlock.of(_, 0))
    summary -> TileBlockReader.read(blocks.asJava, copies.columns.indices.toArray, 0)
  }

  /** Tells the driver of memory that cells cannot have, unless that part has been dropped meanwhile. */
  private[layout] def account(part: Int, heapBytes: Seq[Long]): Unit = accounted.synchronized {
    val owner: Any = if (part == id) roster else part
    if (accounted(part)) runtime.setLayoutBytes(part, owner, executors.zip(heapBytes).toMap)
  }

  private def forget(part: Int): Unit = accounted.synchronized {
    if (accounted.remove(part)) runtime.forgetLayoutBytes(part)
  }

  private def leaderOf(reduction: Long): Int = (reduction % executors.size).toInt

  private def askAll[T](command: Int => LayoutCommand): Seq[T] = {
    val replies = executors.indices.map(member => ask[T](member, command(member)))
    replies.foreach(_.whenComplete((_, failure) => if (failure != null) lose(failure.getMessage)))
    replies.map(_.get())
  }

  private def watchExecutors(): Unit = if (!isLost) {
    if (runtime.context.isStopped) lose("Spark was stopped")
    else executors.filterNot(runtime.scheduler.executors).foreach(executor => halt(s"Executor $executor was lost"))
    CompletableFuture
      .delayedExecutor(LayoutGeneration.WatchMillis, TimeUnit.MILLISECONDS, _.run())
      .execute(() => watchExecutors())
  }

  /** By member. */
  private def scansOf(copies: TableCopies, scan: RDD[ColumnarRows]): Seq[TableScan] = {
    val partitions = scan.partitions
    val splits = placement.deal(partitions.length, runtime.scheduler.preferredHosts(scan, _))
    val rdd = MessageSerializer.write(scan)
    val keys = copies.keyWords
    splits.map(own => TableScan(rdd, own.map(split => split -> MessageSerializer.write(partitions(split))).toMap, keys))
  }
}

private[spark] object LayoutGeneration {
  private val WatchMillis = 100L

  /** A description lists every file of its table, so only so many members get one. */
  private val Describers = 3
  private val log = LoggerFactory.getLogger(classOf[LayoutGeneration])
}

/** A table that has been added to one generation of a layout, with a few of its rows. */
private[layout] final case class AddedTable(
    id: Int,
    summary: LocalLayout.TableSummary,
    sample: ColumnarRows,
    memoryBytes: Long,
    movedRows: Long,
    networkBytes: Long,
    isComputed: Boolean) {
  private val isReported = new AtomicBoolean

  /** Only the first call counts. Appended rows count as the layout's own. */
  def reportTo(query: QueryListener): Unit = if (!isReported.getAndSet(true)) {
    if (isComputed) query.moved(movedRows)
    query.sent(if (isComputed) 0 else movedRows, networkBytes)
  }
}

/** What one building of a layout moved and took. */
private[layout] final case class LayoutCost(rows: Long, networkBytes: Long, memoryBytes: Long, seconds: Double)
