package hypercube.spark.graph

import java.util.Arrays

/** A growing column of 64-bit values. */
private[graph] final class Words extends Serializable {
  private var values = Array.emptyLongArray
  private var count = 0

  def size: Int = count

  def heapBytes: Long = 8L * values.length

  def apply(row: Int): Long = values(row)

  def update(row: Int, value: Long): Unit = values(row) = value

  def add(value: Long): Unit = {
    if (count == values.length) values = Arrays.copyOf(values, Growth.toHold(count + 1L))
    values(count) = value
    count += 1
  }

  def trim(): Unit = if (count < values.length) values = Arrays.copyOf(values, count)
}
