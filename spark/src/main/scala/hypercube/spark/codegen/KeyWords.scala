package hypercube.spark.codegen

import hypercube.core.tile.ColumnarRows
import org.apache.spark.sql.catalyst.expressions.{BoundReference, Expression}

/** Computes a layout's key for each of some rows. */
object KeyWords {

  /** @param word a column, or a hash of columns */
  def of(word: Expression, rows: ColumnarRows): Array[Long] = word match {
    case column: BoundReference => rows.words(column.ordinal)
    case hash =>
      val (project, view) = (GeneratedCode.projection(Seq(hash)), new ColumnarRowView(rows))
      val words = new Array[Long](rows.size)
      java.util.Arrays.setAll(words, (row: Int) => project(view.at(row)).getLong(0))
      words
  }
}
