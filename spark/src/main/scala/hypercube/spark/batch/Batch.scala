package hypercube.spark.batch

import java.util.concurrent.locks.ReentrantLock

import scala.concurrent.duration._

import hypercube.core.reduce.CoverSelector
import hypercube.spark.recognise.scans.ScanGraph

/**
 * The joins that one session expects to run. The first of them to run has a layout and covering queries chosen for them all.
 *
 * @param hasPriority whether it gets a layout whatever the batches without priority hold
 */
private final class Batch(val hasPriority: Boolean) {
  private val choosing = new ReentrantLock
  private var unplanned = Vector.empty[ScanGraph]
  private var planned = Vector.empty[ScanGraph]
  private var chosen: Either[String, ClusterLayout] = Left("the batch has no join")
  private var chosenCovers: Option[CoverSelector] = None
  private var standsUntil = Deadline.now

  def expect(join: ScanGraph): Unit = synchronized(unplanned :+= join)

  /**
   * Chooses again when more joins have been expected. After a while it also does if it has no layout that can be built,
   * since the cluster may have grown or healed.
   *
   * @param choose is given the joins that were expected last
   */
  def layout(choose: Seq[ScanGraph] => Either[String, ClusterLayout]): Either[String, ClusterLayout] = exclusively {
    val more = synchronized(unplanned)
    if (more.nonEmpty || standsUntil.isOverdue() && !chosen.exists(_.isWorthAwaiting)) {
      val joins = if (more.nonEmpty) more else planned
      chosen = choose(joins)
      chosenCovers = None
      planned = joins
      standsUntil = Batch.Patience.fromNow
      synchronized { unplanned = unplanned.drop(more.size) }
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

  private def exclusively[T](work: => T): T = {
    choosing.lockInterruptibly()
    try work
    finally choosing.unlock()
  }
}

private object Batch {
  private val Patience = 2.minutes
}
