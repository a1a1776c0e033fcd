package hypercube.spark.exec.grid

import java.lang.ref.SoftReference

import scala.collection.mutable

import hypercube.core.query.JoinQuery
import hypercube.core.tile.{ColumnarRows, InputChunk}
import hypercube.spark.layout.ExecutorLayouts
import org.apache.spark.TaskContext
import org.apache.spark.sql.hypercube.SparkSchedulerState
import org.apache.spark.storage.RDDBlockId

/** A chunk as an earlier pass of the round left it, and the indexes of the key filters already applied to it. */
private[grid] final case class FilteredChunk(chunk: InputChunk, applied: Set[Int])

/** Reads the chunks of a pass's splits for one thread, with the atoms' filters and all key filters so far applied. */
private[spark] final class ChunkReader(
    scanTask: ScanTaskDescriptor,
    round: ExecutorJoinState,
    cache: SplitCache,
    layouts: ExecutorLayouts) {
  private val task = Option(TaskContext.get())
  private val selectors = mutable.Map.empty[Int, SelectionEvaluator]

  def cached(split: Int): Option[Iterator[InputChunk]] = {
    val source = scanTask.sourceOf(split)
    val sourceScan = scanTask.sourceScans(source)
    sourceScan.caching match {
      case InputCaching.ForJoin(cacheId, survivors, _) =>
        cache.get[InputChunk](cacheId, split).map(_.iterator.map(again(source, _))).orElse {
          survivors.flatMap(layouts.local(_, split - sourceScan.firstSplit)).map(scanned(split, _))
        }
      case InputCaching.InBlocks(rdd, numbers) =>
        cache.stored[ColumnarRows](RDDBlockId(rdd, numbers(split - sourceScan.firstSplit))).map(scanned(split, _))
      case InputCaching.BySpark => None
    }
  }

  def scanned(split: Int, scan: Iterator[ColumnarRows]): Iterator[InputChunk] = {
    val source = scanTask.sourceOf(split)
    val sourceScan = scanTask.sourceScans(source)
    sourceScan.caching match {
      case InputCaching.ForJoin(cacheId, _, keepsItsOrder) =>
        val chunks = scan.flatMap(select(source, _))
        cache.through(cacheId, split, if (keepsItsOrder) chunks.map(_.combined) else chunks).map(once(source, _))
      // These rows may come in another order next time, so they must not be combined.
      case InputCaching.BySpark | _: InputCaching.InBlocks => scan.flatMap(selected(source, _))
    }
  }

  def isKept(split: Int): Boolean = {
    val sourceScan = scanTask.sourceScans(scanTask.sourceOf(split))
    sourceScan.caching match {
      case InputCaching.ForJoin(cacheId, _, _) => cache.has(cacheId, split)
      case InputCaching.InBlocks(rdd, numbers) =>
        cache.hasStored(RDDBlockId(rdd, numbers(split - sourceScan.firstSplit)))
      case InputCaching.BySpark => false
    }
  }

  /** Rows that make several chunks are too large to remember. */
  private def selected(source: Int, rows: ColumnarRows): Iterator[InputChunk] =
    recall(source, rows) match {
      case Some(before) => Iterator(remember(source, rows, narrow(source, before)))
      case None =>
        select(source, rows).map { chunk =>
          if (chunk.rows.size < rows.size) once(source, chunk)
          else remember(source, rows, narrow(source, FilteredChunk(chunk, Set.empty)))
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
