package hypercube.spark.graph

import java.util.Arrays

import org.apache.spark.sql.catalyst.expressions.XXH64

/**
 * A chunk of hops, by columns: transfers as they are stored, or as searches have taken them. A column that a question does not
 * need stays empty.
 */
private[graph] final class Hops(val shape: Hops.Shape) extends Serializable {

  /** The number of the account whose search has taken the hop. */
  val start = new Words
  val from = new Accounts(shape.isText)
  val to = new Accounts(shape.isText)

  /** Rises along a path. */
  val time = new Words

  /** The transfer itself, as an UnsafeRow. */
  val row = new ByteStrings

  def size: Int = to.size

  def heapBytes: Long = start.heapBytes + from.heapBytes + to.heapBytes + time.heapBytes + row.heapBytes

  /** Copies all but the start. */
  def add(other: Hops, hop: Int): Unit = {
    if (shape.hasFrom) from.add(other.from, hop)
    to.add(other.to, hop)
    if (shape.hasTime) time.add(other.time(hop))
    if (shape.hasRow) row.add(other.row, hop)
  }

  /** Copies a hop that a search has taken, with its start. */
  def addTaken(other: Hops, hop: Int): Unit = {
    start.add(other.start(hop))
    add(other, hop)
  }

  /** Copies all but the starts of the first `count` picked hops. */
  def addAll(other: Hops, picks: Array[Int], count: Int): Unit = {
    if (shape.hasFrom) from.addAll(other.from, picks, count)
    to.addAll(other.to, picks, count)
    if (shape.hasTime) time.addAll(other.time, picks, count)
    if (shape.hasRow) for (at <- 0 until count) row.add(other.row, picks(at))
  }

  /** Of two hops to one account, the earlier comes first. The rest only makes the choice the same in each attempt. */
  def isBefore(hop: Int, other: Hops, otherHop: Int): Boolean = {
    var order = if (shape.hasTime) java.lang.Long.compare(time(hop), other.time(otherHop)) else 0
    if (order == 0 && shape.hasFrom) order = from.compare(hop, other.from, otherHop)
    if (order == 0 && shape.hasRow) order = row.compare(hop, other.row, otherHop)
    order < 0
  }

  /** Of stored transfers, in any order and however they are cut into chunks. */
  def digest: Long = (0 until size).foldLeft(0L) { (sum, hop) =>
    val ends = XXH64.hashLong(from.word(hop), XXH64.hashLong(to.word(hop), if (shape.hasTime) time(hop) else 0))
    sum + XXH64.hashLong(if (shape.hasRow) Arrays.hashCode(row(hop)).toLong else 0, ends)
  }

  def trimmed: Hops = {
    Seq(start, time).foreach(_.trim())
    Seq(from, to).foreach(_.trim())
    row.trim()
    this
  }
}

private[graph] object Hops {
  final case class Shape(isText: Boolean, hasFrom: Boolean, hasTime: Boolean, hasRow: Boolean)

  val ChunkSize: Int = 1 << 14

  /** A start's arrival, and the time of a transfer that has none. As in `paths`, such a transfer is only a path by itself. */
  val NoTime: Long = Long.MinValue
}
