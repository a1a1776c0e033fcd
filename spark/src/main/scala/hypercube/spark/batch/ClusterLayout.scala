package hypercube.spark.batch

import java.util.concurrent.{CompletableFuture, ConcurrentHashMap}
import java.util.concurrent.atomic.AtomicInteger

import scala.annotation.tailrec
import scala.collection.concurrent.TrieMap
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.util.{Failure, Success, Try}

import hypercube.core.report.LayoutEstimate
import hypercube.spark.codegen.SessionSettings
import hypercube.spark.driver.{DriverRuntime, LayoutBudget}
import hypercube.spark.recognise.PlanEquivalence
import hypercube.spark.recognise.scans.TableProbe
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.classic.SparkSession
import org.slf4j.LoggerFactory

/**
 * A layout as the driver keeps it: a definition, and whichever generation of it the executors hold now. One that is lost
 * is built again when a query asks for it. Each generation has the same rows in the same shards.
 */
private final class ClusterLayout(runtime: DriverRuntime, val definition: LayoutDefinition) {
  private var current: Option[CompletableFuture[LayoutGeneration]] = None
  private val id = runtime.scheduler.newShuffleId()
  private var buildings = 0
  private val brokenInARow = new AtomicInteger
  private var users = 0
  private var usersWithPriority = 0
  private var isRetired = false
  @volatile private var restsUntil = Deadline.now
  @volatile private var claimedUntil = Deadline.now

  /** Executors that could not reach each other, and until when they are left out. */
  private val cutOff = new ConcurrentHashMap[String, Deadline]().asScala

  private val partners = TrieMap.empty[TableProbe, Int]
  private val predicateIds = new java.util.LinkedHashMap[Any, Long](16, 0.75f, true)
  private var predicates = 0L

  /** None unless it is built and whole. */
  def ready: Option[LayoutGeneration] = synchronized(current).flatMap(built).filterNot(_.isLost)

  /** As [[ready]], for a query that is to use it. */
  def readyWithin(budget: LayoutBudget): Option[LayoutGeneration] =
    synchronized(ready.filter(_ => budget.admits(id, buildings)))

  def tellTo(budget: LayoutBudget): Unit = budget.tell(id, definition.estimate)

  /** Whether a query that can do without it may wait for it. For a while after it has failed or retired, none does. */
  def isWorthAwaiting: Boolean = restsUntil.isOverdue()

  def isInUse: Boolean = synchronized(users > 0)

  def isUsedWithPriority: Boolean = synchronized(usersWithPriority > 0)

  /** Whether a batch that has priority has wanted it lately, and so may be between two queries. */
  def isClaimed: Boolean = claimedUntil.hasTimeLeft()

  def claim(): Unit = claimedUntil = ClusterLayout.Claim.fromNow

  /**
   * Starts to build it if need be. It fails if the query's budget is used up, or if the building breaks off, which the budget
   * pays for. Tries that move no row are free, and several are made.
   */
  def generation(budget: LayoutBudget): CompletableFuture[LayoutGeneration] = synchronized {
    val isGone = current.forall(building => building.isDone && built(building).forall(_.isLost))
    if (budget.admits(id, if (isGone) buildings + 1 else buildings)) {
      if (isGone) {
        buildings += 1
        current = Some(CompletableFuture.supplyAsync(() => build(ClusterLayout.Tries), ClusterLayout.inBackground))
      }
      current.get.whenComplete { (_, failure) =>
        Option(failure).map(_.getCause).collect { case broken: BrokenBuildingException =>
          budget.waste(broken.takeRows())
        }
      }
    } else {
      val reason = "the layout was lost three times, and one more building would move over 1.5 times its estimate"
      CompletableFuture.failedFuture(new IllegalStateException(reason))
    }
  }

  /** Keeps it from being dropped, even if it is retired, until the result is closed. */
  def use(hasPriority: Boolean): AutoCloseable = {
    def count(more: Int): Unit = {
      users += more
      if (hasPriority) {
        usersWithPriority += more
        claim()
      }
    }
    synchronized(count(1))
    () => change(count(-1))
  }

  /** Frees its memory once nobody uses it. */
  def retire(): Unit = change {
    isRetired = true
    restsUntil = ClusterLayout.Rest.fromNow
  }

  /** Lets it stay in memory between queries again. */
  def reinstate(): Unit = synchronized { isRetired = false }

  /** Equal for filters that pass the same rows, as long as they are in use. */
  def predicateId(table: Int, condition: Expression, settings: SessionSettings): Long = predicateIds.synchronized {
    if (predicateIds.size > ClusterLayout.RememberedPredicates) predicateIds.remove(predicateIds.keySet.iterator.next())
    predicateIds.computeIfAbsent(
      (table, PlanEquivalence.key(condition), condition.collect { case part => part.dataType }, settings),
      _ => { predicates += 1; predicates })
  }

  /** Counted once for the layout, by the first query that asks. */
  def mostPartners(session: SparkSession, probe: TableProbe): Int =
    partners.getOrElseUpdate(probe, KeyStatistics.mostPartners(session, probe))

  private def change(update: => Unit): Unit = synchronized {
    update
    current.filter(_ => isRetired && users == 0).tapEach(_ => current = None)
  }.foreach(_.thenAccept(_.lose("The layout has made room for another")))

  private def built(building: CompletableFuture[LayoutGeneration]): Option[LayoutGeneration] =
    Option.when(building.isDone && !building.isCompletedExceptionally)(building.join())

  @tailrec private def build(tries: Int): LayoutGeneration = Try(buildOnce()) match {
    case Success(generation) =>
      brokenInARow.set(0)
      generation
    case Failure(broken: BrokenBuildingException) =>
      ClusterLayout.log.warn(broken.getMessage)
      if (brokenInARow.incrementAndGet() >= LayoutEstimate.MOST_BUILDINGS) restsUntil = ClusterLayout.Rest.fromNow
      else Thread.sleep(ClusterLayout.RetryPause.toMillis)
      throw broken
    case Failure(cause) =>
      ClusterLayout.log.warn(s"A layout could not be built: ${cause.getMessage}")
      if (tries == 1 || runtime.context.isStopped) {
        restsUntil = ClusterLayout.Rest.fromNow
        throw new LayoutLostException(s"The layout could not be built: ${cause.getMessage}")
      }
      Thread.sleep(ClusterLayout.RetryPause.toMillis)
      build(tries - 1)
  }

  private def buildOnce(): LayoutGeneration = {
    val all = runtime.greetExecutors().keys.toSeq.sorted
    val sound = all.filterNot(executor => cutOff.get(executor).exists(_.hasTimeLeft()) || runtime.isSlow(executor))
    // A single member has no link that could fail.
    val executors = (if (sound.nonEmpty) sound else all.take(1)).take(definition.spec.shards)
    if (executors.isEmpty) throw new LayoutLostException("There is no executor")
    val generation =
      new LayoutGeneration(runtime, definition, executors, _.foreach(cutOff(_) = ClusterLayout.Rest.fromNow))
    generation.build()
    generation
  }
}

private object ClusterLayout {
  private val Tries = 4
  private val RetryPause = 1.second
  private val Rest = 1.minute
  private val Claim = 1.minute
  private val RememberedPredicates = 4096
  private val log = LoggerFactory.getLogger(classOf[ClusterLayout])

  /** The thread does not inherit the local properties of a query, whose end would cancel the layout's jobs. */
  private val inBackground: java.util.concurrent.Executor = { work =>
    val thread = new Thread(null, work, "hypercube-layout", 0, false)
    thread.setDaemon(true)
    thread.setContextClassLoader(Thread.currentThread.getContextClassLoader)
    thread.start()
  }
}
