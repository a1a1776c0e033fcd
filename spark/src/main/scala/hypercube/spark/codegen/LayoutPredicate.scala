package hypercube.spark.codegen

import java.util.function.{Function => JavaFunction, IntPredicate}

import hypercube.core.reduce.RowPredicate
import hypercube.core.tile.{ColumnarRows, RowSets}
import org.apache.commons.lang3.SerializationUtils
import org.apache.spark.sql.catalyst.expressions.{BasePredicate, Expression}

/**
 * A filter that Spark's generated code evaluates for a reduction.
 *
 * @param condition bound to the places in `columns`
 */
final case class LayoutPredicate(id: Long, columns: Array[Int], condition: Expression, settings: SessionSettings)
    extends RowPredicate {

  /** Each instance has a copy of the expression, which may keep state. */
  override def compile(): JavaFunction[ColumnarRows, IntPredicate] = {
    val predicate = settings.applyTo(GeneratedCode.predicate(SerializationUtils.clone(Tuple1(condition))._1))
    rows => {
      val passing = settings.applyTo(LayoutPredicate.passing(predicate, rows))
      row => RowSets.has(passing, row)
    }
  }
}

object LayoutPredicate {
  private def passing(predicate: BasePredicate, rows: ColumnarRows): Array[Long] = {
    val view = new ColumnarRowView(rows)
    val bits = RowSets.none(rows.size)
    var row = 0
    while (row < rows.size) {
      bits(row >>> 6) |= (if (predicate.eval(view.at(row))) 1L else 0L) << row
      row += 1
    }
    bits
  }
}
