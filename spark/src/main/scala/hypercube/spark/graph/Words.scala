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

  /** Copies the first `picked` of those rows. */
  def addAll(other: Words, picks: Array[Int], picked: Int): Unit = addAll(other.values, picks, picked)

  def addAll(other: Array[Long], picks: Array[Int], picked: Int): Unit = {
    if (count + picked > values.length) reserve(if (count == 0) picked else Growth.toHold(count.toLong + picked))
    var at = 0
    while (at < picked) {
      values(count + at) = other(picks(at))
      at += 1
    }
    count += picked
  }

  def reserve(rows: Int): Unit = if (rows > values.length) values = Arrays.copyOf(values, rows)

  def trim(): Unit = if (count < values.length - values.length / 8) values = Arrays.copyOf(values, count)
}
