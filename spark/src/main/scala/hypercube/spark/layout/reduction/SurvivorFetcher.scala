package hypercube.spark.layout.reduction

import java.util.concurrent.{CompletableFuture, ExecutionException, TimeoutException, TimeUnit}

import scala.annotation.tailrec
import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.{Failure, Try}

import hypercube.core.layout.KeySelection
import hypercube.core.tile.{ColumnarRows, TileBlock, TileBlockReader}
import hypercube.core.vector.RowBatch
import hypercube.spark.exec.cell.CellAccount
import hypercube.spark.layout.{SurvivorLocation, SurvivorSet}
import hypercube.spark.runtime.{DriverRequest, ExecutorRuntime}
import hypercube.spark.runtime.columnar.Batches
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.TaskContext
import org.apache.spark.sql.hypercube.{PeerAddress, SparkSchedulerState}
import org.apache.spark.sql.types.DataType

/**
 * Brings a task one atom's survivors from some shards of a layout.
 *
 * If the layout is lost meanwhile, the task waits while the driver has it built and the query reduced again. That gives
 * the same survivors in the same shards, so what has already arrived is kept.
 *
 * @param handler the driver's number for the reduction
 * @param planned the survivors as the query was planned by them. While they last, a member need not ask the driver
 */
final class SurvivorFetcher(handler: Int, planned: SurvivorSet, keys: KeySelection, task: TaskContext) {
  private val runtime = ExecutorRuntime.here

  /** Once a member has failed or is slow to answer, only the driver knows whether the survivors still are where they were. */
  private var hasDoubts = false

  /** As the driver last named them, so that it is not asked about each shard after a loss. */
  private var latest: SurvivorSet = planned

  /** Once for all the shards, since the task may fetch hundreds. */
  private lazy val reportAtTheEnd: TaskContext = task.addTaskCompletionListener[Unit](_ => Try(report(0)): Unit)

  private val arrived = mutable.SortedMap.empty[Int, Seq[TileBlock]]
  private var remoteRows = 0L
  private var networkBytes = 0L

  /** A chunk at a time. A shard that is here is read as the chunks are wanted, and is never packed. */
  def chunks(shard: Int): Iterator[ColumnarRows] =
    locate().flatMap(location => runtime.layouts.local(location.survivors, shard)).getOrElse(fetched(shard))

  /** A shard that is here is not copied at all: the batches refer to its packed columns. */
  def batches(shard: Int, types: Seq[DataType]): Iterator[RowBatch] = {
    val own = for {
      set <- locate().map(_.survivors)
      rows <- runtime.layouts.onHeap(set, shard)(_.survivingRows(set, shard))
    } yield rows.batches(set.columns, (column, place) => Batches.source(column, types(place))).asScala
    own.getOrElse(fetched(shard).flatMap(Batches.fromColumnar(_, types)))
  }

  def areHere(shards: Seq[Int]): Boolean =
    locate().exists(location => shards.forall(shard => runtime.peers.isHere(location.ownerOf(shard))))

  /**
   * For a heavy key, which has a few rows in each of perhaps thousands of shards. A round trip for each would take seconds,
   * so all are counted at once. Those that have rows are then fetched in waves, which grow while they take little memory.
   */
  def inWaves(shards: Seq[Int]): Iterator[ColumnarRows] = Iterator.single(shards).map(count).flatMap { counts =>
    Iterator
      .unfold((shards.filter(counts(_) > 0), SurvivorFetcher.FirstWaveRows)) { case (left, mostRows) =>
        Option.when(left.nonEmpty) {
          val width = left.iterator.map(counts).scanLeft(0L)(_ + _).drop(1).takeWhile(_ <= mostRows).size.max(1)
          val blocks = take(left.take(width), counts)
          val isSmall = blocks.map(_.header.length.toLong).sum * SurvivorFetcher.WaveGrowth <= SurvivorFetcher.WaveBytes
          blocks -> (left.drop(width), if (isSmall) mostRows * SurvivorFetcher.WaveGrowth else mostRows)
        }
      }
      .flatMap(readEach)
  }

  private def fetched(shard: Int): Iterator[ColumnarRows] =
    if (areHere(Seq(shard))) readEach(take(Seq(shard), _ => 0L)) else inWaves(Seq(shard))

  private def readEach(blocks: Seq[TileBlock]): Iterator[ColumnarRows] = blocks.iterator.map(block => read(Seq(block)))

  private def take(shards: Seq[Int], counts: Int => Long): Seq[TileBlock] = {
    val location = awaitLocation()
    val rows = shards.filterNot(shard => runtime.peers.isHere(location.ownerOf(shard))).map(counts).sum
    if (rows > 0) runtime.ask[Any](handler, DriverRequest.ChargeShards(planned.atom, keys, shards.toVector, rows))
    fetch(shards)
    if (remoteRows != rows) report(remoteRows - rows) else if (networkBytes > 0) reportAtTheEnd
    remoteRows = 0
    hasDoubts = false
    shards.flatMap(arrived.remove(_).get)
  }

  /** The driver does not know how many survivors a shard has. Blocks without columns tell that, and move no row. */
  private def count(shards: Seq[Int]): Map[Int, Long] = {
    val counter = new SurvivorFetcher(handler, planned.copy(columns = Array.empty), keys, task)
    counter.hasDoubts = hasDoubts
    counter.latest = latest
    counter.fetch(shards)
    hasDoubts = counter.hasDoubts
    latest = counter.latest
    networkBytes += counter.networkBytes
    if (networkBytes > 0) reportAtTheEnd
    counter.arrived.view.mapValues(_.map(_.header.rows.toLong).sum).toMap
  }

  /** All in one chunk. They are charged before they move, unless they have no account because none can move. */
  def all(shards: Seq[Int], account: Option[CellAccount]): ColumnarRows = {
    def fetchAll() = {
      fetch(shards)
      report(if (account.exists(_.isOfACell)) 0 else remoteRows - account.fold(0L)(_.rows))
      arrived.values.flatten.toSeq
    }
    read(account.fold(fetchAll()) { own =>
      if (!own.isOfACell) own.declineIfUnsafe(task)
      own.keptOr(task)(fetchAll())
    })
  }

  private def read(blocks: Seq[TileBlock]) = TileBlockReader.read(blocks.asJava, planned.columns.indices.toArray, 0)

  private def report(rowsBeyondCharge: Long): Unit = if (networkBytes > 0 || rowsBeyondCharge != 0) {
    val moved = DriverRequest.SurvivorsMoved(rowsBeyondCharge, networkBytes)
    if (rowsBeyondCharge == 0) runtime.note(task, handler, moved) else runtime.ask[Any](handler, moved)
    remoteRows = 0
    networkBytes = 0
  }

  @tailrec private def fetch(shards: Seq[Int]): Unit = if (shards.nonEmpty) {
    locate().fold(pause())(fetchFrom(_, shards))
    fetch(shards.filterNot(arrived.contains))
  }

  @tailrec private def awaitLocation(): SurvivorLocation = locate() match {
    case Some(location) => location
    case None =>
      pause()
      awaitLocation()
  }

  private def pause(): Unit =
    if (runtime.ask[Boolean](handler, DriverRequest.AwaitSurvivors(task.taskAttemptId())))
      Thread.sleep(SurvivorFetcher.PollMillis)
    else SparkSchedulerState.decline(task)

  /** None while the survivors are being computed again. */
  private def locate(): Option[SurvivorLocation] = {
    SparkSchedulerState.stopIfKilled(task)
    runtime.layouts
      .locate(latest)
      .filterNot(_ => hasDoubts)
      .orElse(runtime.ask[Option[SurvivorLocation]](handler, DriverRequest.LocateSurvivors(planned.atom)))
      .tapEach(location => latest = location.survivors)
      .headOption
      .map(location => location.copy(survivors = location.survivors.copy(columns = planned.columns, keys = keys)))
  }

  /** The task's own executor comes last, since its shards are packed on this thread. */
  private def fetchFrom(location: SurvivorLocation, shards: Seq[Int]): Unit = {
    val requests = runtime.survivors
      .route(location, shards)
      .toSeq
      .sortBy { case (member, _) => runtime.peers.isHere(member) }
      .map { case (member, own) => (member, own, runtime.survivors.fetch(member, location, own.toArray)) }
    for ((member, own, reply) <- requests; outcome <- await(reply, location)) {
      outcome.map(keep(location, own, _)).failed.foreach(reportUnreadable(location, member, _))
    }
  }

  private def keep(location: SurvivorLocation, shards: Seq[Int], fetched: FetchedSurvivors): Unit = {
    val byShard = fetched.packed.toSeq.flatMap(SurvivorFetcher.blocksIn).groupBy(_.header.tile)
    arrived ++= shards.map(shard => shard -> byShard.getOrElse(shard, Nil))
    val remote = shards.filterNot(shard => runtime.peers.isHere(location.ownerOf(shard)))
    remoteRows += remote.flatMap(arrived).map(_.header.rows.toLong).sum
    networkBytes += fetched.networkBytes
  }

  private def reportUnreadable(location: SurvivorLocation, asked: PeerAddress, cause: Throwable): Unit = {
    hasDoubts = true
    val member = Option(ExceptionUtils.throwableOfType(cause, classOf[SurvivorTransport.OwnerFailedException]))
      .fold(asked)(_.owner)
    val reason = s"Executor ${member.executor} gave no survivors: ${ExceptionUtils.getRootCauseMessage(cause)}"
    runtime.ask[Any](handler, DriverRequest.SurvivorsUnreadable(location.survivors, member.executor, reason))
  }

  /** None once the driver has given these survivors up, since a frozen executor sends no error. */
  @tailrec private def await(
      reply: CompletableFuture[FetchedSurvivors],
      location: SurvivorLocation): Option[Try[FetchedSurvivors]] =
    Try(reply.get(SurvivorFetcher.SilenceMillis, TimeUnit.MILLISECONDS)) match {
      case Failure(_: TimeoutException) =>
        hasDoubts = true
        if (locate().exists(_.survivors.generation == location.survivors.generation)) await(reply, location) else None
      case Failure(failed: ExecutionException) => Some(Failure(failed.getCause))
      case outcome => Some(outcome)
    }
}

private[spark] object SurvivorFetcher {
  private val PollMillis = 50L
  private val SilenceMillis = 400L
  private val FirstWaveRows = 16384L
  private val WaveGrowth = 4
  private val WaveBytes = 16L << 20

  def blocksIn(bytes: Array[Byte]): Seq[TileBlock] = Seq.unfold(0) { offset =>
    Option
      .when(offset < bytes.length)(TileBlock.of(bytes, offset))
      .map(block => block -> (offset + block.header.length))
  }
}
