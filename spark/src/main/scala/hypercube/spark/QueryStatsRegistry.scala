package hypercube.spark

import java.util.{UUID, WeakHashMap}
import java.util.concurrent.ConcurrentHashMap
import java.util.function.Consumer

import scala.jdk.CollectionConverters._

import hypercube.core.report.QueryEstimate
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{SQLExecution, SparkPlan}
import org.apache.spark.sql.execution.adaptive.{BroadcastQueryStageExec, ShuffleQueryStageExec}
import org.apache.spark.sql.hypercube.SparkSchedulerState

/**
 * Finds the [[QueryStats]] of the query that a thread works for. Spark hands local properties on to the threads that it
 * starts.
 */
private object QueryStatsRegistry {
  private val Property = "hypercube.watch"
  private val Remembered = 16

  private val open = new ConcurrentHashMap[String, QueryStats]().asScala

  /** Each session's last few, newest first, under their property or their execution. */
  private val recent = new WeakHashMap[SparkSession, List[(String, QueryStats)]]

  def watch(session: SparkSession, onEstimate: Consumer[QueryEstimate]): QueryStats = {
    val context = session.sparkContext
    val (id, outer) = (UUID.randomUUID.toString, context.getLocalProperty(Property))
    val watch =
      new QueryStats(onEstimate, () => if (open.remove(id).isDefined) context.setLocalProperty(Property, outer))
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

  def latest(session: SparkSession): Option[QueryStats] = all(session).map(_._2).find(_.hasJoin)

  /** Leaves no trace of whatever `work` plans. */
  def aside[T](session: SparkSession)(work: => T): T = {
    val hidden = watch(session, _ => ())
    try work
    finally {
      hidden.close()
      synchronized(recent.put(session, all(session).filter(_._2 ne hidden)))
    }
  }

  private def unwatched = new QueryStats(_ => (), () => ())

  private def all(session: SparkSession) = synchronized(recent.getOrDefault(session, Nil))

  private def remember(session: SparkSession, id: String)(watch: => QueryStats): QueryStats = synchronized {
    all(session).collectFirst { case (`id`, known) => known }.getOrElse {
      val (kept, older) = all(session).splitAt(Remembered)
      recent.put(session, (id -> watch) :: kept ++ older.find(_._2.hasJoin))
      all(session).head._2
    }
  }
}

/** Counts the rows of Spark's own exchanges, as adaptive execution finishes each. */
private final class CountOtherRows(session: SparkSession) extends Rule[SparkPlan] {
  override def apply(plan: SparkPlan): SparkPlan = {
    for (watch <- QueryStatsRegistry.current(session)) plan.foreach {
      case stage: ShuffleQueryStageExec =>
        watch.exchanged(stage.shuffle.id, stage.getRuntimeStatistics.rowCount.fold(0L)(_.toLong))
      case stage: BroadcastQueryStageExec =>
        val executors = new SparkSchedulerState(session.sparkContext).executors.size
        watch.exchanged(stage.broadcast.id, executors * stage.getRuntimeStatistics.rowCount.fold(0L)(_.toLong))
      case _ =>
    }
    plan
  }
}
