package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule

/**
 * Gives a ROLLUP, CUBE or GROUPING SETS over no rows its grand total.
 *
 * Spark computes the total as one more group, and a group without rows does not exist. This rule adds one placeholder
 * row to that group, which every aggregate function skips. The input is still read only once.
 */
private object KeepGrandTotal extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformUpWithSubqueries {
        case OverGroupingSets(sets) if sets.grandTotals.nonEmpty && canSkipRows(sets.aggregate) =>
          withPlaceholders(sets)
      }

  /** An aggregate function that is written in Python takes no FILTER. */
  private def canSkipRows(aggregate: Aggregate): Boolean =
    !aggregate.expressions.exists(_.exists(_.isInstanceOf[PythonUDAF]))

  private def withPlaceholders(sets: GroupingSetsAggregate): LogicalPlan = {
    val isInput = Alias(Literal.TrueLiteral, "is_input")()
    val read = sets.copies.output.filter(sets.aggregate.references.contains).distinctBy(_.exprId)
    val input = Project(read :+ isInput, sets.copies)
    val totals = sets.grandTotals.map(total => read.map(sets.valueIn(total, _)) :+ Literal.FalseLiteral)
    val rows = Union(input +: totals.map(placeholder(_, input.output)))
    val nullable = AttributeSet(rows.output.filter(_.nullable))
    sets.aggregate.copy(child = rows).transformExpressionsUp {
      case column: Attribute if nullable.contains(column) => column.withNullability(true)
      case call: AggregateExpression if !skipsNulls(call.aggregateFunction, nullable) =>
        call.copy(filter = Some(call.filter.foldLeft[Expression](isInput.toAttribute)(And)))
    }
  }

  /** One row with the projection's constants, and NULL for all that it takes from the input. */
  private def placeholder(projection: Seq[Expression], columns: Seq[Attribute]): LogicalPlan = {
    val values = projection.zip(columns).map {
      case (constant: Literal, column) => Alias(constant, column.name)()
      case (_, column) => Alias(Literal(null, column.dataType), column.name)()
    }
    Project(values, OneRowRelation())
  }

  /** Such a function needs no FILTER, which would make Spark copy the rows once more for a DISTINCT. */
  private def skipsNulls(function: AggregateFunction, nulls: AttributeSet): Boolean = function match {
    case _: Count | _: Sum | _: Average | _: Min | _: Max =>
      function.children.exists {
        case column: Attribute => nulls.contains(column)
        case _ => false
      }
    case _ => false
  }
}
