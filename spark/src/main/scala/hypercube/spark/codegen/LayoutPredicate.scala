package hypercube.spark.codegen

import java.util.function.{Function => JavaFunction, IntPredicate}

import hypercube.core.reduce.RowPredicate
import hypercube.core.tile.{ColumnarRows, RowSets}
import org.apache.commons.lang3.SerializationUtils
import org.apache.spark.sql.catalyst.expressions.Expression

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
      val view = new ColumnarRowView(rows)
      val passing = settings.applyTo(RowSets.keep(RowSets.all(rows.size), row => predicate.eval(view.at(row))))
      row => RowSets.has(passing, row)
    }
  }
}
