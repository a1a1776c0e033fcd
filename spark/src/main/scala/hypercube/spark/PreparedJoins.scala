package hypercube.spark

import java.util.concurrent.locks.ReentrantLock

import scala.collection.mutable

import hypercube.spark.batch.{QueryReducer, ReducedJoin}
import hypercube.spark.codegen.InputEvaluationException
import hypercube.spark.driver.{JoinProgress, MultiwayJoinExecution}
import hypercube.spark.recognise.{CubeJoin, MultiJoin, Repeatability}
import hypercube.spark.scope.{QueryScope, QueryScopes}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, UnionLoop}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.{QueryExecution, SQLExecution}

/**
 * The blocks of one query that have their estimates and have not begun to join.
 *
 * Spark starts each block when it needs that block's rows. The first one to start prepares all those whose inputs can
 * be read where they lie, so that the query's estimate covers them before any row moves.
 */
private final class PreparedJoins(plan: LogicalPlan) {
  private val preparing = new ReentrantLock
  private val prepared = mutable.Map.empty[MultiJoin, () => RDD[InternalRow]]

  /** A recursion plans its blocks anew for each step. */
  private var unprepared = PreparedJoins
    .blocksOf(plan.transformDown { case loop: UnionLoop => loop.anchor })
    .flatMap(PreparedJoins.asPlanned)
    .filter(_.block.sources.map(_.plan).forall(Repeatability.isPlain))
    .distinctBy(_.block)

  /** None for a block that needs other rows first, or that has been taken before. */
  private def take(block: MultiJoin)(prepare: CubeJoin => () => RDD[InternalRow]): Option[() => RDD[InternalRow]] = {
    preparing.lockInterruptibly()
    try {
      while (unprepared.nonEmpty) {
        prepared(unprepared.head.block) = prepare(unprepared.head)
        unprepared = unprepared.tail
      }
      prepared.remove(block)
    } finally preparing.unlock()
  }
}

private object PreparedJoins {
  private val byQuery = mutable.WeakHashMap.empty[QueryExecution, PreparedJoins]

  private val replacements = mutable.WeakHashMap.empty[MultiJoin, Seq[CubeJoin]]

  /** Says that the reduced plan's blocks will run in place of those of the query's own. */
  def replace(written: LogicalPlan, reduced: LogicalPlan): Unit = synchronized {
    val (before, after) = (blocksOf(written), blocksOf(reduced))
    val added = after.filterNot(cube => before.exists(_.block eq cube.block))
    for (cube <- before)
      replacements.updateWith(cube.block)(_ => Option.unless(after.exists(_.block eq cube.block))(added))
  }

  /** Keeps the plan's blocks from being prepared by others that run while it is still being decided what will replace them. */
  def withhold(written: LogicalPlan): Unit = synchronized(
    blocksOf(written).foreach(cube => replacements(cube.block) = Nil))

  /** The block's rows, for the query that this thread works for. */
  def output(session: SparkSession, cube: CubeJoin): RDD[InternalRow] =
    QueryScopes.of(session.sparkContext).inQuery { scope =>
      val prepared = ofThisQuery(session).flatMap(_.take(cube.block)(prepare(session, scope, _)))
      prepared.getOrElse(prepare(session, scope, cube))()
    }

  private def blocksOf(plan: LogicalPlan): Seq[CubeJoin] = plan.collectWithSubqueries { case cube: CubeJoin => cube }

  private def asPlanned(cube: CubeJoin): Seq[CubeJoin] = synchronized(replacements.getOrElse(cube.block, Seq(cube)))

  private def ofThisQuery(session: SparkSession): Option[PreparedJoins] = for {
    id <- Option(session.sparkContext.getLocalProperty(SQLExecution.EXECUTION_ID_KEY))
    query <- Option(SQLExecution.getQueryExecution(id.toLong))
    plan = query.optimizedPlan
  } yield synchronized(byQuery.getOrElseUpdate(query, new PreparedJoins(plan)))

  private def prepare(session: SparkSession, scope: QueryScope, cube: CubeJoin): () => RDD[InternalRow] = {
    val conf = HypercubeSettings.tuning(session.sessionState.conf).copy(isInBatch = QueryReducer.isInBatch(session))
    val listener = QueryStatsRegistry.current(session).getOrElse(QueryStatsRegistry.begin(session)).listener
    val progress = new JoinProgress(cube.block.round)
    val fallback = new InputErrorFallback(scope)
    try {
      QueryScopes.of(session.sparkContext).attempt(scope) { part =>
        fallback.cover(part)
        cube.block match {
          case reduced: ReducedJoin => reduced.prepare(session, part, conf, progress, cube.totals, listener)
          case block => new MultiwayJoinExecution(session, part, block, conf, progress).prepare(cube.totals, listener)
        }
      }
    } catch {
      case error @ InputEvaluationException() =>
        listener.forget(progress)
        val leaveToSpark = fallback.after(error)
        () => cube.fallback(session, leaveToSpark).executedPlan.execute()
    }
  }
}
