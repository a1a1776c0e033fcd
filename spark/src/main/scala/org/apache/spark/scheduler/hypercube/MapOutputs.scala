package org.apache.spark.scheduler.hypercube

import scala.concurrent.duration.Duration

import org.apache.spark.{
  MapOutputStatistics,
  MapOutputTrackerMaster,
  Partition,
  ShuffleDependency,
  ShuffleStatus,
  TaskContext
}
import org.apache.spark.internal.config.SHUFFLE_USE_OLD_FETCH_PROTOCOL
import org.apache.spark.rdd.DeterministicLevel
import org.apache.spark.scheduler.MapStatus
import org.apache.spark.sql.execution.{CoalescedMapperPartitionSpec, PartialMapperPartitionSpec}
import org.apache.spark.sql.hypercube.SparkSchedulerState
import org.apache.spark.util.{ThreadUtils, Utils}

/**
 * Gathers the outputs of a map stage that runs as a job with results, and hands them to Spark once it has all. From then on
 * the shuffle is like any other: Spark finds its stage finished, and makes a lost output again.
 */
private[hypercube] final class MapOutputs(shuffle: ShuffleDependency[_, _, _]) {
  private val statuses: Array[MapStatus] = new Array(shuffle.rdd.getNumPartitions)
  private var missing: Int = statuses.length

  /** Each partition must be added once. The last one gives the statistics. */
  def add(partition: Int, status: MapStatus): Option[MapOutputStatistics] = {
    val isLast = synchronized {
      statuses(partition) = status
      missing -= 1
      missing == 0
    }
    Option.when(isLast) {
      register()
      statistics
    }
  }

  /** Spark drops an executor's outputs when it loses the executor, which may have been before they were registered. */
  private def register(): Unit = {
    val (tracker, id) = (MapOutputs.trackerOf(shuffle), shuffle.shuffleId)
    val outputs = new ShuffleStatus(statuses.length)
    statuses.indices.foreach(index => outputs.addMapOutput(index, statuses(index)))
    // Another job may have begun the same shuffle meanwhile, and then its outputs count.
    if (tracker.shuffleStatuses.putIfAbsent(id, outputs).isEmpty) {
      val alive = new SparkSchedulerState(shuffle.rdd.context).executors
      for ((status, index) <- statuses.zipWithIndex if !alive(status.location.executorId))
        tracker.unregisterMapOutput(id, index, status.location)
    }
  }

  /** Not the tracker's, which leave out lost outputs. Adaptive execution never reads a partition that seems empty. */
  private def statistics: MapOutputStatistics = {
    val bytes = new Array[Long](shuffle.partitioner.numPartitions)
    for (status <- statuses; partition <- bytes.indices) bytes(partition) += status.getSizeForBlock(partition)
    new MapOutputStatistics(shuffle.shuffleId, bytes)
  }
}

object MapOutputs {

  /** Does what one of Spark's map tasks does with its rows, and gives the `MapStatus`. */
  private[hypercube] final class Writer(shuffle: ShuffleDependency[_, _, _])
      extends ((TaskContext, Iterator[_]) => Any)
      with Serializable {
    override def apply(task: TaskContext, rows: Iterator[_]): Any =
      shuffle.shuffleWriterProcessor.write(rows, shuffle, task.taskAttemptId(), task.partitionId(), task)
  }

  /** Whether nothing has been written yet, and an output needs no stage of Spark's to name it or to merge it. */
  def canBeGathered(shuffle: ShuffleDependency[_, _, _]): Boolean = {
    val conf = shuffle.rdd.context.conf
    !trackerOf(shuffle).containsShuffle(shuffle.shuffleId) && !conf.get(SHUFFLE_USE_OLD_FETCH_PROTOCOL) &&
    !Utils.isPushBasedShuffleEnabled(conf, isDriver = true)
  }

  /** Whether an output that is made again may have other rows. Spark must then know every reader, to run them all again. */
  def mayChange(shuffle: ShuffleDependency[_, _, _]): Boolean =
    shuffle.checksumMismatchFullRetryEnabled || shuffle.rdd.outputDeterministicLevel == DeterministicLevel.INDETERMINATE

  /** Runs the map stage as a job of its own, and throws what that fails with. */
  def write(shuffle: ShuffleDependency[_, _, _]): Unit = {
    val stage = shuffle.rdd.context.submitMapStage(shuffle)
    ThreadUtils.awaitReady(stage, Duration.Inf)
    stage.value.foreach(_.get)
  }

  def areComplete(shuffle: ShuffleDependency[_, _, _]): Boolean =
    trackerOf(shuffle).shuffleStatuses
      .get(shuffle.shuffleId)
      .exists(_.numAvailableMapOutputs == shuffle.rdd.getNumPartitions)

  /** Adaptive execution may have a partition read whole outputs where they lie. This gives their executor. */
  def holderOf(shuffle: ShuffleDependency[_, _, _], reader: Partition): Option[String] = for {
    fields <- Some(reader).collect { case sparks: Product => sparks.productIterator }
    mapper <- fields.collectFirst {
      case one: PartialMapperPartitionSpec => one.mapIndex
      case several: CoalescedMapperPartitionSpec => several.startMapIndex
    }
    outputs <- trackerOf(shuffle).shuffleStatuses.get(shuffle.shuffleId)
    status <- outputs.withMapStatuses(all => Option(all(mapper)))
  } yield status.location.executorId

  private def trackerOf(shuffle: ShuffleDependency[_, _, _]): MapOutputTrackerMaster =
    shuffle.rdd.context.env.mapOutputTracker.asInstanceOf[MapOutputTrackerMaster]
}
