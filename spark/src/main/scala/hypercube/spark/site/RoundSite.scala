package hypercube.spark.site

import java.lang.ref.SoftReference
import java.util.{BitSet, Collections, WeakHashMap}
import java.util.concurrent.{CancellationException, ConcurrentHashMap}

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Try

import hypercube.core.round.{Answer, Attempt}
import hypercube.core.shuffle.Manifest
import org.apache.spark.sql.hypercube.Server

/** What one executor has of one round: its map outputs, the lots that it holds, and where the other outputs are. */
final class RoundSite private[site] (val id: Int, site: Site) {
  private final class Held(val delivery: Delivery) {
    var users = 0
    var keep = false
  }

  private val memos = new ConcurrentHashMap[Int, java.util.Map[AnyRef, SoftReference[Narrowed]]]().asScala
  private val segments = new ConcurrentHashMap[Long, Unit]().asScala
  private val lots = mutable.Map.empty[Int, Held]
  @volatile private var located = Located(-1, Some(Array.empty), None)
  @volatile private var dropped = false

  private[site] def buffers: Buffers = site.buffers

  private[site] def server: Server = site.files.here

  private[site] def narrowed(source: Int): java.util.Map[AnyRef, SoftReference[Narrowed]] =
    memos.getOrElseUpdate(source, Collections.synchronizedMap(new WeakHashMap))

  private[site] def stopIfDropped(): Unit = if (dropped) throw new CancellationException("The query has ended")

  private[site] def writeSegment(tileBytes: Array[Long], blocks: Iterable[Array[Byte]]): Long = {
    val segment = site.serials.incrementAndGet()
    site.files.write(id, segment, tileBytes, blocks)
    segments(segment) = ()
    if (dropped) drop()
    segment
  }

  private[site] def outputs: Array[Output] = located.outputs.get

  /** Brings the outputs up to date, and perhaps takes on one of the wanted splits. */
  private[site] def locate(task: Long, lost: Map[String, String], wanted: BitSet): Option[Remap] = {
    val answer = site.ask[Located](id, Request.Locate(task, located.version, lost, wanted))
    memos.synchronized(if (answer.version > located.version) located = answer.copy(remap = None))
    answer.remap
  }

  /**
   * Asks for the next slice, leaves the lot of the last, and enters that of the next. All in one step, so that the
   * driver's idea of what is held here, and so the ledger, is never out of date.
   */
  private[site] def claim(attempt: Attempt, stage: Int, last: Option[Int], fetchMillis: Long)(
      open: Manifest => Delivery): (Answer, Option[Delivery]) =
    synchronized {
      val answer = site.ask[Answer](id, Request.Claim(attempt, stage, lots.keys.toArray, fetchMillis))
      val next = PartialFunction.condOpt(answer) { case work: Answer.Work =>
        val held = lots.getOrElseUpdate(work.lot, new Held(open(work.manifest)))
        held.users += 1
        held.keep = work.keep
        held.delivery
      }
      last.foreach(leave)
      (answer, next)
    }

  /**
   * The lot stays, so that the failed attempt's slices can be redone without fetching it again. A task that was killed
   * does not stop to move it to disk, since its query has most likely ended.
   */
  private[site] def abandon(lot: Int, wasKilled: Boolean): Unit = synchronized {
    val held = lots(lot)
    held.keep = true
    held.users -= 1
    if (wasKilled && held.users == 0 && isWanted(held)) held.delivery.holding.rest() else tidy(lot)
  }

  private[site] def leave(lot: Int): Unit = synchronized {
    lots(lot).users -= 1
    tidy(lot)
  }

  private[site] def drop(): Unit = {
    dropped = true
    segments.keys.foreach(segment => segments.remove(segment).foreach(_ => site.files.remove(id, segment)))
    synchronized(lots.keys.toSeq.foreach(tidy))
  }

  private def isWanted(held: Held): Boolean = held.keep && !dropped && !held.delivery.isSpoiled

  private def tidy(lot: Int): Unit = {
    val held = lots(lot)
    if (held.users == 0 && isWanted(held)) Try(held.delivery.holding.shelve())
    else if (held.users == 0) lots.remove(lot).foreach(_.delivery.holding.close())
  }
}
