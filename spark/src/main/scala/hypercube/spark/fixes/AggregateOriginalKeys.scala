package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.analysis.UpdateAttributeNullability
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule

/**
 * Makes an aggregate function of a ROLLUP's key read the rows' own values, and a subquery beside it read the key.
 *
 * In ORDER BY, and in some HAVING clauses, Spark takes the name for the result's column, which is NULL in a total.
 * In the SELECT list, it hands a subquery the key, but leaves the rows' column in the subquery's plan.
 */
private object AggregateOriginalKeys extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.resolveOperatorsUp { case OverGroupingSets(sets) =>
        val originals = originalKeys(sets)
        val groups = sets.aggregate.transformExpressions { case call: AggregateExpression =>
          call.transformUp { case column: Attribute => originals.getOrElse(column, column) }
        }
        val mended = groups.transformExpressions { case subquery: SubqueryExpression =>
          readingKeys(subquery, originals)
        }
        if (mended.fastEquals(groups)) groups else AfterGrouping.split(mended)
      }

  /** A key may be NULL where its column is not, and so may what the subquery computes from it. */
  private def readingKeys(subquery: SubqueryExpression, originals: AttributeMap[Expression]): Expression = {
    val keys = AttributeMap(subquery.references.toSeq.flatMap { key =>
      originals.get(key).collect { case column: Attribute if !subquery.references.contains(column) => column -> key }
    })
    if (keys.isEmpty) subquery
    else
      subquery.withNewPlan(UpdateAttributeNullability(subquery.plan.transformUpWithNewOutput { case step =>
        val mended = step.transformExpressions {
          case OuterReference(column: Attribute) if keys.contains(column) => OuterReference(keys(column))
        }
        mended -> step.output.zip(mended.output).filter { case (before, after) => before.exprId != after.exprId }
      }))
  }

  /** The projection below the copies gives each key's expression a name, which the sets that have the key read. */
  private def originalKeys(sets: GroupingSetsAggregate): AttributeMap[Expression] = {
    val named = sets.copies.child.expressions.collect { case alias: Alias => alias }
    AttributeMap(sets.keys.flatMap { key =>
      val read = AttributeSet(sets.copies.projections.map(sets.valueIn(_, key)))
      named.find(alias => read.contains(alias.toAttribute)).map(key -> _.child)
    })
  }
}
