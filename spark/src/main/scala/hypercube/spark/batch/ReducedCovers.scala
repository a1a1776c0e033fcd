package hypercube.spark.batch

import java.util.concurrent.CompletableFuture

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.exchange.Urgency
import hypercube.core.cache.AccountedCache
import hypercube.core.reduce.{CoveringQuery, ReductionResult}

/**
 * The covering queries whose survivors one generation of a layout holds. Each is reduced when its first member needs it,
 * and stays until the cache evicts it.
 */
private final class ReducedCovers(generation: LayoutGeneration, layout: ClusterLayout) {
  private val cache = layout.cache

  private final class Cover(val query: CoveringQuery) extends AccountedCache.Item {
    lazy val (id, result) = generation.reduce(query.plan, Nil, Urgency.BATCH)

    /** A cover that nobody waits for any more is stopped. */
    override def isWorthKeeping: Boolean = result.isDone && !generation.isLost

    override def rank: Int = layout.rank

    override def evicted(): Unit = {
      val isDropped = ReducedCovers.this.synchronized {
        !cache.holds(this) && covers.get(query).contains(this) && covers.remove(query).isDefined
      }
      if (isDropped) {
        generation.release(id)
        reportBytes()
      }
    }

    /** In two copies, each a list of gaps or else a bitmap. */
    def bytesOf(left: ReductionResult): Long =
      query.plan.atoms.asScala
        .zip(left.atoms.asScala)
        .map { case (atom, own) => 2 * (2 * own.rows).min(atom.tableRows / 8) }
        .sum

    @volatile var bytes = 0L
  }

  private val covers = mutable.Map.empty[CoveringQuery, Cover]

  /**
   * Keeps the cover's survivors while `member` reduces from them.
   *
   * @param abandoned completes if the member's query ends first
   * @param member is given the number of the cover's reduction, and its result if no other member was
   */
  def using[T](query: CoveringQuery, abandoned: CompletableFuture[_])(
      member: (Long, Option[ReductionResult]) => CompletableFuture[T]): CompletableFuture[T] = {
    val (cover, lease, isFirst) = synchronized {
      val isFirst = !covers.contains(query)
      val cover = covers.getOrElseUpdate(query, new Cover(query))
      (cover, cache.lease(cover), isFirst)
    }
    val reduced = cover.result.thenCompose { result =>
      cover.bytes = cover.bytesOf(result)
      cache.charge(cover, cover.bytes)
      if (isFirst) reportBytes()
      member(cover.id, Option.when(isFirst)(result))
    }
    CompletableFuture.anyOf(reduced, abandoned).whenComplete((_, _) => lease.close())
    reduced
  }

  /** They have gone with the generation. */
  def forget(): Unit = synchronized(covers.values.toSeq).foreach(cache.forget)

  private def reportBytes(): Unit = generation.accountCovers(synchronized(covers.values.map(_.bytes).sum))
}
