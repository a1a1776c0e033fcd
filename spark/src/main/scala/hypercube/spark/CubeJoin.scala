package hypercube.spark

import hypercube.spark.family.Family
import hypercube.spark.recognise.{Block, Totals}
import hypercube.spark.round.Round
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.QueryPlan
import org.apache.spark.sql.catalyst.plans.logical.{Join, LeafNode, LogicalPlan, Statistics}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.{LeafExecNode, SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage

/**
 * A block of inner joins. It is a leaf, since its inputs are planned when it runs and knows what it wants of them.
 */
final case class CubeJoin(output: Seq[Attribute], block: Block, totals: Option[Totals]) extends LeafNode {
  override def innerChildren: Seq[QueryPlan[_]] = block.sources.map(_.plan)

  /** Unknown, so that Spark does not broadcast it on a guess. */
  override def computeStats(): Statistics = Statistics(conf.defaultSizeInBytes)
}

final case class CubeJoinExec(output: Seq[Attribute], @transient block: Block, totals: Option[Totals])
    extends LeafExecNode {
  @transient private lazy val joined = {
    val tuning = Settings.tuning(conf).copy(expectedRounds = Family.rounds(session))
    val audience = Watches.current(session).getOrElse(Watches.begin(session)).audience
    Family
      .output(session, block, totals, tuning, audience)
      .getOrElse(new Round(session, block, tuning).run(totals, audience))
  }

  override protected def doExecute(): RDD[InternalRow] = joined
}

/** Plans the blocks, and takes note of the joins that are left. */
private final class PlanCubeJoins(session: SparkSession) extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case CubeJoin(output, block, totals) => Seq(CubeJoinExec(output, block, totals))
    case join: Join =>
      if (!isAdapting(join)) Watches.current(session).foreach(_.leftToSpark(RecogniseBlocks.whyNot(join)))
      Nil
    case _ => Nil
  }

  /** Adaptive execution plans a join again after each stage. */
  private def isAdapting(join: Join) = join.exists(_.isInstanceOf[LogicalQueryStage])
}
