package hypercube.spark.layout

import java.util.concurrent.{CancellationException, CompletableFuture}

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.reduce.{CoveringQuery, ReductionPlan, ReductionResult}

/**
 * The covering queries whose survivors one generation of a layout holds. Each is reduced when its first member needs it.
 * When they take too much memory, those that were needed longest ago are released. The next generation inherits them.
 */
private[layout] final class CoverCache(generation: CoverCache.Host, capacityBytes: Long) {
  private final class Entry(val cover: CoveringQuery, reduce: => (Long, CompletableFuture[ReductionResult])) {
    lazy val (id, result) = reduce
    var users = 0
    var bytes = 0L
  }

  private val entries = mutable.LinkedHashMap.empty[CoveringQuery, Entry]
  private var isClosing = false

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
      val entry = known.getOrElse(new Entry(cover, generation.reduce(cover.plan, Nil)))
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

  /**
   * Takes over the covers of an earlier generation, under the same numbers. It waits for those that are finished, and
   * returns how many of them were whole. The others follow when they have ended there.
   */
  def inherit(earlier: CoverCache): Int = {
    val (finished, running) = earlier.synchronized(earlier.entries.values.toSeq.partition(_.bytes > 0))
    val whole = if (finished.isEmpty) Set.empty[Long] else generation.inheritCovers(finished.map(_.id)).get()
    for (known <- finished if whole(known.id)) {
      leave(enter(known.cover, known.id, CompletableFuture.completedFuture(known.result.join())))
    }
    running.filterNot(_.result.isCompletedExceptionally).foreach(known => follow(known.cover, known.id, known.result))
    whole.size
  }

  /**
   * If the earlier generation fails or drops it, it is reduced here for those who wait. Its outcome always ends, even if
   * nobody waits here, since a later generation may be following this one.
   */
  private def follow(cover: CoveringQuery, id: Long, running: CompletableFuture[ReductionResult]): Unit = {
    val outcome = new CompletableFuture[ReductionResult]
    val entry = enter(cover, id, outcome)
    generation.holdFor(id)
    running
      .thenCompose(result =>
        generation.inheritCovers(Seq(id)).thenApply[Option[ReductionResult]](whole => Option.when(whole(id))(result)))
      .exceptionally(_ => None)
      .thenAccept { inherited =>
        def isAwaited = synchronized(entry.users > 1 || { entries -= cover; false })
        if (inherited.isDefined) outcome.complete(inherited.get)
        else if (isAwaited) {
          generation.reduceAs(id, cover.plan, Nil).whenComplete { (result, failure) =>
            if (failure == null) outcome.complete(result) else outcome.completeExceptionally(failure)
          }
        } else {
          outcome.completeExceptionally(new CancellationException("Nobody waits for the covering query"))
          generation.release(id)
        }
        leave(entry)
      }
  }

  /** The caller is its first user. */
  private def enter(cover: CoveringQuery, id: Long, outcome: CompletableFuture[ReductionResult]): Entry = {
    val entry = new Entry(cover, id -> outcome)
    entry.users = 1
    outcome.thenAccept(result => synchronized { entry.bytes = bytesOf(cover, result) })
    synchronized(entries(cover) = entry)
    entry
  }

  /** From now on a cover is released as soon as nobody uses it. */
  def close(): Unit = evictAfter { isClosing = true }

  private def leave(entry: Entry): Unit = evictAfter(entry.users -= 1)

  private def evictAfter(change: => Unit): Unit = synchronized {
    change
    val excess = entries.values.map(_.bytes).sum - capacityBytes
    val (idle, unwanted) = entries.values.filter(_.users == 0).toSeq.partition(!isClosing && _.result.isDone)
    (unwanted ++ idle.take(idle.scanLeft(0L)(_ + _.bytes).count(_ < excess))).tapEach(entries -= _.cover)
  }.foreach(evicted => generation.release(evicted.id))

  /** In two copies, each a list of gaps or else a bitmap, and once more at the deputies. It is never 0. */
  private def bytesOf(cover: CoveringQuery, result: ReductionResult): Long =
    1 + generation.executors.size.min(2) * cover.plan.atoms.asScala
      .zip(result.atoms.asScala)
      .map { case (atom, left) => 2 * (2 * left.rows).min(atom.tableRows / 8) }
      .sum
}

private[layout] object CoverCache {

  /** The generation whose members hold the survivors. */
  trait Host {
    def executors: Seq[String]

    def reduce(plan: ReductionPlan, addedTables: Seq[Int]): (Long, CompletableFuture[ReductionResult])

    def reduceAs(reduction: Long, plan: ReductionPlan, addedTables: Seq[Int]): CompletableFuture[ReductionResult]

    def inheritCovers(finished: Seq[Long]): CompletableFuture[Set[Long]]

    /** Keeps the generation open until this reduction, which runs on an earlier one, is released. */
    def holdFor(reduction: Long): Unit

    def release(reduction: Long): Unit
  }
}
