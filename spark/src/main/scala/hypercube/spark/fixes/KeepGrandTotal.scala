package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.types.DataType

/**
 * Gives a ROLLUP, CUBE or GROUPING SETS over no rows its grand total.
 *
 * Spark computes the total as one more group, and a group without rows does not exist. This rule adds one placeholder
 * row to that group, which every aggregate function skips. The input is still read only once.
 */
private object KeepGrandTotal extends Rule[LogicalPlan] {
  private val NoRowsForPython: String =
    "The total of a Python aggregate function over no rows cannot be computed. " +
      "Add a GROUP BY, which gives no row for an empty input, and so NULL in a subquery."

  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformUpWithSubqueries {
        case OverGroupingSets(sets) if sets.grandTotals.nonEmpty =>
          if (canSkipRows(sets.aggregate)) withPlaceholders(sets)
          else failingIfEmpty(sets)
        case total @ Aggregate(Seq(), _, _, _) if total.resolved && !canSkipRows(total) => asOnlyGroup(total)
      }

  /** An aggregate function that is written in Python takes no FILTER. */
  private def canSkipRows(aggregate: Aggregate): Boolean =
    !aggregate.expressions.exists(_.exists(_.isInstanceOf[PythonUDAF]))

  /**
   * Computes the total as a group, and fails if there is none. The failure is the total's value for no rows, so Spark
   * keeps it when it turns a correlated subquery into a join.
   */
  private def asOnlyGroup(total: Aggregate): LogicalPlan = {
    val calls = total.aggregateExpressions.flatMap(_.collect { case call: AggregateExpression => call }).distinct
    val values = calls.map(Alias(_, "total")())
    val hasGroup = GreaterThan(Count(Literal(1)).toAggregateExpression(), Literal(0L))
    total.copy(child = Aggregate(Seq(Literal.TrueLiteral), values, total.child)).transformExpressionsUp {
      case call: AggregateExpression =>
        val value = values.find(_.child == call).get.toAttribute
        If(hasGroup, First(value, ignoreNulls = false).toAggregateExpression(), noRowsForPython(value.dataType))
    }
  }

  private def noRowsForPython(dataType: DataType): Expression =
    RaiseError(Literal(NoRowsForPython)).copy(dataType = dataType)

  private def withPlaceholders(sets: GroupingSetsAggregate): LogicalPlan = {
    val rows = inputAndPlaceholders(sets)
    val nulls = AttributeSet(rows.output.filter(_.nullable))
    over(rows, sets.aggregate).transformExpressionsUp { case call: AggregateExpression =>
      onlyWhere(rows.output.last, call, nulls)
    }
  }

  /** Spark cannot call a Python function on no rows. So a placeholder is dropped, or fails if it is all of its group. */
  private def failingIfEmpty(sets: GroupingSetsAggregate): LogicalPlan = {
    val aggregate = sets.aggregate
    val rows = inputAndPlaceholders(sets)
    val isInput = rows.output.last
    val keys = over(rows, aggregate).groupingExpressions
    val group = WindowSpecDefinition(keys, Nil, SpecifiedWindowFrame(RowFrame, UnboundedPreceding, UnboundedFollowing))
    val hasInput = Alias(WindowExpression(Max(isInput).toAggregateExpression(), group), "has_input")()
    val failure = noRowsForPython(isInput.dataType)
    over(Filter(If(hasInput.toAttribute, isInput, failure), Window(Seq(hasInput), keys, Nil, rows)), aggregate)
  }

  /** The last column is false in a placeholder. */
  private def inputAndPlaceholders(sets: GroupingSetsAggregate): LogicalPlan = {
    val aggregate = sets.aggregate
    val read = aggregate.child.output.filter(aggregate.references.contains).distinctBy(_.exprId)
    val input = Project(read :+ Alias(Literal.TrueLiteral, "is_input")(), aggregate.child)
    val totals = sets.grandTotals.map(total => read.map(sets.valueIn(total, _)))
    Union(input +: totals.map(total => placeholder(total :+ Literal.FalseLiteral, input.output)))
  }

  private def over(rows: LogicalPlan, aggregate: Aggregate): Aggregate = {
    val nulls = AttributeSet(rows.output.filter(_.nullable))
    aggregate.copy(child = rows).transformExpressionsUp {
      case column: Attribute if nulls.contains(column) => column.withNullability(true)
    }
  }

  /**
   * Beside a DISTINCT, Spark computes the arguments before the FILTER, and a placeholder must raise no error there.
   *
   * @param nulls the columns that are NULL in a placeholder
   */
  private def onlyWhere(isInput: Attribute, call: AggregateExpression, nulls: AttributeSet): Expression = {
    def guarded(value: Expression): Expression = value match {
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

  /** These need no FILTER. For one on a DISTINCT, Spark copies the rows once more. */
  private def skipsNulls(function: AggregateFunction): Boolean = function match {
    case _: Count | _: Sum | _: Average | _: Min | _: Max | _: PlainListAgg | _: CollectList | _: CollectSet =>
      function.children.headOption.exists(!_.foldable)
    case _ => false
  }
}
