package hypercube.spark.site

import java.lang.ref.SoftReference

import scala.collection.mutable

import hypercube.core.query.Query
import hypercube.core.tile.{Chunk, Rows}
import hypercube.spark.columns.Selector
import org.apache.spark.TaskContext
import org.apache.spark.sql.hypercube.Scheduler

/** A chunk as an earlier pass of the round left it, and the restrictions that it has been through. */
private final case class Narrowed(chunk: Chunk, applied: Set[Int])

/** Gives one thread the chunks of an errand's splits, selected and narrowed by the key filters so far. */
private final class ChunkReader(errand: Errand, round: RoundSite, cache: SplitCache) {
  private val task = Option(TaskContext.get())
  private val selectors = mutable.Map.empty[Int, Selector]

  def cached(split: Int): Option[Iterator[Chunk]] = {
    val source = errand.sourceOf(split)
    val reading = errand.readings(source)
    reading.keeping match {
      case Keeping.ForRound(family) =>
        cache.get[Chunk](family, split).map(_.iterator.map(again(source, _)))
      case Keeping.Shared(family, columns, rows) =>
        // Many queries read these, so a damaged copy is never used. The split is scanned again instead.
        val own = split - reading.firstSplit
        cache
          .get[Rows](family, own)
          .filter(_.map(_.size.toLong).sum == rows(own))
          .map(_.iterator.flatMap(shared(source, columns)))
      case Keeping.BySpark => None
    }
  }

  def scanned(split: Int, scan: Iterator[Rows]): Iterator[Chunk] = {
    val source = errand.sourceOf(split)
    val reading = errand.readings(source)
    reading.keeping match {
      case Keeping.ForRound(family) =>
        cache.through(family, split, scan.flatMap(select(source, _)).map(_.combined)).map(once(source, _))
      case Keeping.Shared(family, columns, _) =>
        cache.through(family, split - reading.firstSplit, scan).flatMap(shared(source, columns))
      // These rows may come in another order next time, so they must not be combined.
      case Keeping.BySpark => scan.flatMap(rows => selected(source, rows, rows))
    }
  }

  def isKept(split: Int): Boolean = {
    val reading = errand.readings(errand.sourceOf(split))
    reading.keeping match {
      case Keeping.ForRound(family) => cache.has(family, split)
      case Keeping.Shared(family, _, _) => cache.has(family, split - reading.firstSplit)
      case Keeping.BySpark => false
    }
  }

  private def shared(source: Int, columns: Seq[Int])(rows: Rows): Iterator[Chunk] =
    selected(source, rows, new Rows(rows.size, columns.map(rows.columns()(_)).toArray))

  /** Rows that make several chunks are too large to remember. */
  private def selected(source: Int, origin: Rows, rows: Rows): Iterator[Chunk] = recall(source, origin) match {
    case Some(before) => Iterator(remember(source, origin, narrow(source, before)))
    case None =>
      select(source, rows).map { chunk =>
        if (chunk.rows.size < rows.size) once(source, chunk)
        else remember(source, origin, narrow(source, Narrowed(chunk, Set.empty)))
      }
  }

  private def select(source: Int, rows: Rows): Iterator[Chunk] =
    selectors.getOrElseUpdate(source, new Selector(errand.readings(source).selection, stopIfCancelled _))(rows)

  private def stopIfCancelled(): Unit = {
    round.stopIfDropped()
    task.foreach(Scheduler.stopIfKilled)
  }

  private def once(source: Int, chunk: Chunk): Chunk = narrow(source, Narrowed(chunk, Set.empty)).chunk

  private def again(source: Int, chunk: Chunk): Chunk =
    remember(source, chunk, narrow(source, recall(source, chunk).getOrElse(Narrowed(chunk, Set.empty))))

  private def narrow(source: Int, before: Narrowed): Narrowed = {
    stopIfCancelled()
    errand.restrictions.zipWithIndex.foldLeft(before) {
      case (Narrowed(chunk, applied), (Restriction(atom, column, filter), index))
          if !applied(index) && Query.has(errand.pass.atoms & errand.query.readers(source), atom) =>
        val kept = filter.fold(identity, _.value).keep(chunk.rows.words(column), chunk.live(atom))
        Narrowed(chunk.narrowed(atom, kept), applied + index)
      case (unchanged, _) => unchanged
    }
  }

  private def recall(source: Int, origin: AnyRef): Option[Narrowed] =
    Option(round.narrowed(source).remove(origin)).flatMap(soft => Option(soft.get))

  /** No pass follows the map. A memo that is its own key would keep an evicted chunk alive. */
  private def remember(source: Int, origin: AnyRef, after: Narrowed): Chunk = {
    if (!errand.pass.isInstanceOf[MapPass] && (after.chunk ne origin)) {
      round.narrowed(source).put(origin, new SoftReference(after))
    }
    after.chunk
  }
}
