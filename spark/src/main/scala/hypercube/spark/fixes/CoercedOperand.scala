package hypercube.spark.fixes

import java.util.IdentityHashMap

import org.apache.spark.sql.catalyst.expressions.{Expression, TaggingExpression}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{CAST, TreePattern}

/**
 * Wraps an operand that is cast, or meets a cast, implicitly, until [[KeepDigitsOfDecimals]] mends it. Spark compares expressions without their tags, so its analyser
 * would otherwise compute only one of `d = x` and `d = CAST(x AS DECIMAL(38))`. The cast's own operand is wrapped too, or a grouped query
 * would replace the cast by an equal written one among its columns or keys.
 */
private final case class CoercedOperand(child: Expression) extends TaggingExpression {
  override val nodePatterns: Seq[TreePattern] = Seq(CAST)

  override def sql: String = child.sql

  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
}

private object CoercedOperand {
  def removedFrom(value: Expression): Expression =
    value.transformUpWithPruning(_.containsPattern(CAST)) { case CoercedOperand(cast) => cast }

  private def around(operand: Expression): Expression = operand match {
    case ImplicitCast(cast) => CoercedOperand(cast.mapChildren(CoercedOperand(_)))
    case _ => CoercedOperand(operand)
  }

  object Insert extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan =
      if (!SparkFixesExtension.appliesTo(plan)) plan
      else
        plan.resolveExpressionsWithPruning(_.containsPattern(CAST)) {
          case parent if parent.resolved =>
            val wrapped = new IdentityHashMap[Expression, Expression]
            for (operand <- KeepDigitsOfDecimals.coercedOperands(parent) if !operand.isInstanceOf[CoercedOperand])
              wrapped.put(operand, around(operand))
            parent.mapChildren(operand => wrapped.getOrDefault(operand, operand))
        }
  }
}
