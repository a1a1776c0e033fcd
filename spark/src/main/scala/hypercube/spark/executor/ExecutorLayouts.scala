package hypercube.spark.executor

import java.util.concurrent.{CompletableFuture, ConcurrentHashMap, ScheduledThreadPoolExecutor, ThreadFactory}

import scala.concurrent.{ExecutionContext, Future}
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._
import scala.util.{Success, Try}

import hypercube.core.exchange.{ByteWriter, MemoryQueue, MessageReceipt, PriorityThreadPool}
import hypercube.core.shuffle.MemoryBudget
import hypercube.core.tile.{ColumnarRows, TileBlockWriter}
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.SparkEnv
import org.apache.spark.sql.hypercube.{ExecutorStorage, PeerAddress, PeerEndpoint}

/**
 * The layouts that this executor is a member of, and its connections to other executors. Each building of a layout, its
 * generation, has a number, and every command and message names it.
 */
private final class ExecutorLayouts(
    env: SparkEnv,
    runtime: ExecutorRuntime,
    memory: MemoryBudget,
    threads: ThreadFactory) {
  private val members = new ConcurrentHashMap[Int, LayoutMember]().asScala
  private var endpoint: Option[PeerEndpoint] = None
  private val unreachable = new ConcurrentHashMap[PeerAddress, Deadline]().asScala
  private val pool = new PriorityThreadPool(runtime.cores, threads)
  private val timer = new ScheduledThreadPoolExecutor(1, threads)
  timer.setRemoveOnCancelPolicy(true)

  /** It is in the part of the heap that Spark does not manage. */
  private val workspace = new MemoryQueue(ExecutorStorage.poolBytes(env) / 3)

  /** Commands take effect in the order in which they come. */
  def handle(generation: Int, command: LayoutCommand): Future[Array[Byte]] =
    Future
      .fromTry(Try(start(generation, command)))
      .flatten
      .transform { outcome =>
        Success(MessageSerializer.write(outcome.toEither.left.map { failure =>
          val member = members.get(generation)
          LayoutFailure(
            ExceptionUtils.getRootCauseMessage(failure),
            member.forall(isBroken),
            member.toSeq.flatMap(cutOff))
        }))
      }(ExecutionContext.parasitic)

  /** None unless the shard is here and on the heap. A file may prove damaged half way, and only a fetch can begin again. */
  def local(set: SurvivorSet, shard: Int): Option[Iterator[ColumnarRows]] =
    members
      .get(set.generation)
      .filter(member => member.holds(shard) && !member.hasFiles)
      .flatMap(member => Try(member.survivors(set, shard)).toOption)

  /**
   * The survivors in some of a member's shards, as blocks whose tile is their shard.
   *
   * If the member cannot be reached, they come by way of the driver. The fault may well be at this end, where Spark goes
   * on starting tasks, and then no new layout would help.
   */
  def fetch(member: PeerAddress, set: SurvivorSet, shards: Array[Int]): CompletableFuture[Array[Byte]] =
    if (member.executor == env.executorId) CompletableFuture.completedFuture(set).thenApply(pack(_, shards))
    else if (unreachable.get(member).exists(_.hasTimeLeft())) relayed(set, shards)
    else {
      val direct = peers.ask(member, set.generation, isRequest = true, MessageSerializer.write((set, shards)))
      direct.exceptionallyCompose { _ =>
        unreachable.filterInPlace((_, until) => until.hasTimeLeft())
        unreachable(member) = ExecutorLayouts.RelayTime.fromNow
        relayed(set, shards)
      }
    }

  def close(): Unit = {
    members.values.foreach(_.close())
    synchronized(endpoint).foreach(_.close())
    pool.close()
    timer.shutdownNow()
  }

  private def start(generation: Int, command: LayoutCommand): Future[Any] = command match {
    case LayoutCommand.Listen =>
      Future(if (env.executorId == "driver") PeerAddress(env.executorId, "", 0) else peers.address)(
        runtime.waitingThreads)
    case open: LayoutCommand.Open =>
      val member = new LayoutMember(
        open,
        PeerEndpoint.grid(env.conf, open.members.size),
        timer,
        pool,
        new LayoutSpace(memory.capped(open.heapBytes), runtime.storage),
        workspace,
        peers.ask(_, generation, isRequest = false, _).thenApply(receipt => MessageReceipt.values()(receipt(0).toInt))
      )
      members(generation) = member
      member.exchange.broken.whenCompleteAsync(
        (_, failure) => if (members.contains(generation)) reportBroken(generation, member, failure),
        runtime.waitingThreads)
      Future.unit
    case LayoutCommand.TryLinks => members(generation).tryLinks().asScala
    case build: LayoutCommand.Build => members(generation).build(build).asScala
    case add: LayoutCommand.AddTable => members(generation).add(add).asScala
    case LayoutCommand.DropTable(id) => Future.successful(members(generation).drop(id))
    case reduce: LayoutCommand.Reduce => members(generation).reduce(reduce).asScala
    case release: LayoutCommand.Release => Future.successful(members(generation).release(release))
    case LayoutCommand.Pack(set, shard) => Future(pack(set, Array(shard)))(runtime.waitingThreads)
    case LayoutCommand.Measure(sets) => Future(sets.map(members(generation).stringBytes))(runtime.waitingThreads)
    case LayoutCommand.Close => Future.successful(members.remove(generation).foreach(_.close()))
  }

  private def isBroken(member: LayoutMember): Boolean = member.exchange.isBroken

  private def cutOff(member: LayoutMember): Seq[String] = member.suspect.map(_.executor).toSeq

  /** If this does not get through, the driver has lost this executor, and so knows anyway. */
  private def reportBroken(generation: Int, member: LayoutMember, failure: Throwable): Unit = Try {
    val reason = ExceptionUtils.getRootCauseMessage(failure)
    runtime.ask[Any](generation, DriverRequest.LayoutBroken(reason, cutOff(member)))
  }

  private def peers: PeerEndpoint = synchronized {
    endpoint = endpoint.orElse(Some(new PeerEndpoint(env, answer)))
    endpoint.get
  }

  private def answer(generation: Int, isRequest: Boolean, message: Array[Byte]): Future[Array[Byte]] =
    if (isRequest) {
      Future((pack _).tupled(MessageSerializer.read[(SurvivorSet, Array[Int])](message)))(runtime.waitingThreads)
    } else {
      Future.delegate {
        members(generation).exchange
          .receive(message)
          .thenApply[Array[Byte]](receipt => Array(receipt.ordinal.toByte))
          .asScala
      }(ExecutionContext.parasitic)
    }

  /** One shard at a time, so that the driver holds little. */
  private def relayed(set: SurvivorSet, shards: Array[Int]): CompletableFuture[Array[Byte]] =
    CompletableFuture.supplyAsync(
      () => shards.flatMap(shard => runtime.ask[Array[Byte]](set.generation, DriverRequest.RelaySurvivors(set, shard))),
      runtime.waitingThreads)

  private def pack(set: SurvivorSet, shards: Array[Int]): Array[Byte] = {
    val (writer, blocks, columns) = (new TileBlockWriter, new ByteWriter, set.columns.indices.toArray)
    for (shard <- shards; rows <- members(set.generation).survivors(set, shard)) {
      blocks.append(writer.write(shard, rows, columns, Array.range(0, rows.size), new Array(rows.size), 0, rows.size))
    }
    blocks.toArray
  }
}

private object ExecutorLayouts {

  /** For so long after a fetch has failed, no task waits for that member's silence again. */
  private val RelayTime = 1.minute
}
