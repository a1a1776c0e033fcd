package hypercube.spark.exec.grid

import java.util.BitSet
import java.util.concurrent.{Semaphore, ThreadLocalRandom, TimeUnit}

import scala.annotation.tailrec
import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.{Failure, Success, Try}

import hypercube.core.shuffle.{ArrivalQueue, TileBuffer}
import hypercube.core.tile.{CorruptBlockException, TileBlock}
import hypercube.core.shuffle.FetchManifest.TileRange
import hypercube.spark.runtime.{DriverRequest, ExecutorRuntime, MapOutput, RemapCommand}
import org.apache.spark.TaskContext
import org.apache.spark.sql.hypercube.{ShuffleFiles, SparkSchedulerState}

/**
 * Fetches the tiles of one fetch group from every mapper. All the tasks that need the group share the work.
 *
 * What has arrived is kept whatever fails later. The splits of a lost output are mapped again by the tasks that are
 * waiting for them, so a dead machine costs no survivor a second fetch, and Spark no second attempt at the stage.
 */
private[grid] final class TileFetcher(
    val buffer: TileBuffer,
    runtime: ExecutorRuntime,
    round: ExecutorJoinState,
    splits: Int,
    shareOfBytes: Double,
    breakable: BreakableFetchLimit) {
  private val arrived = new BitSet
  private val underWay = new BitSet

  /** By split, the runs of tiles that had come whole when the rest of its output was lost. */
  private val keptRuns = mutable.Map.empty[Int, Set[TileRange]].withDefaultValue(Set.empty)
  private var verified = false
  @volatile private var corrupt = false

  /** Each executor begins with another mapper. */
  private val rotation = ThreadLocalRandom.current.nextInt(1 << 20)

  /** A relay sends every byte a second time, which costs a large cell far more than a connection to each mapper does. */
  private lazy val isWorthConnections =
    buffer.manifest.bytes >= TileFetcher.DirectBytes * round.outputs.map(_.server).distinct.length

  def isCorrupt: Boolean = corrupt

  def await(task: TaskContext, remap: RemapCommand => Unit): Unit = while (!isComplete(task)) {
    SparkSchedulerState.stopIfKilled(task)
    if (!runtime.buffers.lend(fetchBatch(task, _))) awaitOutputs(task, remap)
  }

  /** False if there is nothing to fetch for now. */
  private def fetchBatch(task: TaskContext, bufferBytes: Int): Boolean = {
    val batch = takeBatch(bufferBytes)
    if (batch.nonEmpty) {
      try new Fetch(task, batch, bufferBytes).run()
      finally
        synchronized {
          batch.flatMap(_.splits).foreach(underWay.clear(_))
          batch.foreach(breakable.end)
          notifyAll()
        }
      buffer.consolidate()
    }
    batch.nonEmpty
  }

  private def awaitOutputs(task: TaskContext, remap: RemapCommand => Unit): Unit = {
    if (missing.isEmpty) {
      synchronized(if (!underWay.isEmpty) wait(TileFetcher.PollMillis))
    } else {
      val known = round.outputs
      round.locate(task.taskAttemptId(), Map.empty, missing) match {
        case Some(command) => remap(command)
        case None => if (round.outputs eq known) Thread.sleep(TileFetcher.PollMillis)
      }
    }
  }

  private def isComplete(task: TaskContext): Boolean =
    try
      synchronized {
        if (!verified && arrived.cardinality == splits) {
          buffer.verify()
          verified = true
        }
        verified
      }
    catch {
      case mismatch: CorruptBlockException =>
        corrupt = true
        round.locate(task.taskAttemptId(), round.outputs.map(_.id -> mismatch.getMessage).toMap, new BitSet)
        throw mismatch
    }

  private def missing: BitSet = synchronized {
    val missing = new BitSet
    missing.set(0, splits)
    missing.andNot(arrived)
    missing.andNot(underWay)
    missing
  }

  /** Outputs only ever break up into smaller ones, so one split of each tells whether it is needed. */
  private[grid] def takeBatch(bufferBytes: Int): Seq[MapOutput] = synchronized {
    val outputs = round.outputs
    var bytes = 0.0
    var batch = Vector.empty[MapOutput]
    val wanted = outputs.indices.iterator
      .map(index => outputs((index + rotation) % outputs.length))
      .filter(output => !arrived.get(output.splits(0)) && !underWay.get(output.splits(0)))
    while (bytes < bufferBytes && batch.size < TileFetcher.BatchOutputs && wanted.hasNext) {
      val output = wanted.next()
      if (breakable.tryBegin(output)) {
        batch :+= output
        // Local files are read by the caller, so threads had better take them one by one.
        bytes += output.bytes * shareOfBytes * (if (output.server == round.server) 16 else 1)
      }
    }
    batch.flatMap(_.splits).foreach(underWay.set(_))
    batch
  }

  private final class Fetch(task: TaskContext, batch: Seq[MapOutput], bufferBytes: Int) {
    private final class Pending(val output: MapOutput) {
      val runs: Map[TileRange, PendingRun] = {
        val kept = TileFetcher.this.synchronized(keptRuns(output.splits(0)))
        buffer.manifest.runs.asScala.filterNot(kept).map(_ -> new PendingRun(output.segments.length)).toMap
      }
      var pieces: Int = output.segments.length * runs.size
    }

    private final class PendingRun(var pieces: Int) {
      val blocks = new java.util.ArrayList[TileBlock]
      var bytes = 0L
    }

    private final class Piece(val open: Pending, val segment: Long, val run: TileRange)

    private val wanted = batch.map(new Pending(_))
    private val pending = mutable.Map.from(wanted.map(open => open.output.id -> open))

    /** Requests are sized by the cell's average share, but one stretch of sorted data may be all for this cell. */
    private val pieces =
      new ArrivalQueue[(Pending, TileRange, Try[Array[Byte]])](bufferBytes, _._3.fold(_ => 0L, _.length))

    /** By server, the pieces that have been taken off the queue. */
    private val taken = batch.map(_.server -> new Semaphore(0)).toMap
    @volatile private var over = false

    def run(): Unit = try {
      pending.values.filter(_.pieces == 0).toSeq.foreach(commit)
      val (local, remote) = wanted.filter(_.pieces > 0).partition(_.output.server == round.server)
      for ((server, outputs) <- remote.groupBy(_.output.server)) {
        val route = if (isWorthConnections) None else round.tileRoutes.get(server.executor)
        runtime.waitingThreads.execute(() => requestPaced(outputs, route))
      }
      request(piecesOf(segmentsOf(local)))((receive _).tupled)
      while (pending.nonEmpty) {
        SparkSchedulerState.stopIfKilled(task)
        Option(pieces.poll(TileFetcher.SilenceMillis, TimeUnit.MILLISECONDS)).fold(giveUpOnLost()) {
          case (open, run, piece) =>
            receive(open, run, piece)
            taken(open.output.server).release()
        }
      }
    } finally {
      over = true
      pieces.close()
    }

    private def segmentsOf(outputs: Seq[Pending]): Seq[(Long, Pending)] =
      outputs.flatMap(open => open.output.segments.map(_ -> open))

    private def piecesOf(segments: Seq[(Long, Pending)]): Seq[Piece] = for {
      run <- buffer.manifest.runs.asScala.toSeq
      (segment, open) <- segments if open.runs.contains(run)
    } yield new Piece(open, segment, run)

    /** One output alone may be larger than memory, so its segments are asked for a few at a time. */
    private def requestPaced(outputs: Seq[Pending], route: Option[TileRoute]): Unit = {
      val segments = segmentsOf(outputs)
      val segmentBytes = 1 + outputs.map(_.output.bytes).sum * shareOfBytes / segments.size
      val arrivals = taken(outputs.head.output.server)
      for (some <- segments.grouped(math.max(1, (bufferBytes / segmentBytes).toInt)) if !over) {
        val asked = piecesOf(some)
        request(route.fold(asked)(requestRelayed(_, asked)))(pieces.put)
        while (!over && !arrivals.tryAcquire(asked.size, TileFetcher.PollMillis, TimeUnit.MILLISECONDS)) {}
      }
    }

    /** Gives the pieces that did not come this way. */
    @tailrec private def requestRelayed(route: TileRoute, asked: Seq[Piece]): Seq[Piece] =
      if (asked.isEmpty || over) Nil
      else {
        val came = runtime.tileRelay.fetch(
          route,
          round,
          asked.map(piece => TilePiece(piece.segment, piece.run.from, piece.run.to)))
        for ((piece, bytes) <- asked.zip(came)) pieces.put((piece.open, piece.run, Success(bytes)))
        if (came.isEmpty && !over) asked else requestRelayed(route, asked.drop(came.size))
      }

    /** The pieces are all one mapper's. */
    private def request(asked: Seq[Piece])(deliver: ((Pending, TileRange, Try[Array[Byte]])) => Unit): Unit = {
      val byRun = asked.groupBy(_.run)
      for (run <- buffer.manifest.runs.asScala; ofRun <- byRun.get(run)) {
        val (server, owner) = (ofRun.head.open.output.server, ofRun.map(piece => piece.segment -> piece.open).toMap)
        if (server != round.server) round.overheadBytes.add(ShuffleFiles.envelopeBytes(owner.size))
        runtime.files.read(server, round.id, owner.keys.toSeq, run.from, run.to) { (segment, bytes) =>
          deliver((owner(segment), run, bytes))
        }
      }
    }

    private def receive(open: Pending, run: TileRange, piece: Try[Array[Byte]]): Unit =
      if (pending.contains(open.output.id)) {
        SparkSchedulerState.stopIfKilled(task)
        piece match {
          case Failure(cause) => discard(open, Some(cause))
          case Success(bytes) =>
            open.runs(run).bytes += bytes.length
            try {
              open.runs(run).blocks.addAll(buffer.receive(bytes))
              open.runs(run).pieces -= 1
              open.pieces -= 1
              if (open.pieces == 0) commit(open)
            } catch { case damage: CorruptBlockException => discard(open, Some(damage)) }
        }
      }

    private def commit(open: Pending): Unit = TileFetcher.this.synchronized {
      pending -= open.output.id
      open.runs.values.foreach(run => buffer.add(run.blocks))
      open.output.splits.foreach(arrived.set(_))
    }

    /** A frozen mapper sends no error, so the driver is asked whether it is still worth waiting for. */
    private def giveUpOnLost(): Unit = {
      round.locate(task.taskAttemptId(), Map.empty, new BitSet)
      val current = round.outputs.map(_.id).toSet
      pending.values.filterNot(open => current(open.output.id)).toSeq.foreach(discard(_, None))
    }

    /** A split that is mapped again has the same rows in each tile, so the runs that are whole need not come again. */
    private def discard(open: Pending, cause: Option[Throwable]): Unit = {
      pending -= open.output.id
      val (whole, broken) = open.runs.partition(_._2.pieces == 0)
      TileFetcher.this.synchronized {
        whole.values.foreach(run => buffer.add(run.blocks))
        if (whole.nonEmpty) open.output.splits.foreach(keptRuns(_) ++= whole.keys)
      }
      cause.foreach(why => round.locate(task.taskAttemptId(), Map(open.output.id -> why.toString), new BitSet))
      val bytes = broken.values.map(_.bytes).sum
      if (bytes > 0) {
        // Rows differ in width, so only those of a damaged piece, whose headers cannot be trusted, are told by their bytes.
        val headers = broken.values.toSeq.flatMap(_.blocks.asScala).map(_.header)
        val damagedBytes = bytes - headers.map(_.length.toLong).sum
        val rows = headers.map(_.rows.toLong).sum +
          math.ceil(damagedBytes.toDouble * buffer.manifest.rows / buffer.manifest.bytes).toLong
        runtime.ask[Any](round.id, DriverRequest.Refetch(round.server.executor, rows, bytes))
      }
    }
  }
}

private[grid] object TileFetcher {
  private val BatchOutputs = 128
  private val DirectBytes = 4L << 20
  private val PollMillis = 50L
  private val SilenceMillis = 400L
}
