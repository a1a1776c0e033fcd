package hypercube.spark.logical

import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions._

/** The least and the greatest word that a column may have. */
private[spark] final case class ValueRange(low: Long, high: Long) {
  def and(other: ValueRange): ValueRange = ValueRange(math.max(low, other.low), math.min(high, other.high))
}

private[spark] object ValueRange {
  val Any: ValueRange = ValueRange(Long.MinValue, Long.MaxValue)

  /** A limit that has overflowed while it was worked out may be NaN, which says nothing. */
  def atMost(value: Double): ValueRange =
    if (value.isNaN) Any else Any.copy(high = math.ceil(Math.nextUp(value)).toLong)

  def atLeast(value: Double): ValueRange =
    if (value.isNaN) Any else Any.copy(low = math.floor(Math.nextDown(value)).toLong)

  /** The limits that say just the same as a comparison of an exact column with a constant, or a test for null. */
  def equalTo(condition: Expression): Option[(Attribute, ValueRange)] = condition match {
    case IsNotNull(column: Attribute) => Some(column -> Any)
    case comparison @ BinaryComparison(column: Attribute, value: Literal)
        if WordTypes.areExact(column.dataType) && value.value != null && value.dataType == column.dataType =>
      val word = WordTypes.of(value)
      PartialFunction.condOpt(comparison) {
        case _: EqualTo => column -> ValueRange(word, word)
        case _: LessThanOrEqual => column -> Any.copy(high = word)
        case _: GreaterThanOrEqual => column -> Any.copy(low = word)
        case _: LessThan if word > Long.MinValue => column -> Any.copy(high = word - 1)
        case _: GreaterThan if word < Long.MaxValue => column -> Any.copy(low = word + 1)
      }
    case _ => None
  }
}
