package hypercube.spark.executor

import java.util.concurrent.{CancellationException, CompletableFuture}
import java.util.concurrent.atomic.AtomicLong
import java.util.function.Consumer

import scala.jdk.CollectionConverters._

import hypercube.core.exchange.{PeerExchange, PriorityThreadPool}
import hypercube.core.layout.{LayoutBuilder, ShardAssignment}
import hypercube.core.reduce.{ReductionResult, SemiJoinReducer}
import hypercube.core.shuffle.MemoryBudget
import hypercube.core.tile.ColumnarRows
import hypercube.spark.codegen.KeyWords
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.Partition
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.hypercube.{DetachedTask, PeerAddress}

/**
 * One executor's part in one building of a layout: its shards, its end of the exchange, and its reductions.
 *
 * @param send delivers a message of the exchange to another member
 */
private final class LayoutMember(
    open: LayoutCommand.Open,
    pool: PriorityThreadPool,
    memory: MemoryBudget,
    send: (PeerAddress, Array[Byte]) => CompletableFuture[_])
    extends PeerExchange.Host {
  val exchange = new PeerExchange(open.self, open.members.size, this)

  private val reservedBytes = new AtomicLong
  private val reducer = new CompletableFuture[SemiJoinReducer]
  @volatile private var assignment: ShardAssignment = _

  /** The last member that this one could not reach. */
  @volatile var unreachable: Option[PeerAddress] = None

  reserve(open.reservedBytes)

  override def send(peer: Int, message: Array[Byte]): CompletableFuture[_] =
    send(open.members(peer), message).whenComplete { (_, failure) =>
      unreachable = if (failure != null) Some(open.members(peer)) else unreachable.filter(_ != open.members(peer))
    }

  /** A reduction that fails on one member is released on all, since they would wait for that one for ever. */
  override def hear(notice: Array[Byte]): Unit = MessageSerializer.read[LayoutCommand](notice) match {
    case LayoutCommand.Reduce(id, plan) =>
      reducer.join().reduce(id, plan).whenComplete { (_, thrown) =>
        for (failure <- Option(thrown).map(ExceptionUtils.getRootCause)
          if !failure.isInstanceOf[CancellationException]) {
          announce(LayoutCommand.Release(id, failure.toString))
        }
      }
    case LayoutCommand.Release(id, reason) => reducer.join().release(id, new CancellationException(reason))
    case other => throw new IllegalArgumentException(s"$other is no notice")
  }

  def build(command: LayoutCommand.Build): CompletableFuture[BuiltLayout] = {
    assignment = new ShardAssignment(command.spec.shards, open.members.size)
    val builder = new LayoutBuilder(command.spec, assignment, exchange, pool, new LayoutMember.Scans(command))
    builder.build().thenApply { layout =>
      reserve(layout.bytes)
      reducer.complete(new SemiJoinReducer(layout, command.workingBytes, exchange, pool))
      val samples = command.tables.indices.map(layout.sample(_, LayoutMember.SampledRows).asScala.toVector)
      BuiltLayout(command.tables.indices.map(layout.summary), samples, layout.bytes, builder.networkBytes)
    }
  }

  def reduce(command: LayoutCommand.Reduce): CompletableFuture[ReductionResult] = {
    announce(command)
    reducer.join().ended(command.id)
  }

  def announce(command: LayoutCommand): Unit = exchange.announce(MessageSerializer.write(command))

  def holds(shard: Int): Boolean = reducer.isDone && assignment.owner(shard) == open.self

  /** Another member may have ended the reduction a moment before this one does, so this may wait for that moment. */
  def survivors(set: SurvivorSet, shard: Int): Iterator[ColumnarRows] = {
    reducer.join().ended(set.reduction).get()
    reducer.join().survivors(set.reduction, set.atom, shard, set.columns).asScala
  }

  def close(): Unit = {
    val cause = new CancellationException("The layout has been closed")
    exchange.close(cause)
    reducer.completeExceptionally(cause)
    memory.release(reservedBytes.getAndSet(Long.MinValue).max(0))
  }

  /** Changes what is reserved to this much. */
  private def reserve(bytes: Long): Unit = {
    val before = reservedBytes.get
    if (before < 0 || bytes > before && !memory.tryReserve(bytes - before)) {
      throw new IllegalStateException(f"There is no memory for $bytes%,d bytes of a layout")
    }
    val isOpen = reservedBytes.compareAndSet(before, bytes)
    memory.release(if (isOpen) (before - bytes).max(0) else (bytes - before).max(0))
  }
}

private object LayoutMember {
  private val SampledRows = 4096

  private final class Scans(command: LayoutCommand.Build) extends LayoutBuilder.Host {
    override def splits(table: Int): Array[Int] = command.tables(table).splits.keys.toArray.sorted

    /** As in a task, each split has a copy of the scan to itself. */
    override def scan(table: Int, split: Int, chunks: Consumer[ColumnarRows]): Unit = command.settings.applyTo {
      DetachedTask.run(split) { task =>
        val rdd = MessageSerializer.read[RDD[ColumnarRows]](command.tables(table).rdd)
        rdd
          .iterator(MessageSerializer.read[Partition](command.tables(table).splits(split)), task)
          .foreach(chunks.accept)
      }
    }

    override def keys(table: Int, copy: Int, rows: ColumnarRows): Array[Long] =
      command.settings.applyTo(KeyWords.of(command.tables(table).keys(copy), rows))
  }
}
