package hypercube.spark.graph

/**
 * Numbers distinct pairs of an account and a tag, from 0 in the order that they come. A slot is two words: the account's,
 * and the tag beside the number. So finding a numbered account reads one line of the cache.
 *
 * @param expected so many pairs fit before it has to grow
 */
private[graph] final class AccountIndex(isText: Boolean, expected: Int = 0) extends Serializable {
  val accounts = new Accounts(isText)
  private var slots = new Array[Long](8 * Integer.highestOneBit(expected.max(256)))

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
      if (sum == 1) warmed = sum
    }

  /**
   * Finds the first `count` of the picked rows. It reads a batch's first slots before it looks at any, for the same reason.
   *
   * @param tags null if they are all 0
   */
  def findAll(column: Accounts, picks: Array[Int], count: Int, tags: Words, numbers: Array[Int]): Unit =
    for (first <- 0 until count by AccountIndex.Batch) {
      val end = math.min(count, first + AccountIndex.Batch)
      warmPicked(column, picks, first, end, tags)
      var at = first
      while (at < end) {
        numbers(at) = find(column, picks(at), if (tags == null) 0 else tags(picks(at)))
        at += 1
      }
    }

  private def warmPicked(column: Accounts, picks: Array[Int], first: Int, end: Int, tags: Words): Unit = {
    var at = first
    var sum = 0L
    while (at < end) {
      sum += slots(firstSlot(column.word(picks(at)), if (tags == null) 0 else tags(picks(at))) + 1)
      at += 1
    }
    if (sum == -1) warmed = sum
  }

  /** Keeps the compiler from dropping those reads. It is hardly ever written, since threads may share the index. */
  private[graph] var warmed = 0L

  private def numberAt(slot: Int): Int = slots(slot + 1).toInt - 1

  private def firstSlot(word: Long, tag: Long): Int = {
    val mixed = (word + tag * 0xc2b2ae3d27d4eb4fL) * 0x9e3779b97f4a7c15L
    ((mixed ^ mixed >>> 32) * 0xd6e8feb86659fd93L >>> 32).toInt & slots.length - 2
  }

  /** The pair's own slot, or the empty one that it would take. */
  private def slotOf(column: Accounts, row: Int, tag: Long): Int = {
    val word = column.word(row)
    var slot = firstSlot(word, tag)
    while (slots(slot + 1) != 0 &&
      (slots(slot) != word || slots(slot + 1) >>> 32 != tag || isText && !accounts.isSame(numberAt(slot), column, row)))
      slot = slot + 2 & slots.length - 1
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
  private val Batch = 256
  private val CachedWords = 1 << 15
}
