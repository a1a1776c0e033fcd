package hypercube.spark.layout

import java.util.concurrent.CompletableFuture
import java.util.concurrent.locks.ReentrantLock

import scala.collection.concurrent.TrieMap
import scala.collection.mutable
import scala.util.chaining._

import hypercube.core.layout.{LayoutBuilder, LayoutStorage}
import hypercube.spark.logical.{RowOrigins, TableKey, TableSnapshot}
import hypercube.spark.logical.scans.ScanGraph
import hypercube.spark.runtime.{DriverRuntime, ExecutorRuntime, HypercubeConf}
import hypercube.spark.runtime.scope.SessionLocal
import org.apache.spark.SparkContext
import org.apache.spark.sql.classic.SparkSession

/**
 * The executors that a layout can reckon with.
 *
 * @param executorBytes the memory that Spark manages on the smallest
 * @param scratchBytes what their disks have free
 */
private[layout] final case class ClusterSize(executors: Int, cores: Int, executorBytes: Long, scratchBytes: Long) {

  /** What a shard is meant to take while it is built. Every core builds one at once, in a quarter of the memory. */
  def shardBytes: Long = (executorBytes * executors / cores / 4).min(executorBytes / 8).min(1L << 29)

  /** What the largest shard may take while it is built. */
  def workspaceBytes: Long = LayoutBuilder.workspaceBytes(executorBytes)

  /** The same with no more than so many of its executors. */
  def on(most: Int): ClusterSize = {
    val left = most.min(executors).max(1)
    if (left == executors) this
    else ClusterSize(left, cores * left / executors, executorBytes, scratchBytes / executors * left)
  }

  /** What layouts may have of the heaps, even without one executor. The rest is for cells and for Spark. */
  def heapBytes: Long = ExecutorRuntime.layoutBytes(executorBytes) * (if (executors > 2) executors - 1 else 1)

  /** What they may take with their files. Rows that wait while a copy is built need the disks too, and so do rounds. */
  def layoutBytes: Long = heapBytes + LayoutStorage.heldByFiles(scratchBytes / 3)

  /** Reductions work in the part of the heap that Spark leaves to its users, which is two thirds of what it manages. */
  def workingBytes: Long = heapBytes / 2
}

/** A driver's layouts, and the batches that want them. */
private[spark] final class LayoutCache private (private val runtime: DriverRuntime) {
  private val batches = new SessionLocal[Batch]
  private val designing = new ReentrantLock
  @volatile private var layouts = List.empty[ClusterLayout]

  /** Those that have lost their place while a query used them. Each is freed when its last query ends. */
  private var displaced = List.empty[ClusterLayout]
  @volatile private var capacity = ClusterSize(1, 1, 0, 0)

  /** The sessions of the nights that are running. */
  private var nights = List.empty[SparkSession]

  /** The layouts of operators' nights and of the standing design. A new layout takes or merges its tables from these. */
  private val standing = mutable.WeakHashMap.empty[ClusterLayout, Unit]

  /** A standing layout that no batch has chosen or takes tables from, so that its building may be stopped. */
  @volatile private var unchosen = Option.empty[ClusterLayout]

  /** Until the result is run, no standing layout takes the place of the one that the session's batch has chosen. */
  def attend(night: SparkSession): Runnable = {
    synchronized(nights ::= night)
    () => synchronized { nights = nights.filter(_ ne night) }
  }

  /** The layouts that need no place, by the session that has them to itself. */
  private val apart = TrieMap.empty[SparkSession, List[ClusterLayout]]

  /** As [[hypercube.spark.Hypercube.layOutApart]]. */
  def setApart(session: SparkSession): AutoCloseable = {
    apart(session) = Nil
    () => apart.remove(session).foreach(_.foreach(_.retire()))
  }

  def batchOf(session: SparkSession): Option[Batch] = batches.get(session)

  def expect(session: SparkSession, join: ScanGraph, hasPriority: Boolean): Unit =
    batches.getOrElseUpdate(session, new Batch(hasPriority)).expect(join)

  /** Of those that are built, the one that has most of these tables. */
  def readyFor(tables: Set[TableSnapshot]): Option[ClusterLayout] = {
    def held(layout: ClusterLayout) = tables.toSeq.flatMap(layout.definition.indexOf).size
    layouts.filter(layout => layout.ready.isDefined && held(layout) > 0).maxByOption(held)
  }

  /** The same, where a table also counts if it has only been appended to since it was laid out. */
  def readyForOrBefore(tables: Set[TableSnapshot]): Option[ClusterLayout] = {
    def held(layout: ClusterLayout) = {
      val same = tables.count(layout.definition.indexOf(_).isDefined)
      (same + tables.count(layout.appends.to(_).isDefined), same)
    }
    layouts.filter(layout => layout.ready.isDefined && held(layout)._1 > 0).maxByOption(held)
  }

  def isEmpty: Boolean = layouts.isEmpty

  /** Those that have a place, the latest wanted first. */
  private[layout] def all: Seq[ClusterLayout] = layouts

  /** One that serves these joins, though it may have yet to be built; or why there can be none. */
  def layoutFor(session: SparkSession, joins: Seq[ScanGraph], conf: HypercubeConf): Either[String, ClusterLayout] =
    if (apart.contains(session)) preview(session, joins, conf).map(_.tap(own => apart(session) ::= own))
    else placedLayoutFor(session, joins, conf)

  private def placedLayoutFor(session: SparkSession, joins: Seq[ScanGraph], conf: HypercubeConf) = {
    designing.lockInterruptibly()
    try {
      val room = roomUnder(conf, spansAFault = !isNight(session), batchOf(session).flatMap(_.outgoingLayout))
      capacity = room.cluster
      val hasPriority = batchOf(session).forall(_.hasPriority)
      findOrDesign(session, joins, room, conf, takesAppends = asksWhatIsNew(joins)).map { case (layout, donor) =>
        val taken = donor.filter(layout.takeTablesFrom)
        unchosen = unchosen.filterNot(own => (own eq layout) || taken.contains(own))
        if (hasPriority) stopUnchosen()
        if (!keep(layout, hasPriority, batchOf(session).flatMap(_.outgoingLayout))) layout.forgoDonation()
        val isStanding = hasPriority && isNight(session)
        if (isStanding) {
          synchronized(standing(layout) = ())
          saveOnly(layout)
        }
        layout
      }
    } finally designing.unlock()
  }

  /**
   * Starts to build a standing layout in the background, unless one is there. None if the layouts of nights and queries
   * leave no room for it on the heap now.
   */
  private[layout] def buildStanding(
      session: SparkSession,
      wanted: Seq[TableCopies],
      keyUses: Map[(TableSnapshot, TableKey), Int],
      conf: HypercubeConf): Either[String, Option[(ClusterLayout, CompletableFuture[LayoutGeneration])]] = {
    designing.lockInterruptibly()
    try {
      val room = roomUnder(conf, spansAFault = false)
      capacity = room.cluster
      val demand = LayoutDemand(keyUses, layouts.reverse.flatMap(_.definition.demand.reads).toMap)
      findOrDefine(session, wanted, demand, room, conf).map { case (layout, donor) =>
        val isNew = !layouts.contains(layout)
        donor.foreach(layout.takeTablesFrom)
        val hasPlace = synchronized {
          standing(layout) = ()
          def isHeld(other: ClusterLayout) = isOfANight(other) || other.isInUse && !standing.contains(other)
          !isNew || place(layout, isHeld, isUrgent = false, mayUseFiles = !layouts.exists(isHeld))
        }
        if (!hasPlace) layout.forgoDonation()
        if (hasPlace) saveOnly(layout)
        if (hasPlace && isNew) unchosen = Some(layout)
        Option.when(hasPlace)(layout -> layout.buildInBackground())
      }
    } finally designing.unlock()
  }

  /** Stops the building of a standing layout, unless a batch wants it or is choosing now. */
  private[layout] def stopUnchosen(): Unit = if (designing.tryLock()) {
    try
      for (layout <- unchosen if layout.isBeingBuilt) {
        synchronized { layouts = layouts.filter(_ ne layout) }
        layout.abandon()
      }
    finally {
      unchosen = None
      designing.unlock()
    }
  }

  /** Frees the standing layouts that this one has replaced, unless a night is running that may yet choose one. */
  private[layout] def retireStandingBut(latest: ClusterLayout): Unit = synchronized {
    val (dropped, kept) = layouts.partition(layout => (layout ne latest) && standing.contains(layout))
    displaced = displaced.filter(_.isInUse)
    if (nights.isEmpty) {
      layouts = kept
      dropped.foreach(_.retire())
    }
  }

  /** What [[layoutFor]] would give now, if no layout took in appends. It gets no place in memory, and takes none from another. */
  def preview(session: SparkSession, joins: Seq[ScanGraph], conf: HypercubeConf): Either[String, ClusterLayout] =
    findOrDesign(session, joins, roomUnder(conf, spansAFault = false), conf, takesAppends = false).map(_._1)

  /**
   * Whether the layout has a place. Those that were wanted longest ago make room for it on the heap, but none that a
   * query is using, so that one batch cannot take the layout from under another.
   *
   * A batch that has priority gives way only to others that have it, and its layout keeps its place between its queries.
   * The queries on a layout that it displaces go on, and until they end the batches without priority get no new layout.
   *
   * @param replaced one that the same batch has no more use for, beyond the queries that are running
   */
  def keep(wanted: ClusterLayout, hasPriority: Boolean, replaced: Option[ClusterLayout] = None): Boolean =
    apart.values.exists(_.contains(wanted)) || synchronized {
      def isHeld(layout: ClusterLayout) =
        !replaced.contains(layout) && (if (hasPriority) layout.isUsedWithPriority
                                       else layout.isInUse || layout.isClaimed)
      if (hasPriority) wanted.claim()
      place(wanted, isHeld, isUrgent = hasPriority, mayUseFiles = true)
    }

  /**
   * @param isHeld the layouts that do not give way
   * @param isUrgent whether it gets a place even while a displaced layout is still in use
   */
  private def place(
      wanted: ClusterLayout,
      isHeld: ClusterLayout => Boolean,
      isUrgent: Boolean,
      mayUseFiles: Boolean): Boolean = {
    displaced = displaced.filter(layout => layout.isInUse && !layouts.contains(layout))
    val (used, idle) = layouts.filter(other => (other ne wanted) && !other.lacksRoom).partition(isHeld)
    val ranked = wanted :: used ::: idle.sortBy(!_.isInUse)
    // Spares take only the room that the placed layouts leave, but a new layout finds that room taken.
    def spareBytes(of: Seq[ClusterLayout]) =
      if (layouts.contains(wanted)) 0 else of.flatMap(_.ready).map(_.spares.bytes).sum
    val sizes = ranked.inits.toSeq.init.map(together =>
      LayoutDefinition.bytesOf(together.map(_.definition)) + spareBytes(together))
    def within(bytes: Long) = sizes.count(_ <= bytes)
    val withFiles = if (mayUseFiles) within(capacity.layoutBytes).min(1 + used.size) else 0
    val (kept, dropped) = ranked.splitAt(within(capacity.heapBytes).max(withFiles).min(LayoutCache.MostLayouts).max(1))
    if (kept.size > used.size && (isUrgent || displaced.isEmpty)) {
      layouts.diff(ranked).foreach(_.retire())
      layouts = kept
      wanted.reinstate()
      dropped.foreach(_.retire())
      displaced ++= dropped.filter(_.isInUse)
    }
    layouts.contains(wanted)
  }

  private def saveOnly(latest: ClusterLayout): Unit = {
    synchronized(standing.keys.toSeq).filter(_ ne latest).foreach(_.keepSaved(false))
    latest.keepSaved(true)
  }

  private def isNight(session: SparkSession): Boolean = synchronized(nights.exists(_ eq session))

  private def isOfANight(layout: ClusterLayout): Boolean =
    nights.exists(batchOf(_).exists(_.latestLayout.contains(layout)))

  /** Such queries touch few rows, so building a layout again would be much of their work. For others it soon pays. */
  private[layout] def asksWhatIsNew(joins: Seq[ScanGraph]): Boolean =
    2 * joins.count(_.atoms.exists(_.read.table.columns.exists(RowOrigins.isAskedSince))) >= joins.size

  private def findOrDesign(
      session: SparkSession,
      joins: Seq[ScanGraph],
      room: LayoutRoom,
      conf: HypercubeConf,
      takesAppends: Boolean): Either[String, (ClusterLayout, Option[ClusterLayout])] = {
    val wanted = LayoutDesigner.copies(session, joins)
    lazy val demand = LayoutDesigner.demandOf(joins)
    val known = layouts.find(serves(_, wanted, demand, room, conf)).orElse {
      layouts.find { layout =>
        takesAppends && layout.ready.isDefined && serves(
          layout,
          wanted.map(layout.appends.inLaidOutTerms),
          demand,
          room,
          conf)
      }
    }
    known.map(layout => Right(layout -> None)).getOrElse {
      if (wanted.isEmpty) Left("no two tables of the batch are joined on plain columns")
      else findOrDefine(session, wanted, demand, room, conf)
    }
  }

  /** The layout and, if it is new, the standing one that has most of its rows. Without one, it begins from the executors' files. */
  private def findOrDefine(
      session: SparkSession,
      wanted: Seq[TableCopies],
      demand: LayoutDemand,
      room: LayoutRoom,
      conf: HypercubeConf): Either[String, (ClusterLayout, Option[ClusterLayout])] =
    layouts.find(serves(_, wanted, demand, room, conf)).map(layout => Right(layout -> None)).getOrElse {
      val donor = synchronized(layouts.filter(standing.contains))
        .filter(layout => layout.ready.isDefined || layout.isBuildingMostOf(wanted))
        .map(layout => layout -> layout.definition.rowsSparedFor(wanted))
        .filter { case (layout, rows) => rows > 0 && layout.definition.magnify == conf.magnify }
        .maxByOption { case (layout, rows) => rows -> layout.ready.isDefined }
        .map(_._1)
      val saved = if (donor.isEmpty) SavedLayout.find(runtime, wanted) else None
      val defined = LayoutDesigner.define(session, demand, wanted, room, conf, donor.map(_.definition).orElse(saved))
      batchOf(session).foreach(_.refusedRoom = defined.left.toOption)
      defined.map { definition =>
        val layout = new ClusterLayout(runtime, definition)
        saved.foreach(layout.takeTablesFrom)
        layout -> donor
      }
    }

  private def serves(
      layout: ClusterLayout,
      wanted: Seq[TableCopies],
      demand: => LayoutDemand,
      room: LayoutRoom,
      conf: HypercubeConf): Boolean =
    layout.isWorthAwaiting && layout.definition.wasDesignedFor(wanted) &&
      conf.shards.forall(_ == layout.definition.spec.shards) && conf.magnify == layout.definition.magnify &&
      (!room.spansAFault || layout.spansAFault) && !layout.definition.isWorthFittingAgain(demand, room)

  /**
   * The layouts' own files count as free, since a layout gives way to the next or is placed beside it by their sum. Executors
   * that a layout has just had to do without do not count.
   *
   * @param outgoing the batch's last layout, whose room stands although the batch's own queries now have files there
   */
  private def roomUnder(
      conf: HypercubeConf,
      spansAFault: Boolean,
      outgoing: Option[ClusterLayout] = None): LayoutRoom = {
    val measured = clusterSize
    val before = outgoing.map(_.definition.room.cluster.on(measured.executors).scratchBytes)
    val scratchBytes = (layouts.map(_.scratchBytesWithout(measured)) ++ before).foldLeft(measured.scratchBytes)(_ max _)
    val executors = layouts.filter(_.lacksRoom).map(_.soundExecutors).foldLeft(measured.executors)(_ min _)
    LayoutRoom(
      measured.copy(scratchBytes = scratchBytes).on(executors),
      conf.layoutBytes,
      conf.layoutScratchBytes,
      spansAFault)
  }

  private def clusterSize: ClusterSize = {
    val memory = runtime.greetExecutors()
    val executors = memory.size.max(1)
    ClusterSize(
      executors,
      runtime.scheduler.slots.max(executors),
      memory.values.minOption.getOrElse(1L << 30),
      runtime.freeScratchBytes)
  }
}

private[spark] object LayoutCache {

  /** Two nights may overlap, each on its own version. */
  private val MostLayouts = 2

  private var current: Option[LayoutCache] = None

  def of(context: SparkContext): LayoutCache = synchronized {
    if (!current.exists(_.runtime.context eq context)) current = Some(new LayoutCache(DriverRuntime.of(context)))
    current.get
  }
}
