package hypercube.spark.graph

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

  def add(source: InternalRow, ordinal: Int): Unit = {
    words.add(Accounts.wordIn(source, ordinal, isText))
    if (isText) {
      val text = source.getUTF8String(ordinal)
      texts.add(text.getBaseObject, text.getBaseOffset, text.numBytes)
    }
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

  def trim(): Unit = {
    words.trim()
    if (isText) texts.trim()
  }
}

private[graph] object Accounts {
  def wordIn(source: InternalRow, ordinal: Int, isText: Boolean): Long =
    if (isText) XXH64.hashUTF8String(source.getUTF8String(ordinal), 0) else source.getLong(ordinal)

  /** The partition that has an account's hops and visits. */
  def partitionOf(word: Long, partitions: Int): Int = ((XXH64.hashLong(word, 1) >>> 32) * partitions >>> 32).toInt
}
