package hypercube.spark.graph

/**
 * Numbers distinct pairs of an account and a tag, from 0 in the order that they come. A slot has a part of the hash beside
 * the number, so looking for what is not there seldom reads an account.
 */
private[graph] final class AccountIndex(isText: Boolean) extends Serializable {
  val accounts = new Accounts(isText)
  private val tags = new Words
  private var slots = new Array[Long](1024)

  def size: Int = accounts.size

  def heapBytes: Long = accounts.heapBytes + tags.heapBytes + 8L * slots.length

  /** Negative if the pair has no number. */
  def find(column: Accounts, row: Int, tag: Long = 0): Int = numberIn(slots(slotOf(column, row, tag)))

  /** A new pair gets the number that was the size before. */
  def numberOf(column: Accounts, row: Int, tag: Long = 0): Int = {
    val slot = slotOf(column, row, tag)
    if (slots(slot) != 0) numberIn(slots(slot))
    else {
      accounts.add(column, row)
      tags.add(tag)
      slots(slot) = hashOf(column.word(row), tag).toLong << 32 | size
      if (size > slots.length / 2) grow()
      size - 1
    }
  }

  def addAll(column: Accounts): AccountIndex = {
    for (row <- 0 until column.size) numberOf(column, row)
    this
  }

  private def numberIn(entry: Long): Int = entry.toInt - 1

  private def hashOf(word: Long, tag: Long): Int = {
    val mixed = (word + tag * 0xc2b2ae3d27d4eb4fL) * 0x9e3779b97f4a7c15L
    ((mixed ^ mixed >>> 32) * 0xd6e8feb86659fd93L >>> 32).toInt
  }

  /** The pair's own slot, or the empty one that it would take. */
  private def slotOf(column: Accounts, row: Int, tag: Long): Int = {
    val hash = hashOf(column.word(row), tag)
    var slot = hash & slots.length - 1
    while (slots(slot) != 0 && !holds(slots(slot), hash, column, row, tag)) slot = slot + 1 & slots.length - 1
    slot
  }

  private def holds(entry: Long, hash: Int, column: Accounts, row: Int, tag: Long): Boolean =
    (entry >>> 32).toInt == hash && accounts.isSame(numberIn(entry), column, row) && tags(numberIn(entry)) == tag

  private def grow(): Unit = {
    val old = slots
    slots = new Array[Long](Growth.toHold(2L * old.length).min(2 * old.length))
    for (at <- old.indices) if (old(at) != 0) {
      var slot = (old(at) >>> 32).toInt & slots.length - 1
      while (slots(slot) != 0) slot = slot + 1 & slots.length - 1
      slots(slot) = old(at)
    }
  }
}
