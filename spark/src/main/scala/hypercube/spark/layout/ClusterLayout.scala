package hypercube.spark.layout

import hypercube.core.tile.ColumnarRows
import java.util.concurrent.{CompletableFuture, TimeUnit}
import java.util.concurrent.atomic.{AtomicInteger, AtomicLong, AtomicReference}

import scala.annotation.tailrec
import scala.collection.mutable
import scala.concurrent.duration._
import scala.util.{Failure, Success, Try}

import hypercube.core.report.LayoutEstimate
import hypercube.spark.layout.facts.LayoutFacts
import hypercube.spark.ledger.{LayoutBudget, LayoutBuilding, QueryListener}
import hypercube.spark.logical.{PlanEquivalence, TableSnapshot}
import hypercube.spark.logical.scans.TableProbe
import hypercube.spark.runtime.{DriverRuntime, Memo}
import hypercube.spark.runtime.codegen.SessionSettings
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.classic.SparkSession
import org.slf4j.LoggerFactory

/**
 * A layout as the driver keeps it: a definition, and whichever generation of it the executors hold now. Each generation
 * has the same rows in the same shards, and builds only those that its members do not have from the one before.
 *
 * When a generation is lost, queries wait for the next, which builds nothing if the lost shards have spares. When executors come,
 * or change their speed and there are no spares, the next is built in the background, and the queries on the old one go on there.
 */
private[spark] final class ClusterLayout(runtime: DriverRuntime, val definition: LayoutDefinition) {
  private var current: Option[CompletableFuture[LayoutGeneration]] = None
  private val id = runtime.scheduler.newShuffleId()
  private var buildings = 0
  private var lastBuilding = unlimitedBuilding
  private val brokenInARow = new AtomicInteger

  /** How many there are, by the number of buildings when they began. */
  private val users = mutable.Map.empty[Int, Int]
  private var usersWithPriority = 0
  private var isRetired = false
  @volatile private var restsUntil = Deadline.now
  @volatile private var lacksRoomUntil = Deadline.now
  @volatile private var claimedUntil = Deadline.now

  private val roster = new LayoutRoster(runtime, definition.spec.shards)
  private val reductions = new AtomicLong

  /** The latest generation that was built and then lost. */
  private var estate: Option[LayoutGeneration] = None

  /** Generations that have an heir, each with its number. A user that began before the heir may be about to use it. */
  private var replaced = List.empty[(Int, LayoutGeneration)]

  private var isReviewed = false

  private val valueCounts = new Memo[(TableSnapshot, Int), Double]
  private val partners = new Memo[TableProbe, Int]
  private val smallTables = new Memo[TableSnapshot, ColumnarRows]
  private val predicateIds = new java.util.LinkedHashMap[Any, Long](16, 0.75f, true)

  /** Until the first building has taken it. */
  private var donation = Option.empty[Donation]

  /** Likewise. */
  private val savedLayout = new AtomicReference(Option.empty[SavedLayout])

  @volatile private var isSaved = false
  @volatile private var underWay = Option.empty[LayoutGeneration]
  @volatile private var isAbandoned = false

  val appends = new LayoutAppends(this)
  val facts = new LayoutFacts(this)
  val placements = new QueryPlacements

  private[layout] val unreported = new UnreportedTables(definition)

  /** Has the first building take from another layout what tables it can. Returns whether there are any. */
  def takeTablesFrom(donor: ClusterLayout): Boolean = {
    val offered = Donation.of(donor, definition)
    synchronized { donation = offered }
    offered.isDefined
  }

  /** The same, from files. */
  private[layout] def takeTablesFrom(saved: SavedLayout): Unit =
    savedLayout.set(Some(saved).filter(_.tablesFor(definition).nonEmpty))

  /** Says whether it is the one layout that the executors keep in files, in this generation and the later ones. */
  private[layout] def keepSaved(isWanted: Boolean): Unit = {
    isSaved = isWanted
    if (isWanted) ready.foreach(_.save())
  }

  /** Lets the donor go, for a layout that may never be built. */
  def forgoDonation(): Unit = takeDonation().foreach(_.close())

  /** Starts to build it for no query, unless it is built or being built. A building that breaks off is begun again. */
  def buildInBackground(): CompletableFuture[LayoutGeneration] = synchronized {
    if (isGone) startBuilding(definition.movedRows, isInBackground = estate.isEmpty && current.flatMap(built).isEmpty)
    current.get.exceptionallyComposeAsync(
      failure =>
        synchronized(failure.getCause match {
          case _: BrokenBuildingException if !isRetired && isWorthAwaiting => buildInBackground()
          case _ => CompletableFuture.failedFuture(failure)
        }),
      ClusterLayout.reviewing
    )
  }

  def isBeingBuilt: Boolean = synchronized(current.exists(!_.isDone))

  /** Whether it is being built, and most of its rows are wanted. It is then worth waiting for. */
  def isBuildingMostOf(wanted: Seq[TableCopies]): Boolean =
    isBeingBuilt && 2 * definition.rowsSparedFor(wanted) > definition.movedRows

  /** Retires it for good, and stops its building. No query may have chosen it. */
  def abandon(): Unit = {
    isAbandoned = true
    retire()
    underWay.foreach(_.lose(ClusterLayout.Abandoned))
  }

  def wasAbandoned: Boolean = isAbandoned

  /** Charges the query for the tables that were built in the background, unless another has been. */
  def reportBackgroundWork(query: QueryListener): Unit =
    unreported.take().foreach(cost => query.sent(cost.rows, cost.networkBytes))

  /** None unless it is built and whole. */
  def ready: Option[LayoutGeneration] = synchronized(current).flatMap(built).filterNot(_.isLost)

  /** As [[ready]], for a query that is to use it. */
  def readyWithin(budget: LayoutBudget): Option[LayoutGeneration] =
    synchronized(ready.filter(_ => budget.admits(id, lastBuilding, 0)).tapEach(_ => startReviews()).headOption)

  def tellTo(budget: LayoutBudget): Unit = budget.tell(id, definition.estimate)

  /** Whether a query that can do without it may wait for it. For a while after it has failed or retired, none does. */
  def isWorthAwaiting: Boolean = restsUntil.isOverdue()

  /** Whether it has lately been given up since the executors that were left could not hold it. A smaller one is then wanted. */
  def lacksRoom: Boolean = lacksRoomUntil.hasTimeLeft()

  /** Whether it could be built again after one more fault. A query that nobody would run again must use no other. */
  def spansAFault: Boolean = canBeBuiltOn(runtime.executorMemory.size - LayoutRoom.ExecutorsOfAFault)

  /** Whether it leaves something out, and there are more executors now than it was fitted to. */
  def couldGrow: Boolean = definition.shortfall.isDefined && soundExecutors > definition.room.cluster.executors

  private[layout] def soundExecutors: Int = runtime.executorMemory.keys.count(roster.isSound)

  /** What the disks would have free without it. While its files come or go, that is what they had when it was designed. */
  private[layout] def scratchBytesWithout(measured: ClusterSize): Long =
    if (isBeingBuilt || lacksRoom) definition.room.cluster.on(measured.executors).scratchBytes
    else measured.scratchBytes + ready.fold(0L)(_.fileBytes)

  def isInUse: Boolean = synchronized(users.nonEmpty)

  def isUsedWithPriority: Boolean = synchronized(usersWithPriority > 0)

  /** Whether a batch that has priority has wanted it lately, and so may be between two queries. */
  def isClaimed: Boolean = claimedUntil.hasTimeLeft()

  def claim(): Unit = claimedUntil = ClusterLayout.Claim.fromNow

  /**
   * Starts to build it if need be. It fails if the query's budget is used up, or if the building breaks off, which the budget
   * pays for. Tries that move no row are free, and several are made.
   */
  def generation(budget: LayoutBudget, appendedRows: Long = 0): CompletableFuture[LayoutGeneration] = synchronized {
    def remainingRows = budget.remainingRows(id, definition.movedRows, appendedRows)
    def refusal =
      new IllegalStateException(
        "the layout was lost too often, and one more building could move over 1.5 times its estimate")
    if (isGone && lacksRoom) CompletableFuture.failedFuture(new CrampedLayoutException)
    else if (isGone && remainingRows.map(startBuilding(_)).isEmpty) CompletableFuture.failedFuture(refusal)
    else {
      startReviews()
      val building = lastBuilding
      current.get.handle[LayoutGeneration] { (generation, failure) =>
        Option(failure).map(_.getCause) match {
          case Some(costly: CostlyBuildingException) if remainingRows.forall(_ < costly.rows) => throw refusal
          case _ if !budget.admits(id, building, appendedRows) => throw refusal
          case Some(broken: BrokenBuildingException) =>
            budget.waste(broken.takeRows())
            throw failure
          case Some(_) => throw failure
          case None => generation
        }
      }
    }
  }

  /** Keeps it from being dropped, even if it is retired, until the result is closed. */
  def use(hasPriority: Boolean): AutoCloseable = synchronized {
    val since = buildings
    def count(more: Int): Unit = {
      users.updateWith(since)(before => Some(before.getOrElse(0) + more).filter(_ > 0))
      if (hasPriority) {
        usersWithPriority += more
        claim()
      }
    }
    count(1)
    val busy = runtime.busyExecutors.hold()
    () => {
      busy.close()
      change(count(-1))
    }
  }

  /** Frees its memory once nobody uses it. */
  def retire(): Unit = {
    forgoDonation()
    change {
      isRetired = true
      restsUntil = ClusterLayout.Rest.fromNow
    }
  }

  /** Lets it stay in memory between queries again. */
  def reinstate(): Unit = synchronized { isRetired = false }

  /** Equal for filters that pass the same rows, as long as they are in use. No other layout has the same number. */
  def predicateId(table: Int, condition: Expression, settings: SessionSettings): Long = {
    val key = (table, PlanEquivalence.key(condition), condition.collect { case part => part.dataType }, settings)
    predicateIds.synchronized {
      if (predicateIds.size > ClusterLayout.RememberedPredicates)
        predicateIds.remove(predicateIds.keySet.iterator.next())
      predicateIds.computeIfAbsent(key, _ => ClusterLayout.predicates.incrementAndGet())
    }
  }

  /** Counted once for the layout, by the first query that asks. */
  def mostPartners(session: SparkSession, probe: TableProbe): Int =
    partners(probe)(KeyStatistics.mostPartners(session, probe))

  def fewValues(session: SparkSession, table: TableSnapshot, column: Int): Double =
    valueCounts(table -> column)(KeyStatistics.fewValues(session, table, column))

  /** All the rows of one of its small tables, which the driver then keeps. */
  def rowsOf(table: LaidOutTable): ColumnarRows = smallTables(table.copies.table)(table.collect())

  private def change(update: => Unit): Unit = {
    val (dropped, unused) = synchronized {
      update
      val dropped = if (isRetired && users.isEmpty) current ++ estate.map(CompletableFuture.completedFuture(_)) else Nil
      if (dropped.nonEmpty) {
        current = None
        estate = None
      }
      val (unused, used) = replaced.partition { case (number, _) => users.keys.forall(_ > number) }
      replaced = used
      (dropped, unused)
    }
    dropped.foreach(_.thenAccept(_.lose("The layout has made room for another")))
    unused.foreach(_._2.drain())
  }

  private def canBeBuiltOn(executors: Int): Boolean =
    executors.max(1) >= definition.room.cluster.executors || definition.room.on(executors).canBuild(definition.size)

  private def isGone: Boolean = current.forall(building => building.isDone && built(building).forall(_.isLost))

  private def takeDonation(): Option[Donation] = synchronized(donation.tapEach(_ => donation = None).headOption)

  /** Waits for the building that is under way, if there is one. */
  private def readyInTheEnd: Option[LayoutGeneration] = {
    synchronized(current).foreach(building => Try(building.join()))
    ready
  }

  private def startBuilding(mostRows: Long, isInBackground: Boolean = false): Unit = {
    estate = current.flatMap(built).orElse(estate)
    val predecessor = estate
    val building = new LayoutBuilding(definition.movedRows, mostRows)
    countBuilding(building)
    val offered = takeDonation()
    def work() =
      try build(predecessor, offered, building, isInBackground, ClusterLayout.Tries)
      finally offered.foreach(_.close())
    current = Some(CompletableFuture.supplyAsync(() => work(), ClusterLayout.building))
  }

  private def countBuilding(building: LayoutBuilding): Unit = {
    buildings += 1
    lastBuilding = building
  }

  /** For a building that no query has asked for. */
  private def unlimitedBuilding = new LayoutBuilding(definition.movedRows, definition.movedRows)

  /** A query outside a batch builds nothing, so a layout that has kept most of its executors is mended unasked. */
  private def mend(): Unit = ClusterLayout.reviewing.execute { () =>
    val alive = runtime.scheduler.executors
    def isWorthMending(lost: LayoutGeneration) =
      lost.canBeInherited && 2 * lost.executors.count(alive) > lost.executors.size
    synchronized(
      if (isGone && !isRetired && current.flatMap(built).exists(isWorthMending)) startBuilding(definition.movedRows))
  }

  /** Reviews follow each other for as long as the layout is in use. */
  private def startReviews(): Unit = if (!isReviewed) {
    isReviewed = true
    reviewAfter(ClusterLayout.ReviewPause)
  }

  private def reviewAfter(pause: FiniteDuration): Unit =
    CompletableFuture.delayedExecutor(pause.toMillis, TimeUnit.MILLISECONDS, ClusterLayout.reviewing).execute { () =>
      val start = Deadline.now
      val hasFailed = ready.exists { serving =>
        val failure = Try(review(serving)).failed.toOption.filterNot(_ => serving.isLost)
        failure.foreach(cause => ClusterLayout.log.warn(s"A layout's shards were not moved: ${cause.getMessage}"))
        failure.isDefined
      }
      // Moving shards gets a third of the time at most.
      val next = if (hasFailed) ClusterLayout.Rest else ((Deadline.now - start) * 2).min(ClusterLayout.Rest)
      synchronized {
        isReviewed = isInUse && !isGone
        if (isReviewed) reviewAfter(next.max(ClusterLayout.ReviewPause))
      }
    }

  /** Moves shards if other executors should hold them, or the same in other numbers. */
  private def review(serving: LayoutGeneration): Unit = {
    serving.logWaiting()
    tendSparesOf(serving)
    val isUnbalanced = serving.executors.size > 1 && !serving.spares.areExpected && roster.measure(serving)
    val executors = roster.choose(serving.executors)
    val canWait = serving.spares.areOnTheirWay && serving.executors.forall(executors.contains)
    if ((isUnbalanced || executors != serving.executors) && !canWait && !serving.isLost && canBeBuiltOn(
        soundExecutors)) {
      val building = unlimitedBuilding
      val heir = buildOn(executors, Some(serving), None, None, building, isInBackground = false)
      var isUsed = false
      change {
        isUsed = current.flatMap(built).contains(serving)
        if (isUsed) {
          replaced ::= buildings -> serving
          countBuilding(building)
          current = Some(CompletableFuture.completedFuture(heir))
        }
      }
      if (!isUsed) heir.lose("Another generation has taken its place")
    }
  }

  private def tendSparesOf(generation: LayoutGeneration): Unit =
    generation.spares.tend(() => isInUse, () => ClusterLayout.buildingsUnderWay.get == 0 && synchronized(!isRetired))

  private def built(building: CompletableFuture[LayoutGeneration]): Option[LayoutGeneration] =
    Option.when(building.isDone && !building.isCompletedExceptionally)(building.join())

  @tailrec private def build(
      predecessor: Option[LayoutGeneration],
      offered: Option[Donation],
      building: LayoutBuilding,
      isInBackground: Boolean,
      tries: Int): LayoutGeneration = Try {
    val donor = offered.flatMap(_.donor.readyInTheEnd)
    val holders = predecessor.orElse(donor).toSeq.flatMap(_.executors).filter(roster.isSound)
    val saved = savedLayout.getAndSet(None)
    val best = roster.choose(holders)
    if (best.nonEmpty && !canBeBuiltOn(soundExecutors)) throw new CrampedLayoutException
    // Executors that have come since get their shards by a review, which costs less than building all of them again.
    val mended = predecessor.filter(own => own.canBeInherited && own.estate.isMendedBySpares(best))
    val executors = donor
      .map(_.executors)
      .filter(own => own.forall(best.contains))
      .orElse(mended.map(_ => best.filter(holders.contains)))
      .getOrElse(saved.fold(best)(_.membersAmong(best)))
    if (!executors.exists(holders.contains)) predecessor.foreach(_.lose("None of the layout's members is left"))
    val usable = offered.zip(donor.filter(_.executors == executors))
    if (usable.isEmpty) offered.foreach(_.close())
    val generation = buildOn(executors, predecessor.filter(_.canBeInherited), usable, saved, building, isInBackground)
    val taken = usable.map(_._1)
    taken.foreach(unreported.inherit)
    // A query may be charged for those tables too, so its budget reckons with all.
    if (taken.isDefined) building.rows = definition.movedRows
    if (isInBackground) generation.takeCost().foreach(unreported.add(_, generation.movedRowsByTable))
    generation
  } match {
    case Success(generation) =>
      predecessor.foreach(_.lose("The layout has been mended"))
      brokenInARow.set(0)
      generation
    case Failure(_) if isAbandoned => throw new LayoutLostException(ClusterLayout.Abandoned)
    case Failure(costly: CostlyBuildingException) => throw costly
    case Failure(cramped: CrampedLayoutException) =>
      ClusterLayout.log.warn(s"A layout is given up: ${cramped.getMessage}")
      lacksRoomUntil = ClusterLayout.Rest.fromNow
      giveUp(predecessor)
      throw cramped
    case Failure(broken: BrokenBuildingException) =>
      ClusterLayout.log.warn(broken.getMessage)
      if (brokenInARow.incrementAndGet() >= LayoutEstimate.MOST_BUILDINGS) giveUp(predecessor)
      else Thread.sleep(ClusterLayout.RetryPause.toMillis)
      throw broken
    case Failure(cause) =>
      ClusterLayout.log.warn(s"A layout could not be built: ${cause.getMessage}")
      if (tries == 1 || runtime.context.isStopped) {
        giveUp(predecessor)
        throw new LayoutLostException(s"The layout could not be built: ${cause.getMessage}")
      }
      Thread.sleep(ClusterLayout.RetryPause.toMillis)
      offered.foreach(_.close())
      build(predecessor, None, building, isInBackground, tries - 1)
  }

  /** The fault may lie in what is inherited, so the next try begins from nothing. */
  private def giveUp(predecessor: Option[LayoutGeneration]): Unit = {
    restsUntil = ClusterLayout.Rest.fromNow
    predecessor.foreach(_.lose("The layout could not be mended"))
  }

  private def buildOn(
      executors: Seq[String],
      predecessor: Option[LayoutGeneration],
      donation: Option[(Donation, LayoutGeneration)],
      saved: Option[SavedLayout],
      building: LayoutBuilding,
      isInBackground: Boolean): LayoutGeneration = {
    if (executors.isEmpty) throw new LayoutLostException("There is no executor")
    val generation = new LayoutGeneration(runtime, definition, executors, roster, reductions, () => mend())
    underWay = Some(generation)
    ClusterLayout.buildingsUnderWay.incrementAndGet()
    val busy = runtime.busyExecutors.hold()
    try {
      if (isAbandoned) throw new LayoutLostException(ClusterLayout.Abandoned)
      generation.build(predecessor, donation, saved, building, isInBackground)
      if (isSaved) generation.save()
    } finally {
      busy.close()
      underWay = None
      ClusterLayout.buildingsUnderWay.decrementAndGet()
    }
    // After shards have moved, the next review may be a minute away.
    if (predecessor.isDefined) tendSparesOf(generation)
    generation
  }
}

/** No building was begun, since it would have filled the disks. Unlike a loss, it is not cured by asking again. */
private[spark] final class CrampedLayoutException
    extends RuntimeException("the executors that are left have no room for the whole layout")

private[spark] object ClusterLayout {
  private val Tries = 4
  private val RetryPause = 1.second
  private val Rest = 1.minute
  private val ReviewPause = 3.seconds
  private val Claim = 1.minute
  private val RememberedPredicates = 4096
  private val Abandoned = "The layout is no longer wanted"
  private val predicates = new AtomicLong

  /** Of all layouts. Until they end, nobody knows how much of the heaps they will take. */
  private val buildingsUnderWay = new AtomicInteger

  private val log = LoggerFactory.getLogger(classOf[ClusterLayout])

  private val building = inBackground("hypercube-layout")
  private val reviewing = inBackground("hypercube-review")

  /** The thread does not inherit the local properties of a query, whose end would cancel the layout's jobs. */
  private def inBackground(name: String): java.util.concurrent.Executor = { work =>
    val thread = new Thread(null, work, name, 0, false)
    thread.setDaemon(true)
    thread.setContextClassLoader(Thread.currentThread.getContextClassLoader)
    thread.start()
  }
}
