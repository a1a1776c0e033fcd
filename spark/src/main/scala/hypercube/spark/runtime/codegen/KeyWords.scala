package hypercube.spark.runtime.codegen

import hypercube.core.tile.{ColumnarRows, WordColumn}
import org.apache.spark.sql.catalyst.expressions.{BoundReference, Cast, CollationAwareXxHash64, Expression, XXH64}
import org.apache.spark.sql.types.{LongType, StringType}
import org.apache.spark.unsafe.Platform

/** Computes a layout's key for each of some rows. */
object KeyWords {

  /** @param word a column, or a hash of columns */
  def of(word: Expression, rows: ColumnarRows): Array[Long] = word match {
    case column: BoundReference => rows.words(column.ordinal)
    case CollationAwareXxHash64(parts, seed) if parts.forall(plainColumn.isDefinedAt) =>
      val hashes = new Array[Long](rows.size)
      java.util.Arrays.fill(hashes, seed)
      parts.map(plainColumn).foreach(ordinal => hashInto(hashes, rows.columns()(ordinal)))
      hashes
    case hash =>
      val (project, view) = (GeneratedCode.projection(Seq(hash)), new ColumnarRowView(rows))
      val words = new Array[Long](rows.size)
      java.util.Arrays.setAll(words, (row: Int) => project(view.at(row)).getLong(0))
      words
  }

  def reads(word: Expression, column: Int): Boolean = word.exists {
    case read: BoundReference => read.ordinal == column
    case _ => false
  }

  /** Integers, and strings that are compared by their bytes. Spark hashes those just as they lie in our columns. */
  private val plainColumn: PartialFunction[Expression, Int] = {
    case BoundReference(ordinal, StringType, _) => ordinal
    case Cast(BoundReference(ordinal, own, _), LongType, _, _) if WordTypes.areIntegers(own) => ordinal
  }

  private def hashInto(hashes: Array[Long], column: WordColumn): Unit = {
    var row = 0
    while (row < hashes.length) {
      hashes(row) =
        if (column.isNull(row)) hashes(row)
        else if (column.heap == null) XXH64.hashLong(column.words()(row), hashes(row))
        else
          XXH64.hashUnsafeBytes(
            column.heap,
            Platform.BYTE_ARRAY_OFFSET.toLong + column.offset(row),
            column.length(row),
            hashes(row))
      row += 1
    }
  }
}
