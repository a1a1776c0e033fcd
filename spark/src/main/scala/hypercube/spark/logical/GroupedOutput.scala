package hypercube.spark.logical

import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.types.{DataType, Decimal, DecimalType, LongType}

/**
 * Says that a block gives groups of tuples, and not each tuple. The last `sums` of its columns are added up, as words;
 * the others are equal within a group; and one more column has the count. A group may come in several parts.
 *
 * @param isCounted whether anything reads the count or the sums. If not, a group may have more tuples than a long can count
 */
final case class GroupedOutput(sums: Int, isCounted: Boolean) {

  /** The group that is one tuple. */
  def ofOne(output: Seq[Expression]): Seq[Expression] = {
    val words = output.takeRight(sums).map { value =>
      if (value.dataType.isInstanceOf[DecimalType]) UnscaledValue(value) else Cast(value, LongType)
    }
    output.dropRight(sums) ++ words :+ Literal(1L)
  }
}

object GroupedOutput {

  /** Floating sums stay with Spark, since they depend on the order of their terms. */
  def canSum(dataType: DataType): Boolean =
    WordTypes.areIntegers(dataType) || dataType.isInstanceOf[DecimalType] && WordTypes.areExact(dataType)

  /** What a sum of words is worth, if its terms had this type. */
  def value(sum: Expression, terms: DataType): Expression = terms match {
    case decimal: DecimalType => MakeDecimal(sum, Decimal.MAX_LONG_DIGITS, decimal.scale, nullOnOverflow = false)
    case _ => sum
  }
}
