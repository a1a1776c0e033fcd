package hypercube.spark

import hypercube.spark.batch._
import hypercube.spark.recognise.{CubeJoin, Materialized, RowPath}
import hypercube.spark.rules.RecogniseMultiJoins
import hypercube.spark.scope.QueryScopes
import org.apache.spark.sql.catalyst.planning.ExtractEquiJoinKeys
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage

/**
 * Plans the blocks, and takes note of the joins that are left.
 *
 * A block of a query that is about to run is reduced here, where a layout allows it. If few rows survive, the block is one
 * task, and the semi, anti and outer joins above it run in that task over the survivors of their right sides.
 */
private final class PlanCubeJoins(session: SparkSession) extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case cube: CubeJoin =>
      stats.foreach(_.planned(cube.block))
      Seq(CubeJoinExec(cube.output, cube.block, cube.totals, reduced(cube, Nil).exists(_.isSingleCell))(cube))
    case Materialized(output, shared) => Seq(MaterializedExec(output, shared))
    case SurvivorScan(output, rows, _, isOneTask) => Seq(SurvivorScanExec(output, rows, isOneTask))
    case join: Join =>
      if (!isAdapting(join)) stats.foreach(_.leftToSpark(RecogniseMultiJoins.whyNot(join)))
      for {
        right <- rightSideInOneTask(join).toSeq
        (_, leftKeys, rightKeys, others, _, _, _, _) <- ExtractEquiJoinKeys.unapply(join)
      } yield SingleTaskJoinExec(leftKeys, rightKeys, join.joinType, others, planLater(join.left), planLater(right))
    case _ => Nil
  }

  /** None unless the join's left side is one task, and so are the joins in that. */
  private def rightSideInOneTask(join: Join): Option[LogicalPlan] = RowPath.of(join) match {
    case RowPath(cube: CubeJoin, _, _, path) if path.nonEmpty =>
      val joins = path.map(_._1)
      val sides = reduced(cube, joins).toSeq.flatMap(block => joins.flatMap(block.rightSideOf(cube, _)))
      Option.when(sides.size == joins.size)(sides.last)
    case RowPath(leaf, _, _, path) =>
      val leaves = leaf +: path.map { case (each, _) => RowPath.of(each.right).leaf }
      Option.when(leaves.forall(PartialFunction.cond(_) { case scan: SurvivorScan => scan.isOneTask }))(join.right)
  }

  private def reduced(cube: CubeJoin, above: Seq[Join]): Option[ReducedJoin] = {
    val conf = HypercubeSettings.tuning(session.sessionState.conf)
    for (query <- stats if !query.isAside && JoinReducer.mayReduce(session, conf)) {
      QueryScopes.of(session.sparkContext).inQuery(JoinReducer.reduce(session, _, conf, query.listener, cube, above))
    }
    JoinReducer.outcome(cube.block).toOption
  }

  private def stats: Option[QueryStats] = QueryStatsRegistry.current(session)

  /** Adaptive execution plans a join again after each stage. */
  private def isAdapting(join: Join) = join.exists(_.isInstanceOf[LogicalQueryStage])
}
