package hypercube.spark.exec.vector.joining

import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}
import org.apache.spark.sql.catalyst.optimizer.{BuildLeft, BuildSide}
import org.apache.spark.sql.catalyst.plans.JoinType
import org.apache.spark.sql.catalyst.plans.logical.{Join, JoinHint, LocalRelation}
import org.apache.spark.sql.catalyst.plans.physical.{
  AllTuples,
  Distribution,
  Partitioning,
  SinglePartition,
  UnspecifiedDistribution
}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.joins.BaseJoinExec

/**
 * A join that needs no exchange, and that only a pipeline can run. Either its build side is a [[CopiedRowsExec]], or both
 * sides lie in one task.
 *
 * @param isNotIn whether a null key is everybody's partner
 */
final case class PlacedJoinExec(
    leftKeys: Seq[Expression],
    rightKeys: Seq[Expression],
    joinType: JoinType,
    buildSide: BuildSide,
    condition: Option[Expression],
    left: SparkPlan,
    right: SparkPlan,
    isNotIn: Boolean)
    extends BaseJoinExec {

  override def output: Seq[Attribute] =
    Join(LocalRelation(left.output), LocalRelation(right.output), joinType, None, JoinHint.NONE).output

  def probe: SparkPlan = if (buildSide == BuildLeft) right else left

  private[joining] def copied: Option[CopiedRowsExec] = children.collectFirst { case rows: CopiedRowsExec => rows }

  def isCopied: Boolean = copied.isDefined

  override def requiredChildDistribution: Seq[Distribution] =
    Seq.fill(2)(if (isCopied) UnspecifiedDistribution else AllTuples)

  override def outputPartitioning: Partitioning =
    if (isCopied) probe.outputPartitioning else SinglePartition

  override protected def doExecute(): RDD[InternalRow] =
    throw new IllegalStateException("This join was planned for a pipeline, and is in none")

  override protected def withNewChildrenInternal(newLeft: SparkPlan, newRight: SparkPlan): SparkPlan =
    copy(left = newLeft, right = newRight)
}
