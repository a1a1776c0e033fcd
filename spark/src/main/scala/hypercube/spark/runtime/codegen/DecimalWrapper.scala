package hypercube.spark.runtime.codegen

import hypercube.core.vector.keys.Int128
import java.nio.{ByteBuffer, ByteOrder}
import java.util.Arrays

import hypercube.core.tile.{WordColumn, WordColumnBuilder}

/** Stores a decimal of over 18 digits as Spark's row of one field, with no generated code. One thread uses it. */
private[spark] final class DecimalWrapper {
  import DecimalWrapper._

  private val row = ByteBuffer.allocate(ValueAt + ValueBytes).order(ByteOrder.LITTLE_ENDIAN)

  /** @param unscaled as `BigInteger.toByteArray` gives it */
  def add(unscaled: Array[Byte], to: WordColumnBuilder): Unit = {
    Arrays.fill(row.array, 0.toByte)
    row.putLong(java.lang.Long.BYTES, WordColumn.locate(ValueAt, unscaled.length)).put(ValueAt, unscaled)
    to.add(row.array, 0, row.capacity)
  }
}

private[spark] object DecimalWrapper {

  /** After a word of null flags, and a word that says where the value lies. */
  private val ValueAt = 16
  private val ValueBytes = 16

  /** The same for all of a batch's column. */
  def wrapAll(decimals: WordColumn): WordColumn = {
    val (locations, value) = (new Array[Long](decimals.words.length), new Int128)
    val rows = ByteBuffer.allocate(locations.length * (ValueAt + ValueBytes)).order(ByteOrder.LITTLE_ENDIAN)
    var row = 0
    while (row < locations.length) {
      if (!decimals.isNull(row)) {
        val start = row * (ValueAt + ValueBytes)
        val length = value.read(decimals, row).write(rows.array, start + ValueAt)
        rows.putLong(start + java.lang.Long.BYTES, WordColumn.locate(ValueAt, length))
        locations(row) = WordColumn.locate(start, ValueAt + ValueBytes)
      }
      row += 1
    }
    new WordColumn(locations, decimals.nulls, rows.array)
  }
}
