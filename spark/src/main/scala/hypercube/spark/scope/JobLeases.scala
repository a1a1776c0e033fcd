package hypercube.spark.scope

import java.util.{Collections, Properties}
import java.util.concurrent.ConcurrentHashMap

import scala.collection.mutable
import scala.concurrent.Future
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._

import org.apache.commons.collections4.map.AbstractReferenceMap.ReferenceStrength.{HARD, WEAK}
import org.apache.commons.collections4.map.ReferenceMap
import org.apache.spark.SparkContext
import org.apache.spark.scheduler._
import org.apache.spark.sql.hypercube.SparkSchedulerState

/**
 * Holds leases for Spark's jobs and tasks, which may outlive their query or belong to none.
 *
 * A task takes the lease of what it reads before it reads, so nothing is freed under it. A job holds the leases of its
 * whole lineage, so that nothing is freed between its tasks and whatever a killed task still writes is freed after it.
 * A job is heard of a little late, which can cost time but not an answer. If the listener misses an end, a regular
 * sweep finds the tasks that have gone and the jobs whose query is over.
 */
private[spark] final class JobLeases private[scope] (context: SparkContext, scopeOf: Properties => Option[QueryScope])
    extends SparkListener {
  private final class Job(val scope: Option[QueryScope], val stages: Set[Int], val holdings: Seq[AutoCloseable])

  private val scheduler = new SparkSchedulerState(context)
  private val byRdd = weakLeases
  private val byTask = new ConcurrentHashMap[Long, List[AutoCloseable]]

  // These are guarded by this object's lock.
  private val byShuffle = weakLeases
  private val ownedShuffles = mutable.BitSet.empty
  private val running = mutable.Map.empty[Int, Job]
  private val draining = mutable.Map.empty[Int, Job]

  sweepRegularly()

  /** Holds a [[LeasedRdd]]'s lease until the task has ended. The task may read once the result is complete. */
  def claim(rdd: Int, task: Long): Future[Unit] = byRdd.get(rdd).fold(Future.unit) { lease =>
    byTask.merge(task, List(lease.acquire()), _ ::: _)
    if (!scheduler.isRunning(task)) endTask(task)
    lease.settled.asScala
  }

  override def onJobStart(job: SparkListenerJobStart): Unit = synchronized {
    val scope = Option(job.properties).flatMap(scopeOf)
    // The shuffles of a plan that may be run again are left to Spark, which keeps them for that.
    val owner = scope.filter(_.root.isSingleUse)
    val shuffles = job.stageInfos.flatMap(SparkSchedulerState.shuffleOf)
    if (owner.isDefined) ownedShuffles ++= shuffles
    val ofShuffles = shuffles.filter(ownedShuffles).map(id => byShuffle.getOrElseUpdate(id, leaseOfShuffle(id)))
    val ofRdds = job.stageInfos.flatMap(_.rddInfos).flatMap(rdd => byRdd.get(rdd.id))
    val holdings = (ofRdds ++ ofShuffles ++ scope.map(_.root.lease)).distinct.map(_.acquire())
    owner.foreach(query => ofShuffles.foreach(query.keep))
    if (holdings.nonEmpty) running(job.jobId) = new Job(scope, job.stageIds.toSet, holdings)
  }

  override def onJobEnd(job: SparkListenerJobEnd): Unit = synchronized(endJob(job.jobId))

  override def onTaskEnd(task: SparkListenerTaskEnd): Unit = synchronized {
    endTask(task.taskInfo.taskId)
    draining.filter { case (_, job) => job.stages(task.stageId) }.keys.foreach(endIfDrained)
  }

  private[scope] def register(rdd: Int, lease: ScratchLease): Unit = byRdd(rdd) = lease

  private def endTask(task: Long): Unit = Option(byTask.remove(task)).foreach(_.foreach(_.close()))

  private def endJob(job: Int): Unit = for (ended <- running.remove(job)) {
    draining(job) = ended
    endIfDrained(job)
  }

  private def sweepRegularly(): Unit = QueryScopes.after(JobLeases.SweepMillis) {
    synchronized {
      byTask.keySet.asScala.filterNot(scheduler.isRunning).foreach(endTask)
      draining.keys.toSeq.foreach(endIfDrained)
      running.filter { case (_, job) => job.scope.exists(_.cancellation.isDefined) }.keys.foreach(endJob)
    }
    if (!context.isStopped) sweepRegularly()
  }

  private def endIfDrained(job: Int): Unit =
    if (!scheduler.hasRunningTasks(job)) draining.remove(job).foreach(_.holdings.foreach(_.close()))

  private def leaseOfShuffle(id: Int): ScratchLease = {
    val lease = new ScratchLease
    lease.onRelease(if (!Lineage.cacheReadsShuffle(context, id)) scheduler.removeShuffle(id))
    lease
  }

  private def weakLeases = Collections.synchronizedMap(new ReferenceMap[Int, ScratchLease](HARD, WEAK)).asScala
}

private object JobLeases {
  private val SweepMillis = 1000L
}
