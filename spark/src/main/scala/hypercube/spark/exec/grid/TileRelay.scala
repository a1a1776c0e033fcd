package hypercube.spark.exec.grid

import java.util.concurrent.{CompletableFuture, ConcurrentHashMap}

import hypercube.core.exchange.{ByteReader, ByteWriter, MemoryQueue}
import hypercube.spark.runtime.{ExecutorRuntime, PeerAnswer, PeerRequest}
import org.apache.spark.sql.hypercube.{PeerAddress, ShuffleServer}

/** A run of tiles in one segment of a map output. */
private[spark] final case class TilePiece(segment: Long, fromTile: Int, toTile: Int)

private[grid] final case class TileRoute(relay: PeerAddress, mapper: PeerAddress)

/**
 * Fetches tiles over the grid of a large cluster, so that an executor has connections to its row and its column alone.
 * A relay passes bytes on and keeps none. It is never needed: whatever does not come through it is fetched directly.
 */
private[spark] final class TileRelay(runtime: ExecutorRuntime) {

  /** By mapper, so that a frozen one holds up no request to another. */
  private val inFlight = new ConcurrentHashMap[PeerAddress, MemoryQueue]

  /** By executor, for those that are in neither the row nor the column of this one. */
  def routes(mappers: Set[ShuffleServer]): Map[String, TileRoute] = {
    val isRelayed = runtime.peers.grid(mappers.size).isRelayed
    val members = if (isRelayed) runtime.peers.members() else Vector.empty
    val (grid, self) = (runtime.peers.grid(members.size), members.indexWhere(runtime.peers.isHere))
    members.indices
      .filter(mapper => self >= 0 && grid.nextHop(self, mapper) != mapper)
      .map(mapper => members(mapper).executor -> TileRoute(members(grid.nextHop(self, mapper)), members(mapper)))
      .toMap
  }

  /** Waits for the first few of the pieces, and gives none if the relay or the mapper has failed. */
  def fetch(route: TileRoute, round: ExecutorJoinState, pieces: Seq[TilePiece]): Seq[Array[Byte]] =
    request(route, round.id, pieces, round.overheadBytes.add).get()

  /**
   * The same without waiting. The answer comes on a thread that may block.
   *
   * @param overhead is told what the wire carried beside the pieces' own bytes, which the ledger has once
   */
  private[grid] def request(
      route: TileRoute,
      shuffle: Int,
      pieces: Seq[TilePiece],
      overhead: Long => Unit): CompletableFuture[Seq[Array[Byte]]] = {
    def unpack(answer: PeerAnswer): Seq[Array[Byte]] = {
      overhead(2 * answer.networkBytes - answer.bytes.length)
      Seq.unfold(new ByteReader(answer.bytes))(in => Option.when(in.hasMore)(in.bytes(in.smallNumber()) -> in))
    }
    runtime.peers
      .ask(route.relay, PeerRequest.ReadTiles(route.mapper, shuffle, pieces.take(TileRelay.MostPieces).toArray))
      .handleAsync((answer, _) => Option(answer).toSeq.flatMap(unpack), runtime.waitingThreads)
  }

  /** As the mapper or as a relay. A failure would be held against this executor, so the answer is empty instead. */
  def serve(request: PeerRequest.ReadTiles): CompletableFuture[Array[Byte]] = {
    val answer =
      if (runtime.peers.isHere(request.mapper))
        CompletableFuture.completedFuture(request).thenApply[Array[Byte]](read(_))
      else forward(request)
    answer.exceptionally(_ => Array.emptyByteArray)
  }

  private def forward(request: PeerRequest.ReadTiles): CompletableFuture[Array[Byte]] = {
    val queue = inFlight.computeIfAbsent(request.mapper, _ => new MemoryQueue(2 * TileRelay.AnswerBytes))
    val loan = queue.borrow(TileRelay.AnswerBytes)
    loan.granted
      .thenComposeAsync[PeerAnswer](_ => runtime.peers.ask(request.mapper, request), runtime.waitingThreads)
      .whenComplete((_, _) => loan.close())
      .thenApply(_.bytes)
  }

  private def read(request: PeerRequest.ReadTiles): Array[Byte] = {
    val out = new ByteWriter
    request.pieces.iterator
      .takeWhile(_ => out.length < TileRelay.AnswerBytes)
      .map(piece =>
        runtime.files
          .readLocal(request.round, piece.segment, piece.fromTile, piece.toTile, TileRelay.LargestPieceBytes))
      .takeWhile(_.isDefined)
      .flatten
      .foreach(bytes => out.number(bytes.length.toLong).append(bytes))
    out.toArray
  }
}

private[spark] object TileRelay {

  /** An answer ends with the piece that takes it past this. */
  private val AnswerBytes = 1L << 20

  /** A larger piece would take too much of a relay's heap, and is worth a connection of its own. */
  private val LargestPieceBytes = 4L << 20

  private val MostPieces = 256
}
