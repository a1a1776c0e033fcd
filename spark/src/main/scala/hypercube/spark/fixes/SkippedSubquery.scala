package hypercube.spark.fixes

import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.OUTER_REFERENCE

/**
 * Marks a subquery that Spark's optimiser would skip. Of a correlated total it optimises only the input, so a subquery beside
 * that total is left with scans that cannot be planned.
 */
private final case class SkippedSubquery(child: Expression) extends TaggingExpression {
  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
}

private object SkippedSubquery {
  object Mark extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan =
      if (!SparkFixesExtension.appliesTo(plan) || !plan.containsPattern(OUTER_REFERENCE)) plan
      else
        plan.transformUpWithSubqueries { case node =>
          node.transformExpressions {
            case value: ScalarSubquery if value.isCorrelated => markedTotal(value.plan).fold(value)(value.withNewPlan)
          }
        }
  }

  final class Optimise(session: SparkSession) extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan = plan.transformAllExpressions { case SkippedSubquery(value) =>
      value.transformUp { case subquery: SubqueryExpression =>
        subquery.withNewPlan(session.sessionState.optimizer.execute(Subquery.fromExpression(subquery)).children.head)
      }
    }
  }

  private def markedTotal(step: LogicalPlan): Option[LogicalPlan] = step match {
    case Aggregate(Seq(), _, _, _) => Some(step.mapExpressions(marked))
    case _: Project | _: Filter | _: SubqueryAlias =>
      markedTotal(step.children.head).map(total => step.withNewChildren(Seq(total)).mapExpressions(marked))
    case _ => None
  }

  private def marked(value: Expression): Expression = value match {
    case _: SkippedSubquery => value
    case subquery: SubqueryExpression if subquery.isCorrelated => value
    case _: InSubquery | _: Exists | _: ScalarSubquery => SkippedSubquery(value)
    case _ => value.mapChildren(marked)
  }
}
