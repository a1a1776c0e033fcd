package hypercube.spark.batch

import java.util.concurrent.locks.ReentrantLock

import scala.annotation.tailrec
import scala.concurrent.duration._
import scala.util.Try

import hypercube.core.reduce.CoverSelector
import hypercube.spark.recognise.scans.ScanGraph

/** The joins that one session expects to run. The first of them to run has a layout and covering queries chosen for them all. */
private final class Batch {
  import Batch.LayoutChoice

  private val choosing = new ReentrantLock
  private var unplanned = Vector.empty[ScanGraph]
  private var planned = Vector.empty[ScanGraph]
  private var chosen: LayoutChoice = Left("the batch has no join")
  private var chosenCovers: Option[CoverSelector] = None
  private var standsUntil = Deadline.now
  private var sampler = new TableSampler
  private var preparedJoins = 0
  private var isPreparing = false

  /**
   * @param prepare is run in the background for the joins so far, each time that they have doubled. It may fail, since
   *   whoever chooses the layout asks again whatever the sampler does not know
   */
  def expect(join: ScanGraph)(prepare: (Seq[ScanGraph], TableSampler) => Unit): Unit = {
    val begins = synchronized {
      unplanned :+= join
      val wasIdle = !isPreparing
      isPreparing ||= hasDoubled
      wasIdle && isPreparing
    }
    if (begins) ChildThreads.start(keepPreparing(prepare))
  }

  /**
   * Chooses again when more joins have been expected. After a while it also does if it has no layout that can be built,
   * since the cluster may have grown or healed.
   *
   * @param choose is given the joins that were expected last
   */
  def layout(choose: (Seq[ScanGraph], TableSampler) => LayoutChoice): LayoutChoice = exclusively {
    val (more, known) = synchronized((unplanned, sampler))
    if (more.nonEmpty || standsUntil.isOverdue() && !chosen.exists(_.isWorthAwaiting)) {
      val joins = if (more.nonEmpty) more else planned
      chosen = choose(joins, known)
      chosenCovers = None
      planned = joins
      standsUntil = Batch.Patience.fromNow
      synchronized {
        unplanned = unplanned.drop(more.size)
        sampler = new TableSampler
        preparedJoins = 0
      }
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

  private def hasDoubled: Boolean = unplanned.size >= Batch.FewestPreparedJoins.max(2 * preparedJoins)

  @tailrec private def keepPreparing(prepare: (Seq[ScanGraph], TableSampler) => Unit): Unit = {
    val due = synchronized {
      isPreparing = hasDoubled
      if (isPreparing) preparedJoins = unplanned.size
      Option.when(isPreparing)((unplanned, sampler))
    }
    if (due.isDefined) {
      Try(prepare.tupled(due.get))
      keepPreparing(prepare)
    }
  }

  private def exclusively[T](work: => T): T = {
    choosing.lockInterruptibly()
    try work
    finally choosing.unlock()
  }
}

private object Batch {

  /** A layout, or why there is none. */
  type LayoutChoice = Either[String, ClusterLayout]

  private val Patience = 2.minutes

  /** Fewer are checked so soon that there is no time to use. */
  private val FewestPreparedJoins = 4
}
