package hypercube.spark.runtime.codegen

import java.io.ByteArrayOutputStream
import java.nio.ByteBuffer

import scala.jdk.CollectionConverters._

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{UnsafeProjection, UnsafeRow}
import org.apache.spark.sql.types.StructType
import org.apache.spark.unsafe.Platform

/** A few rows in one array, each after its length, small enough to travel with a task or in its reply. */
final class PackedRows private (val bytes: Array[Byte], val count: Int, width: Int)
    extends java.lang.Iterable[InternalRow]
    with Serializable {

  def rows: Iterator[InternalRow] = {
    val cursor = ByteBuffer.wrap(bytes)
    Iterator.fill(count) {
      val length = cursor.getLong().toInt
      val row = new UnsafeRow(width)
      row.pointTo(bytes, Platform.BYTE_ARRAY_OFFSET.toLong + cursor.position(), length)
      cursor.position(cursor.position() + length)
      row
    }
  }

  override def iterator: java.util.Iterator[InternalRow] = rows.asJava
}

object PackedRows {
  private val FullBytes = 1 << 19

  /** Takes rows until there are none left or a limit is reached. */
  def take(rows: java.util.Iterator[InternalRow], schema: StructType, maxRows: Int, maxBytes: Int): PackedRows = {
    lazy val toUnsafe = UnsafeProjection.create(schema)
    val packed = new ByteArrayOutputStream
    val length = ByteBuffer.allocate(java.lang.Long.BYTES)
    var count = 0
    while (count < maxRows && packed.size < maxBytes && rows.hasNext) {
      val bytes = rows.next() match {
        case unsafe: UnsafeRow => unsafe.getBytes
        case other => toUnsafe(other).getBytes
      }
      packed.writeBytes(length.putLong(0, bytes.length.toLong).array)
      packed.writeBytes(bytes)
      count += 1
    }
    new PackedRows(packed.toByteArray, count, schema.length)
  }

  /** Takes them all, one array after another. */
  def all(rows: Iterator[InternalRow], schema: StructType): Iterator[PackedRows] =
    Iterator.continually(rows.asJava).takeWhile(_.hasNext).map(take(_, schema, Int.MaxValue, FullBytes))
}
