package org.apache.spark.scheduler.hypercube

import org.apache.spark.MapOutputTrackerMaster
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.ShuffleMapStage
import org.apache.spark.shuffle.checksum.RowBasedChecksum

/** A map stage with checksums, whose tasks Spark's scheduler is about to launch. Only that scheduler's thread may use it. */
final class StartingMapStage private (stage: ShuffleMapStage) {
  private val tracker: MapOutputTrackerMaster =
    stage.rdd.context.env.mapOutputTracker.asInstanceOf[MapOutputTrackerMaster]

  /**
   * Spark overlooks a changed map output in a stage's attempt 0. But each job has stages of its own, so that attempt may
   * well replace what an earlier job has written.
   */
  def noticeChangedOutputs(): Unit = if (!stage.isChecksumMismatched) stage.maxChecksumMismatchedId = -1

  /** Of the map outputs that it reads. They change only if the rows do. */
  def inputChecksums: Seq[Long] = for {
    parent <- stage.parents.collect { case map: ShuffleMapStage => map.shuffleDep }.sortBy(_.shuffleId)
    if parent.checksumMismatchFullRetryEnabled
    shuffle <- tracker.shuffleStatuses.get(parent.shuffleId).toSeq
    (current, lost) <- shuffle.withMapStatuses(_.zip(shuffle.mapStatusesDeleted))
    output <- Option(current).orElse(Option(lost))
  } yield output.checksumValue

  /** The checksums of the partitions that once had an output. */
  def lostOutputs: Map[Int, Long] = {
    val lost = tracker.shuffleStatuses(stage.shuffleDep.shuffleId).mapStatusesDeleted
    lost.indices.filter(lost(_) != null).map(partition => partition -> lost(partition).checksumValue).toMap
  }

  /** Whoever is serialized with the stage and holds these gets, in each task, the copy that the task's writer adds its rows to. */
  def runningChecksums: Array[RowBasedChecksum] = stage.shuffleDep.rowBasedChecksums

  def runsOnlyFor(jobId: Int): Boolean = stage.jobIds.forall(_ == jobId)

  /** Spark then runs the stage's other tasks too, after those that it is launching. */
  def forgetOutputs(): Unit = tracker.unregisterAllMapAndMergeOutput(stage.shuffleDep.shuffleId)
}

object StartingMapStage {

  /** The one that computes the RDD, if this thread is Spark's scheduler. */
  def of(rdd: RDD[_]): Option[StartingMapStage] =
    if (Thread.currentThread.getName != "dag-scheduler-event-loop") None
    else
      rdd.context.dagScheduler.runningStages.collectFirst {
        case stage: ShuffleMapStage if stage.rdd.getNarrowAncestors.contains(rdd) => new StartingMapStage(stage)
      }
}
