package hypercube.spark.query

import java.util.{Properties, UUID, WeakHashMap}
import java.util.concurrent.ConcurrentHashMap
import java.util.function.Consumer

import scala.jdk.CollectionConverters._

import hypercube.core.report.QueryEstimate
import hypercube.spark.exec.{BroadcastInputExec, CountedLoopExec, CountedProductExec}
import hypercube.spark.ledger.{QueryListener, RowLedger, Work}
import hypercube.spark.planner.rules.ShuffleBeforeRereadingChoice.rereads
import hypercube.spark.runtime.ClusterModel
import hypercube.spark.runtime.scope.{QueryScopes, SessionLocal}
import hypercube.spark.runtime.wide.LaneFetches
import org.apache.spark.SparkContext
import org.apache.spark.scheduler.hypercube.TaskCode
import org.apache.spark.sql.{SparkSession, classic}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{CollectLimitExec, SQLExecution, SparkPlan, TakeOrderedAndProjectExec}
import org.apache.spark.sql.execution.adaptive.{BroadcastQueryStageExec, QueryStageExec, ShuffleQueryStageExec}
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec
import org.apache.spark.sql.execution.exchange.ENSURE_REQUIREMENTS
import org.apache.spark.sql.execution.joins.{BaseJoinExec, BroadcastNestedLoopJoinExec, CartesianProductExec}
import org.apache.spark.sql.hypercube.{ChecksummedShuffleExec, PlanInternals, ShuffleFiles, SparkSchedulerState}

/**
 * Finds the [[QueryStats]] of the query that a thread works for. Spark hands local properties on to the threads that it
 * starts.
 */
private[spark] object QueryStatsRegistry {
  private val Property = "hypercube.watch"
  private val Remembered = 16

  private val open = new ConcurrentHashMap[String, QueryStats]().asScala

  /** Each session's last few, newest first, under their property or their execution. */
  private val recent = new SessionLocal[List[(String, QueryStats)]]

  private val heard = new WeakHashMap[SparkContext, Unit]().asScala

  LaneFetches.find = (properties, work) => watchOf(properties).map(new RepeatedFetches.OfLanes(_, work))

  def watch(
      session: SparkSession,
      onEstimate: Consumer[QueryEstimate],
      ledger: RowLedger,
      isAside: Boolean = false): QueryStats = {
    val context = session.sparkContext
    val (id, outer) = (UUID.randomUUID.toString, context.getLocalProperty(Property))
    val watch =
      new QueryStats(
        onEstimate,
        () => if (open.remove(id).isDefined) context.setLocalProperty(Property, outer),
        ledger,
        isAside)
    if (synchronized(heard.put(context, ()).isEmpty)) {
      new SparkSchedulerState(context).listenApart(new RepeatedFetches(context, watchOf))
      if (!ClusterModel.of(context).sharesDriversProcess) countCodeOfTasks(context)
    }
    open(id) = watch
    context.setLocalProperty(Property, id)
    watch
  }

  /** A query that nobody watches gets its stats all the same, for its report. None if the thread runs no query. */
  def current(session: SparkSession): Option[QueryStats] = {
    def property(name: String) = Option(session.sparkContext.getLocalProperty(name))
    property(Property)
      .flatMap(id => open.get(id).map(watch => remember(session, id)(watch)))
      .orElse(property(SQLExecution.EXECUTION_ROOT_ID_KEY).map(remember(session, _)(unwatched)))
  }

  def begin(session: SparkSession): QueryStats = remember(session, UUID.randomUUID.toString)(unwatched)

  def listener(session: SparkSession): QueryListener = current(session).getOrElse(begin(session)).listener

  def latest(session: SparkSession): Option[QueryStats] = all(session).map(_._2).find(_.hasJoin)

  /** For `work` that plans a query and does not run it. It leaves no trace, and reduces nothing. */
  def aside[T](session: SparkSession)(work: => T): T = {
    val hidden = watch(session, _ => (), RowLedger.unwatched, isAside = true)
    try work
    finally {
      hidden.close()
      synchronized(recent.set(session, all(session).filter(_._2 ne hidden)))
    }
  }

  /** The scopes hook into Spark's scheduler too, and the two must not do so at once. */
  private def countCodeOfTasks(context: SparkContext): Unit = {
    QueryScopes.of(context)
    TaskCode.observe(context) { (job, code, executor) =>
      watchOf(job).foreach(
        _.ledger.launched(code, executor, PlanInternals.sentBytes(code) + ShuffleFiles.envelopeBytes(1)))
    }
  }

  private def watchOf(job: Properties): Option[QueryStats] = Option(job.getProperty(Property)).flatMap(open.get)

  private def unwatched = new QueryStats(_ => (), () => ())

  private def all(session: SparkSession) = recent.get(session).getOrElse(Nil)

  private def remember(session: SparkSession, id: String)(watch: => QueryStats): QueryStats = synchronized {
    all(session).collectFirst { case (`id`, known) => known }.getOrElse {
      val (kept, older) = all(session).splitAt(Remembered)
      val added = watch
      recent.set(session, (id -> added) :: kept ++ older.find(_._2.hasJoin))
      added
    }
  }
}

/**
 * Counts the rows and bytes of Spark's own exchanges. Adaptive execution shows each stage to this rule when the shuffles
 * that it reads have been written on their mappers' own disks, and before it has fetched any of their rows.
 */
private[spark] final class CountOtherRows(session: SparkSession) extends Rule[SparkPlan] {
  import CountOtherRows.{remoteBytes, rows}

  override def apply(plan: SparkPlan): SparkPlan = {
    val cluster = ClusterModel.of(session.sparkContext)
    // What is shuffled so that a later sort can read it twice may lie below a join, and does not move for that join.
    def isJoined(stage: ShuffleQueryStageExec) =
      stage.shuffle.shuffleOrigin == ENSURE_REQUIREMENTS && stage.shuffle.numPartitions > 1 && plan.exists(step =>
        step.isInstanceOf[BaseJoinExec] && step.exists(_ eq stage))
    // A stage that only scans may run, and fail, while the estimate is made. Filling a cache takes a lock that planning needs.
    val mustWait = plan.exists {
      case _: QueryStageExec | _: TakeOrderedAndProjectExec | _: CollectLimitExec | _: InMemoryTableScanExec => true
      case _ => false
    }
    if (mustWait) QueryOwner.awaitEstimate(session.asInstanceOf[classic.SparkSession])
    for (watch <- QueryStatsRegistry.current(session)) plan.foreach {
      case stage: ShuffleQueryStageExec =>
        // A shuffle that is reused has a plan for each of its readers, and each fetches it.
        for (written <- stage.mapStats) watch.shuffleReads.written(written.shuffleId, rows(stage))
        if (ChecksummedShuffleExec.copiesItsInput(stage.shuffle))
          watch.ledger.storedTwice(stage.shuffle.id, rows(stage))
        watch.ledger.grantOrFail(Work.Shuffle(stage.plan.id, isJoined(stage)), rows(stage), remoteBytes(stage, session))
      case stage: BroadcastQueryStageExec =>
        // The driver gathers the rows, and each executor fetches a copy.
        val copies = if (cluster.sharesDriversProcess) 0 else cluster.movesToAll
        // A block counts the rows of its own broadcasts.
        val moved =
          if (stage.broadcast.exists(_.isInstanceOf[BroadcastInputExec])) 0 else cluster.executors * rows(stage)
        watch.ledger.grantOrFail(Work.Copies(stage.broadcast.id), moved, copies * PlanInternals.sentBytes(stage))
      case _ =>
    }
    plan.transformUp {
      case product: CartesianProductExec if product.exists(_.isInstanceOf[ShuffleQueryStageExec]) =>
        new CountedProductExec(product.left, product.right, product.condition)
      case loop: BroadcastNestedLoopJoinExec if rereads(loop) && loop.exists(_.isInstanceOf[ShuffleQueryStageExec]) =>
        new CountedLoopExec(loop.left, loop.right, loop.buildSide, loop.joinType, loop.condition)
    }
  }
}

private[spark] object CountOtherRows {
  def rows(stage: QueryStageExec): Long = stage.getRuntimeStatistics.rowCount.fold(0L)(_.toLong)

  def remoteBytes(stage: ShuffleQueryStageExec, session: SparkSession): Long = {
    val written = stage.mapStats.fold(0L)(_.bytesByPartitionId.sum)
    written - written / ClusterModel.of(session.sparkContext).executors
  }
}
