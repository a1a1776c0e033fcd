package hypercube.spark.planner

import hypercube.spark.exec.{BroadcastInputExec, BroadcastJoinsExec, CubeJoinExec, MaterializedExec}
import hypercube.spark.exec.cell.SingleCellBlock
import hypercube.spark.layout.ShardPartitioning
import hypercube.spark.logical.{BroadcastInput, BroadcastJoins, CubeJoin, JoinMethod, Materialized}
import hypercube.spark.planner.rules.RecogniseMultiJoins
import hypercube.spark.query.{QueryStats, QueryStatsRegistry}
import org.apache.spark.sql.catalyst.planning.{ExtractEquiJoinKeys, ExtractSingleColumnNullAwareAntiJoin}
import org.apache.spark.sql.catalyst.plans.Inner
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}

/** Plans the blocks, and takes note of the joins that are left. */
private[spark] final class PlanCubeJoins(session: SparkSession) extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case cube: CubeJoin =>
      Seq(CubeJoinExec(cube.output, cube.block, cube.totals, cube.block.isInstanceOf[SingleCellBlock])(cube))
    case joins @ BroadcastJoins(child) =>
      Seq(BroadcastJoinsExec(planLater(child))(joins.block))
    case input @ BroadcastInput(child) => Seq(BroadcastInputExec(planLater(child))(input.block, input.index))
    case join: Join if BroadcastInput.isCopiedBy(join) => Nil
    case join: Join if join.joinType == Inner && JoinMethod.of(join).isDefined => Nil
    case reader: Materialized => Seq(MaterializedExec(reader.output, reader.shared, ShardPartitioning.of(reader)))
    case join: Join =>
      if (!isAdapting(join)) stats.foreach(_.leftToSpark(RecogniseMultiJoins.whyNot(join) + warning(join)))
      Nil
    case _ => Nil
  }

  private def warning(join: Join): String = join match {
    case ExtractEquiJoinKeys(_, _, _, _, _, _, _, _) | ExtractSingleColumnNullAwareAntiJoin(_, _) => ""
    case _ if join.condition.isEmpty || join.children.exists(_.maxRows.exists(_ <= 1)) => ""
    case _ => ". It has no key, so it may test every pair of rows"
  }

  private def stats: Option[QueryStats] = QueryStatsRegistry.current(session)

  /** Adaptive execution plans a join again after each stage. */
  private def isAdapting(join: Join) = join.exists(_.isInstanceOf[LogicalQueryStage])
}
