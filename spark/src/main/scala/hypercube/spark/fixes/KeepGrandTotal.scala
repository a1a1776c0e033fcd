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
    val nulls = AttributeSet(rows.output.filter(_.nullable))
    sets.aggregate.copy(child = rows).transformExpressionsUp {
      case column: Attribute if nulls.contains(column) => column.withNullability(true)
      case call: AggregateExpression => onlyWhere(isInput.toAttribute, call, nulls)
    }
  }

  /**
   * Beside a DISTINCT, Spark computes the arguments before the FILTER, and a placeholder must raise no error there.
   *
   * @param nulls the columns that are NULL in a placeholder
   */
  private def onlyWhere(isInput: Attribute, call: AggregateExpression, nulls: AttributeSet): Expression = {
    def guarded(value: Expression): Expression = value match {
      case order: SortOrder => order.mapChildren(guarded)
      case column: Attribute if nulls.contains(column) => column
      case _ => if (value.foldable) value else If(isInput, value, Literal(null, value.dataType))
    }
    val conditions = Option.unless(skipsNulls(call.aggregateFunction))(isInput) ++ call.filter.map(guarded)
    call.copy(
      aggregateFunction = call.aggregateFunction.mapChildren(guarded).asInstanceOf[AggregateFunction],
      filter = conditions.reduceOption(And))
  }

  /** One row with the projection's constants, and NULL for all that it takes from the input. */
  private def placeholder(projection: Seq[Expression], columns: Seq[Attribute]): LogicalPlan = {
    val values = projection.zip(columns).map {
      case (constant: Literal, column) => Alias(constant, column.name)()
      case (_, column) => Alias(Literal(null, column.dataType), column.name)()
    }
    Project(values, OneRowRelation())
  }

  /** These need no FILTER. For one on a DISTINCT, Spark copies the rows once more, and fails on an ordered listagg. */
  private def skipsNulls(function: AggregateFunction): Boolean = function match {
    case _: Count | _: Sum | _: Average | _: Min | _: Max | _: ListAgg | _: CollectList | _: CollectSet =>
      function.children.headOption.exists(!_.foldable)
    case _ => false
  }
}
