package hypercube.spark.driver

import scala.collection.mutable
import scala.concurrent.duration._

import hypercube.core.report.JoinException
import hypercube.spark.scope.QueryScope
import org.apache.spark.sql.hypercube.FreeSpace

/**
 * Lets a round write its tiles only if they fit on the executors' disks, beside what other rounds have yet to write.
 *
 * The disks are measured, so whatever else fills them is accounted for: Spark's own shuffles, and other programs. All
 * amounts that pass in and out are bytes by executor. Executors that share a disk share its space.
 *
 * @param measure asks each executor for its free space. One that does not answer is assumed to have room
 */
private final class ScratchBudget(measure: () => Seq[FreeSpace]) {
  private type Bytes = Map[String, Long]

  private val reservations = mutable.Set.empty[Reservation]
  private val waiting = mutable.ArrayBuffer.empty[QueryScope]
  private var diskOf = Map.empty[String, String]

  /** By disk, what was free and unpromised at the last measurement, less all that has been granted since. */
  private var room = Map.empty[String, Long]
  private var measurementLapses = Deadline.now
  private var changes = 0L

  final class Reservation private[ScratchBudget] (val query: QueryScope, granted: Bytes) extends AutoCloseable {

    /** The most that it may have on the disks. A measurement may find any part of the tiles while they are mapped. */
    private[ScratchBudget] var written = granted
    private[ScratchBudget] var unwritten = granted

    /** The tiles are on the disks, where measurements will find them. The cells may yet need `spilled`. */
    def mapped(tiles: Bytes, spilled: Bytes): Unit = change {
      written = tiles
      unwritten = spilled
    }

    /** To be called once the files are deleted. */
    override def close(): Unit = change(reservations -= this)
  }

  /** None unless every disk has room now. */
  def tryReserve(query: QueryScope, needed: Bytes): Option[Reservation] = {
    def attempt = synchronized {
      Option.when(measurementLapses.hasTimeLeft() && shortOfRoom(needed, room).isEmpty)(grant(query, needed))
    }
    attempt.orElse {
      remeasure()
      attempt
    }
  }

  /** Waits for other queries to end if that would make room, and otherwise refuses the query. */
  def reserve(query: QueryScope, needed: Bytes): Reservation = {
    val deadline = ScratchBudget.LongestWait.fromNow
    Iterator
      .continually {
        val changesBefore = synchronized(changes)
        remeasure()
        synchronized(if (changes == changesBefore) grantOrWait(query, needed, deadline) else None)
      }
      .flatten
      .next()
  }

  /**
   * A query keeps its files until it ends, so nobody may count on those of a query that is waiting itself. A disk that
   * no waiting can help refuses no query while the others could take its part: its executor will leave, as a lost one.
   */
  private def grantOrWait(query: QueryScope, needed: Bytes, deadline: Deadline): Option[Reservation] = {
    waiting += query
    try {
      val passing = reservations.toSeq.filterNot(other => waiting.contains(other.query))
      val freed = byDisk(passing.flatMap(other => other.written.toSeq ++ other.unwritten))
      val roomLater = room.transform((disk, bytes) => bytes + freed(disk))
      val hopeless = shortOfRoom(needed, roomLater)
      def spare(disks: Map[String, Long]) = disks.values.map(_.max(0)).sum
      val total = byDisk(needed.toSeq).values.sum
      if (shortOfRoom(needed, room) == hopeless && total <= spare(room)) Some(grant(query, needed))
      else if (total > spare(roomLater) || deadline.isOverdue()) {
        throw new JoinException(
          JoinException.Code.DISK_FULL,
          f"The join needs $total%,d bytes of scratch space, and the workers' disks have ${spare(room)}%,d to spare. " +
            "Try later, free some space there, or narrow the query."
        )
      } else {
        wait(ScratchBudget.Fresh.toMillis)
        None
      }
    } finally waiting -= query
  }

  private def grant(query: QueryScope, needed: Bytes): Reservation = {
    val (reservation, taken) = (new Reservation(query, needed), byDisk(needed.toSeq))
    reservations += reservation
    room = room.transform((disk, bytes) => bytes - taken(disk))
    reservation
  }

  private def remeasure(): Unit = {
    val answers = measure()
    synchronized {
      diskOf = answers.map(free => free.executor -> free.disk).toMap
      val promised = byDisk(reservations.toSeq.flatMap(_.unwritten))
      room =
        answers.map(free => free.disk -> ((ScratchBudget.UsableShare * free.bytes).toLong - promised(free.disk))).toMap
      measurementLapses = ScratchBudget.Fresh.fromNow
    }
  }

  private def shortOfRoom(needed: Bytes, disks: Map[String, Long]): Set[String] =
    byDisk(needed.toSeq).filter { case (disk, bytes) => bytes > disks(disk).max(0) }.keySet

  private def byDisk(amounts: Seq[(String, Long)]): Map[String, Long] = amounts
    .flatMap { case (executor, bytes) => diskOf.get(executor).map(_ -> bytes) }
    .groupMapReduce(_._1)(_._2)(_ + _)
    .withDefaultValue(0L)

  private def change(update: => Unit): Unit = synchronized {
    update
    changes += 1
    notifyAll()
  }
}

private object ScratchBudget {
  private val Fresh = 2.seconds
  private val LongestWait = 10.minutes

  /** The rest is for the shuffles and spills of Spark's own operators, whose size nobody knows beforehand. */
  private val UsableShare = 0.9
}
