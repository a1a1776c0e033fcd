package hypercube.spark

import hypercube.spark.batch.SingleCellBlock
import hypercube.spark.recognise.{BroadcastInput, BroadcastJoins, CubeJoin, Materialized}
import hypercube.spark.rules.RecogniseMultiJoins
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}

/** Plans the blocks, and takes note of the joins that are left. */
private final class PlanCubeJoins(session: SparkSession) extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case cube: CubeJoin =>
      Seq(CubeJoinExec(cube.output, cube.block, cube.totals, cube.block.isInstanceOf[SingleCellBlock])(cube))
    case joins @ BroadcastJoins(child) =>
      Seq(BroadcastJoinsExec(planLater(child))(joins.block))
    case input @ BroadcastInput(child) => Seq(BroadcastInputExec(planLater(child))(input.block, input.index))
    case join: Join if BroadcastInput.isCopiedBy(join) => Nil
    case Materialized(output, shared) => Seq(MaterializedExec(output, shared))
    case join: Join =>
      if (!isAdapting(join)) stats.foreach(_.leftToSpark(RecogniseMultiJoins.whyNot(join)))
      Nil
    case _ => Nil
  }

  private def stats: Option[QueryStats] = QueryStatsRegistry.current(session)

  /** Adaptive execution plans a join again after each stage. */
  private def isAdapting(join: Join) = join.exists(_.isInstanceOf[LogicalQueryStage])
}
