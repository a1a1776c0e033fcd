package hypercube.spark.layout.reduction

import hypercube.core.vector.{RowBatch, VectorExpression}
import java.util.function.{Function => JavaFunction, IntPredicate}

import hypercube.core.reduce.RowPredicate
import hypercube.core.tile.{ColumnarRows, RowSets}
import hypercube.spark.runtime.HypercubeSettings
import hypercube.spark.runtime.codegen.{ColumnarRowView, GeneratedCode, SessionSettings}
import hypercube.spark.runtime.columnar.Batches
import hypercube.spark.runtime.expression.{ExpressionInputs, KernelCompiler}
import org.apache.commons.lang3.SerializationUtils
import org.apache.spark.sql.catalyst.expressions.{BasePredicate, Expression}
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.DataType
import scala.util.Try

/**
 * A filter of a reduction. Kernels evaluate it if they cover all of it. Otherwise, and wherever they decline, Spark's
 * generated code does, and so raises any error.
 *
 * @param condition bound to the places in `columns`
 */
final case class LayoutPredicate(id: Long, columns: Array[Int], condition: Expression, settings: SessionSettings)
    extends RowPredicate {

  /** Each instance has a copy of the expression, which may keep state. */
  override def compile(): JavaFunction[ColumnarRows, IntPredicate] = {
    val kernels = settings.applyTo(LayoutPredicate.kernelsFor(condition))
    lazy val predicate = GeneratedCode.predicate(SerializationUtils.clone(Tuple1(condition))._1)
    val types =
      columns.indices.map(ExpressionInputs(condition).columns.map(read => read.ordinal -> read.dataType).toMap)
    rows => {
      val passing = settings.applyTo {
        kernels
          .flatMap(test => Try(LayoutPredicate.selected(test, rows, types)).toOption)
          .getOrElse(LayoutPredicate.passing(predicate, rows))
      }
      row => RowSets.has(passing, row)
    }
  }
}

object LayoutPredicate {
  private def kernelsFor(condition: Expression): Option[VectorExpression] = {
    val compiler = new KernelCompiler(() => ())
    Option
      .when(HypercubeSettings.areVectorsEnabled(SQLConf.get))(compiler.compile(condition))
      .filter(_ => compiler.callsWithoutKernel.isEmpty)
  }

  private def selected(test: VectorExpression, rows: ColumnarRows, types: Seq[DataType]): Array[Long] = {
    val (bits, picks) = (RowSets.none(rows.size), new Array[Int](RowBatch.MOST_ROWS.min(rows.size)))
    var first = 0
    for (batch <- Batches.fromColumnar(rows, types)) {
      var left = test.select(batch, picks)
      while (left > 0) {
        left -= 1
        RowSets.add(bits, first + picks(left))
      }
      first += batch.size
    }
    bits
  }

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
