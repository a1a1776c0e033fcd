package hypercube.spark.runtime

import java.util.BitSet

import hypercube.core.layout.KeySelection
import hypercube.core.schedule.{SchedulerReply, TaskAttempt}
import hypercube.core.shuffle.Slice
import hypercube.spark.exec.grid.MapPassResult
import hypercube.spark.layout.{LayoutCommand, SurvivorSet}
import hypercube.spark.runtime.wide.{LaneAssignment, LaneCount, WideJobSpec}
import org.apache.spark.{SparkEnv, TaskContext}
import org.apache.spark.storage.RDDBlockId
import org.apache.spark.sql.hypercube.{FreeSpace, ShuffleServer}

/** What a mapper wrote for some splits. Of each run of tiles, a cell takes all or nothing. */
final case class MapOutput(
    id: String,
    splits: Array[Int],
    server: ShuffleServer,
    segments: Array[Long],
    rows: Long,
    bytes: Long)

/** A running task of Spark's. */
final case class TaskPlace(executor: String, id: Long)

object TaskPlace {
  def of(task: TaskContext): TaskPlace = TaskPlace(SparkEnv.get.executorId, task.taskAttemptId())
}

/** What an executor asks of the driver. */
sealed trait DriverRequest extends Serializable

object DriverRequest {

  /** Asks that Spark compute this result of a wide job. */
  final case class LaneFailed(result: Int, fetchedRows: Long) extends DriverRequest

  /**
   * Asks the join's scheduler for up to `most` slices, and is answered by an [[Assignment]]. `fetchMillis` is how long
   * the attempt's last slices waited for their tiles. `overheadBytes` is what the executor's fetches have lately put on
   * the wire beside the tiles themselves: requests, envelopes and second hops. `mayMove` lets the driver have the task
   * started again where its partition's cells are kept.
   */
  final case class NextSlices(
      attempt: TaskAttempt,
      held: Array[Int],
      most: Int,
      fetchMillis: Long,
      overheadBytes: Long,
      mayMove: Boolean)
      extends DriverRequest

  /** Answered with the `PeerAddress` of every executor, in the order of the relay grid, or with None if that list has this hash. */
  final case class ListPeers(knownHash: Int) extends DriverRequest

  /** Asks for a fresh copy of the [[JoinTaskDescriptor]]. */
  case object Descriptor extends DriverRequest

  final case class Failed(attempt: TaskAttempt, cause: Option[Array[Byte]]) extends DriverRequest
  final case class StoppedEarly(attempt: TaskAttempt) extends DriverRequest

  /** Answered with the serialised failure to throw, if the rows cannot be afforded. */
  final case class Refetch(executor: String, rows: Long, bytes: Long) extends DriverRequest

  /**
   * Answered with [[MapOutputLocations]].
   *
   * @param lost outputs that could not be read, and why
   * @param wanted splits that the task is willing to map again
   */
  final case class Locate(task: Long, version: Int, lost: Map[String, String], wanted: BitSet) extends DriverRequest

  /** Answered with a [[RemapCommand]] for a split that another task began to map again and did not finish, or with None. */
  final case class AdoptSplit(task: Long) extends DriverRequest
  final case class Remapped(mapped: MapPassResult) extends DriverRequest

  /** A member's exchange has failed. `cutOff` has the executor to do without, if one could not be reached. */
  final case class LayoutBroken(reason: String, cutOff: Seq[String]) extends DriverRequest

  /** Answered with a [[SurvivorLocation]], or with None while the survivors are being computed again. */
  final case class LocateSurvivors(atom: Int) extends DriverRequest
  final case class SurvivorsUnreadable(survivors: SurvivorSet, executor: String, reason: String) extends DriverRequest

  /** For a reader that cannot reach the shard's owner. Answered with the blocks that the owner would have sent. */
  final case class RelaySurvivors(survivors: SurvivorSet, shard: Int, executor: String) extends DriverRequest

  /** Asks leave to fetch so many rows that are best read where they lie. Answered with a failure if they cannot be afforded. */
  final case class ChargeShards(atom: Int, keys: KeySelection, shards: Seq[Int], rows: Long) extends DriverRequest

  /** A fetch of survivors has ended. `otherRows` is how many more came from other executors than the query was charged for. */
  final case class SurvivorsMoved(otherRows: Long, bytes: Long) extends DriverRequest

  /**
   * Asks leave to fetch survivors that one task gathers. A task and any task that redoes it are the same reader. Answered with
   * false if the task is to be started again on an executor that has kept the input.
   */
  final case class ChargeSurvivors(task: TaskPlace, input: Int, rows: Long, reader: Long) extends DriverRequest

  /** Comes before a task fetches anything for a single cell. Answered with whether it may run on its executor. */
  final case class PlaceCell(task: TaskPlace, reader: Long) extends DriverRequest
  final case class CellFetched(input: Int, bytes: Long, executor: String, isKept: Boolean) extends DriverRequest
  final case class CellFailed(executor: String, reader: Long, cause: Array[Byte], isInTheData: Boolean)
      extends DriverRequest

  /** Asks leave for an executor to hold a broadcast block's small inputs. Answered with whether it may. */
  final case class ChargeBroadcast(task: TaskPlace) extends DriverRequest

  /** Asks leave to send on the rows that a task has computed. Answered with a failure if they pass the query's limit. */
  final case class ChargeRows(partition: Int, rows: Long) extends DriverRequest

  /** @param rows that a task has written, for each partition of a shuffle, or else for the one that it stores */
  final case class AnnounceRows(executor: String, partition: Int, rows: Array[Long]) extends DriverRequest

  /** Asks leave to fetch a partition's announced rows. Answered with whether any will move, or with a failure if the query cannot afford them. */
  final case class ChargeFetch(executor: String, rdd: Int, partition: Int) extends DriverRequest

  /** Such a fetch has brought so many bytes from other executors. */
  final case class FetchedBytes(bytes: Long) extends DriverRequest

  /** Answered with another block that has the partition's rows, or with None if the task is to give its slot back until one has. */
  final case class FindStoredRows(task: Long, partition: Int, missed: RDDBlockId) extends DriverRequest

  /** Answered with whether a task that waits for survivors may keep its slot meanwhile. */
  final case class AwaitSurvivors(task: Long) extends DriverRequest

  /** Answered with the way to get a partition of a query's result. `missed` is a block of it that could not be read. */
  final case class ReadResult(task: TaskPlace, partition: Int, missed: Option[RDDBlockId]) extends DriverRequest
  final case class ResultStored(partition: Int, block: RDDBlockId, fetchedRows: Long) extends DriverRequest

  /** Tells what a partition of an input has given. Answered with whether its first reading gave the same. */
  final case class CompareReading(partition: Int, rows: Long, digest: Long) extends DriverRequest
}

/**
 * Where the map outputs are.
 *
 * @param written all of them, serialised, or None if the caller already has this version
 */
final case class MapOutputLocations(version: Int, written: Option[Array[Byte]], remap: Option[RemapCommand]) {
  def outputs: Option[Array[MapOutput]] = written.map(MessageSerializer.read[Array[MapOutput]])
}

/** A command to map a split again, with the serialised partition of the scan and [[ScanTaskDescriptor]]. */
final case class RemapCommand(split: Int, partition: Array[Byte], scanTask: Array[Byte])

/** What a task is to do next. If that is work, `more` has the slices that follow the first in the same fetch group. */
final case class Assignment(reply: SchedulerReply, more: Array[Slice])

/** An answer that tells the task to throw. */
final case class FailureReply(cause: Array[Byte])

/** What the driver asks of an executor. */
sealed trait ExecutorCommand extends Serializable

object ExecutorCommand {

  /** Comes with a part that differs from executor to executor, and so is sent by [[DriverRuntime.askEach]]. */
  sealed trait WithPart[P] extends ExecutorCommand {
    final def read(part: Array[Byte]): P = MessageSerializer.read[P](part)
  }

  /** Runs a serialised [[ScanTaskDescriptor]] over those of its splits that are in memory. Answered with [[PassResult]]. */
  final case class RunPass(round: Int, scanTask: Array[Byte]) extends WithPart[Array[Int]]

  /** Answered with [[hypercube.spark.runtime.wide.LaneResults]]. */
  final case class RunLanes(job: WideJobSpec) extends WithPart[Seq[LaneAssignment]]
  final case class StopLanes(job: Int) extends ExecutorCommand
  final case class Evict(cacheIds: Seq[Int]) extends ExecutorCommand

  /** Stops the passes that were requested before it, and deletes the round's files. */
  final case class Drop(round: Int) extends ExecutorCommand

  /** Deletes the files of one of Spark's own shuffles. */
  final case class RemoveShuffle(shuffle: Int) extends ExecutorCommand

  final case class PutBroadcast(id: Long, value: Any) extends ExecutorCommand
  final case class RemoveBlocks(rdds: Seq[Int], broadcasts: Seq[Long]) extends ExecutorCommand

  /** Answered with the names of the RDD's blocks that the executor has. */
  final case class ListBlocks(rdd: Int) extends ExecutorCommand

  final case class ForLayout(generation: Int, command: LayoutCommand) extends ExecutorCommand
  final case class ForMembers(generation: Int) extends WithPart[LayoutCommand]

  /** Answered with the executor's `PeerAddress`. */
  case object Listen extends ExecutorCommand

  /** Has the executor open a connection to each of the others, in the background. Only speed depends on it. */
  case object ConnectToPeers extends ExecutorCommand

  /** Answered with an [[ExecutorReading]]. */
  case object Measure extends ExecutorCommand

  /** The queries in the part, and no others, get only so many of the executor's `cores` while others want them. */
  final case class HoldToShares(cores: Int) extends WithPart[Map[String, Double]]
}

/** @param cpuNanos all that the executor's process has used until its clock showed `nanoTime` */
final case class ExecutorReading(
    freeSpace: FreeSpace,
    nanoTime: Long,
    cpuNanos: Long,
    lanesByQuery: Map[String, Int],
    lanesByJob: Map[Int, LaneCount])

/**
 * One executor's result of a pass over some splits.
 *
 * @param kept whether the executor has the splits in memory for the next pass
 */
final case class PassResult(executor: String, splits: Array[Int], kept: Boolean, result: Option[AnyRef])
