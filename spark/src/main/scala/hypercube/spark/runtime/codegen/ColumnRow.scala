package hypercube.spark.runtime.codegen

import java.util.Arrays

import hypercube.core.join.AtomCursor
import hypercube.core.query.AtomColumn
import hypercube.core.tile.{ColumnarRows, WordColumn}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.sql.catalyst.util.{ArrayData, MapData}
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.Platform
import org.apache.spark.unsafe.types._

/** Shows the core's columns to Spark's expressions as a row, without copying them. */
abstract class ColumnRow extends InternalRow {
  protected def column(ordinal: Int): WordColumn
  protected def row(ordinal: Int): Int

  private def word(ordinal: Int): Long = column(ordinal).words()(row(ordinal))

  /** Any type but strings and binary lies in the heap as a row of one field. */
  private def wrapped(ordinal: Int): UnsafeRow = {
    val bytes = getBinary(ordinal)
    val wrapper = new UnsafeRow(1)
    wrapper.pointTo(bytes, Platform.BYTE_ARRAY_OFFSET.toLong, bytes.length)
    wrapper
  }

  override def isNullAt(ordinal: Int): Boolean = {
    val nulls = column(ordinal).nulls
    nulls != null && nulls(row(ordinal))
  }
  override def getBoolean(ordinal: Int): Boolean = word(ordinal) != 0
  override def getByte(ordinal: Int): Byte = word(ordinal).toByte
  override def getShort(ordinal: Int): Short = word(ordinal).toShort
  override def getInt(ordinal: Int): Int =
    if (column(ordinal).heap == null) word(ordinal).toInt else wrapped(ordinal).getInt(0)
  override def getLong(ordinal: Int): Long =
    if (column(ordinal).heap == null) word(ordinal) else wrapped(ordinal).getLong(0)
  override def getFloat(ordinal: Int): Float = getDouble(ordinal).toFloat
  override def getDouble(ordinal: Int): Double = java.lang.Double.longBitsToDouble(word(ordinal))

  override def getDecimal(ordinal: Int, precision: Int, scale: Int): Decimal =
    if (precision <= Decimal.MAX_LONG_DIGITS) Decimal.createUnsafe(word(ordinal), precision, scale)
    else wrapped(ordinal).getDecimal(0, precision, scale)

  override def getUTF8String(ordinal: Int): UTF8String = {
    val values = column(ordinal)
    val at = row(ordinal)
    UTF8String.fromBytes(values.heap, values.offset(at), values.length(at))
  }

  override def getBinary(ordinal: Int): Array[Byte] = {
    val values = column(ordinal)
    val at = row(ordinal)
    Arrays.copyOfRange(values.heap, values.offset(at), values.offset(at) + values.length(at))
  }

  override def getInterval(ordinal: Int): CalendarInterval = wrapped(ordinal).getInterval(0)
  override def getVariant(ordinal: Int): VariantVal = wrapped(ordinal).getVariant(0)
  override def getGeography(ordinal: Int): GeographyVal = wrapped(ordinal).getGeography(0)
  override def getGeometry(ordinal: Int): GeometryVal = wrapped(ordinal).getGeometry(0)
  override def getStruct(ordinal: Int, fields: Int): InternalRow = wrapped(ordinal).getStruct(0, fields)
  override def getArray(ordinal: Int): ArrayData = wrapped(ordinal).getArray(0)
  override def getMap(ordinal: Int): MapData = wrapped(ordinal).getMap(0)

  override def get(ordinal: Int, dataType: DataType): AnyRef = ColumnPacker.stored(dataType) match {
    case _ if isNullAt(ordinal) => null
    case plain if WordTypes.hold(plain) || ColumnPacker.isBytes(plain) =>
      InternalRow.getAccessor(plain)(this, ordinal).asInstanceOf[AnyRef]
    case other => wrapped(ordinal).get(0, other)
  }

  override def setNullAt(ordinal: Int): Unit = throw new UnsupportedOperationException
  override def update(ordinal: Int, value: Any): Unit = throw new UnsupportedOperationException
  override def copy(): InternalRow = throw new UnsupportedOperationException
}

/** Shows one row of some [[ColumnarRows]] at a time. */
final class ColumnarRowView(rows: ColumnarRows) extends ColumnRow {
  private val columns = rows.columns
  private var current = 0

  def at(row: Int): ColumnarRowView = {
    current = row
    this
  }

  /** This view, at each row in turn. */
  def all: Iterator[InternalRow] = new scala.collection.AbstractIterator[InternalRow] {
    private var following = 0
    override def hasNext: Boolean = following < rows.size
    override def next(): InternalRow = {
      following += 1
      at(following - 1)
    }
  }

  override def numFields: Int = columns.length
  override protected def column(ordinal: Int): WordColumn = columns(ordinal)
  override protected def row(ordinal: Int): Int = current
}

/** The tuple that a join's cursors stand on. */
final class TupleRow(fields: Seq[AtomColumn], byAtom: Array[AtomCursor]) extends ColumnRow {
  private val cursors = fields.map(field => byAtom(field.atom)).toArray
  private val columns = fields.map(_.column).toArray

  override def numFields: Int = columns.length
  override protected def column(ordinal: Int): WordColumn = cursors(ordinal).column(columns(ordinal))
  override protected def row(ordinal: Int): Int = cursors(ordinal).row
}
