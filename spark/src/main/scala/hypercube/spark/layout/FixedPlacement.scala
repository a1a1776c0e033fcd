package hypercube.spark.layout

import java.util.BitSet
import java.util.concurrent.ConcurrentHashMap

import hypercube.core.layout.ShardAssignment

/**
 * Keeps each shard on one executor, for work that has rows or tasks there. In a generation where that executor does not hold the
 * shard, its owner stands in.
 *
 * @param executorOf by shard
 */
private[layout] final class FixedPlacement private (executorOf: Int => Option[String]) {

  /** By generation. More spares may come, and the answer must not change. */
  private val settled = new ConcurrentHashMap[Int, BitSet]

  /** The shards that are with their deputies there. */
  def in(generation: LayoutGeneration): BitSet =
    settled.computeIfAbsent(generation.id, _ => generation.spares.heldBy(executorOf))
}

private[layout] object FixedPlacement {
  def withOwners: FixedPlacement = new FixedPlacement(_ => None)

  def of(executors: Seq[String], assignment: ShardAssignment): FixedPlacement = {
    val members = executors.toVector
    new FixedPlacement(shard => Some(members(assignment.owner(shard))))
  }
}
