package hypercube.spark

import hypercube.spark.recognise.{CubeJoin, GroupedOutput, Materialized, MultiJoin, SharedSubplan}
import hypercube.spark.rules.RecogniseMultiJoins
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.{LeafExecNode, SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage

/** Runs a [[CubeJoin]]. */
final case class CubeJoinExec(output: Seq[Attribute], @transient block: MultiJoin, totals: Option[GroupedOutput])(
    @transient private val logical: CubeJoin)
    extends LeafExecNode {
  @transient private lazy val joined = PreparedJoins.output(session, logical)

  override protected def doExecute(): RDD[InternalRow] = joined

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(logical)
}

/** Reads what is [[Materialized]]. */
final case class MaterializedExec(output: Seq[Attribute], @transient shared: SharedSubplan) extends LeafExecNode {
  override protected def doExecute(): RDD[InternalRow] =
    shared.rows(copied => QueryStatsRegistry.current(session).foreach(_.listener.moved(copied)))
}

/** Plans the blocks, and takes note of the joins that are left. */
private final class PlanCubeJoins(session: SparkSession) extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case cube: CubeJoin =>
      QueryStatsRegistry.current(session).foreach(_.planned(cube.block))
      Seq(CubeJoinExec(cube.output, cube.block, cube.totals)(cube))
    case Materialized(output, shared) => Seq(MaterializedExec(output, shared))
    case join: Join =>
      if (!isAdapting(join))
        QueryStatsRegistry.current(session).foreach(_.leftToSpark(RecogniseMultiJoins.whyNot(join)))
      Nil
    case _ => Nil
  }

  /** Adaptive execution plans a join again after each stage. */
  private def isAdapting(join: Join) = join.exists(_.isInstanceOf[LogicalQueryStage])
}
