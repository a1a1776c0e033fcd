package hypercube.spark.exec.grid

import scala.collection.mutable

import org.apache.spark.sql.hypercube.ExecutorStorage
import org.apache.spark.storage.RDDBlockId

/** The splits that an executor has scanned, for as long as Spark's memory manager lets it keep them. */
private[spark] final class SplitCache(storage: ExecutorStorage) {

  /** The pieces of one scan of a split. It is read only once it is whole, and never after it has lost a piece. */
  private final class Entry(val split: Int) {
    var numbers = Vector.empty[Int]
    var whole = false
    var incomplete = false
  }

  private val cacheIds = mutable.Map.empty[Int, List[Entry]].withDefaultValue(Nil)

  def get[T](cacheId: Int, split: Int): Option[Seq[T]] = whole(cacheId, split).flatMap { entry =>
    val pieces = entry.numbers.flatMap(storage.cached(cacheId, _))
    if (pieces.size < entry.numbers.size) discard(cacheId, entry)
    Option.when(pieces.size == entry.numbers.size)(pieces.map(_.asInstanceOf[T]))
  }

  /** Keeps the pieces as they are read, if they are read to the end and all fit. */
  def through[T <: AnyRef](cacheId: Int, split: Int, pieces: Iterator[T]): Iterator[T] = {
    val entry = new Entry(split)
    synchronized(cacheIds(cacheId) ::= entry)
    pieces.tapEach { piece =>
      val number = if (synchronized(entry.incomplete)) None else storage.cache(cacheId, piece)
      val lost = synchronized {
        entry.numbers ++= number
        entry.incomplete || number.isEmpty
      }
      if (lost) discard(cacheId, entry)
    } ++ {
      if (has(cacheId, split)) discard(cacheId, entry) else synchronized { entry.whole = !entry.incomplete }
      Iterator.empty
    }
  }

  def has(cacheId: Int, split: Int): Boolean = whole(cacheId, split).isDefined

  /** A split that was stored as one block, if that is in memory. */
  def stored[T](block: RDDBlockId): Option[Iterator[T]] = storage.inMemory(block).map(_.asInstanceOf[Iterator[T]])

  /** Whether that block is here, in memory or on disk. */
  def hasStored(block: RDDBlockId): Boolean = storage.has(block)

  def evict(cacheId: Int): Unit = synchronized(cacheIds(cacheId)).foreach(discard(cacheId, _))

  private def whole(cacheId: Int, split: Int): Option[Entry] =
    synchronized(cacheIds(cacheId).find(entry => entry.split == split && entry.whole))

  private def discard(cacheId: Int, entry: Entry): Unit = synchronized {
    entry.incomplete = true
    cacheIds.updateWith(cacheId)(_.map(_.filter(_ ne entry)).filter(_.nonEmpty))
    entry.numbers
  }.foreach(storage.evict(cacheId, _))
}
