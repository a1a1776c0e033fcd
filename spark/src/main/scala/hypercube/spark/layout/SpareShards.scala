package hypercube.spark.layout

import java.util.BitSet
import java.util.concurrent.{CompletableFuture, TimeUnit}
import java.util.concurrent.atomic.{AtomicBoolean, AtomicLong}

import scala.concurrent.duration._
import scala.jdk.CollectionConverters._

import hypercube.core.layout.{LocalLayout, MemberLoad, ShardAssignment, ShardBalancer}
import hypercube.spark.ledger.QueryListener
import hypercube.spark.runtime.DriverRuntime
import org.apache.spark.SparkContext
import org.slf4j.LoggerFactory

/**
 * The spare copies of one generation's shards. It has them sent to the deputies in the background, and then tells the members about
 * once a second which holder of each shard would end a pass sooner. Nothing waits for either, and a spare is used only if it has
 * its owner's digest.
 *
 * @param cores by member
 */
private[layout] final class SpareShards(
    runtime: DriverRuntime,
    definition: LayoutDefinition,
    generation: LayoutGeneration,
    calls: MemberCalls,
    placement: ShardPlacement,
    cores: Seq[Int]) {
  import SpareShards._

  private val holders = placement.holders
  private val shards = definition.spec.shards
  private val balancer = new ShardBalancer(holders, cores.toArray)
  private val unreportedRows = new AtomicLong
  private val unreportedBytes = new AtomicLong
  private val isTended = new AtomicBoolean

  @volatile private var present = placement.keptSpares
  @volatile private var advised = new BitSet
  @volatile private var isSending = false
  @volatile private var hasFailed = false
  @volatile private var nextLog = Deadline.now

  /** The shards whose deputies have them. */
  def available: BitSet = present

  /** About what those take of the heaps. */
  def bytes: Long = generation.bytes / shards * present.cardinality

  /** Whether they are there or will come, so that no shard need move for a member's speed. */
  def areExpected: Boolean =
    isSending || present.cardinality == shards || isPlanned && !hasFailed && haveRoom

  /** An heir would have to send them anew. */
  def areOnTheirWay: Boolean = isSending

  /** Whether deputies are to get the facts too. */
  def isPlanned: Boolean = definition.hasRoomForSpares && cores.size > 1

  /** Those of the available spares that are on the given executors. */
  def heldBy(executorOf: Int => Option[String]): BitSet = {
    val held = new BitSet
    present.stream.forEach { shard =>
      held.set(shard, executorOf(shard).contains(placement.members(holders.deputy(shard)).executor))
    }
    held
  }

  /** The placement that is best at the moment. */
  def best: ShardAssignment = holders.placing(advised)

  /**
   * Goes on until the generation has ended or is no longer in use, unless it has begun already.
   *
   * @param mayTakeRoom whether no other layout is about to need the heaps
   */
  def tend(isInUse: () => Boolean, mayTakeRoom: () => Boolean): Unit =
    if (isPlanned && !generation.isLost && !isTended.getAndSet(true)) {
      tendOnce(mayTakeRoom).whenCompleteAsync(
        (_, _) => {
          isTended.set(false)
          if (isInUse()) tend(isInUse, mayTakeRoom)
        },
        CompletableFuture.delayedExecutor(Pause.toMillis, TimeUnit.MILLISECONDS))
    }

  /** Charges the query for sending them, unless another has been. The rows count from the start, since a sending may break off. */
  def reportTo(query: QueryListener): Unit = {
    val (rows, bytes) = (unreportedRows.getAndSet(0), unreportedBytes.getAndSet(0))
    if (rows > 0 || bytes > 0) query.sent(rows, bytes)
  }

  private def tendOnce(mayTakeRoom: () => Boolean): CompletableFuture[Void] = MemberCalls
    .all(calls.askEach[MemberLoad](_ => LayoutCommand.Load))
    .thenAcceptAsync { loads =>
      if (isDue(loads) && mayTakeRoom()) send()
      val atDeputies = balancer.balance(loads.asJava, present)
      if (atDeputies != advised) calls.askEach[Unit](_ => LayoutCommand.Advise(atDeputies))
      advised = atDeputies
      if (nextLog.isOverdue() && !present.isEmpty) logShares(loads)
    }

  private def missing: Seq[Int] = (0 until shards).filterNot(present.get)

  private def missingRows: Long = missing.map(generation.shardDigests(_).rows).sum

  /**
   * Once passes have cost as much as the sending will, so that a layout which is hardly used, or soon replaced, sends none. One that
   * has had spares gets the missing ones at once.
   */
  private def isDue(loads: Seq[MemberLoad]): Boolean =
    !isSending && !hasFailed && missing.nonEmpty &&
      (!present.isEmpty || loads.map(_.busyNanos).sum >= SendingNanosPerRow * missingRows) && haveRoom

  private def haveRoom: Boolean = {
    val free = runtime.memoryForLayouts(definition.heapBytes)
    missing.groupBy(holders.deputy).forall { case (member, own) =>
      generation.bytes / shards * own.size <= free.getOrElse(placement.members(member).executor, 0L)
    }
  }

  /** They are built as a temporary table is, and kept only if all have come whole. */
  private def send(): Unit = {
    val (start, rows, count, shipment) = (Deadline.now, missingRows, missing.size, generation.openTable())
    isSending = true
    unreportedRows.addAndGet(rows)
    val arrival =
      MemberCalls.all(
        calls.askEach[(Seq[LocalLayout.ShardDigest], Long)](_ => LayoutCommand.SendSpares(shipment, present)))
    generation.whenSuperseded(() => arrival.cancel(false))
    arrival
      .thenCompose { arrived =>
        unreportedBytes.addAndGet(arrived.map(_._2).sum)
        if (arrived.flatMap(_._1).sortBy(_.shard) != generation.shardDigests)
          throw new IllegalStateException("A spare copy differs from its shard")
        MemberCalls.all(calls.askEach[Long](_ => LayoutCommand.KeepSpares(shipment)))
      }
      .whenComplete { (heapBytes, failure) =>
        if (failure == null) {
          generation.account(generation.id, heapBytes)
          present = everyShard(shards)
          val seconds = (Deadline.now - start).toUnit(SECONDS)
          log.info(
            f"Generation ${generation.id} of a layout sent $count spare shards of $rows%,d rows in $seconds%.2f s")
        } else if (!generation.isLost && !arrival.isCancelled)
          log.warn(s"A layout has no spare shards: ${failure.getMessage}")
        hasFailed = failure != null
        isSending = false
        generation.drop(shipment)
      }
  }

  private def logShares(loads: Seq[MemberLoad]): Unit = if (!advised.isEmpty) {
    nextLog = LogPause.fromNow
    def describe(member: Int) =
      f"${placement.members(member).executor} ${balancer.speed(member)}%.2f, ${balancer.shards(member)}, " +
        f"${loads(member).queuedNanos / 1e9 / cores(member)}%.1f s"
    val bySpeed = cores.indices.sortBy(balancer.speed)
    log.info(s"${advised.cardinality} shards are with their deputies. Speed, shards and queue of the slowest executors: " +
      s"${bySpeed.take(LoggedMembers).map(describe).mkString("; ")}. Of the median one: " +
      s"${describe(bySpeed(cores.size / 2))}. Of the longest queue: ${describe(cores.indices.maxBy(loads(_).queuedNanos))}")
  }
}

private[layout] object SpareShards {
  private val LeastRowsSetting = "spark.hypercube.leastRowsForSpares"

  /** A smaller layout's passes are too short to wait for anybody, and a lost part of it is built again in a second or two. */
  private val DefaultLeastRows = 10000000L

  private val SendingNanosPerRow = 20L
  private val Pause = 1.second
  private val LogPause = 5.seconds
  private val LoggedMembers = 3
  private val log = LoggerFactory.getLogger(classOf[SpareShards])

  /** Whether a layout is to have them. They get no room in files, and none that the layout's own columns could use. */
  def fit(context: SparkContext, tables: Seq[LaidOutTable], room: LayoutRoom): Boolean =
    room.cluster.executors > 1 && 2 * LayoutSize.of(tables).bytes <= room.heapBytes &&
      tables.map(_.movedRows).sum >= context.getConf.getLong(LeastRowsSetting, DefaultLeastRows)

  def everyShard(shards: Int): BitSet = {
    val all = new BitSet
    all.set(0, shards)
    all
  }
}
