package hypercube.spark.graph

import java.util.concurrent.atomic.AtomicLong

import scala.collection.mutable
import scala.reflect.ClassTag

import hypercube.spark.runtime.{ClusterModel, DriverRuntime}
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.rdd.RDD

/**
 * Moves rows between the driver and the tasks that hold the transfers, for as long as that is cheaper than a shuffle of the
 * transfers and fits the heaps. It then answers None. In all it moves at most twice as many rows as there are hops: a step
 * begins only within that number, and no task sends more rows than it holds.
 */
private[graph] final class Gathering(rounds: Rounds, transfers: RDD[Hops]) extends AutoCloseable {
  import Gathering._

  private val cluster = ClusterModel.of(transfers.context)
  private val heapBytes = cluster.driverHeapBytes.min(cluster.executorHeapBytes)
  private val wantedBytes = (heapBytes / 32).min(MostBytes).min(DriverRuntime.of(transfers.context).mostResultBytes)
  private val isReserved = reservedBytes.getAndAccumulate(wantedBytes, addedIfFree) + wantedBytes <= heapBytes / 16
  private var hops, movedRows, copiedBytes = 0L

  /** What the driver may be sent at once. With its indexes, a search takes about four times that, there and on each executor. */
  val mostBytes: Long = if (isReserved) wantedBytes else wantedBytes / 64

  /** What `work` makes of each partition of the transfers, unless it is over `bytes` in all, or over any task's share of that. */
  def fromTasks[T: ClassTag](bytes: Long)(work: Iterator[Hops] => Iterator[T])(sizeOf: T => Size): Option[Seq[T]] =
    Option.when(movedRows <= hops)(bytes / transfers.getNumPartitions.max(1)).flatMap { share =>
      val replies = transfers.mapPartitions(own => Iterator(replyOf(own, share, work, sizeOf))).collect()
      hops = replies.map(_.hops).sum
      val sent = replies.toSeq.flatMap(_.items).flatten
      count(sent.map(sizeOf).foldLeft(Size(0, 0))(_ + _))
      Option.when(replies.forall(_.items.isDefined))(sent)
    }

  /** @param isKept whether the executors will hold it until the search ends */
  def toExecutors[T: ClassTag](value: T, size: Size, isKept: Boolean): Option[Broadcast[T]] = {
    val copies = Size(size.rows * cluster.executors, size.bytes * cluster.executors)
    Option.when(movedRows + copies.rows <= hops && copiedBytes + size.bytes <= mostBytes / 3) {
      count(copies)
      if (isKept) copiedBytes += size.bytes
      transfers.context.broadcast(value)
    }
  }

  /** Has each executor call `make` once, for all its tasks of `jobs`. */
  def shared[T, R](make: () => T)(jobs: Broadcast[MadeOnce[T]] => R): R = {
    val made = transfers.context.broadcast(new MadeOnce(make))
    try jobs(made)
    finally made.destroy()
  }

  override def close(): Unit = if (isReserved) reservedBytes.addAndGet(-wantedBytes)

  private def addedIfFree(reserved: Long, more: Long): Long =
    if (reserved + more <= heapBytes / 16) reserved + more else reserved

  private def count(size: Size): Unit = {
    movedRows += size.rows
    rounds.passedTheDriver(size.rows, if (cluster.sharesDriversProcess) 0 else size.bytes)
  }
}

private[graph] object Gathering {
  private val MostBytes = 64L << 20

  /** By all the searches of this driver. */
  private val reservedBytes = new AtomicLong

  final case class Size(rows: Long, bytes: Long) {
    def +(other: Size): Size = Size(rows + other.rows, bytes + other.bytes)
  }

  def sizeOf(chunk: Hops): Size = Size(chunk.size.toLong, chunk.heapBytes)

  final class MadeOnce[T](make: () => T) extends Serializable {
    @transient lazy val value: T = make()
  }

  /** @param hops that the task holds */
  private final case class Reply[T](hops: Long, items: Option[Seq[T]])

  private def replyOf[T](
      transfers: Iterator[Hops],
      mostBytes: Long,
      work: Iterator[Hops] => Iterator[T],
      sizeOf: T => Size): Reply[T] = {
    var hops = 0L
    var size = Size(0, 0)
    val (made, items) = (work(transfers.tapEach(hops += _.size)), mutable.ArrayBuffer.empty[T])
    while (size.bytes <= mostBytes && made.hasNext) {
      val item = made.next()
      if (sizeOf(item).rows > 0) {
        items += item
        size += sizeOf(item)
      }
    }
    transfers.foreach(hops += _.size)
    Reply(hops, Option.when(size.bytes <= mostBytes && size.rows <= hops)(items.toVector))
  }
}
