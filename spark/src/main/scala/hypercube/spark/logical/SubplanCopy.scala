package hypercube.spark.logical

import org.apache.spark.sql.catalyst.expressions.{Attribute, AttributeSet, ExpressionSet, SubqueryExpression}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, UnaryNode}

/**
 * One of several copies of a subplan that must all give the same rows. No filter or projection passes it, so the copies
 * stay alike until `MaterializeCopiedSubplans` replaces them.
 *
 * @param identity is the same for all those copies
 */
private[spark] final case class SubplanCopy(child: LogicalPlan)(val identity: AnyRef) extends UnaryNode {
  override def output: Seq[Attribute] = child.output

  override def references: AttributeSet = child.outputSet

  /** Spark would infer from a subquery in here a filter outside, where the subquery would choose anew. */
  override protected lazy val validConstraints: ExpressionSet =
    child.constraints.filterNot(SubqueryExpression.hasSubquery)

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(identity)

  override protected def withNewChildInternal(other: LogicalPlan): LogicalPlan = SubplanCopy(other)(identity)
}
