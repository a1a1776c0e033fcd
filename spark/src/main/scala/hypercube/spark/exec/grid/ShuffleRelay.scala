package hypercube.spark.exec.grid

import java.io.IOException
import java.util.concurrent.{CompletableFuture, TimeUnit}

import hypercube.spark.runtime.ExecutorRuntime
import org.apache.spark.sql.hypercube.PeerAddress
import org.apache.spark.storage.ShuffleBlockBatchId
import org.apache.spark.storage.hypercube.ShuffleRoutes

/**
 * Fetches the blocks of Spark's shuffles as tiles are fetched, on a large cluster. One request brings a reader many blocks of
 * one executor, where Spark would send a request for each. Where the grid has no shortcuts it goes through a relay.
 * Whatever does not come this way is left to Spark, and an answer is whole or absent, so no block reaches a reader twice.
 */
private[spark] final class ShuffleRelay(runtime: ExecutorRuntime) extends ShuffleRoutes {
  private type Answer = CompletableFuture[Seq[Array[Byte]]]

  override protected def fetch(executor: String, blocks: Seq[ShuffleBlockBatchId]): Answer =
    routeTo(executor).fold[Answer](CompletableFuture.completedFuture(Nil)) { route =>
      val pieces = blocks.map(block => TilePiece(block.mapId, block.startReduceId, block.endReduceId))
      val answer = runtime.tileRelay.request(route, blocks.head.shuffleId, pieces, _ => ())
      watch(route, answer)
      answer
    }

  private def routeTo(executor: String): Option[TileRoute] = {
    val members = runtime.peers.members()
    val grid = runtime.peers.grid(members.size)
    val (self, mapper) = (members.indexWhere(runtime.peers.isHere), members.indexWhere(_.executor == executor))
    Option.when(grid.isRelayed && self >= 0 && mapper >= 0) {
      TileRoute(members(if (grid.hasShortcuts) mapper else grid.nextHop(self, mapper)), members(mapper))
    }
  }

  /** A frozen executor sends no error, so the wait ends as soon as the driver has dismissed it. */
  private def watch(route: TileRoute, answer: Answer): Unit =
    answer.copy().orTimeout(ShuffleRelay.WatchMillis, TimeUnit.MILLISECONDS).exceptionally { _ =>
      if (!answer.isDone) runtime.waitingThreads.execute(() => check(route, answer))
      Nil
    }: Unit

  private def check(route: TileRoute, answer: Answer): Unit = {
    val isAlive: Set[PeerAddress] = runtime.peers.members().toSet
    if (!isAlive(route.mapper))
      answer.completeExceptionally(new IOException(s"Executor ${route.mapper.executor} is lost")): Unit
    else if (!isAlive(route.relay)) answer.complete(Nil): Unit
    else watch(route, answer)
  }
}

private object ShuffleRelay {
  private val WatchMillis: Long = 1000
}
