package hypercube.spark.runtime.columnar

import java.nio.{ByteBuffer, ByteOrder}

import scala.jdk.CollectionConverters._
import scala.util.Try

import hypercube.core.tile.{ColumnarRows, WordColumn}
import hypercube.core.vector.{BatchColumn, ColumnSource, RowBatch, ValueKind}
import hypercube.core.vector.expression.WideDecimals
import hypercube.core.vector.keys.ValueOrder
import hypercube.spark.runtime.codegen.{ColumnPacker, ColumnRow, DecimalWrapper}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.sql.types.{DataType, Decimal}
import org.apache.spark.sql.vectorized.ColumnarBatch

/**
 * Converts between batches, Spark's rows, and columns as tiles and shards store them. Stored columns differ from a
 * batch's only in their wide decimals, each of which they keep as a row of one field.
 */
object Batches {

  /** A shard's or a tile's column, as a batch may refer to it. */
  def source(stored: ColumnSource, dataType: DataType): ColumnSource =
    if (isWide(dataType)) (rows, from, count) => unwrapped(stored.gather(rows, from, count)) else stored

  /** A column that a [[ColumnPacker]] has made, as a batch holds it. */
  def fromStored(stored: WordColumn, dataType: DataType): WordColumn =
    if (isWide(dataType)) unwrapped(stored) else stored

  /** No value is copied until it is read. The rows' masks and weights are ignored. */
  def fromColumnar(rows: ColumnarRows, types: Seq[DataType]): Iterator[RowBatch] = {
    val sources = types.zip(rows.columns).map { case (dataType, column) =>
      source(new ColumnSource.Flat(column), dataType)
    }
    Iterator.range(0, rows.size, RowBatch.MOST_ROWS).map { first =>
      val numbers = Array.range(first, math.min(rows.size, first + RowBatch.MOST_ROWS))
      new RowBatch(numbers.length, java.util.List.copyOf(sources.map(new BatchColumn(_, numbers)).asJava))
    }
  }

  /** Copies the values, since a scan reuses its vectors. */
  def fromVectors(vectors: ColumnarBatch, types: Seq[DataType]): Iterator[RowBatch] = {
    val packer = new ColumnPacker(types, vectors.numRows)
    packer.add(vectors)
    fromColumnar(packer.result(), types)
  }

  def fromRows(rows: Iterator[InternalRow], types: Seq[DataType]): Iterator[RowBatch] = {
    val packer = new ColumnPacker(types, RowBatch.MOST_ROWS)
    Iterator.continually(rows).takeWhile(_.hasNext).map { _ =>
      var size = 0
      while (size < RowBatch.MOST_ROWS && !packer.isHeapFull && rows.hasNext) {
        packer.add(rows.next())
        size += 1
      }
      RowBatch.of(size, packer.drain().columns.toSeq.lazyZip(types).map(fromStored): _*)
    }
  }

  /** The result may share its heaps with other rows. */
  def toColumnar(batch: RowBatch, types: Seq[DataType]): ColumnarRows = {
    val columns = types.zipWithIndex.map { case (dataType, ordinal) =>
      val values = batch.values(ordinal)
      if (isWide(dataType)) DecimalWrapper.wrapAll(values) else values
    }
    new ColumnarRows(batch.size, columns.toArray)
  }

  /** As with Spark's own operators, each row is overwritten by the next. */
  def toRows(batches: Iterator[RowBatch], types: Seq[DataType]): Iterator[UnsafeRow] = {
    val writer = new BatchRowWriter(types)
    batches.flatMap(writer.rowsOf)
  }

  private def isWide(dataType: DataType): Boolean = ValueKinds.of(dataType) == ValueKind.WIDE_DECIMAL

  /** The field of such a row says where in the row the bytes of the unscaled value lie. */
  private def unwrapped(stored: WordColumn): WordColumn = {
    val locations = new Array[Long](stored.words.length)
    val fields = Option(stored.heap).map(ByteBuffer.wrap(_).order(ByteOrder.LITTLE_ENDIAN)).orNull
    var row = 0
    while (row < locations.length) {
      val start = stored.offset(row)
      if (!stored.isNull(row))
        locations(row) = fields.getLong(start + java.lang.Long.BYTES) + WordColumn.locate(start, 0)
      row += 1
    }
    WideDecimals.inWordsIfPossible(new WordColumn(locations, stored.nulls, stored.heap))
  }
}

/**
 * Shows one row of a batch at a time to Spark's expressions, and reads a column when it is first needed. If computing
 * it fails for the whole batch, it is computed for each row that needs it alone, so that no other row's error is raised.
 */
final class BatchRowView(batch: RowBatch) extends ColumnRow {
  private val columns = new Array[WordColumn](batch.columns.size)
  private val hasFailed = new Array[Boolean](columns.length)
  private var current = 0

  def at(row: Int): BatchRowView = {
    current = row
    this
  }

  /** This view, at each row in turn. */
  def all: Iterator[InternalRow] = Iterator.tabulate(batch.size)(at)

  override def numFields: Int = columns.length
  override protected def column(ordinal: Int): WordColumn =
    if (isWhole(ordinal)) columns(ordinal) else batch.take(Array(current), 1).values(ordinal)
  override protected def row(ordinal: Int): Int = if (isWhole(ordinal)) current else 0

  private def isWhole(ordinal: Int): Boolean = columns(ordinal) != null || !hasFailed(ordinal) && tryReading(ordinal)

  private def tryReading(ordinal: Int): Boolean = {
    hasFailed(ordinal) = Try(columns(ordinal) = batch.values(ordinal)).isFailure
    !hasFailed(ordinal)
  }

  override def getDecimal(ordinal: Int, precision: Int, scale: Int): Decimal = {
    val values = column(ordinal)
    if (precision <= Decimal.MAX_LONG_DIGITS) super.getDecimal(ordinal, precision, scale)
    else if (values.heap == null)
      Decimal(java.math.BigDecimal.valueOf(values.words()(row(ordinal)), scale), precision, scale)
    else Decimal(new java.math.BigDecimal(ValueOrder.unscaled(values, row(ordinal)), scale), precision, scale)
  }

  override def get(ordinal: Int, dataType: DataType): AnyRef =
    if (ValueKinds.of(dataType) != ValueKind.WIDE_DECIMAL) super.get(ordinal, dataType)
    else InternalRow.getAccessor(dataType)(this, ordinal).asInstanceOf[AnyRef]
}
