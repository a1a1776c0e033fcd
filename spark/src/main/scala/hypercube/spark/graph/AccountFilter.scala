package hypercube.spark.graph

/**
 * Finds an index's accounts in columns that have mostly others. A bitmap that fits the processor's cache rules out nearly all
 * of those. The index has no tags, and does not change. Threads may share the filter, each with [[Matches]] of its own.
 */
private[graph] final class AccountFilter(val index: AccountIndex) {
  private val shift = java.lang.Long.numberOfLeadingZeros((16L * index.size).max(1 << 16).min(1 << 28) - 1)
  private val bits = new Array[Long](1 << 64 - shift - 6)
  for (account <- 0 until index.size) {
    val bit = bitOf(index.accounts.word(account))
    bits(bit >>> 6) |= 1L << bit
  }

  private def bitOf(word: Long): Int = (word * 0x9e3779b97f4a7c15L >>> shift).toInt

  /** The rows of one column at a time whose accounts the index has, with their numbers there. */
  final class Matches {
    var rows, numbers: Array[Int] = Array.emptyIntArray
    var size = 0

    def findIn(column: Accounts): Unit = {
      if (rows.length < column.size) {
        rows = new Array[Int](column.size)
        numbers = new Array[Int](column.size)
      }
      val likely = pickLikely(column, rows)
      index.findAll(column, rows, likely, tags = null, numbers)
      size = 0
      var at = 0
      while (at < likely) {
        numbers(size) = numbers(at)
        rows(size) = rows(at)
        size += ~numbers(at) >>> 31
        at += 1
      }
    }
  }

  private def pickLikely(column: Accounts, rows: Array[Int]): Int = {
    var row, count = 0
    while (row < column.size) {
      val bit = bitOf(column.word(row))
      rows(count) = row
      count += (bits(bit >>> 6) >>> bit).toInt & 1
      row += 1
    }
    count
  }
}
