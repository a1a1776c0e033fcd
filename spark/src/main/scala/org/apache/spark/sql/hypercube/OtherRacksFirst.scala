package org.apache.spark.sql.hypercube

import scala.collection.mutable
import scala.util.Random

import org.apache.spark.storage.{BlockId, BlockManagerId, BlockReplicationPolicy}

/**
 * Puts a stored block's second copy in another rack, and in its own only if no other takes it. Spark's policy for racks
 * would choose its own first.
 */
final class OtherRacksFirst extends BlockReplicationPolicy {
  override def prioritize(
      holder: BlockManagerId,
      peers: Seq[BlockManagerId],
      served: mutable.HashSet[BlockManagerId],
      block: BlockId,
      copies: Int): List[BlockManagerId] = {
    val used = (served.toSet + holder).flatMap(_.topologyInfo)
    Random.shuffle(peers.toList).sortBy(_.topologyInfo.exists(used))
  }
}
