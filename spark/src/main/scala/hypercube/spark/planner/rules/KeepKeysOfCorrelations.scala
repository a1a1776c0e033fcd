package hypercube.spark.planner.rules

import hypercube.spark.logical.ReadersGuards
import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions.{
  Alias,
  And,
  Attribute,
  Coalesce,
  EqualTo,
  Expression,
  OuterReference,
  PredicateHelper,
  SubExprUtils,
  SubqueryExpression
}
import org.apache.spark.sql.catalyst.optimizer.DecorrelateInnerQuery
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, Filter, GlobalLimit, LogicalPlan, Project, Window}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.OUTER_REFERENCE
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.types.StringType

/**
 * Keeps a correlated subquery from pairing every row with every outer row, as an as-of lookup would:
 * `SELECT max(day) FROM rates WHERE currency = t.currency AND day <= t.day`.
 *
 * Spark moves the equality above the aggregate, and joins the rows to the distinct outer days by the inequality alone.
 * Inside a `coalesce` of one argument, which Spark unwraps later, the equality stays where it is and is that join's key.
 *
 * Spark also pairs the rows if a key is computed, as in `CAST(ts AS DATE) = t.day`. As a column, it is grouped by instead.
 * That may leave the query without a block, and outside a batch such a query keeps Spark's plan. So only a batch does it.
 */
private[spark] object KeepKeysOfCorrelations extends Rule[LogicalPlan] with PredicateHelper {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!plan.containsPattern(OUTER_REFERENCE) || !RecogniseMultiJoins.appliesTo(plan)) plan
    else
      plan.transformUpWithSubqueries { case step =>
        step.transformExpressions {
          case subquery: SubqueryExpression if subquery.isCorrelated =>
            subquery.withNewPlan(withKeysComputed(subquery.plan).transformDown {
              case grouping @ (_: Aggregate | _: Window | _: GlobalLimit) =>
                grouping.transformDown {
                  case Filter(condition, rows) if needsOuterValues(condition) => Filter(withKeysKept(condition), rows)
                }
            })
        }
      }

  private def withKeysComputed(subquery: LogicalPlan): LogicalPlan = subquery match {
    case total @ Aggregate(Nil, _, Filter(condition, rows), _) if needsOuterValues(condition) && isInBatch =>
      def isKey(own: Expression, outer: Expression) = !own.isInstanceOf[Attribute] && own.references.nonEmpty &&
        outer.references.isEmpty && SubExprUtils.containsOuter(outer) && !SubExprUtils.containsOuter(own) &&
        own.deterministic && !SubqueryExpression.hasSubquery(own) && !ReadersGuards.canFail(own) && hasOneForm(own)
      val keys = splitConjunctivePredicates(condition).collect {
        case EqualTo(own, outer) if isKey(own, outer) => Alias(own, "key")()
        case EqualTo(outer, own) if isKey(own, outer) => Alias(own, "key")()
      }
      val keyed = condition.transformDown { case value => keys.find(_.child eq value).fold(value)(_.toAttribute) }
      if (needsOuterValues(keyed)) total else total.copy(child = Filter(keyed, Project(rows.output ++ keys, rows)))
    case _ => subquery
  }

  private def isInBatch: Boolean = SparkSession.getActiveSession.exists(StageChoice.isOn)

  private def hasOneForm(key: Expression): Boolean = WordTypes.areExact(key.dataType) || key.dataType == StringType

  private def needsOuterValues(condition: Expression): Boolean = splitConjunctivePredicates(condition).exists { part =>
    SubExprUtils.containsOuter(part) && !DecorrelateInnerQuery.canPullUpOverAgg(part)
  }

  /** Only keys whose equal values are the same, since the outer values are made distinct. */
  private def withKeysKept(condition: Expression): Expression = condition match {
    case both: And => both.mapChildren(withKeysKept)
    case EqualTo(_: Attribute, _: OuterReference) | EqualTo(_: OuterReference, _: Attribute)
        if condition.children.forall(hasOneForm) =>
      Coalesce(Seq(condition))
    case _ => condition
  }
}
