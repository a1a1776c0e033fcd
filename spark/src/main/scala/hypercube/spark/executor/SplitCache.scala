package hypercube.spark.executor

import scala.collection.mutable

import org.apache.spark.sql.hypercube.ExecutorStorage

/** The splits that an executor has scanned, for as long as Spark's memory manager lets it keep them. */
private[spark] final class SplitCache(storage: ExecutorStorage) {

  /** The pieces of one scan of a split. It is read only once it is whole, and never after it has lost a piece. */
  private final class Entry(val split: Int) {
    var numbers = Vector.empty[Int]
    var whole = false
    var spoiled = false
  }

  private val families = mutable.Map.empty[Int, List[Entry]].withDefaultValue(Nil)

  def get[T](family: Int, split: Int): Option[Seq[T]] = whole(family, split).flatMap { entry =>
    val pieces = entry.numbers.flatMap(storage.cached(family, _))
    if (pieces.size < entry.numbers.size) discard(family, entry)
    Option.when(pieces.size == entry.numbers.size)(pieces.map(_.asInstanceOf[T]))
  }

  /** Keeps the pieces as they are read, if they are read to the end and all fit. */
  def through[T <: AnyRef](family: Int, split: Int, pieces: Iterator[T]): Iterator[T] = {
    val entry = new Entry(split)
    synchronized(families(family) ::= entry)
    pieces.tapEach { piece =>
      val number = if (synchronized(entry.spoiled)) None else storage.cache(family, piece)
      val lost = synchronized {
        entry.numbers ++= number
        entry.spoiled || number.isEmpty
      }
      if (lost) discard(family, entry)
    } ++ {
      if (has(family, split)) discard(family, entry) else synchronized { entry.whole = !entry.spoiled }
      Iterator.empty
    }
  }

  def has(family: Int, split: Int): Boolean = whole(family, split).isDefined

  def evict(family: Int): Unit = synchronized(families(family)).foreach(discard(family, _))

  private def whole(family: Int, split: Int): Option[Entry] =
    synchronized(families(family).find(entry => entry.split == split && entry.whole))

  private def discard(family: Int, entry: Entry): Unit = synchronized {
    entry.spoiled = true
    families.updateWith(family)(_.map(_.filter(_ ne entry)).filter(_.nonEmpty))
    entry.numbers
  }.foreach(storage.evict(family, _))
}
