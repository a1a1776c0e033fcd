package hypercube.spark.batch

import java.util.concurrent.CompletableFuture

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.reduce.{CoveringQuery, ReductionResult}

/**
 * The covering queries whose survivors one generation of a layout holds. Each is reduced when its first member needs it.
 * When they take too much memory, those that were needed longest ago are released.
 */
private final class CoverCache(generation: LayoutGeneration, capacityBytes: Long) {
  private final class Entry(val cover: CoveringQuery) {
    lazy val (id, result) = generation.reduce(cover.plan)
    var users = 0
    var bytes = 0L
  }

  private val entries = mutable.LinkedHashMap.empty[CoveringQuery, Entry]

  /**
   * Keeps the cover's survivors while `member` reduces from them.
   *
   * @param abandoned completes if the member's query ends first. A cover that nobody waits for any more is stopped
   * @param member is given the number of the cover's reduction, and its result if no other member was
   */
  def using[T](cover: CoveringQuery, abandoned: CompletableFuture[_])(
      member: (Long, Option[ReductionResult]) => CompletableFuture[T]): CompletableFuture[T] = {
    val (entry, isFirst) = synchronized {
      val known = entries.remove(cover)
      val entry = known.getOrElse(new Entry(cover))
      entries(cover) = entry
      entry.users += 1
      (entry, known.isEmpty)
    }
    val reduced = entry.result.thenCompose { result =>
      synchronized { entry.bytes = bytesOf(cover, result) }
      member(entry.id, Option.when(isFirst)(result))
    }
    CompletableFuture.anyOf(reduced, abandoned).whenComplete((_, _) => leave(entry))
    reduced
  }

  private def leave(entry: Entry): Unit = synchronized {
    entry.users -= 1
    val excess = entries.values.map(_.bytes).sum - capacityBytes
    val (idle, unwanted) = entries.values.filter(_.users == 0).toSeq.partition(_.result.isDone)
    (unwanted ++ idle.take(idle.scanLeft(0L)(_ + _.bytes).count(_ < excess))).tapEach(entries -= _.cover)
  }.foreach(evicted => generation.release(evicted.id))

  /** In two copies, each a list of gaps or else a bitmap. */
  private def bytesOf(cover: CoveringQuery, result: ReductionResult): Long =
    cover.plan.atoms.asScala
      .zip(result.atoms.asScala)
      .map { case (atom, left) => 2 * (2 * left.rows).min(atom.tableRows / 8) }
      .sum
}
