package hypercube.spark.graph

import hypercube.core.tile.WordColumn
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.XXH64
import org.apache.spark.unsafe.types.UTF8String

/** A growing column of accounts. Each has a word: its number, or the hash of its text. */
private[graph] final class Accounts(val isText: Boolean) extends Serializable {
  private val words = new Words
  private val texts = if (isText) new ByteStrings else null

  def size: Int = words.size

  def heapBytes: Long = words.heapBytes + (if (isText) texts.heapBytes else 0)

  def word(row: Int): Long = words(row)

  /** As Spark has it: a Long or a UTF8String. */
  def apply(row: Int): Any = if (isText) UTF8String.fromBytes(texts(row)) else words(row)

  def add(source: InternalRow, ordinal: Int): Unit =
    if (isText) add(source.getUTF8String(ordinal)) else words.add(source.getLong(ordinal))

  /** Copies the first `count` picked rows. */
  def addAll(source: WordColumn, picks: Array[Int], count: Int): Unit =
    if (!isText) words.addAll(source.words, picks, count)
    else
      for (at <- 0 until count)
        add(UTF8String.fromBytes(source.heap, source.offset(picks(at)), source.length(picks(at))))

  def addAll(other: Accounts, picks: Array[Int], count: Int): Unit = {
    words.addAll(other.words, picks, count)
    if (isText) for (at <- 0 until count) texts.add(other.texts, picks(at))
  }

  private def add(text: UTF8String): Unit = {
    words.add(XXH64.hashUTF8String(text, 0))
    texts.add(text.getBaseObject, text.getBaseOffset, text.numBytes)
  }

  def add(other: Accounts, row: Int): Unit = {
    words.add(other.words(row))
    if (isText) texts.add(other.texts, row)
  }

  def isSame(row: Int, other: Accounts, otherRow: Int): Boolean =
    words(row) == other.words(otherRow) && (!isText || texts.compare(row, other.texts, otherRow) == 0)

  /** In SQL's order. */
  def compare(row: Int, other: Accounts, otherRow: Int): Int =
    if (isText) texts.compare(row, other.texts, otherRow) else java.lang.Long.compare(words(row), other.words(otherRow))

  def reserve(rows: Int): Unit = words.reserve(rows)

  def trim(): Unit = {
    words.trim()
    if (isText) texts.trim()
  }
}

private[graph] object Accounts {

  /** The partition that has an account's hops and visits. */
  def partitionOf(word: Long, partitions: Int): Int =
    if (partitions == 1) 0 else ((XXH64.hashLong(word, 1) >>> 32) * partitions >>> 32).toInt
}
