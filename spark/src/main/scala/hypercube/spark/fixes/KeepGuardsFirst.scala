package hypercube.spark.fixes

import hypercube.spark.logical.PlanEquivalence
import hypercube.spark.logical.scans.PossibleErrors
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, LogicalPlan, Project}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{AND, OR, PLAN_EXPRESSION, WITH_EXPRESSION}

/**
 * Spark computes a value that is needed twice ahead of the AND or OR that would have skipped it, so that
 * `got <> 0 AND sent / got BETWEEN 0.9 AND 1.1` fails as a selected value. These rules mark such an operand if the value may fail.
 */
private object KeepGuardsFirst {

  /** For the operand of a BETWEEN or a `nullif`, which the optimiser's first rules move to a projection of its own. */
  object OfSharedOperands extends MarkSkippable {
    override protected def isAtRiskIn(step: LogicalPlan): Expression => Boolean = operand =>
      operand.containsPattern(WITH_EXPRESSION) && operand.deterministic && !operand.containsPattern(PLAN_EXPRESSION) &&
        operand.exists {
          case shared: With => shared.defs.exists(definition => mayFail(definition.child))
          case _ => false
        }
  }

  /** For the common subexpressions of generated code. */
  object OfRepeatedValues extends MarkSkippable {
    override protected def isAtRiskIn(step: LogicalPlan): Expression => Boolean = {
      // Values that Spark takes for one have the same rank. To mark an operand without need is harmless.
      lazy val repeated = step.expressions
        .flatMap(_.collect { case part if part.children.nonEmpty => part })
        .groupBy(PlanEquivalence.rank)
        .collect { case (rank, uses) if uses.sizeIs > 1 && mayFail(uses.head) => rank }
        .toSet
      operand => repeated.nonEmpty && operand.exists(part => repeated(PlanEquivalence.rank(part)))
    }
  }

  sealed abstract class MarkSkippable extends Rule[LogicalPlan] {
    protected def isAtRiskIn(step: LogicalPlan): Expression => Boolean

    override def apply(plan: LogicalPlan): LogicalPlan =
      if (!SparkFixesExtension.appliesTo(plan)) plan
      else
        plan.transformUpWithSubqueries {
          // Spark matches such a key with a selected value in either order, which a mark would prevent.
          case step: Aggregate if step.groupingExpressions.exists(_.containsAnyPattern(AND, OR)) => step
          case step @ (_: Project | _: Aggregate) if step.resolved =>
            val isAtRisk = isAtRiskIn(step)
            step.transformExpressionsUpWithPruning(_.containsAnyPattern(AND, OR)) {
              case both: BinaryOperator
                  if (both.isInstanceOf[And] || both.isInstanceOf[Or]) &&
                    !both.right.isInstanceOf[Skippable] && isAtRisk(both.right) =>
                both.withNewChildren(Seq(both.left, Skippable(both.right)))
            }
        }
  }

  private def mayFail(value: Expression): Boolean = new PossibleErrors((_, _) => None).existIn(Seq(value), Nil)
}

/** Has its child's value. Spark takes it for a branch, and so computes no part of it ahead. */
private final case class Skippable(child: Expression) extends TaggingExpression with ConditionalExpression {
  override def alwaysEvaluatedInputs: Seq[Expression] = Nil

  override def withNewAlwaysEvaluatedInputs(inputs: Seq[Expression]): ConditionalExpression = this

  override def branchGroups: Seq[Seq[Expression]] = Nil

  override def sql: String = child.sql

  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
}
