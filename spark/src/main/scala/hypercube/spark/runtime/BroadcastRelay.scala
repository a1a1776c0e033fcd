package hypercube.spark.runtime

import java.util.concurrent.TimeUnit

import scala.util.{Random, Try}

import org.apache.spark.broadcast.hypercube.BroadcastRoutes
import org.apache.spark.sql.hypercube.{BroadcastBlocks, PeerAddress}

/**
 * Fetches the pieces of Spark's broadcasts over the grid of a large cluster. Spark would ask the driver who has each, and
 * then connect to any of them. Here each piece has a root, which alone fetches it in Spark's way, and the others get it
 * down that root's tree. So does any executor whose relay fails or is slow.
 */
private[runtime] final class BroadcastRelay(peers: ExecutorPeers, blocks: BroadcastBlocks) {

  /** In any order, so that the executors do not all wait for the same root. */
  def bring(id: Long, pieces: Int): Unit = {
    val members = peers.members()
    val (grid, self) = (peers.grid(members.size), members.indexWhere(peers.isHere))
    if (self >= 0) for (piece <- Random.shuffle(Vector.range(0, pieces))) {
      val root = ((id + piece) % members.size).toInt
      val route = List(grid.nextHop(self, root), root).distinct.filter(_ != self).map(members)
      obtain(id, piece, route): Unit
    }
  }

  /** It blocks. A failure would be held against this executor, so the answer is empty instead. */
  def serve(request: PeerRequest.ReadBroadcast): Array[Byte] =
    obtain(request.id, request.piece, request.route).getOrElse(Array.emptyByteArray)

  private def obtain(id: Long, piece: Int, route: List[PeerAddress]): Option[Array[Byte]] =
    blocks.pieceOrElse(BroadcastRoutes.piece(id, piece)) {
      route.headOption.flatMap { next =>
        val answer = peers.ask(next, PeerRequest.ReadBroadcast(id, piece, route.tail))
        Try(answer.get(BroadcastRelay.HopMillis * route.size, TimeUnit.MILLISECONDS).bytes).toOption.filter(_.nonEmpty)
      }
    }
}

private[runtime] object BroadcastRelay {
  private val HopMillis: Long = 1500

  object Courier extends BroadcastRoutes.Courier {
    override def bring(id: Long, pieces: Int): Unit = ExecutorRuntime.here.broadcastRelay.bring(id, pieces)
  }
}
