package hypercube.spark.planner.rules

import hypercube.spark.logical.GroupedOutput
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.plans.logical.Aggregate
import org.apache.spark.sql.types.LongType

/**
 * An aggregate that can take groups of tuples with their counts and sums, so that the join need not give each tuple.
 *
 * @param summed the columns that the join adds up
 */
private final class PartialAggregatePushdown private (aggregate: Aggregate, val summed: Seq[Attribute]) {
  private val count = AttributeReference("count", LongType, nullable = false)()
  private val sums = summed.map(column => AttributeReference(s"sum_${column.name}", LongType)())

  /** What the join gives after the columns that it groups by. */
  val columns: Seq[Attribute] = sums :+ count

  /** The same aggregate over those groups. */
  val rest: Aggregate = aggregate.copy(aggregateExpressions = aggregate.aggregateExpressions.map(weigh))

  /** A DISTINCT, a minimum and a maximum do not ask how many tuples there are. */
  val countsTuples: Boolean = columns.exists(rest.references.contains)

  private def weigh(value: NamedExpression): NamedExpression = value
    .transformUp {
      case call @ AggregateExpression(_: Count, _, false, _, _) => PartialAggregatePushdown.ofGroups(call, count)
      case call @ AggregateExpression(sum @ Sum(column: Attribute, context), _, false, _, _) =>
        val part = GroupedOutput.value(sums(summed.indexWhere(_.exprId == column.exprId)), column.dataType)
        val whole = call.copy(aggregateFunction = sum.copy(child = part))
        if (whole.dataType == sum.dataType) whole else Cast(whole, sum.dataType, None, context.evalMode)
    }
    .asInstanceOf[NamedExpression]
}

private object PartialAggregatePushdown {

  /** A count of tuples, over rows that each stand for so many. */
  def ofGroups(call: AggregateExpression, count: Attribute): Expression = {
    val present = call.aggregateFunction.children.filter(_.nullable).map[Expression](IsNotNull).reduceOption(And)
    val weight = present.foldRight[Expression](count)(If(_, _, Literal(0L)))
    Coalesce(Seq(call.copy(aggregateFunction = Sum(weight)), Literal(0L)))
  }

  /** @param plain the columns that come straight from the join's inputs */
  def of(aggregate: Aggregate, plain: AttributeSet): Option[PartialAggregatePushdown] = {
    val calls = aggregate.aggregateExpressions.flatMap(_.collect {
      case call: AggregateExpression if !call.isDistinct => call.aggregateFunction
    })
    val summed = calls.collect {
      case Sum(column: Attribute, _) if plain.contains(column) && GroupedOutput.canSum(column.dataType) => column
    }
    val unmoved = calls.count(call => call.isInstanceOf[Count] || call.isInstanceOf[Min] || call.isInstanceOf[Max])
    Option.when(aggregate.expressions.forall(_.deterministic) && summed.size + unmoved == calls.size) {
      new PartialAggregatePushdown(aggregate, summed.distinctBy(_.exprId))
    }
  }
}
