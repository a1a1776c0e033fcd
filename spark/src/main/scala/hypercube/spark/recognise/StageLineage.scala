package hypercube.spark.recognise

import java.util.concurrent.{CompletableFuture, TimeUnit}

import scala.concurrent.duration._

import hypercube.core.tile.ColumnarRows
import hypercube.spark.scope.{QueryScope, ScratchLease}
import org.apache.spark.internal.Logging
import org.apache.spark.sql.hypercube.ReplicatedRdd

/**
 * Computes a repeatable stage again when both copies of some of its rows are lost.
 *
 * The tasks that wait for the stage's table keep their slots, and may leave none for this. So it is given up after five
 * times as long as the stage first took, and the query then fails as if the stage could not be repeated.
 *
 * @param compute works on any thread. It is forgotten when the query ends, since it refers to the query's plan
 */
private[spark] final class StageLineage(
    first: ReplicatedRdd[ColumnarRows],
    took: FiniteDuration,
    query: QueryScope,
    compute: () => ReplicatedRdd[ColumnarRows])
    extends Logging {
  @volatile private var recipe = Option(compute)
  private var latest = CompletableFuture.completedFuture(first)

  private val lease = new ScratchLease
  lease.onRelease { recipe = None }
  query.hold(lease)

  /** The rows as they were last stored, or computed anew if those are lost. */
  def rows(): CompletableFuture[ReplicatedRdd[ColumnarRows]] = synchronized {
    if (latest.isDone) latest = latest.thenCompose(restored)
    latest.copy()
  }

  /** Asking whether they are lost waits for the driver, so that is left to the new thread too. */
  private def restored(last: ReplicatedRdd[ColumnarRows]): CompletableFuture[ReplicatedRdd[ColumnarRows]] = {
    val result = new CompletableFuture[ReplicatedRdd[ColumnarRows]]
    val worker = new Thread(
      () =>
        try recipe.filter(_ => last.isLost).foreach(again => result.complete(again()))
        catch { case failure: Exception => log.warn(s"A lost stage could not be computed again: $failure") }
        finally result.complete(last): Unit,
      "hypercube-lost-stage"
    )
    worker.setDaemon(true)
    worker.start()
    val patience = (took * 5).max(StageLineage.LeastPatience)
    result.completeOnTimeout(last, patience.toMillis, TimeUnit.MILLISECONDS).whenComplete { (_, _) =>
      if (Thread.currentThread ne worker) worker.interrupt()
    }
  }
}

private object StageLineage {
  private val LeastPatience = 1.minute
}
