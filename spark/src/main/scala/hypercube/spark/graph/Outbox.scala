package hypercube.spark.graph

import scala.collection.mutable

/** Gathers one task's hops into chunks for the partitions that they go to. It holds only so many at a time. */
private[graph] final class Outbox private (partitions: Int, accountsOf: Hops => Accounts) {
  private val chunkHops = (Outbox.HeldHops / partitions).max(256).min(Hops.ChunkSize)
  private val open = new Array[Hops](partitions)

  /** Returns the chunks that have become full. */
  private def add(chunk: Hops): Seq[(Int, Hops)] = {
    val (full, accounts) = (mutable.ArrayBuffer.empty[(Int, Hops)], accountsOf(chunk))
    for (hop <- 0 until chunk.size) {
      val partition = Accounts.partitionOf(accounts.word(hop), partitions)
      if (open(partition) == null) open(partition) = new Hops(chunk.shape)
      if (chunk.start.size > 0) open(partition).addTaken(chunk, hop) else open(partition).add(chunk, hop)
      if (open(partition).size == chunkHops) full += close(partition)
    }
    full.toSeq
  }

  private def rest: Iterator[(Int, Hops)] = open.indices.iterator.filter(open(_) != null).map(close)

  private def close(partition: Int): (Int, Hops) = {
    val chunk = open(partition).trimmed
    open(partition) = null
    partition -> chunk
  }
}

private[graph] object Outbox {
  private val HeldHops = 1 << 18

  /** @param accountsOf the end by which a hop is sent */
  def sorted(hops: Iterator[Hops], partitions: Int)(accountsOf: Hops => Accounts): Iterator[(Int, Hops)] = {
    val outbox = new Outbox(partitions, accountsOf)
    hops.flatMap(outbox.add) ++ outbox.rest
  }
}
