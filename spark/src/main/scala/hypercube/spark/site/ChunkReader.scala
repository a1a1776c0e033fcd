package hypercube.spark.site

import java.lang.ref.SoftReference

import scala.collection.mutable

import hypercube.core.query.Query
import hypercube.core.tile.{Chunk, Rows}
import hypercube.spark.columns.Selector

/** A chunk as an earlier pass of the round left it, and the restrictions that it has been through. */
private final case class Narrowed(chunk: Chunk, applied: Set[Int])

/** Gives one thread the chunks of an errand's splits, selected and narrowed by the key filters so far. */
private final class ChunkReader(errand: Errand, round: RoundSite, cache: SplitCache) {
  private val selectors = mutable.Map.empty[Int, Selector]

  def cached(split: Int): Option[Iterator[Chunk]] = {
    val source = errand.sourceOf(split)
    val reading = errand.readings(source)
    reading.keeping match {
      case Keeping.ForRound(family) =>
        cache.get[Chunk](family, split).map(_.iterator.map(chunk => narrow(source, chunk)(chunk)))
      case Keeping.Shared(family, columns, rows) =>
        // Many queries read these, so a damaged copy is never used. The split is scanned again instead.
        val own = split - reading.firstSplit
        cache
          .get[Rows](family, own)
          .filter(_.map(_.size.toLong).sum == rows(own))
          .map(_.iterator.map(shared(source, columns)))
      case Keeping.BySpark => None
    }
  }

  def scanned(split: Int, scan: Iterator[Rows]): Iterator[Chunk] = {
    val source = errand.sourceOf(split)
    val reading = errand.readings(source)
    reading.keeping match {
      case Keeping.ForRound(family) =>
        cache.through(family, split, scan.map(select(source, _).combined)).map(chunk => narrow(source, chunk)(chunk))
      case Keeping.Shared(family, columns, _) =>
        cache.through(family, split - reading.firstSplit, scan).map(shared(source, columns))
      // These rows may come in another order next time, so they must not be combined.
      case Keeping.BySpark => scan.map(rows => narrow(source, rows)(select(source, rows)))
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

  private def shared(source: Int, columns: Seq[Int])(rows: Rows): Chunk =
    narrow(source, rows)(select(source, new Rows(rows.size, columns.map(rows.columns()(_)).toArray)))

  private def select(source: Int, rows: Rows): Chunk =
    selectors.getOrElseUpdate(source, new Selector(errand.readings(source).selection))(rows)

  private def narrow(source: Int, origin: AnyRef)(fresh: => Chunk): Chunk = {
    round.stopIfDropped()
    val memo = round.narrowed(source)
    val before = Option(memo.get(origin)).flatMap(soft => Option(soft.get)).getOrElse(Narrowed(fresh, Set.empty))
    val after = errand.restrictions.zipWithIndex.foldLeft(before) {
      case (Narrowed(chunk, applied), (Restriction(atom, column, filter), index))
          if !applied(index) && Query.has(errand.pass.atoms & errand.query.readers(source), atom) =>
        val kept = filter.fold(identity, _.value).keep(chunk.rows.words(column), chunk.live(atom))
        Narrowed(chunk.narrowed(atom, kept), applied + index)
      case (unchanged, _) => unchanged
    }
    // A memo that is its own key would keep an evicted chunk alive.
    if (after.chunk ne origin) memo.put(origin, new SoftReference(after))
    after.chunk
  }
}
