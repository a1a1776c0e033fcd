package hypercube.spark

import hypercube.spark.columns.InputEvaluationException
import hypercube.spark.family.Family
import hypercube.spark.recognise.{Block, CubeJoin, Materialized, SharedSubplan, Totals}
import hypercube.spark.round.{Progress, Round}
import hypercube.spark.scope.QueryScopes
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.{LeafExecNode, SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage
import org.apache.spark.sql.hypercube.Plans

/** Runs a [[CubeJoin]]. */
final case class CubeJoinExec(output: Seq[Attribute], @transient block: Block, totals: Option[Totals])(
    @transient private val fallback: LogicalPlan)
    extends LeafExecNode {
  @transient private lazy val joined = QueryScopes.of(sparkContext).inQuery { scope =>
    val tuning = Settings.tuning(conf).copy(expectedRounds = Family.rounds(session))
    val audience = Watches.current(session).getOrElse(Watches.begin(session)).audience
    Family.output(session, scope, block, totals, tuning, audience).getOrElse {
      val progress = new Progress(block.round)
      try
        QueryScopes
          .of(sparkContext)
          .attempt(scope)(new Round(session, _, block, tuning, progress).run(totals, audience))
      catch {
        case InputEvaluationException() =>
          audience.forget(progress)
          Plans.resume(session, fallback).executedPlan.execute()
      }
    }
  }

  override protected def doExecute(): RDD[InternalRow] = joined

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(fallback)
}

/** Reads what is [[Materialized]]. */
final case class MaterializedExec(output: Seq[Attribute], @transient shared: SharedSubplan) extends LeafExecNode {
  override protected def doExecute(): RDD[InternalRow] = shared.rows
}

/** Plans the blocks, and takes note of the joins that are left. */
private final class PlanCubeJoins(session: SparkSession) extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case cube: CubeJoin =>
      Watches.current(session).foreach(_.planned(cube.block))
      Seq(CubeJoinExec(cube.output, cube.block, cube.totals)(cube.fallback))
    case Materialized(output, shared) => Seq(MaterializedExec(output, shared))
    case join: Join =>
      if (!isAdapting(join)) Watches.current(session).foreach(_.leftToSpark(RecogniseBlocks.whyNot(join)))
      Nil
    case _ => Nil
  }

  /** Adaptive execution plans a join again after each stage. */
  private def isAdapting(join: Join) = join.exists(_.isInstanceOf[LogicalQueryStage])
}
