package hypercube.spark.runtime.codegen

import java.lang.Double.doubleToRawLongBits

import hypercube.core.tile.{ColumnarRows, WordColumn, WordColumnBuilder}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{BoundReference, UnsafeProjection, UnsafeRow}
import org.apache.spark.sql.execution.vectorized.{OnHeapColumnVector, WritableColumnVector}
import org.apache.spark.sql.types._
import org.apache.spark.sql.vectorized.{ColumnVector, ColumnarBatch}
import org.apache.spark.unsafe.Platform

/** Turns Spark's rows and column batches into the core's columns. */
final class ColumnPacker(types: Seq[DataType], capacity: Int) {
  private val appenders = types.zipWithIndex.map { case (dataType, ordinal) =>
    ColumnPacker.appender(dataType, ordinal)
  }.toArray
  private val builders = Array.fill(types.size)(new WordColumnBuilder(capacity))
  private var size = 0

  /** A wide table has shorter chunks, and no larger ones. */
  private val shortening = math.max(1, (types.size + ColumnPacker.ChunkColumns - 1) / ColumnPacker.ChunkColumns)
  private val chunkRows = math.max(1, ColumnPacker.ChunkBatches / shortening) * ColumnPacker.BatchRows
  private val chunkHeapBytes = ColumnPacker.ChunkHeapBytes / shortening

  def isFull: Boolean = size >= chunkRows || isHeapFull

  def isHeapFull: Boolean = {
    var column = 0
    while (column < builders.length && builders(column).heapBytes <= chunkHeapBytes) column += 1
    column < builders.length
  }

  def add(row: InternalRow): Unit = {
    var column = 0
    while (column < builders.length) {
      if (row.isNullAt(column)) builders(column).addNull() else appenders(column).append(row, builders(column))
      column += 1
    }
    size += 1
  }

  def add(rows: ColumnarRows): Unit = {
    for (column <- builders.indices) builders(column).addAll(rows.columns()(column), rows.size)
    size += rows.size
  }

  def addNulls(): Unit = {
    builders.foreach(_.addNull())
    size += 1
  }

  def add(batch: ColumnarBatch): Unit = {
    val count = batch.numRows
    for (column <- builders.indices) {
      val vector = batch.column(column)
      val builder = builders(column)
      if (size + count > capacity) builder.reserve(math.max(size + count, chunkRows))
      (types(column), vector) match {
        case (LongType | TimestampType | TimestampNTZType, _) => ColumnPacker.addLongs(vector, count, builder)
        case (IntegerType | DateType, _) => ColumnPacker.addInts(vector, count, builder)
        case (decimal: DecimalType, _: WritableColumnVector) if WordTypes.areExact(decimal) =>
          if (decimal.precision > Decimal.MAX_INT_DIGITS) ColumnPacker.addLongs(vector, count, builder)
          else ColumnPacker.addInts(vector, count, builder)
        case (_: StringType | BinaryType, plain: OnHeapColumnVector) if !plain.hasDictionary =>
          ColumnPacker.addPlainStrings(plain, count, builder)
        case (_: StringType | BinaryType, writable: WritableColumnVector) =>
          ColumnPacker.addStrings(writable, count, builder)
        case _ =>
          for (row <- 0 until count) {
            if (vector.isNullAt(row)) builder.addNull() else appenders(column).append(batch.getRow(row), builder)
          }
      }
    }
    size += count
  }

  def result(): ColumnarRows = new ColumnarRows(size, builders.map(_.build()))

  /** The result, after which it is empty again. That spares it generating its code anew. */
  def drain(): ColumnarRows = {
    val rows = result()
    builders.mapInPlace(_ => new WordColumnBuilder(capacity))
    size = 0
    rows
  }
}

object ColumnPacker {

  /** Whole batches, and a column just under a mebibyte, which is what a collector's regions are multiples of. */
  private val ChunkBatches = 31
  private val BatchRows = 4096
  private val ChunkColumns = 8

  /** Likewise just under two, with room for the last row. */
  private val ChunkHeapBytes = (2 << 20) - (64 << 10)

  private val RememberedEntries = 256

  private trait Appender {
    def append(row: InternalRow, to: WordColumnBuilder): Unit
  }

  def ofRows(rows: Iterator[InternalRow], types: Seq[DataType]): Iterator[ColumnarRows] = chunks(rows, types)(_.add(_))

  def ofBatches(batches: Iterator[ColumnarBatch], types: Seq[DataType]): Iterator[ColumnarRows] =
    chunks(batches, types)(_.add(_))

  /** Puts short runs of rows together. */
  def ofColumns(runs: Iterator[ColumnarRows], types: Seq[DataType]): Iterator[ColumnarRows] =
    chunks(runs, types)(_.add(_))

  private def chunks[T](input: Iterator[T], types: Seq[DataType])(
      add: (ColumnPacker, T) => Unit): Iterator[ColumnarRows] =
    Iterator.continually(input).takeWhile(_.hasNext).map { _ =>
      val packer = new ColumnPacker(types, BatchRows)
      while (!packer.isFull && input.hasNext) add(packer, input.next())
      packer.result()
    }

  private[spark] def stored(dataType: DataType): DataType = dataType match {
    case custom: UserDefinedType[_] => stored(custom.sqlType)
    case other => other
  }

  private[codegen] def isBytes(dataType: DataType): Boolean =
    dataType.isInstanceOf[StringType] || dataType == BinaryType

  private def appender(dataType: DataType, at: Int): Appender = stored(dataType) match {
    case BooleanType => (row, to) => to.add(if (row.getBoolean(at)) 1L else 0L)
    case ByteType => (row, to) => to.add(row.getByte(at).toLong)
    case ShortType => (row, to) => to.add(row.getShort(at).toLong)
    case IntegerType | DateType | _: YearMonthIntervalType => (row, to) => to.add(row.getInt(at).toLong)
    case FloatType => (row, to) => to.add(doubleToRawLongBits(row.getFloat(at).toDouble))
    case DoubleType => (row, to) => to.add(doubleToRawLongBits(row.getDouble(at)))
    case decimal: DecimalType if WordTypes.areExact(decimal) =>
      (row, to) =>
        to.add(row match {
          case unsafe: UnsafeRow => unsafe.getLong(at)
          case _ => row.getDecimal(at, decimal.precision, decimal.scale).toUnscaledLong
        })
    case other if WordTypes.areExact(other) => (row, to) => to.add(row.getLong(at))
    case _: StringType => (row, to) => addString(row, at, to)
    case BinaryType => (row, to) => addBytes(row.getBinary(at), to)
    case wide: DecimalType =>
      val wrapper = new DecimalWrapper
      lazy val wrap = UnsafeProjection.create(Seq(BoundReference(at, wide, nullable = true)))
      (row, to) =>
        row match {
          case unsafe: UnsafeRow => wrapper.add(unsafe.getBinary(at), to)
          case _ => addBytes(wrap(row).getBytes, to)
        }
    case other =>
      val wrap = UnsafeProjection.create(Seq(BoundReference(at, other, nullable = true)))
      (row, to) => addBytes(wrap(row).getBytes, to)
  }

  private def addBytes(bytes: Array[Byte], to: WordColumnBuilder): Unit = to.add(bytes, 0, bytes.length)

  /** It makes no `UTF8String` where the row lies in an array of bytes. */
  private def addString(row: InternalRow, at: Int, to: WordColumnBuilder): Unit = row match {
    case unsafe: UnsafeRow if unsafe.getBaseObject.isInstanceOf[Array[Byte]] =>
      val place = unsafe.getLong(at)
      val start = unsafe.getBaseOffset - Platform.BYTE_ARRAY_OFFSET + (place >> Integer.SIZE)
      to.add(unsafe.getBaseObject.asInstanceOf[Array[Byte]], start.toInt, place.toInt)
    case _ => addBytes(row.getUTF8String(at).getBytes, to)
  }

  private def addLongs(vector: ColumnVector, count: Int, to: WordColumnBuilder): Unit =
    if (!vector.hasNull) to.addAll(new WordColumn(vector.getLongs(0, count), null, null), count)
    else {
      var row = 0
      while (row < count) {
        if (vector.isNullAt(row)) to.addNull() else to.add(vector.getLong(row))
        row += 1
      }
    }

  private def addInts(vector: ColumnVector, count: Int, to: WordColumnBuilder): Unit = {
    val hasNull = vector.hasNull
    var row = 0
    while (row < count) {
      if (hasNull && vector.isNullAt(row)) to.addNull() else to.add(vector.getInt(row).toLong)
      row += 1
    }
  }

  private def addPlainStrings(vector: OnHeapColumnVector, count: Int, to: WordColumnBuilder): Unit = {
    val bytes = vector.arrayData.getByteBuffer(0, 0).array
    val hasNull = vector.hasNull
    var row = 0
    while (row < count) {
      if (hasNull && vector.isNullAt(row)) to.addNull()
      else to.add(bytes, vector.getArrayOffset(row), vector.getArrayLength(row))
      row += 1
    }
  }

  /** It makes no `UTF8String`, whose constructor costs a memory fence, and decodes a small dictionary's entries once. */
  private def addStrings(vector: WritableColumnVector, count: Int, to: WordColumnBuilder): Unit = {
    val decoded = new Array[Array[Byte]](RememberedEntries)
    val entries = if (vector.hasDictionary) vector.getDictionaryIds.getInts(0, count) else null
    val hasNull = vector.hasNull
    var row = 0
    while (row < count) {
      if (hasNull && vector.isNullAt(row)) to.addNull()
      else {
        val entry = if (entries != null) entries(row) else RememberedEntries
        if (entry < RememberedEntries && decoded(entry) == null) decoded(entry) = vector.getBinary(row)
        addBytes(if (entry < RememberedEntries) decoded(entry) else vector.getBinary(row), to)
      }
      row += 1
    }
  }
}
