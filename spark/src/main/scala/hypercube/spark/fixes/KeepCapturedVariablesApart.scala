package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.{ExprId, Expression, LambdaFunction, NamedLambdaVariable}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.LAMBDA_FUNCTION

/**
 * Keeps Spark from taking `filter(c, y -> y > l)` for `filter(c, y -> y > r)` inside a lambda of `(l, r)`.
 *
 * To compare two lambdas Spark renumbers all their variables, even those of an enclosing lambda. So each use of such a
 * variable gets a label, which is its place among the variables in scope, counted from the innermost.
 */
private object KeepCapturedVariablesApart extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformUpWithSubqueriesAndPruning(_.containsPattern(LAMBDA_FUNCTION)) { case node =>
        node.mapExpressions(labelled(_, own = Nil, enclosing = Nil))
      }

  private def labelled(expression: Expression, own: Seq[ExprId], enclosing: Seq[ExprId]): Expression =
    expression match {
      case Opaque(_, label) if label > 0 => expression
      case variable: NamedLambdaVariable if enclosing.contains(variable.exprId) && !own.contains(variable.exprId) =>
        Opaque(variable, own.size + enclosing.indexOf(variable.exprId))
      case lambda: LambdaFunction =>
        lambda.mapChildren(labelled(_, lambda.arguments.map(_.exprId), own ++ enclosing))
      case _ => expression.mapChildren(labelled(_, own, enclosing))
    }
}
