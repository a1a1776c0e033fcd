package hypercube.spark.logical

import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions.{BoundReference, Cast, CollationAwareXxHash64, Expression}
import org.apache.spark.sql.types.{DataType, LongType, StringType}

/**
 * Columns of a table that a join equates with those of another, and that a copy of the table can be grouped by.
 *
 * @param columns each with its number in the [[TableSnapshot]] and its type
 */
final case class TableKey(columns: Seq[(Int, DataType)]) {

  /**
   * The key as one word, which is the same for any two keys that the join finds equal, null-safe or not. It raises no
   * error.
   *
   * @param ordinalOf numbers the columns for the rows that it will be evaluated on
   */
  def word(ordinalOf: Int => Int): Expression = {
    val values = columns.map { case (column, dataType) => BoundReference(ordinalOf(column), dataType, nullable = true) }
    if (isExact) values.head
    else CollationAwareXxHash64(values.map(v => if (WordTypes.areIntegers(v.dataType)) Cast(v, LongType) else v), 42)
  }

  /** Whether the word is the column's own. */
  def isExact: Boolean = columns.size == 1 && WordTypes.areExact(columns.head._2)
}

object TableKey {

  /** Whether equal values of the type have the same word, or the same bytes. */
  def hasOneForm(dataType: DataType): Boolean = WordTypes.areExact(dataType) || dataType == StringType
}
