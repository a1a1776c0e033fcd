package hypercube.spark.query

import hypercube.spark.exec.BroadcastExecution
import hypercube.spark.exec.cell.{ReducedJoin, SingleCellBlock}
import hypercube.spark.exec.grid.MultiwayJoinExecution
import hypercube.spark.ledger.JoinProgress
import hypercube.spark.logical.{BroadcastBlock, BroadcastJoins, CubeJoin, FlattenedJoins, JoinBlock, MultiJoin}
import hypercube.spark.planner.{InPlaceJoins, QueryReducer}
import hypercube.spark.runtime.HypercubeSettings
import hypercube.spark.runtime.codegen.InputEvaluationException
import hypercube.spark.runtime.scope.{QueryScope, QueryScopes}
import java.util.concurrent.locks.ReentrantLock

import scala.collection.mutable

import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan, ObjectProducer, Project, UnionLoop}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.QueryExecution

/**
 * The blocks of one query that have their estimates and have not begun to join.
 *
 * Spark starts each block when it needs that block's rows. The first one to start prepares all those whose inputs can
 * be read where they lie, so that the query's estimate covers them before any row moves.
 */
private[spark] final class PreparedJoins(plan: LogicalPlan) {
  private val preparing = new ReentrantLock
  private val prepared = mutable.Map.empty[MultiJoin, PreparedJoins.Prepared]

  private val lastRound = PreparedJoins.lastRound(plan)
  private val isReadAsRdd = PreparedJoins.givesObjects(plan)

  private var unprepared = PreparedJoins.preparable(plan, PreparedJoins.asPlanned)

  /**
   * A program may read all of an RDD's partitions in one task, whose loss costs every row. An early block's output is
   * needed until the later blocks end, and so may meet one loss after another.
   */
  private def needsFullReserve(block: MultiJoin): Boolean = isReadAsRdd || block.round < lastRound

  /** Gives the blocks that this call has prepared, each with the plan that will run instead, if one will. */
  def prepareAll(session: SparkSession, scope: QueryScope): Map[AnyRef, Option[LogicalPlan]] = locked {
    val estimated = Map.newBuilder[AnyRef, Option[LogicalPlan]]
    while (unprepared.nonEmpty) {
      unprepared.head match {
        case cube: CubeJoin =>
          prepared(cube.block) = PreparedJoins.prepare(session, scope, cube, needsFullReserve(cube.block))
          estimated += cube.block -> prepared(cube.block).left.toOption.map(_.optimizedPlan)
        case joins: BroadcastJoins =>
          PreparedJoins.announce(session, joins.block)
          estimated += joins.block -> None
      }
      unprepared = unprepared.tail
    }
    estimated.result()
  }

  private def take(session: SparkSession, scope: QueryScope, block: MultiJoin): Option[PreparedJoins.Prepared] =
    locked {
      prepareAll(session, scope)
      prepared.remove(block)
    }

  private def locked[T](work: => T): T = {
    preparing.lockInterruptibly()
    try work
    finally preparing.unlock()
  }
}

private[spark] object PreparedJoins {

  /** The way to a block's rows, or Spark's joins if it has met an error in its inputs. */
  private type Prepared = Either[QueryExecution, () => RDD[InternalRow]]

  /** Says that the reduced plan's blocks will run in place of those of the query's own. */
  def replace(written: LogicalPlan, reduced: LogicalPlan): Unit = {
    val (before, after) = (blocksOf(written), blocksOf(reduced))
    val added = after.filterNot(cube => before.exists(_.block eq cube.block))
    for (cube <- before) cube.block.replacements = Option.unless(after.exists(_.block eq cube.block))(added)
  }

  /** Keeps the plan's blocks from being prepared by others that run while it is still being decided what will replace them. */
  def withhold(written: LogicalPlan): Unit = blocksOf(written).foreach(_.block.replacements = Some(Nil))

  /**
   * The blocks that can have their estimates before any row moves. A single cell's needs only its survivors' counts. A
   * recursion plans its blocks anew for each step. A subquery in a cell's input is planned only when the cell begins, and
   * other blocks replace its own if it is then reduced.
   */
  def preparable(plan: LogicalPlan, replaced: JoinBlock => Seq[JoinBlock] = Seq(_)): Seq[JoinBlock] = {
    def withoutSteps(part: LogicalPlan) = part.transformDown { case loop: UnionLoop => loop.anchor }
    def within(joins: JoinBlock): Seq[JoinBlock] = joins match {
      case CubeJoin(_, cell: SingleCellBlock, _) =>
        val inputs =
          cell.sources.flatMap(source => withoutSteps(source.plan).collect { case input: JoinBlock => input })
        inputs.flatMap(within) :+ joins
      case cube: CubeJoin if !cube.block.sources.map(_.plan).forall(InPlaceJoins.isScanned) => Nil
      case _ => Seq(joins)
    }
    blocksOf(withoutSteps(plan))
      .flatMap(replaced)
      .flatMap(within)
      .distinctBy(_.block)
  }

  /** The block's rows, for the query that this thread works for. */
  def output(session: SparkSession, cube: CubeJoin): RDD[InternalRow] =
    QueryScopes.of(session.sparkContext).inQuery { scope =>
      QueryOwner.awaitEstimate(session)
      // Outside a query, a program has asked for the plan's RDD.
      val query = QueryOwner.current(session).map(_.blocks)
      val prepared = query.flatMap(_.take(session, scope, cube.block))
      prepared
        .getOrElse(prepare(session, scope, cube, query.forall(_.needsFullReserve(cube.block))))
        .fold(_.executedPlan.execute(), _())
    }

  /**
   * The block's run, with its estimate told. Gathering an input for a second time, as each step of a recursion does,
   * begins another run.
   */
  def broadcast(session: SparkSession, block: BroadcastBlock, input: Option[Int]): BroadcastExecution = {
    QueryOwner.awaitEstimate(session)
    for (all <- QueryOwner.current(session).map(_.blocks))
      QueryScopes.of(session.sparkContext).inQuery(all.prepareAll(session, _))
    val current = block.synchronized {
      block.latestRun.collect { case run: BroadcastExecution => run }.filter(run => input.forall(run.claim)).getOrElse {
        val run = announce(session, block)
        input.foreach(run.claim)
        run
      }
    }
    current.begin()
    current
  }

  private def announce(session: SparkSession, block: BroadcastBlock): BroadcastExecution = {
    val run = new BroadcastExecution(session, block)
    run.announce(QueryStatsRegistry.listener(session))
    block.synchronized { block.latestRun = Some(run) }
    run
  }

  /** Only the plan of a Dataset's RDD ends in objects, and not in rows. */
  def givesObjects(plan: LogicalPlan): Boolean = plan match {
    case _: Project | _: Filter => givesObjects(plan.children.head)
    case _ => plan.isInstanceOf[ObjectProducer]
  }

  /** The round of the plan's last block. */
  def lastRound(plan: LogicalPlan): Int = blocksOf(plan).map(FlattenedJoins.rounds).maxOption.getOrElse(0)

  private def blocksOf(plan: LogicalPlan): Seq[JoinBlock] = plan.collectWithSubqueries { case joins: JoinBlock =>
    joins
  }

  private def asPlanned(joins: JoinBlock): Seq[JoinBlock] =
    joins.block.replacements.getOrElse(Seq(joins))

  private def prepare(session: SparkSession, scope: QueryScope, cube: CubeJoin, hasFullReserve: Boolean): Prepared = {
    val conf = HypercubeSettings
      .tuning(session.sessionState.conf)
      .copy(
        isInBatch = QueryReducer.isInBatch(session),
        hasFullReserve = hasFullReserve,
        isReadAsRdd = QueryOwner.isReadAsRdd(session))
    val listener = QueryStatsRegistry.listener(session)
    val progress = new JoinProgress(cube.block.round)
    val fallback = new InputErrorFallback(scope)
    try {
      Right(QueryScopes.of(session.sparkContext).attempt(scope) { part =>
        fallback.cover(part)
        cube.block match {
          case reduced: ReducedJoin => reduced.prepare(session, part, conf, progress, cube.totals, listener)
          case block =>
            new MultiwayJoinExecution(session, part, block, conf, progress, ledger = listener.ledger)
              .prepare(cube.totals, listener)
        }
      })
    } catch {
      case error @ InputEvaluationException() =>
        listener.forget(progress)
        val leaveToSpark = fallback.after(error)
        // Over survivors Spark may shuffle or broadcast other rows, and so compute the failing column for them all.
        if (QueryReducer.mayReduce(session, conf, cube.written)) {
          QueryStatsRegistry.current(session).filter(_.mayReduce).foreach {
            _.giveUpReducing("an input raised an error, so its join is left to Spark")
          }
        }
        Left(cube.fallback(session, leaveToSpark))
    }
  }
}
