package hypercube.spark.driver

import java.util.BitSet

import scala.collection.mutable

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.core.schedule.slices.{JoinStageScheduler, TaskAttempt}
import hypercube.spark.executor._
import org.apache.spark.Partition

/**
 * Knows where one round's map outputs are. The splits of a lost output are mapped again by the attempts that need them.
 *
 * @param scanTask the map pass. Spark keeps its broadcast key filters only for as long as it is held here
 */
private final class MapOutputRegistry(
    membership: ExecutorMembership,
    joinScheduler: JoinStageScheduler,
    mapped: MapPassResult,
    partitions: Array[Partition],
    scanTask: ScanTaskDescriptor) {
  private var outputs = mapped.outputs.sortBy(_.server.executor).toArray
  private var version = 0
  private val lost = new BitSet

  /** The splits that are being mapped again, with the attempt that does it. */
  private val remapping = mutable.Map.empty[Int, TaskAttempt]
  private val remaps = mutable.Map.empty[Int, Int].withDefaultValue(0)

  def locate(request: DriverRequest.Locate): MapOutputLocations = synchronized {
    for (output <- lose(output => request.lost.contains(output.id))) {
      joinScheduler.note(
        s"A map output on executor ${output.server.executor} is unreadable: ${request.lost(output.id)}")
    }
    val remap = request.offer.flatMap((assignRemap _).tupled)
    MapOutputLocations(version, Option.when(version != request.version)(outputs), remap)
  }

  def remapped(again: MapPassResult): Unit = synchronized {
    val (split, digest) = again.digests.head
    if (digest != mapped.digests(split)) {
      throw new IllegalStateException(s"Split $split gave other rows when it was read again. Did an input change?")
    }
    if (lost.get(split)) {
      lost.clear(split)
      remapping -= split
      outputs ++= again.outputs
      version += 1
      if (again.outputs.exists(isOnLostExecutor)) forgetLostExecutors()
    }
  }

  def forgetLostExecutors(): Unit = synchronized {
    for ((executor, gone) <- lose(isOnLostExecutor).groupBy(_.server.executor)) {
      joinScheduler.note(
        s"Executor $executor is lost, and its ${gone.map(_.splits.length).sum} splits are mapped again")
    }
  }

  /** The executors have deleted their outputs. */
  def dropped(): Unit = synchronized {
    lose(_ => true)
    remaps.clear()
  }

  private def isOnLostExecutor(output: MapOutput): Boolean = !membership.executors(output.server.executor)

  private def assignRemap(attempt: TaskAttempt, wanted: BitSet): Option[RemapCommand] = {
    remapping.filterInPlace((_, other) => joinScheduler.isRunning(other))
    wanted.and(lost)
    wanted.stream.toArray.find(!remapping.contains(_)).filter(_ => joinScheduler.isRunning(attempt)).map { split =>
      remaps(split) += 1
      if (remaps(split) > MapOutputRegistry.MaxRemaps) {
        val reason = s"The output of split $split was lost ${remaps(split)} times. Run the query again."
        throw new CodedException(ErrorCode.WORKERS_LOST, reason)
      }
      remapping(split) = attempt
      RemapCommand(split, MessageSerializer.write(partitions(split)), MessageSerializer.write(scanTask))
    }
  }

  /** An output without rows cannot be lost. */
  private def lose(isLost: MapOutput => Boolean): Seq[MapOutput] = {
    val (gone, left) = outputs.partition(output => output.segments.nonEmpty && isLost(output))
    if (gone.nonEmpty) {
      gone.flatMap(_.splits).foreach(lost.set(_))
      outputs = left
      version += 1
    }
    gone.toSeq
  }
}

private object MapOutputRegistry {
  private val MaxRemaps = 16
}
