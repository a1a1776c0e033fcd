package hypercube.spark.runtime.wide

import java.util.concurrent.{CompletableFuture, ConcurrentHashMap, Executor, Executors, TimeUnit}
import java.util.concurrent.atomic.{AtomicInteger, AtomicLong}

import scala.collection.concurrent
import scala.concurrent.ExecutionContext
import scala.jdk.CollectionConverters._
import scala.util.Try

import hypercube.spark.runtime.{DriverRequest, DriverRuntime, ExecutorCommand, MessageSerializer, RequestHandler}
import org.apache.spark.SparkException
import org.apache.spark.scheduler.hypercube.{DividedJob, SparkJob}

/**
 * One wide job on the driver. Each of its results comes exactly once, from a lane or else from one of Spark's tasks.
 *
 * Lanes make only the first attempt. A partition that fails there, or whose executor is lost before it has answered, is
 * left to Spark, which tries it again and reports its errors.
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

  /** The executors that have yet to answer. */
  private val awaited: concurrent.Map[String, Seq[LaneAssignment]] = new ConcurrentHashMap(byExecutor.asJava).asScala

  /** Those, and the ones whose answers are still being read. */
  private val unsettled: AtomicInteger = new AtomicInteger(byExecutor.size)

  /** The results that are expected of lanes. Whoever removes one decides where it comes from. */
  private val open: java.util.Set[Int] = ConcurrentHashMap.newKeySet[Int]()

  def start(): Unit = {
    byExecutor.values.flatten.foreach(lane => open.add(lane.result))
    runtime.open(spec.id, this)
    divided.begin(() => awaited.nonEmpty)
    divided.leaveToSpark(divided.partitions.indices.filterNot(open.contains))
    Try(runtime.askEach(ExecutorCommand.RunLanes(spec), byExecutor)).fold(
      _ => byExecutor.keys.foreach(giveUp),
      _.foreachEntry { (executor, answer) =>
        answer.onComplete(_.fold(_ => giveUp(executor), receive(executor, _)))(WideJob.replies)
      })
    // Only now, so that no executor is told to stop before it has been told to run.
    job.outcome.failed.foreach(_ => stop(awaited.keySet.toSet))(WideJob.replies)
    watch()
  }

  /** A failure is told at once, since the executor's other lanes may run for long, and the query may be mistaken. */
  override def answer(request: DriverRequest): Any = request match {
    case DriverRequest.LaneFailed(result) => leaveToSpark(Seq(result))
    case other => throw new IllegalArgumentException(s"$other is not about a wide job")
  }

  private def receive(executor: String, reply: Array[Byte]): Unit = if (awaited.remove(executor).isDefined) {
    try {
      for ((result, outcome) <- MessageSerializer.read[LaneResults](reply).byNumber if open.remove(result)) {
        finished.incrementAndGet()
        divided.accept(result, outcome)
      }
      leaveTheRestOnceAllHaveAnswered()
    } catch {
      case failure: Throwable => divided.fail(new SparkException("A job's results could not be read", failure))
    }
  }

  /** The executor may be alive behind a broken connection. */
  private def giveUp(executor: String): Unit = for (own <- awaited.remove(executor)) {
    leaveToSpark(own.map(_.result))
    stop(Set(executor))
    leaveTheRestOnceAllHaveAnswered()
  }

  /** As one job, since Spark limits the size of each job's results. */
  private def leaveTheRestOnceAllHaveAnswered(): Unit =
    if (unsettled.decrementAndGet() == 0) leaveToSpark(open.asScala.toSeq.sorted)

  private def leaveToSpark(results: Seq[Int]): Unit = divided.leaveToSpark(results.filter(open.remove))

  private def stop(executors: Set[String]): Unit = runtime.tell(executors, ExecutorCommand.StopLanes(spec.id))

  /** A frozen executor sends no error, and Spark's listeners may hear of its dismissal late or never. */
  private def watch(): Unit = WideJob.later.execute { () =>
    divided.failIfSparkHasStopped()
    if (awaited.nonEmpty && !runtime.context.isStopped) {
      watch()
      (awaited.keySet.toSet -- runtime.scheduler.executors).foreach(giveUp)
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
