package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.Average
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.types.{DataType, DecimalType}

/**
 * The decimals of a plan that Spark's arithmetic has rounded, which it does to no fewer than six places. A value that meets one
 * must be rounded alike, or `y * 2 >= y` would be false for a tiny `y`.
 */
private final class Approximations(plan: LogicalPlan) {
  private val rounded: DerivedValues = new DerivedValues(plan, rounds)
  private val computed: DerivedValues = new DerivedValues(plan, value => value.isInstanceOf[Multiply] || rounds(value))

  /** Whether the cast only gives a product, a quotient or an average the places of the amounts beside it. */
  def fitsToAmounts(cast: Expression): Boolean = scale(cast) > 0 && computed.contains(cast) &&
    computed.placesOfOthersIn(cast).forall(_ <= scale(cast))

  /** Whether these values may all be rounded to their common type. */
  def excuse(values: Seq[Expression], common: DataType): Boolean = common match {
    case decimal: DecimalType if decimal.scale < DecimalType.MINIMUM_ADJUSTED_SCALE => false
    case _ => values.exists(rounded.contains)
  }

  private def rounds(value: Expression): Boolean = PartialFunction.cond(value) {
    case _: Divide | _: Average => value.dataType.isInstanceOf[DecimalType]
    case _: Add | _: Subtract => scale(value) < value.children.map(scale).max
    case _: Multiply => scale(value) < value.children.map(scale).sum
  }

  private def scale(value: Expression): Int = value.dataType match {
    case decimal: DecimalType => decimal.scale
    case _ => 0
  }
}
