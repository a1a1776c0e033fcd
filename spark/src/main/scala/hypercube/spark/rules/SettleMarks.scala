package hypercube.spark.rules

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenFallback
import org.apache.spark.sql.catalyst.plans.logical.{CTERelationDef, Filter, LogicalPlan, UnaryNode}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.types.{BooleanType, DataType}

/**
 * Settles what [[MarkUnrepeatable]] has marked. It runs after the optimiser's first pass, in which Spark has
 * chosen what to inline and has pruned unread columns. From then on a WITH may take its readers' filters, and
 * what is fenced may have been copied.
 */
private[spark] object SettleMarks extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = plan.transformUp {
    case filter: Filter => filter.transformExpressions { case NondeterministicTrue() => Literal.TrueLiteral }
    // Spark would push a later filter into the definition as it first saw it, whose columns may since have changed.
    case cte: CTERelationDef =>
      cte.copy(originalPlanWithPredicates = cte.originalPlanWithPredicates.map { case (_, pushed) =>
        cte.child -> pushed
      })
    case fence @ OptimizationFence(part, true) => OptimizationFence(part, isPrunable = false)(fence.identity)
  }
}

/** Always true. It tells Spark that the rows it filters are not deterministic. */
private final case class NondeterministicTrue() extends LeafExpression with Nondeterministic with CodegenFallback {
  override def dataType: DataType = BooleanType

  override def nullable: Boolean = false

  override protected def initializeInternal(partition: Int): Unit = ()

  override protected def evalInternal(row: InternalRow): Any = true
}

/**
 * Lets no filter or projection through, so that all copies of its child keep the same rows and columns.
 *
 * @param isPrunable whether unread columns may still be dropped, as they may until there is a copy
 * @param identity is the same for all those copies
 */
private final case class OptimizationFence(child: LogicalPlan, isPrunable: Boolean)(val identity: AnyRef)
    extends UnaryNode {
  override def output: Seq[Attribute] = child.output

  override def references: AttributeSet = if (isPrunable) AttributeSet.empty else child.outputSet

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(identity)

  override protected def withNewChildInternal(other: LogicalPlan): LogicalPlan =
    OptimizationFence(other, isPrunable)(identity)
}
