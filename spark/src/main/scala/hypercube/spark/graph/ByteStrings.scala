package hypercube.spark.graph

import java.util.Arrays

import org.apache.spark.unsafe.Platform

/** A growing column of byte strings, packed end to end. */
private[graph] final class ByteStrings extends Serializable {
  private var bytes = Array.emptyByteArray
  private var starts = new Array[Int](1)
  private var size = 0

  def heapBytes: Long = bytes.length + 4L * starts.length

  def add(base: AnyRef, offset: Long, length: Int): Unit = {
    val end = starts(size).toLong + length
    if (end > bytes.length) bytes = Arrays.copyOf(bytes, Growth.toHold(end))
    if (size + 1 == starts.length) starts = Arrays.copyOf(starts, Growth.toHold(size + 2L))
    Platform.copyMemory(base, offset, bytes, Platform.BYTE_ARRAY_OFFSET.toLong + starts(size), length.toLong)
    size += 1
    starts(size) = end.toInt
  }

  def add(other: ByteStrings, row: Int): Unit = {
    val start = other.starts(row)
    add(other.bytes, Platform.BYTE_ARRAY_OFFSET.toLong + start, other.starts(row + 1) - start)
  }

  def apply(row: Int): Array[Byte] = Arrays.copyOfRange(bytes, starts(row), starts(row + 1))

  def compare(row: Int, other: ByteStrings, otherRow: Int): Int = Arrays.compareUnsigned(
    bytes,
    starts(row),
    starts(row + 1),
    other.bytes,
    other.starts(otherRow),
    other.starts(otherRow + 1))

  def trim(): Unit = {
    bytes = Arrays.copyOf(bytes, starts(size))
    starts = Arrays.copyOf(starts, size + 1)
  }
}
