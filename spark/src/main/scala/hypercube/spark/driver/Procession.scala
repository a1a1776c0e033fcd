package hypercube.spark.driver

import scala.collection.mutable
import scala.concurrent.duration._

import org.apache.spark.sql.hypercube.SparkSchedulerState

/**
 * Lets a batch's long rounds through one behind another, those with the longest cells first, and only as many as keep
 * every slot busy.
 *
 * All at once they would take no longer. But all would end late, so a lost gateway would take all their work along, and
 * a lost worker would leave each of them waiting for its own map outputs to be made again.
 */
private final class Procession(scheduler: SparkSchedulerState) {
  private val waiting = mutable.ArrayBuffer.empty[Place]
  private val started = mutable.Set.empty[Place]
  private var busyAt = Deadline.now

  final class Place {
    private[Procession] var cellNanos = 0.0
    private[Procession] var partitionCount = () => 0
    private[Procession] var isMapping = false

    /** Returns when the round may map. A round that is quick does not wait. */
    def await(workNanos: Double, cells: Int): Unit =
      if (workNanos / scheduler.slots > Procession.Quick.toNanos) {
        val wanted = math.min(scheduler.slots.toLong, cells.toLong * scheduler.slots / scheduler.executors.size.max(1))
        Procession.this.synchronized {
          cellNanos = workNanos / cells
          waiting += this
        }
        while (!mayStart(this, wanted.toInt)) Thread.sleep(Procession.Poll.toMillis)
      }

    def mapped(openPartitions: () => Int): Unit = Procession.this.synchronized {
      partitionCount = openPartitions
      isMapping = false
    }

    def leave(): Unit = Procession.this.synchronized {
      waiting -= this
      started -= this
    }
  }

  /** A round may have partitions that it cannot fill, as while it waits for another. Idle slots show that. */
  private def mayStart(place: Place, partitionCount: Int): Boolean =
    synchronized(waiting.maxBy(_.cellNanos) eq place) && {
      val (slots, running) = (scheduler.slots, scheduler.runningTasks)
      val demand = synchronized(started.toSeq).map(_.partitionCount()).sum
      synchronized {
        if (running >= slots * Procession.Busy || started.exists(_.isMapping)) busyAt = Deadline.now
        val starts = demand <= slots || (busyAt + Procession.Idle).isOverdue()
        if (starts) {
          place.partitionCount = () => partitionCount
          place.isMapping = true
          waiting -= place
          started += place
        }
        starts
      }
    }
}

private object Procession {
  private val Quick = 100.millis
  private val Poll = 25.millis
  private val Idle = 500.millis
  private val Busy = 0.9
}
