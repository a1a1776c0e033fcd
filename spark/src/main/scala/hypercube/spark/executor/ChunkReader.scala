package hypercube.spark.executor

import java.lang.ref.SoftReference

import scala.collection.mutable

import hypercube.core.query.JoinQuery
import hypercube.core.tile.{ColumnarRows, InputChunk}
import hypercube.spark.codegen.SelectionEvaluator
import org.apache.spark.TaskContext
import org.apache.spark.sql.hypercube.SparkSchedulerState

/** A chunk as an earlier pass of the round left it, and the restrictions that it has been through. */
private final case class FilteredChunk(chunk: InputChunk, applied: Set[Int])

/** Gives one thread the chunks of an errand's splits, selected and narrowed by the key filters so far. */
private final class ChunkReader(errand: ScanTaskDescriptor, round: ExecutorJoinState, cache: SplitCache) {
  private val task = Option(TaskContext.get())
  private val selectors = mutable.Map.empty[Int, SelectionEvaluator]

  def cached(split: Int): Option[Iterator[InputChunk]] = {
    val source = errand.sourceOf(split)
    val reading = errand.readings(source)
    reading.keeping match {
      case InputCaching.ForJoin(family) =>
        cache.get[InputChunk](family, split).map(_.iterator.map(again(source, _)))
      case InputCaching.Shared(family, columns, rows) =>
        // Many queries read these, so a damaged copy is never used. The split is scanned again instead.
        val own = split - reading.firstSplit
        cache
          .get[ColumnarRows](family, own)
          .filter(_.map(_.size.toLong).sum == rows(own))
          .map(_.iterator.flatMap(shared(source, columns)))
      case InputCaching.BySpark => None
    }
  }

  def scanned(split: Int, scan: Iterator[ColumnarRows]): Iterator[InputChunk] = {
    val source = errand.sourceOf(split)
    val reading = errand.readings(source)
    reading.keeping match {
      case InputCaching.ForJoin(family) =>
        cache.through(family, split, scan.flatMap(select(source, _)).map(_.combined)).map(once(source, _))
      case InputCaching.Shared(family, columns, _) =>
        cache.through(family, split - reading.firstSplit, scan).flatMap(shared(source, columns))
      // These rows may come in another order next time, so they must not be combined.
      case InputCaching.BySpark => scan.flatMap(rows => selected(source, rows, rows))
    }
  }

  def isKept(split: Int): Boolean = {
    val reading = errand.readings(errand.sourceOf(split))
    reading.keeping match {
      case InputCaching.ForJoin(family) => cache.has(family, split)
      case InputCaching.Shared(family, _, _) => cache.has(family, split - reading.firstSplit)
      case InputCaching.BySpark => false
    }
  }

  private def shared(source: Int, columns: Seq[Int])(rows: ColumnarRows): Iterator[InputChunk] =
    selected(source, rows, new ColumnarRows(rows.size, columns.map(rows.columns()(_)).toArray))

  /** Rows that make several chunks are too large to remember. */
  private def selected(source: Int, origin: ColumnarRows, rows: ColumnarRows): Iterator[InputChunk] =
    recall(source, origin) match {
      case Some(before) => Iterator(remember(source, origin, narrow(source, before)))
      case None =>
        select(source, rows).map { chunk =>
          if (chunk.rows.size < rows.size) once(source, chunk)
          else remember(source, origin, narrow(source, FilteredChunk(chunk, Set.empty)))
        }
    }

  private def select(source: Int, rows: ColumnarRows): Iterator[InputChunk] =
    selectors
      .getOrElseUpdate(source, new SelectionEvaluator(errand.readings(source).selection, stopIfCancelled _))(rows)

  private def stopIfCancelled(): Unit = {
    round.stopIfDropped()
    task.foreach(SparkSchedulerState.stopIfKilled)
  }

  private def once(source: Int, chunk: InputChunk): InputChunk = narrow(source, FilteredChunk(chunk, Set.empty)).chunk

  private def again(source: Int, chunk: InputChunk): InputChunk =
    remember(source, chunk, narrow(source, recall(source, chunk).getOrElse(FilteredChunk(chunk, Set.empty))))

  private def narrow(source: Int, before: FilteredChunk): FilteredChunk = {
    stopIfCancelled()
    errand.restrictions.zipWithIndex.foldLeft(before) {
      case (FilteredChunk(chunk, applied), (AppliedKeyFilter(atom, column, filter), index))
          if !applied(index) && JoinQuery.has(errand.pass.atoms & errand.query.readers(source), atom) =>
        val kept = filter.fold(identity, _.value).keep(chunk.rows.words(column), chunk.live(atom))
        FilteredChunk(chunk.narrowed(atom, kept), applied + index)
      case (unchanged, _) => unchanged
    }
  }

  private def recall(source: Int, origin: AnyRef): Option[FilteredChunk] =
    Option(round.narrowed(source).remove(origin)).flatMap(soft => Option(soft.get))

  /** No pass follows the map. A memo that is its own key would keep an evicted chunk alive. */
  private def remember(source: Int, origin: AnyRef, after: FilteredChunk): InputChunk = {
    if (!errand.pass.isInstanceOf[MapPass] && (after.chunk ne origin)) {
      round.narrowed(source).put(origin, new SoftReference(after))
    }
    after.chunk
  }
}
