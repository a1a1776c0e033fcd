package hypercube.spark.fixes

import scala.util.Try

import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions.{CaseWhen, Expression, If}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{CASE_WHEN, IF}

/** Spark drops a choice whose branches are the same, and takes the constant -0.0 for 0.0. This hides a branch that has one. */
private object KeepSignOfChosenZero extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformUpWithSubqueriesAndPruning(_.containsAnyPattern(IF, CASE_WHEN)) { case node =>
        node.transformExpressionsUpWithPruning(_.containsAnyPattern(IF, CASE_WHEN)) {
          case choice @ (_: If | _: CaseWhen) if choice.resolved && !choice.foldable =>
            choice.withNewChildren(choice.children.zipWithIndex.map {
              case (hidden: Opaque, _) => hidden
              case (branch, place) if isBranch(choice, place) && branch.exists(isNegativeZero) => Opaque(branch, place)
              case (other, _) => other
            })
        }
      }

  /** Conditions and branches take turns, and an ELSE comes last. */
  private def isBranch(choice: Expression, place: Int): Boolean = place % 2 == 1 || place == choice.children.size - 1

  private def isNegativeZero(value: Expression): Boolean =
    value.foldable && WordTypes.areFloating(value.dataType) &&
      Try(value.eval()).toOption.exists(String.valueOf(_) == "-0.0")
}
