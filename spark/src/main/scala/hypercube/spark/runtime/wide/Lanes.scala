package hypercube.spark.runtime.wide

import java.util.concurrent.{ExecutorService, Executors, ThreadFactory}

import scala.collection.mutable
import scala.concurrent.{Future, Promise}
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.Try

import hypercube.core.schedule.LaneScheduler
import hypercube.spark.runtime.{DriverRequest, MessageSerializer}
import org.apache.spark.internal.Logging
import org.apache.spark.scheduler.hypercube.QueryPool
import org.apache.spark.sql.hypercube.{HeldTasks, LaneTask}

/**
 * Computes an executor's partitions of wide jobs. A lane is a thread that computes one, in the place of a task.
 *
 * Lanes have threads of their own, since they wait for the reduction's threads when a layout is lost.
 *
 * @param reportFailure tells the driver, by the number of the job, and may block
 */
private[spark] final class Lanes(cores: Int, reportFailure: (Int, DriverRequest.LaneFailed) => Unit) extends Logging {
  private val threads: ExecutorService = Executors.newCachedThreadPool(Lanes.daemons("lane"))

  /** Its lock also guards `jobs`, and the state of each. */
  private val scheduler: LaneScheduler[Job] = new LaneScheduler[Job](cores)

  /** A wide job that is launched again after a loss may be here twice. */
  private val jobs: mutable.Set[Job] = mutable.Set.empty

  private final class Job(val spec: WideJobSpec, own: Seq[LaneAssignment]) extends LaneScheduler.Job {
    val query: String = spec.properties.getProperty(QueryPool.LeaseProperty, "")
    val waiting: mutable.Queue[LaneAssignment] = mutable.Queue.from(own)
    val running: mutable.Set[LaneTask] = mutable.Set.empty
    val results: mutable.Map[Int, LaneTask.Outcome] = mutable.Map.empty
    val fetchedRows: mutable.Map[Int, Long] = mutable.Map.empty
    val notes: mutable.Buffer[(Int, DriverRequest)] = mutable.ArrayBuffer.empty
    val reply: Promise[Array[Byte]] = Promise()
    val mostResultBytes: Long = spec.meanResultBytes * own.size
    var resultBytes: Long = 0
    var isGivenUp: Boolean = false

    override val analyst: String = spec.properties.getProperty(QueryPool.AnalystProperty, "")
    override val isInteractive: Boolean = spec.properties.getProperty(QueryPool.InteractiveProperty) == "true"
    override def isHeld: Boolean = HeldTasks.throttle.holds(query)
    override def hasWaitingPartitions: Boolean = waiting.nonEmpty

    /** Starts no more partitions, and tells whether this call is the first. */
    def giveUp(): Boolean = {
      val isFirst = !isGivenUp
      isGivenUp = true
      waiting.clear()
      isFirst
    }
  }

  /** Gives the [[LaneResults]] once none of the job's lanes runs or waits. */
  def run(spec: WideJobSpec, own: Seq[LaneAssignment]): Future[Array[Byte]] = {
    val job = new Job(spec, own)
    scheduler.synchronized {
      jobs += job
      scheduler.add(job)
    }
    startWhatFits()
    job.reply.future
  }

  def stop(id: Int): Unit = for (job <- scheduler.synchronized(jobs.filter(_.spec.id == id))) {
    val running = scheduler.synchronized {
      job.giveUp()
      job.running.toSeq
    }
    running.foreach(_.kill("The job has ended"))
    replyIfDone(job)
  }

  /** Adds a note to the answer of the job that this task is a lane of. False if it is one of Spark's tasks. */
  def note(task: Long, handler: Int, note: DriverRequest): Boolean = scheduler.synchronized {
    jobs.find(_.running.exists(_.id == task)).map(_.notes += handler -> note).isDefined
  }

  /** The lanes that run, by the id of their query's lease. */
  def runningByQuery: Map[String, Int] = scheduler
    .synchronized(scheduler.lanesByJob)
    .asScala
    .toSeq
    .collect { case (job, lanes) if lanes > 0 => job.query -> lanes.intValue }
    .groupMapReduce(_._1)(_._2)(_ + _)

  def countsByJob: Map[Int, LaneCount] = scheduler.synchronized {
    jobs.groupMapReduce(_.spec.id)(job => LaneCount(job.running.size, job.results.size))(_ + _)
  }

  /** Must also be called when the held queries have changed, since their lanes are lent. */
  def startWhatFits(): Unit =
    Iterator.continually(claim()).takeWhile(_.isDefined).flatten.foreach(threads.execute)

  def close(): Unit = {
    scheduler.synchronized(jobs.map(_.spec.id)).foreach(stop)
    threads.shutdown()
  }

  private def claim(): Option[Runnable] = scheduler.synchronized {
    scheduler.next().toScala.map { job =>
      val lane = job.waiting.dequeue()
      val task = new LaneTask(lane.taskId, lane.index, job.spec.partitions, job.spec.properties)
      job.running += task
      () => runLane(job, lane, task)
    }
  }

  private def runLane(job: Job, lane: LaneAssignment, task: LaneTask): Unit = try {
    val value = task.run(LaneTask.plugins.asScala) { context =>
      MessageSerializer.read[LaneWork](job.spec.work).run(lane.partition, context)
    }
    keep(job, lane.result, task.outcome(value))
  } catch {
    case failure: Throwable =>
      if (scheduler.synchronized(job.giveUp())) {
        log.warn(s"Partition ${lane.index} has failed in its lane, and is left to Spark: $failure")
        Try(reportFailure(job.spec.id, DriverRequest.LaneFailed(lane.result, task.fetchedRows))): Unit
      }
  } finally {
    val fetched = task.fetchedRows
    scheduler.synchronized {
      if (fetched > 0) job.fetchedRows(lane.result) = fetched
      job.running -= task
      scheduler.release(job)
    }
    startWhatFits()
    replyIfDone(job)
  }

  private def keep(job: Job, result: Int, outcome: LaneTask.Outcome): Unit = scheduler.synchronized {
    job.resultBytes += outcome.value.length
    if (job.resultBytes <= job.mostResultBytes) job.results(result) = outcome else job.waiting.clear()
  }

  private def replyIfDone(job: Job): Unit =
    if (scheduler.synchronized(scheduler.removeIfDone(job) && jobs.remove(job))) {
      def values = job.results.view.mapValues(_.value).toMap
      def answer = LaneResults(values, LaneTask.addedUp(job.results.values), job.fetchedRows.toMap, job.notes.toVector)
      try job.reply.success(MessageSerializer.write(answer)): Unit
      catch { case failure: Throwable => job.reply.tryFailure(new IllegalStateException(failure)): Unit }
    }
}

private[spark] object Lanes {
  private[wide] def daemons(name: String): ThreadFactory = { work =>
    val thread = new Thread(null, work, s"hypercube-$name", 0, false)
    thread.setDaemon(true)
    thread.setContextClassLoader(LaneWork.Loader)
    thread
  }
}
