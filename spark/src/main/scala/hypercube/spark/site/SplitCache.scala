package hypercube.spark.site

import java.util.concurrent.atomic.AtomicInteger

import scala.collection.concurrent.TrieMap

import org.apache.spark.sql.hypercube.Storage

/** The splits that an executor has scanned, for as long as Spark's memory manager lets it keep them. */
private[spark] final class SplitCache(storage: Storage) {
  private val splits = TrieMap.empty[(Int, Int), Seq[Int]]
  private val drafts = new AtomicInteger

  def get[T](family: Int, split: Int): Option[Seq[T]] = splits.get((family, split)).flatMap { numbers =>
    val pieces = numbers.flatMap(storage.cached(family, _))
    if (pieces.size < numbers.size) remove(family, split)
    Option.when(pieces.size == numbers.size)(pieces.map(_.asInstanceOf[T]))
  }

  /** Keeps the pieces as they are read, if they are read to the end and all fit. */
  def through[T <: AnyRef](family: Int, split: Int, pieces: Iterator[T]): Iterator[T] = {
    // Until it is whole, it is filed under a number of its own, where evicting the family will find it.
    val draft = (family, -1 - drafts.getAndIncrement())
    var fits = true
    splits(draft) = Nil
    pieces.tapEach { piece =>
      val number = if (fits && splits.contains(draft)) storage.cache(family, piece) else None
      number.foreach(added => splits(draft) = splits.getOrElse(draft, Nil) :+ added)
      fits = number.isDefined
    } ++ {
      if (fits)
        splits.remove(draft).flatMap(splits.put((family, split), _)).foreach(_.foreach(storage.evict(family, _)))
      else remove(family, draft._2)
      Iterator.empty
    }
  }

  def has(family: Int, split: Int): Boolean = splits.contains((family, split))

  def evict(family: Int): Unit = splits.keys.filter(_._1 == family).foreach(key => remove(family, key._2))

  private def remove(family: Int, split: Int): Unit =
    splits.remove((family, split)).foreach(_.foreach(storage.evict(family, _)))
}
