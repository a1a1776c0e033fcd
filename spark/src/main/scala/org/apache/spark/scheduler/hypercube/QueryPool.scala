package org.apache.spark.scheduler.hypercube

import java.util.WeakHashMap

import scala.collection.mutable.ArrayBuffer
import scala.jdk.CollectionConverters._

import org.apache.spark.SparkContext
import org.apache.spark.scheduler.{Pool, SchedulingMode, TaskSchedulerImpl, TaskSetManager}

/**
 * The pool of Spark's fair scheduler that has the tasks of all scheduled queries.
 *
 * A free slot goes to the analyst who runs fewest tasks, and last to a held query that has its share. The slots of
 * held queries are lent while the others have tasks to start. And an interactive query need not wait for a long task to end: its first tasks
 * get slots beyond the executors' cores.
 */
final class QueryPool private (context: SparkContext) extends Pool(QueryPool.Name, SchedulingMode.FIFO, 0, 1) {
  import QueryPool._

  private val loans = new SlotLoans(context)
  @volatile private var holds = Holds(Map.empty, Map.empty, 1)

  /** What the offer that comes next includes: the slots of paused tasks, and those for interactive queries. */
  private var lentOfHeld = Map.empty[String, Int]
  private var isReserveOut = false

  /** Whether the loans have grown since the last offer. */
  private var haveLoansGrown = false

  /** By set of tasks, how far it was when it was last offered those slots, and how often that was. */
  private val tries = new WeakHashMap[TaskSetManager, (Int, Int)]

  def hold(next: Holds): Unit = if (next != holds) {
    holds = next
    context.schedulerBackend.reviveOffers()
  }

  /** Spark calls this for each offer, on the thread that makes them, and after it has counted the free slots. */
  override def getSortedTaskSetQueue: ArrayBuffer[TaskSetManager] = {
    val now = holds
    val wanting = super.getSortedTaskSetQueue
    val running = schedulableQueue.asScala.toSeq.collect { case set: TaskSetManager if set.runningTasks > 0 => set }
    val byAnalyst = running.groupMapReduce(analystOf)(_.runningTasks)(_ + _).withDefaultValue(0)
    val reserve = math.max(1, now.coresEach / 2)
    def isHeld(set: TaskSetManager) = now.coresByQuery.contains(leaseOf(set))
    def isPending(set: TaskSetManager) = set.tasksSuccessful + set.runningTasks < set.numTasks
    def isUrgent(set: TaskSetManager) =
      isInteractive(set) && !isHeld(set) && isPending(set) && byAnalyst(analystOf(set)) < reserve
    def isOverItsShare(set: TaskSetManager) = isHeld(set) &&
      running.filter(leaseOf(_) == leaseOf(set)).map(_.runningTasks).sum >= now.coresByQuery(leaseOf(set))

    // A held query must not take the slots that it has lent, or it would lend more and more.
    val offered = wanting.filter { set =>
      if (isReserveOut) isUrgent(set) else lentOfHeld.isEmpty || !isHeld(set) || !haveLoansGrown && !isOverItsShare(set)
    }
    val hasRivals = (set: TaskSetManager) => byAnalyst.keys.exists(_ != analystOf(set))
    val needsReserve = !isReserveOut && wanting.count(set => isUrgent(set) && hasRivals(set) && mayTryAgain(set)) > 0
    // The holds are as old as the last measurement, and their queries may have ended since.
    val lends = running.exists(isHeld) && wanting.exists(set => !isHeld(set) && isPending(set))
    val ofHeld = if (lends) now.lentByExecutor else Map.empty[String, Int]
    haveLoansGrown = false
    if (isReserveOut || needsReserve || ofHeld != lentOfHeld) {
      val busy = if (needsReserve) runningTasksOf(context).values.flatMap(_.keys).toSet else Set.empty[String]
      haveLoansGrown = loans.set(ofHeld ++ busy.map(one => one -> (ofHeld.getOrElse(one, 0) + reserve)))
      lentOfHeld = ofHeld
      isReserveOut = needsReserve
      context.schedulerBackend.reviveOffers()
    }
    offered.sortBy(set => (isOverItsShare(set), byAnalyst(analystOf(set)), !isInteractive(set)))
  }

  /** The next offer may be of one executor that the set does not want, so it gets a second try. */
  private def mayTryAgain(set: TaskSetManager): Boolean = {
    val progress = set.taskInfos.size + set.tasksSuccessful
    val earlier = Option(tries.get(set)).filter(_._1 == progress).fold(0)(_._2)
    tries.put(set, (progress, earlier + 1))
    earlier < 2
  }
}

object QueryPool {
  val LeaseProperty = "hypercube.lease"

  private val Name = "hypercube"
  private val AnalystProperty = "hypercube.analyst"
  private val InteractiveProperty = "hypercube.interactive"

  /**
   * @param coresByQuery the queries that are held to their shares, by the ids of their leases
   * @param lentByExecutor the slots that their paused tasks make free
   */
  final case class Holds(coresByQuery: Map[String, Double], lentByExecutor: Map[String, Int], coresEach: Int)

  def addTo(context: SparkContext): QueryPool = context.taskScheduler.synchronized {
    val pool = new QueryPool(context)
    context.taskScheduler.rootPool.addSchedulable(pool)
    pool
  }

  /** The local properties that put a thread's jobs into the pool. */
  def properties(lease: String, analyst: String, isInteractive: Boolean): Map[String, String] = Map(
    SparkContext.SPARK_SCHEDULER_POOL -> Name,
    LeaseProperty -> lease,
    AnalystProperty -> analyst,
    InteractiveProperty -> isInteractive.toString)

  /** By the id of their query's lease, and then by executor. Tasks without a lease are under the empty text. */
  def runningTasksOf(context: SparkContext): Map[String, Map[String, Int]] = context.taskScheduler match {
    case scheduler: TaskSchedulerImpl =>
      scheduler
        .synchronized(scheduler.taskIdToExecutorId.toSeq.map { case (task, executor) =>
          (Option(scheduler.taskIdToTaskSetManager.get(task)), executor)
        })
        .groupMap(_._1.fold("")(leaseOf))(_._2)
        .transform((_, executors) => executors.groupMapReduce(identity)(_ => 1)(_ + _))
    case _ => Map.empty
  }

  private def leaseOf(set: TaskSetManager): String = property(set, LeaseProperty)

  private def isInteractive(set: TaskSetManager): Boolean = property(set, InteractiveProperty) == "true"

  /** What an analyst asks by hand does not wait behind the same analyst's part of a batch. */
  private def analystOf(set: TaskSetManager): (String, Boolean) = (property(set, AnalystProperty), isInteractive(set))

  private def property(set: TaskSetManager, name: String): String =
    Option(set.taskSet.properties).fold("")(_.getProperty(name, ""))
}
