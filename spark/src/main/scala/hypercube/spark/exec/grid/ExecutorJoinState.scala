package hypercube.spark.exec.grid

import java.lang.ref.SoftReference
import java.nio.file.Path
import java.util.{BitSet, Collections, WeakHashMap}
import java.util.concurrent.{CancellationException, ConcurrentHashMap}
import java.util.concurrent.atomic.LongAdder

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Try

import hypercube.core.schedule.{SchedulerReply, TaskAttempt}
import hypercube.core.shuffle.FetchManifest
import hypercube.spark.exec.cell.CellInputStore
import hypercube.spark.runtime.{Assignment, DriverRequest, ExecutorRuntime, MapOutput, MapOutputLocations, RemapCommand}
import org.apache.spark.sql.hypercube.ShuffleServer

/**
 * One executor's state for one join: its map outputs, the fetch groups that it holds, and where the other outputs are.
 */
final class ExecutorJoinState private[spark] (val id: Int, runtime: ExecutorRuntime) {
  private final class HeldGroup(val fetcher: TileFetcher) {
    var users = 0
    var keep = false
    var isDoubted = false
  }

  private val memos = new ConcurrentHashMap[Int, java.util.Map[AnyRef, SoftReference[FilteredChunk]]]().asScala
  private val segments = new ConcurrentHashMap[Long, Unit]().asScala
  private val heldGroups = mutable.Map.empty[Int, HeldGroup]
  @volatile private var version: Int = -1
  @volatile private var located: Array[MapOutput] = Array.empty
  @volatile private var routes: Option[Map[String, TileRoute]] = None
  @volatile private var dropped = false

  private[exec] val cellInputs = new CellInputStore(() => scratchFile())

  /** As in [[DriverRequest.NextSlices]], which takes it to the driver. */
  private[spark] val overheadBytes = new LongAdder

  /** By mapper. It must not be called before the outputs have been located. */
  private[grid] def tileRoutes: Map[String, TileRoute] = {
    if (routes.isEmpty) routes = Some(runtime.tileRelay.routes(outputs.map(_.server).toSet))
    routes.get
  }

  private[spark] def buffers: ShuffleBuffers = runtime.buffers

  private[spark] def scratchFile(): Path = runtime.storage.scratchFile()

  private[spark] def server: ShuffleServer = runtime.files.here

  private[grid] def narrowed(source: Int): java.util.Map[AnyRef, SoftReference[FilteredChunk]] =
    memos.getOrElseUpdate(source, Collections.synchronizedMap(new WeakHashMap))

  private[spark] def isDropped: Boolean = dropped

  private[grid] def stopIfDropped(): Unit = if (dropped) throw new CancellationException("The query has ended")

  private[grid] def writeSegment(tileBytes: Array[Long], blocks: Iterable[Array[Byte]]): Long = {
    val segment = runtime.serials.incrementAndGet()
    runtime.files.write(id, segment, tileBytes, blocks)
    segments(segment) = ()
    if (dropped) drop()
    segment
  }

  private[spark] def outputs: Array[MapOutput] = located

  /** Brings the outputs up to date, and perhaps takes on one of the wanted splits. */
  private[spark] def locate(task: Long, lost: Map[String, String], wanted: BitSet): Option[RemapCommand] = {
    val answer = runtime.ask[MapOutputLocations](id, DriverRequest.Locate(task, version, lost, wanted))
    memos.synchronized {
      if (answer.version > version) {
        located = answer.outputs.get
        version = answer.version
      }
    }
    answer.remap
  }

  /**
   * Asks for up to `most` slices, leaves the fetch group of the last, and enters that of the next. It is all one step, so
   * that the driver always knows what is held here, and its count of shuffled rows is exact.
   *
   * @param keepsAll whether every group stays for further readers, also where the scheduler has no more use for it
   */
  private[grid] def claim(
      attempt: TaskAttempt,
      last: Option[Int],
      most: Int,
      fetchMillis: Long,
      mayMove: Boolean,
      keepsAll: Boolean)(open: FetchManifest => TileFetcher): (Assignment, Option[TileFetcher]) =
    synchronized {
      val answer =
        runtime
          .ask[Assignment](
            id,
            DriverRequest.NextSlices(
              attempt,
              heldGroups.keys.toArray,
              most,
              fetchMillis,
              overheadBytes.sumThenReset(),
              mayMove))
      val next = PartialFunction.condOpt(answer.reply) { case work: SchedulerReply.Work =>
        val held = heldGroups.getOrElseUpdate(work.group, new HeldGroup(open(work.manifest)))
        held.users += 1
        held.keep = work.keep || keepsAll
        held.fetcher
      }
      last.foreach(leave)
      (answer, next)
    }

  /**
   * Leaves a fetch group after a failure. Its tiles stay, so that the failed attempt's slices can be redone without
   * fetching it again. A task that was killed does not stop to move it to disk, since its query has most likely ended.
   *
   * If the disk has lost some of the group's tiles, every group that is held here is given up, as if the executor had
   * been lost. Finding the damaged ones one at a time would use up the task's attempts.
   */
  private[spark] def abandon(group: Int, wasKilled: Boolean): Unit = synchronized {
    val held = heldGroups(group)
    held.keep = true
    held.users -= 1
    if (!held.isDoubted && held.fetcher.buffer.isDamaged) {
      heldGroups.values.foreach(_.isDoubted = true)
      heldGroups.keys.toSeq.foreach(releaseIfUnused)
    } else if (wasKilled && held.users == 0 && isWanted(held)) held.fetcher.buffer.rest()
    else releaseIfUnused(group)
  }

  private[grid] def leave(group: Int): Unit = synchronized {
    heldGroups(group).users -= 1
    releaseIfUnused(group)
  }

  private[spark] def drop(): Unit = {
    dropped = true
    cellInputs.close()
    segments.keys.foreach(segment => segments.remove(segment).foreach(_ => runtime.files.remove(id, segment)))
    synchronized(heldGroups.keys.toSeq.foreach(releaseIfUnused))
  }

  private def isWanted(held: HeldGroup): Boolean = held.keep && !dropped && !held.isDoubted && !held.fetcher.isCorrupt

  private def releaseIfUnused(group: Int): Unit = {
    val held = heldGroups(group)
    if (held.users == 0 && isWanted(held)) Try(held.fetcher.buffer.shelve())
    else if (held.users == 0) heldGroups.remove(group).foreach(_.fetcher.buffer.close())
  }
}
