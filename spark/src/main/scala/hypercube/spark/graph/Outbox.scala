package hypercube.spark.graph

import scala.collection.mutable

import org.apache.spark.TaskContext
import org.apache.spark.sql.hypercube.SparkSchedulerState

/** Gathers one task's hops into chunks for the partitions that they go to. It holds only so many at a time. */
private[graph] final class Outbox(shape: Hops.Shape, partitions: Int) {
  private val chunkHops = (Outbox.HeldHops / partitions).max(256).min(1 << 14)
  private val open = new Array[Hops](partitions)
  private val full = mutable.Queue.empty[(Int, Hops)]

  def hasFullChunk: Boolean = full.nonEmpty

  /** The chunk to which the next hop for this account must be added. */
  def chunkFor(account: Long): Hops = {
    val partition = Accounts.partitionOf(account, partitions)
    if (open(partition) != null && open(partition).size == chunkHops) close(partition)
    if (open(partition) == null) open(partition) = new Hops(shape)
    open(partition)
  }

  /** @param fill adds hops, at most until a chunk is full or soon after. It returns false once it has no more */
  def chunks(fill: () => Boolean): Iterator[(Int, Hops)] = new Iterator[(Int, Hops)] {
    private var hasMore = true

    override def hasNext: Boolean = {
      while (hasMore && full.isEmpty) {
        SparkSchedulerState.stopIfKilled(TaskContext.get())
        hasMore = fill()
        if (!hasMore) open.indices.filter(open(_) != null).foreach(close)
      }
      full.nonEmpty
    }

    override def next(): (Int, Hops) = if (hasNext) full.dequeue() else Iterator.empty.next()
  }

  private def close(partition: Int): Unit = {
    full += partition -> open(partition).trimmed
    open(partition) = null
  }
}

private object Outbox {
  private val HeldHops = 1 << 18
}
