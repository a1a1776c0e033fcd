package hypercube.spark.runtime

import java.util.concurrent.{CompletableFuture, TimeUnit}

import scala.concurrent.duration._
import scala.util.Try

import org.apache.spark.sql.hypercube.PeerAddress

/**
 * An executor's copy of the driver's [[PeerDirectory]]. It may be out of date, which costs only time: every route that is
 * taken from it is named in full, and has a direct way to fall back on.
 */
private[runtime] final class PeerList(runtime: ExecutorRuntime) {
  @volatile private var members: Vector[PeerAddress] = Vector.empty
  private var renewal: CompletableFuture[Void] = CompletableFuture.completedFuture(null)
  private var begun: Deadline = Deadline.now - PeerList.LongestUse
  private var awaitedUntil: Deadline = Deadline.now

  /** Renews the list in the background. It waits a moment for that only if the list has long been unused. */
  def recent(): Vector[PeerAddress] = {
    val (latest, giveUp) = synchronized {
      if (renewal.isDone && (begun + PeerList.Lifetime).isOverdue()) {
        if ((begun + PeerList.LongestUse).isOverdue()) awaitedUntil = PeerList.Patience.fromNow
        begun = Deadline.now
        renewal = CompletableFuture.runAsync(() => renew(), runtime.waitingThreads)
      }
      (renewal, awaitedUntil)
    }
    if (giveUp.hasTimeLeft()) Try(latest.get(giveUp.timeLeft.toMillis, TimeUnit.MILLISECONDS))
    members
  }

  private def renew(): Unit = runtime
    .ask[Option[Vector[PeerAddress]]](PeerList.NoRound, DriverRequest.ListPeers(members.hashCode))
    .foreach(members = _)
}

private object PeerList {
  private val NoRound: Int = -1
  private val Lifetime: FiniteDuration = 2.seconds
  private val LongestUse: FiniteDuration = 6.seconds
  private val Patience: FiniteDuration = 6.seconds
}
