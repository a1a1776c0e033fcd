package hypercube.spark.runtime.wide

import java.util.concurrent.{CompletableFuture, ConcurrentHashMap, Executor, Executors, TimeUnit}
import java.util.concurrent.atomic.{AtomicInteger, AtomicLong}

import scala.concurrent.ExecutionContext
import scala.jdk.CollectionConverters._
import scala.util.Try

import hypercube.spark.runtime.{DriverRequest, DriverRuntime, ExecutorCommand, MessageSerializer, RequestHandler}
import org.apache.spark.SparkException
import org.apache.spark.scheduler.hypercube.{DividedJob, SparkJob}

/**
 * One wide job on the driver. Each of its results comes exactly once, from a lane or else from one of Spark's tasks.
 *
 * A partition whose executor is lost is launched in a lane once more, where [[LostLanes]] places it. One that fails in its
 * lane, or is lost again, is left to Spark, which tries it again and reports its errors.
 *
 * @param finished counts the results that lanes have given
 */
private final class WideJob(
    runtime: DriverRuntime,
    job: SparkJob,
    divided: DividedJob,
    spec: WideJobSpec,
    byExecutor: Map[String, Seq[LaneAssignment]],
    finished: AtomicLong)
    extends RequestHandler {

  /** What one executor has been told to compute, in one message. */
  private final class Launch(val executor: String, val lanes: Seq[LaneAssignment], val isFirst: Boolean)

  /** Those that have yet to be answered. Whoever removes one settles its lanes, or hands them to `lost`. */
  private val awaited: java.util.Set[Launch] = ConcurrentHashMap.newKeySet[Launch]()

  private val lost: LostLanes = new LostLanes(divided.rdd)

  /** The lanes that are awaited or lost, or whose answers are still being read. */
  private val unsettled: AtomicInteger = new AtomicInteger(byExecutor.values.map(_.size).sum)

  /** The results that are expected of lanes. Whoever removes one decides where it comes from. */
  private val open: java.util.Set[Int] = ConcurrentHashMap.newKeySet[Int]()

  private val progress: LaneProgress.Tally = runtime.laneProgress.begin(spec, unsettled.get)

  private val partitions: IndexedSeq[Int] = divided.partitions
  private val fetches: Option[LaneFetches] = LaneFetches.find(job.properties, divided.work)

  def start(): Unit = {
    byExecutor.values.flatten.foreach(lane => open.add(lane.result))
    runtime.open(spec.id, this)
    val busy = runtime.busyExecutors.hold()
    job.outcome.onComplete(_ => busy.close())(WideJob.replies)
    divided.begin(() => unsettled.get > 0)
    divided.leaveToSpark(divided.partitions.indices.filterNot(open.contains))
    launch(byExecutor, isFirst = true)
    watch()
  }

  /** A failure is told at once, since the executor's other lanes may run for long, and the query may be mistaken. */
  override def answer(request: DriverRequest): Any = request match {
    case DriverRequest.LaneFailed(result, rows) =>
      noteFetch(result, Some(rows))
      leaveToSpark(Seq(result))
    case other => throw new IllegalArgumentException(s"$other is not about a wide job")
  }

  private def launch(lanes: Map[String, Seq[LaneAssignment]], isFirst: Boolean): Unit = {
    val launches = lanes.map { case (executor, own) => new Launch(executor, own, isFirst) }.toSeq
    launches.foreach(awaited.add)
    val answers = Try(runtime.askEach(ExecutorCommand.RunLanes(spec), lanes))
    for (one <- launches) {
      answers.fold(
        _ => giveUp(one),
        _(one.executor).onComplete(_.fold(_ => giveUp(one), receive(one, _)))(WideJob.replies))
    }
    // Only now, so that no executor is told to stop before it has been told to run.
    job.outcome.failed.foreach(_ => stop(launches.filter(awaited.contains)))(WideJob.replies)
  }

  private def receive(one: Launch, reply: Array[Byte]): Unit = if (awaited.remove(one)) {
    try {
      val results = MessageSerializer.read[LaneResults](reply)
      for ((result, rows) <- results.fetchedRows) noteFetch(result, Some(rows))
      for ((handler, note) <- results.notes) Try(runtime.handlerOf(handler).answer(note))
      divided.accumulate(results.accumulators)
      for ((result, value) <- results.byNumber if open.remove(result)) {
        finished.incrementAndGet()
        progress.accept()
        divided.accept(result, value)
      }
    } catch {
      case failure: Throwable => divided.fail(new SparkException("A job's results could not be read", failure))
    } finally settle(one.lanes)
  }

  /** The executor may be alive behind a broken connection. */
  private def giveUp(one: Launch): Unit = if (awaited.remove(one)) {
    Try(stop(Seq(one)))
    one.lanes.foreach(lane => noteFetch(lane.result, None))
    if (one.isFirst) lost.add(one.executor, one.lanes) else abandon(one.lanes)
  }

  /** Each gets a new id, since its first lane may have stored a block under the old one. */
  private def relaunch(): Unit = if (job.outcome.isCompleted) settle(lost.takeAll())
  else {
    val found = lost.take(runtime.executorMemory.keySet)
    abandon(found.forSpark)
    val (wanted, failed) = found.placed.partition { case (_, lane) => open.contains(lane.result) }
    settle(failed.map(_._2))
    if (wanted.nonEmpty) {
      val ids = Iterator.iterate(runtime.wideJobs.takeTaskIds(divided, wanted.size))(_ + 1)
      launch(wanted.groupMap(_._1)(_._2.copy(taskId = ids.next())), isFirst = false)
    }
  }

  private def abandon(lanes: Seq[LaneAssignment]): Unit = {
    leaveToSpark(lanes.map(_.result))
    settle(lanes)
  }

  /** What lanes have left unfinished goes to Spark as one job, since Spark limits the size of each job's results. */
  private def settle(lanes: Seq[LaneAssignment]): Unit = if (lanes.nonEmpty && unsettled.addAndGet(-lanes.size) == 0) {
    progress.end()
    leaveToSpark(open.asScala.toSeq.sorted)
  }

  private def leaveToSpark(results: Seq[Int]): Unit = {
    val left = results.filter(open.remove)
    try {
      if (!job.outcome.isCompleted) fetches.foreach(_.grantAgain(left.map(partitions)))
      divided.leaveToSpark(left)
    } catch { case refusal: Exception => divided.fail(refusal) }
  }

  private def noteFetch(result: Int, rows: Option[Long]): Unit = fetches.foreach(_.ended(partitions(result), rows))

  private def stop(launches: Seq[Launch]): Unit =
    runtime.tell(launches.map(_.executor).toSet, ExecutorCommand.StopLanes(spec.id))

  /** A frozen executor sends no error, and Spark's listeners may hear of its dismissal late or never. */
  private def watch(): Unit = WideJob.later.execute { () =>
    divided.failIfSparkHasStopped()
    if (unsettled.get > 0 && !runtime.context.isStopped) {
      watch()
      val alive = runtime.scheduler.executors
      awaited.asScala.filterNot(one => alive(one.executor)).foreach(giveUp)
      if (lost.nonEmpty) relaunch()
    }
  }
}

private object WideJob {
  private val Threads: Int = 4
  private val WatchMillis: Long = 200

  /** Results are not read on the threads of the network. */
  private val threads: Executor = Executors.newFixedThreadPool(Threads, Lanes.daemons("wide-job"))
  private val replies: ExecutionContext = ExecutionContext.fromExecutor(threads)
  private val later: Executor = CompletableFuture.delayedExecutor(WatchMillis, TimeUnit.MILLISECONDS, threads)
}
