package hypercube.spark.runtime.columnar

import scala.util.Try

import hypercube.core.tile.WordColumn
import hypercube.core.vector.{RowBatch, ValueKind}
import hypercube.spark.runtime.codegen.{ColumnPacker, GeneratedCode}
import org.apache.spark.sql.catalyst.expressions.codegen.UnsafeRowWriter
import org.apache.spark.sql.catalyst.expressions.{BoundReference, UnsafeRow}
import org.apache.spark.sql.types._

/**
 * Makes Spark's rows of batches, each of which overwrites the one before. Words and strings are copied as they are, so
 * that no code need be generated.
 */
private[columnar] final class BatchRowWriter(types: Seq[DataType]) {
  import BatchRowWriter._

  private val stored = types.map(ColumnPacker.stored).toArray
  private val forms = stored.map(formOf)
  private val writer = new UnsafeRowWriter(forms.length)

  private lazy val generated = GeneratedCode.projection(types.zipWithIndex.map { case (dataType, at) =>
    BoundReference(at, dataType, nullable = true)
  })

  /** If a column fails for the batch, its rows are computed one by one, since the reader may stop before the failing one. */
  def rowsOf(batch: RowBatch): Iterator[UnsafeRow] = {
    val view = new BatchRowView(batch)
    Option
      .unless(forms.contains(Other))(Try(Array.tabulate(forms.length)(batch.values)).toOption)
      .flatten
      .fold(view.all.map(generated(_)))(columns => Iterator.tabulate(batch.size)(write(columns, view, _)))
  }

  private def write(columns: Array[WordColumn], view: BatchRowView, row: Int): UnsafeRow = {
    writer.reset()
    writer.zeroOutNullBytes()
    var at = 0
    while (at < forms.length) {
      val column = columns(at)
      val word = column.words()(row)
      if (forms(at) == WideDecimal) {
        val decimal = stored(at).asInstanceOf[DecimalType]
        val value = if (column.isNull(row)) null else view.at(row).getDecimal(at, decimal.precision, decimal.scale)
        writer.write(at, value, decimal.precision, decimal.scale)
      } else if (column.isNull(row)) writer.setNullAt(at)
      else if (forms(at) == Bytes) writer.write(at, column.heap, column.offset(row), column.length(row))
      else if (forms(at) == Narrowed) writer.write(at, java.lang.Double.longBitsToDouble(word).toFloat)
      else if (forms(at) == java.lang.Long.BYTES) writer.write(at, word)
      else if (forms(at) == Integer.BYTES) writer.write(at, word.toInt)
      else if (forms(at) == java.lang.Short.BYTES) writer.write(at, word.toShort)
      else writer.write(at, word.toByte)
      at += 1
    }
    writer.getRow
  }
}

private[columnar] object BatchRowWriter {

  /** Any form above 0 is the number of a word's bytes that Spark keeps. */
  private final val Bytes = 0
  private final val Narrowed = -1
  private final val WideDecimal = -2
  private final val Other = -3

  private def formOf(dataType: DataType): Int = (ValueKinds.of(dataType), dataType) match {
    case (ValueKind.OPAQUE, _) | (_, NullType) => Other
    case (ValueKind.BYTES, _) => Bytes
    case (ValueKind.WIDE_DECIMAL, _) => WideDecimal
    case (_, FloatType) => Narrowed
    case _ => dataType.defaultSize
  }
}
