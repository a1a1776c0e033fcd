package hypercube.spark.batch

import java.util.concurrent.locks.ReentrantLock

import hypercube.spark.recognise.{KeyLookup, TableJoinGraph}

/** A join that a session has said it will run, with the lookups below and above it. */
private final case class ExpectedJoin(graph: TableJoinGraph, lookups: Seq[KeyLookup])

/** The joins that one session expects to run. The first of them to run has a layout chosen for them all. */
private final class Batch {
  private val choosing = new ReentrantLock
  private var unplanned = Vector.empty[ExpectedJoin]
  private var chosen: Either[String, ClusterLayout] = Left("the batch has no join")

  def expect(join: ExpectedJoin): Unit = synchronized(unplanned :+= join)

  /** @param choose is given the joins that have been expected since it was last called */
  def layout(choose: Seq[ExpectedJoin] => Either[String, ClusterLayout]): Either[String, ClusterLayout] = {
    choosing.lockInterruptibly()
    try {
      val joins = synchronized(unplanned)
      if (joins.nonEmpty) {
        chosen = choose(joins)
        synchronized { unplanned = unplanned.drop(joins.size) }
      }
      chosen
    } finally choosing.unlock()
  }
}
