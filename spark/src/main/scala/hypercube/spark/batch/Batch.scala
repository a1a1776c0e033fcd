package hypercube.spark.batch

import java.util.concurrent.locks.ReentrantLock

import hypercube.core.reduce.CoverSelector
import hypercube.spark.recognise.{KeyLookup, TableJoinGraph}

/** A join that a session has said it will run, with the lookups below and above it. */
private final case class ExpectedJoin(graph: TableJoinGraph, lookups: Seq[KeyLookup])

/** The joins that one session expects to run. The first of them to run has a layout and covering queries chosen for them all. */
private final class Batch {
  private val choosing = new ReentrantLock
  private var unplanned = Vector.empty[ExpectedJoin]
  private var planned = Vector.empty[ExpectedJoin]
  private var chosen: Either[String, ClusterLayout] = Left("the batch has no join")
  private var chosenCovers: Option[CoverSelector] = None

  def expect(join: ExpectedJoin): Unit = synchronized(unplanned :+= join)

  /** @param choose is given the joins that have been expected since it was last called */
  def layout(choose: Seq[ExpectedJoin] => Either[String, ClusterLayout]): Either[String, ClusterLayout] = exclusively {
    val joins = synchronized(unplanned)
    if (joins.nonEmpty) {
      chosen = choose(joins)
      chosenCovers = None
      planned = joins
      synchronized { unplanned = unplanned.drop(joins.size) }
    }
    chosen
  }

  /** None if the batch has gone on to another layout, whose tables are numbered differently. */
  def covers(layout: ClusterLayout)(choose: Seq[ExpectedJoin] => CoverSelector): Option[CoverSelector] = exclusively {
    Option.when(chosen.contains(layout)) {
      chosenCovers = chosenCovers.orElse(Some(choose(planned)))
      planned = Vector.empty
      chosenCovers.get
    }
  }

  private def exclusively[T](work: => T): T = {
    choosing.lockInterruptibly()
    try work
    finally choosing.unlock()
  }
}
