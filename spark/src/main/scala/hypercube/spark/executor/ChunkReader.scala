package hypercube.spark.executor

import java.lang.ref.SoftReference

import scala.collection.mutable

import hypercube.core.query.JoinQuery
import hypercube.core.tile.{ColumnarRows, InputChunk}
import hypercube.spark.codegen.SelectionEvaluator
import org.apache.spark.TaskContext
import org.apache.spark.sql.hypercube.SparkSchedulerState

/** A chunk as an earlier pass of the round left it, and the indexes of the key filters already applied to it. */
private final case class FilteredChunk(chunk: InputChunk, applied: Set[Int])

/** Reads the chunks of a pass's splits for one thread, with the atoms' filters and all key filters so far applied. */
private final class ChunkReader(scanTask: ScanTaskDescriptor, round: ExecutorJoinState, cache: SplitCache) {
  private val task = Option(TaskContext.get())
  private val selectors = mutable.Map.empty[Int, SelectionEvaluator]

  def cached(split: Int): Option[Iterator[InputChunk]] = {
    val source = scanTask.sourceOf(split)
    val sourceScan = scanTask.sourceScans(source)
    sourceScan.caching match {
      case InputCaching.ForJoin(cacheId) =>
        cache.get[InputChunk](cacheId, split).map(_.iterator.map(again(source, _)))
      case InputCaching.Shared(cacheId, columns, rows) =>
        // Many queries read these, so a damaged copy is never used. The split is scanned again instead.
        val own = split - sourceScan.firstSplit
        cache
          .get[ColumnarRows](cacheId, own)
          .filter(_.map(_.size.toLong).sum == rows(own))
          .map(_.iterator.flatMap(shared(source, columns)))
      case InputCaching.BySpark => None
    }
  }

  def scanned(split: Int, scan: Iterator[ColumnarRows]): Iterator[InputChunk] = {
    val source = scanTask.sourceOf(split)
    val sourceScan = scanTask.sourceScans(source)
    sourceScan.caching match {
      case InputCaching.ForJoin(cacheId) =>
        cache.through(cacheId, split, scan.flatMap(select(source, _)).map(_.combined)).map(once(source, _))
      case InputCaching.Shared(cacheId, columns, _) =>
        cache.through(cacheId, split - sourceScan.firstSplit, scan).flatMap(shared(source, columns))
      // These rows may come in another order next time, so they must not be combined.
      case InputCaching.BySpark => scan.flatMap(rows => selected(source, rows, rows))
    }
  }

  def isKept(split: Int): Boolean = {
    val sourceScan = scanTask.sourceScans(scanTask.sourceOf(split))
    sourceScan.caching match {
      case InputCaching.ForJoin(cacheId) => cache.has(cacheId, split)
      case InputCaching.Shared(cacheId, _, _) => cache.has(cacheId, split - sourceScan.firstSplit)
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
      .getOrElseUpdate(source, new SelectionEvaluator(scanTask.sourceScans(source).selection, stopIfCancelled _))(rows)

  private def stopIfCancelled(): Unit = {
    round.stopIfDropped()
    task.foreach(SparkSchedulerState.stopIfKilled)
  }

  private def once(source: Int, chunk: InputChunk): InputChunk = narrow(source, FilteredChunk(chunk, Set.empty)).chunk

  private def again(source: Int, chunk: InputChunk): InputChunk =
    remember(source, chunk, narrow(source, recall(source, chunk).getOrElse(FilteredChunk(chunk, Set.empty))))

  private def narrow(source: Int, before: FilteredChunk): FilteredChunk = {
    stopIfCancelled()
    scanTask.keyFilters.zipWithIndex.foldLeft(before) {
      case (FilteredChunk(chunk, applied), (AppliedKeyFilter(atom, column, filter), index))
          if !applied(index) && JoinQuery.has(scanTask.pass.atoms & scanTask.query.readers(source), atom) =>
        val kept = filter.fold(identity, _.value).keep(chunk.rows.words(column), chunk.live(atom))
        FilteredChunk(chunk.narrowed(atom, kept), applied + index)
      case (unchanged, _) => unchanged
    }
  }

  private def recall(source: Int, origin: AnyRef): Option[FilteredChunk] =
    Option(round.narrowed(source).remove(origin)).flatMap(soft => Option(soft.get))

  /** No pass follows the map. A memo that is its own key would keep an evicted chunk alive. */
  private def remember(source: Int, origin: AnyRef, after: FilteredChunk): InputChunk = {
    if (!scanTask.pass.isInstanceOf[MapPass] && (after.chunk ne origin)) {
      round.narrowed(source).put(origin, new SoftReference(after))
    }
    after.chunk
  }
}
