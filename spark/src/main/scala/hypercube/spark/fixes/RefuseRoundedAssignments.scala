package hypercube.spark.fixes

import hypercube.spark.runtime.HypercubeSettings
import org.apache.spark.sql.catalyst.expressions.{Alias, Cast, EvalMode, Expression}
import org.apache.spark.sql.catalyst.plans.logical.{Limit, LogicalPlan, OneRowRelation, Project, SetVariable}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.CAST

/**
 * An assignment fails where Spark would round its value, or cut a time to its date. The target is a column in an INSERT, UPDATE or
 * MERGE, a variable in SET VAR, or a parameter of a SQL function.
 */
object RefuseRoundedAssignments extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.resolveOperatorsUpWithPruning(_.containsPattern(CAST)) {
        case set: SetVariable if set.resolved => set.mapChildren(withCheckedColumns)
        // Spark names each argument after its function.
        case arguments @ Project(values, _: OneRowRelation)
            if arguments.resolved && values.forall(_.qualifier.nonEmpty) =>
          arguments.mapExpressions {
            case argument @ Alias(cast: Cast, _) => argument.withNewChildren(Seq(ofArgument(cast)))
            case other => other
          }
        case node =>
          node.transformExpressionsUpWithPruning(_.containsPattern(CAST)) {
            case cast: Cast if cast.resolved && cast.getTagValue(Cast.BY_TABLE_INSERTION).isDefined => checked(cast)
          }
      }

  /** The cast of an argument to its parameter's type. As in an INSERT, a number that is too large fails in any mode. */
  def ofArgument(cast: Cast): Expression =
    if (!HypercubeSettings.areFixesEnabled(conf)) cast
    else if (cast.ansiEnabled || !Cast.canANSIStoreAssign(cast.child.dataType, cast.dataType)) checked(cast)
    else {
      val failing = cast.copy(evalMode = EvalMode.ANSI)
      failing.copyTagsFrom(cast)
      checked(failing)
    }

  private def withCheckedColumns(source: LogicalPlan): LogicalPlan = source match {
    case Limit(rows, child) => Limit(rows, withCheckedColumns(child))
    case casts: Project =>
      casts.mapExpressions {
        case column @ Alias(ImplicitCast(cast), _) => column.withNewChildren(Seq(checked(cast)))
        case other => other
      }
    case _ => source
  }

  private def checked(cast: Cast): Expression = Unrounded.below(cast, CastLoss.FractionOnly)
}
