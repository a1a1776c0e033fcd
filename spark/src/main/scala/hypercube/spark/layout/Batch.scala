package hypercube.spark.layout

import java.util.concurrent.atomic.AtomicBoolean
import java.util.concurrent.locks.ReentrantLock

import scala.concurrent.duration._

import hypercube.core.reduce.CoverSelector
import hypercube.spark.logical.scans.ScanGraph

/**
 * The joins that one session expects to run. The first of them to run has a layout and covering queries chosen for them all.
 *
 * @param hasPriority whether it gets a layout whatever the batches without priority hold
 */
private[spark] final class Batch(val hasPriority: Boolean) {

  /** Runs while the layout is being designed, or a query waits for it to be built. */
  val layoutWait = new WaitTimer(() => System.nanoTime)

  private val choosing = new ReentrantLock
  private val isWarm = new AtomicBoolean
  private var unplanned = Vector.empty[ScanGraph]
  @volatile private var planned = Vector.empty[ScanGraph]
  @volatile private var chosen: Either[String, ClusterLayout] = Left("the batch has no join")

  /** Why its latest design gave no layout, if nothing fitted. */
  @volatile private[layout] var refusedRoom = Option.empty[String]

  private var chosenCovers: Option[CoverSelector] = None
  private var standsUntil = Deadline.now

  /** The number for which a trimmed layout was last chosen again at once. */
  private var executorsTried = 0

  /** While more joins are to come, those that have been expected since that was said. */
  private var heldBack = Option.empty[Vector[ScanGraph]]

  private var restIsDue, restIsAwaitedUntil = Option.empty[Deadline]

  /** Those that had been expected until then. */
  private var sample = Vector.empty[ScanGraph]

  /** Counts the times that the unplanned joins have been replaced by a whole batch's. */
  private var epoch = 0

  def expect(join: ScanGraph): Unit = synchronized {
    if (heldBack.isDefined) heldBack = heldBack.map(_ :+ join) else unplanned :+= join
  }

  /** As [[hypercube.spark.Hypercube.expectMore]]. */
  def expectMore(more: Boolean): Unit = synchronized {
    for (later <- heldBack if !more && later.nonEmpty) {
      unplanned = sample ++ later
      epoch += 1
    }
    if (more && heldBack.isEmpty) sample = unplanned
    heldBack = Option.when(more)(heldBack.getOrElse(Vector.empty))
    notifyAll()
  }

  /** As [[hypercube.spark.Hypercube.expectRestIn]]. */
  def expectRestIn(forecast: FiniteDuration): Unit = synchronized {
    restIsDue = Some(forecast.fromNow)
    if (!isRestNear) notifyAll()
  }

  /**
   * Waits for the joins that are still to come, for as long as they are forecast to be there soon. Returns whether they have
   * come meanwhile.
   *
   * @param soon counts from the first call, for all. What the layout has taken tells what a reduction costs
   */
  def awaitRest(soon: FiniteDuration = (layoutWait.seconds / 2).seconds.min(Batch.LongestWaitForRest)): Boolean =
    synchronized {
      heldBack.isDefined && {
        val limit = restIsAwaitedUntil.getOrElse(soon.fromNow)
        restIsAwaitedUntil = Some(limit)
        while (heldBack.isDefined && isRestNear && limit.hasTimeLeft()) wait(limit.timeLeft.toMillis.max(1))
        heldBack.isEmpty
      }
    }

  /** Those that the next choice of a layout will be for, as far as they are known. */
  def joinsSoFar: Seq[ScanGraph] = synchronized(unplanned)

  /** Those that the latest choice was for. */
  def plannedJoins: Seq[ScanGraph] = planned

  /** True for only the first caller. */
  def claimWarmUp(): Boolean = !isWarm.getAndSet(true)

  /** The layout that it chose last. */
  def latestLayout: Option[ClusterLayout] = chosen.toOption

  /** What its layout leaves out for want of room, and how much would keep that. */
  def shortfall: Option[String] =
    chosen.fold(_ => refusedRoom.map(reason => s"There is no layout: $reason."), _.definition.shortfall)

  def shards: Option[Int] = chosen.toOption.map(_.definition.spec.shards)

  /** While it chooses again, the layout that gives way to the next: that of its sample, or one that was trimmed. */
  def outgoingLayout: Option[ClusterLayout] =
    chosen.toOption.filter(own => synchronized(sample.nonEmpty) || own.couldGrow)

  /**
   * Chooses again when more joins have been expected, or a loss has left no room for its layout. After a while it also does
   * if it has no layout that can be built, or one that was trimmed for fewer executors, since the cluster may have grown or healed.
   *
   * @param choose is given the joins that were expected last
   */
  def layout(choose: Seq[ScanGraph] => Either[String, ClusterLayout]): Either[String, ClusterLayout] = exclusively {
    val (more, epochThen) = synchronized((unplanned, epoch))
    def isSettled = chosen.exists(own => own.isWorthAwaiting && !own.couldGrow)
    val regrownTo = chosen.toOption.filter(_.couldGrow).map(_.soundExecutors).filter(_ != executorsTried)
    if (more.nonEmpty || chosen.exists(_.lacksRoom) || regrownTo.nonEmpty || standsUntil.isOverdue() && !isSettled) {
      regrownTo.foreach(executorsTried = _)
      val joins = if (more.nonEmpty) more else planned
      chosen = layoutWait.during(choose(joins))
      chosenCovers = None
      planned = joins
      standsUntil = Batch.Patience.fromNow
      synchronized(if (epoch == epochThen) unplanned = unplanned.drop(more.size))
    }
    chosen
  }

  /** None if the batch has gone on to another layout, whose tables are numbered differently. */
  def covers(layout: ClusterLayout)(choose: Seq[ScanGraph] => CoverSelector): Option[CoverSelector] = exclusively {
    Option.when(chosen.contains(layout)) {
      chosenCovers = chosenCovers.orElse(Some(choose(planned)))
      chosenCovers.get
    }
  }

  private def isRestNear: Boolean = restIsDue.exists(due => restIsAwaitedUntil.forall(due <= _))

  private def exclusively[T](work: => T): T = {
    choosing.lockInterruptibly()
    try work
    finally choosing.unlock()
  }
}

private[spark] object Batch {
  private val Patience = 2.minutes
  private val LongestWaitForRest = 15.seconds
}
