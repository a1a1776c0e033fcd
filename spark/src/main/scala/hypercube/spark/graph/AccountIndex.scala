package hypercube.spark.graph

/**
 * Numbers distinct pairs of an account and a tag, from 0 in the order that they come. A slot is two words: the account's,
 * and the tag beside the number. So finding a numbered account reads one line of the cache.
 */
private[graph] final class AccountIndex(isText: Boolean) extends Serializable {
  val accounts = new Accounts(isText)
  private var slots = new Array[Long](2048)

  def size: Int = accounts.size

  def heapBytes: Long = accounts.heapBytes + 8L * slots.length

  /** Negative if the pair has no number. A tag has 31 bits. */
  def find(column: Accounts, row: Int, tag: Long = 0): Int = numberAt(slotOf(column, row, tag))

  /** A new pair gets the number that was the size before. */
  def numberOf(column: Accounts, row: Int, tag: Long = 0): Int = {
    val slot = slotOf(column, row, tag)
    if (slots(slot + 1) != 0) numberAt(slot)
    else {
      accounts.add(column, row)
      slots(slot) = column.word(row)
      slots(slot + 1) = tag << 32 | size
      if (size > slots.length / 4) grow()
      size - 1
    }
  }

  def addAll(column: Accounts): AccountIndex = {
    for (row <- 0 until column.size) numberOf(column, row)
    this
  }

  /**
   * Brings the slots of the next rows into the cache all at once, when `row` is the first of a batch. Looking them up one
   * after another would wait for memory each time.
   *
   * @param tags null if they are all 0
   */
  def warm(column: Accounts, row: Int, tags: Words): Unit =
    if (row % AccountIndex.Batch == 0 && slots.length > AccountIndex.CachedWords) {
      val end = math.min(column.size, row + AccountIndex.Batch)
      var next = row
      var sum = 0L
      while (next < end) {
        sum += slots(firstSlot(column.word(next), if (tags == null) 0 else tags(next)))
        next += 1
      }
      warmed = sum
    }

  /** Keeps the compiler from dropping those reads. */
  private[graph] var warmed = 0L

  private def numberAt(slot: Int): Int = slots(slot + 1).toInt - 1

  private def firstSlot(word: Long, tag: Long): Int = {
    val mixed = (word + tag * 0xc2b2ae3d27d4eb4fL) * 0x9e3779b97f4a7c15L
    ((mixed ^ mixed >>> 32) * 0xd6e8feb86659fd93L >>> 32).toInt & slots.length - 2
  }

  /** The pair's own slot, or the empty one that it would take. */
  private def slotOf(column: Accounts, row: Int, tag: Long): Int = {
    val word = column.word(row)
    def holdsIt(slot: Int) =
      slots(slot) == word && slots(slot + 1) >>> 32 == tag && (!isText || accounts.isSame(numberAt(slot), column, row))
    var slot = firstSlot(word, tag)
    while (slots(slot + 1) != 0 && !holdsIt(slot)) slot = slot + 2 & slots.length - 1
    slot
  }

  private def grow(): Unit = {
    val old = slots
    slots = new Array[Long](Growth.toHold(2L * old.length).min(2 * old.length))
    for (at <- 0 until old.length by 2) if (old(at + 1) != 0) {
      var slot = firstSlot(old(at), old(at + 1) >>> 32)
      while (slots(slot + 1) != 0) slot = slot + 2 & slots.length - 1
      slots(slot) = old(at)
      slots(slot + 1) = old(at + 1)
    }
  }
}

private object AccountIndex {
  private val Batch = 64
  private val CachedWords = 1 << 15
}
