package hypercube.spark.executor

import java.lang.ref.SoftReference
import java.util.{BitSet, Collections, WeakHashMap}
import java.util.concurrent.{CancellationException, ConcurrentHashMap}

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Try

import hypercube.core.schedule.{SchedulerReply, TaskAttempt}
import hypercube.core.shuffle.FetchManifest
import org.apache.spark.sql.hypercube.ShuffleServer

/** What one executor has of one round: its map outputs, the lots that it holds, and where the other outputs are. */
final class ExecutorJoinState private[executor] (val id: Int, site: ExecutorRuntime) {
  private final class HeldGroup(val delivery: TileFetcher) {
    var users = 0
    var keep = false
  }

  private val memos = new ConcurrentHashMap[Int, java.util.Map[AnyRef, SoftReference[FilteredChunk]]]().asScala
  private val segments = new ConcurrentHashMap[Long, Unit]().asScala
  private val lots = mutable.Map.empty[Int, HeldGroup]
  @volatile private var located = MapOutputLocations(-1, Some(Array.empty), None)
  @volatile private var dropped = false

  private[executor] def buffers: ShuffleBuffers = site.buffers

  private[executor] def server: ShuffleServer = site.files.here

  private[executor] def narrowed(source: Int): java.util.Map[AnyRef, SoftReference[FilteredChunk]] =
    memos.getOrElseUpdate(source, Collections.synchronizedMap(new WeakHashMap))

  private[executor] def stopIfDropped(): Unit = if (dropped) throw new CancellationException("The query has ended")

  private[executor] def writeSegment(tileBytes: Array[Long], blocks: Iterable[Array[Byte]]): Long = {
    val segment = site.serials.incrementAndGet()
    site.files.write(id, segment, tileBytes, blocks)
    segments(segment) = ()
    if (dropped) drop()
    segment
  }

  private[executor] def outputs: Array[MapOutput] = located.outputs.get

  /** Brings the outputs up to date, and perhaps takes on one of the wanted splits. */
  private[executor] def locate(task: Long, lost: Map[String, String], wanted: BitSet): Option[RemapCommand] = {
    val answer = site.ask[MapOutputLocations](id, DriverRequest.Locate(task, located.version, lost, wanted))
    memos.synchronized(if (answer.version > located.version) located = answer.copy(remap = None))
    answer.remap
  }

  /**
   * Asks for the next slice, leaves the lot of the last, and enters that of the next. All in one step, so that the
   * driver's idea of what is held here, and so the ledger, is never out of date.
   */
  private[executor] def claim(attempt: TaskAttempt, stage: Int, last: Option[Int], fetchMillis: Long)(
      open: FetchManifest => TileFetcher): (SchedulerReply, Option[TileFetcher]) =
    synchronized {
      val answer = site.ask[SchedulerReply](id, DriverRequest.NextSlice(attempt, stage, lots.keys.toArray, fetchMillis))
      val next = PartialFunction.condOpt(answer) { case work: SchedulerReply.Work =>
        val held = lots.getOrElseUpdate(work.lot, new HeldGroup(open(work.manifest)))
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
  private[executor] def abandon(lot: Int, wasKilled: Boolean): Unit = synchronized {
    val held = lots(lot)
    held.keep = true
    held.users -= 1
    if (wasKilled && held.users == 0 && isWanted(held)) held.delivery.holding.rest() else tidy(lot)
  }

  private[executor] def leave(lot: Int): Unit = synchronized {
    lots(lot).users -= 1
    tidy(lot)
  }

  private[executor] def drop(): Unit = {
    dropped = true
    segments.keys.foreach(segment => segments.remove(segment).foreach(_ => site.files.remove(id, segment)))
    synchronized(lots.keys.toSeq.foreach(tidy))
  }

  private def isWanted(held: HeldGroup): Boolean = held.keep && !dropped && !held.delivery.isSpoiled

  private def tidy(lot: Int): Unit = {
    val held = lots(lot)
    if (held.users == 0 && isWanted(held)) Try(held.delivery.holding.shelve())
    else if (held.users == 0) lots.remove(lot).foreach(_.delivery.holding.close())
  }
}
