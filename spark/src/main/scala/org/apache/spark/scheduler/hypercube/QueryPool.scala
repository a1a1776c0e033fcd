package org.apache.spark.scheduler.hypercube

import java.util.WeakHashMap

import scala.collection.mutable
import scala.collection.mutable.ArrayBuffer

import org.apache.spark.SparkContext
import org.apache.spark.scheduler.{Pool, Schedulable, SchedulingMode, TaskSchedulerImpl, TaskSetManager}

/**
 * The pool of Spark's fair scheduler that has the tasks of all scheduled queries.
 *
 * A free slot goes to the analyst who runs fewest tasks, and last to a held query that has its share. The slots of
 * held queries are lent while the others have tasks to start. And an interactive query need not wait for a long task to end: its first tasks
 * get slots beyond the executors' cores. Nor does it wait in the [[WideStageQueue]], as the stages of nights do.
 */
final class QueryPool private (context: SparkContext, wideStages: WideStageQueue)
    extends Pool(QueryPool.Name, SchedulingMode.FIFO, 0, 1) {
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

  /** The other members are the pools of stages that are held back, which offer nothing. */
  override def addSchedulable(member: Schedulable): Unit = {
    super.addSchedulable(member)
    member match {
      case set: TaskSetManager => wideStages.add(new PooledStage(set))
      case _ =>
    }
  }

  override def removeSchedulable(member: Schedulable): Unit = {
    super.removeSchedulable(member)
    member match {
      case set: TaskSetManager => wideStages.remove(set)
      case _ =>
    }
  }

  /** Spark calls this for each offer, on the thread that makes them, and after it has counted the free slots. */
  override def getSortedTaskSetQueue: ArrayBuffer[TaskSetManager] = {
    val now = holds
    def isHeld(stage: PooledStage) = now.coresByQuery.contains(stage.lease)
    val wanting = wideStages.advance(needsNoPlace = isHeld)
    lazy val running = wideStages.running
    lazy val byAnalyst = {
      val counts = mutable.HashMap.empty[String, Int].withDefaultValue(0)
      running.foreach(stage => counts(stage.analyst) += stage.tasks.runningTasks)
      counts
    }
    val reserve = math.max(1, now.coresEach / 2)
    def isPending(stage: PooledStage) = stage.waitingTasks > 0
    def isUrgent(stage: PooledStage) =
      stage.isInteractive && !isHeld(stage) && isPending(stage) && byAnalyst(stage.analyst) < reserve
    def isOverItsShare(stage: PooledStage) = isHeld(stage) &&
      running.filter(_.lease == stage.lease).map(_.tasks.runningTasks).sum >= now.coresByQuery(stage.lease)

    // A held query must not take the slots that it has lent, or it would lend more and more.
    val offered = wanting.filter { stage =>
      if (isReserveOut) isUrgent(stage)
      else lentOfHeld.isEmpty || !isHeld(stage) || !haveLoansGrown && !isOverItsShare(stage)
    }
    val hasRivals = (stage: PooledStage) => byAnalyst.keys.exists(_ != stage.analyst)
    val needsReserve =
      !isReserveOut && wanting.count(stage => isUrgent(stage) && hasRivals(stage) && mayTryAgain(stage.tasks)) > 0
    // The holds are as old as the last measurement, and their queries may have ended since.
    val lends = wanting.exists(stage => !isHeld(stage) && isPending(stage)) && running.exists(isHeld)
    val ofHeld = if (lends) now.lentByExecutor else Map.empty[String, Int]
    haveLoansGrown = false
    if (isReserveOut || needsReserve || ofHeld != lentOfHeld) {
      val busy = if (needsReserve) runningTasksOf(context).values.flatMap(_.keys).toSet else Set.empty[String]
      haveLoansGrown = loans.set(ofHeld ++ busy.map(one => one -> (ofHeld.getOrElse(one, 0) + reserve)))
      lentOfHeld = ofHeld
      isReserveOut = needsReserve
      context.schedulerBackend.reviveOffers()
    }
    val ranked = offered.map { stage =>
      val set = stage.tasks
      set -> (isOverItsShare(stage), byAnalyst(stage.analyst), !stage.isInteractive, set.priority, set.stageId)
    }
    ranked.sortInPlaceBy(_._2).map(_._1)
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
  val AnalystProperty = "hypercube.analyst"
  val InteractiveProperty = "hypercube.interactive"

  /**
   * @param coresByQuery the queries that are held to their shares, by the ids of their leases
   * @param lentByExecutor the slots that their paused tasks make free
   */
  final case class Holds(coresByQuery: Map[String, Double], lentByExecutor: Map[String, Int], coresEach: Int)

  def addTo(context: SparkContext): QueryPool = {
    val offerAgain: Runnable = () => context.schedulerBackend.reviveOffers()
    addTo(
      context,
      new WideStageQueue(WideStageQueue.Places, WideStageQueue.NarrowTasks, () => System.nanoTime, offerAgain))
  }

  def addTo(context: SparkContext, wideStages: WideStageQueue): QueryPool = context.taskScheduler.synchronized {
    val pool = new QueryPool(context, wideStages)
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
        .groupMap(_._1.fold("")(PooledStage.property(_, LeaseProperty)))(_._2)
        .transform((_, executors) => executors.groupMapReduce(identity)(_ => 1)(_ + _))
    case _ => Map.empty
  }
}
