package hypercube.spark.runtime

import java.util.Optional
import java.util.concurrent.atomic.AtomicLong

import scala.concurrent.duration._
import scala.jdk.CollectionConverters._

import hypercube.core.schedule.{ClusterReading, QueryLease, RoundLease, Scheduler, StageGate}
import hypercube.spark.runtime.scope.QueryScope
import org.apache.spark.Success
import org.apache.spark.scheduler.{SparkListener, SparkListenerApplicationEnd, SparkListenerTaskEnd}
import org.apache.spark.scheduler.hypercube.{QueryPool, SchedulerThreadLoad}
import org.apache.spark.sql.hypercube.HeldTasks
import org.slf4j.LoggerFactory

/** Connects the [[Scheduler]] to a Spark driver: it measures the cluster, and holds queries to their shares. */
private[spark] final class SchedulerHost(runtime: DriverRuntime) extends Scheduler.Host {
  private val finishedTasks = new AtomicLong
  private lazy val pool = QueryPool.addTo(runtime.context)
  private val threadLoad: SchedulerThreadLoad = new SchedulerThreadLoad(SchedulerThreadLoad.SparksThreads)
  @volatile private var isPoolInUse = false

  /** By process, when it was last measured and the CPU time that it had used until then. */
  private var earlier = Map.empty[Option[String], (Long, Long)]

  /** By query and executor, the tasks of Spark's that run, and those together with the lanes. */
  private var tasks, threads = Map.empty[String, Map[String, Int]]
  private var holds = QueryPool.Holds(Map.empty, Map.empty, 1)

  val stages: StageGate = new StageGate(java.time.Duration.ofMinutes(10))
  val scheduler = new Scheduler(this)

  runtime.scheduler.listenApart(new SparkListener {
    override def onTaskEnd(end: SparkListenerTaskEnd): Unit = if (end.reason == Success) finishedTasks.incrementAndGet()
    override def onApplicationEnd(end: SparkListenerApplicationEnd): Unit = scheduler.close()
  })

  /** The local properties that make a thread's jobs and rounds those of a query which has started. */
  def propertiesOf(lease: QueryLease): Map[String, String] = {
    isPoolInUse = pool != null
    QueryPool.properties(lease.id, lease.demand.analyst, lease.demand.batch.isEmpty)
  }

  /** Opens a round for the query that this thread works for. */
  def openRound(scope: QueryScope): RoundLease = scheduler.openRound(queryOf(scope))

  /** Runs a reduction of that query. */
  def reducing[T](scope: QueryScope)(reduction: => T): T = scheduler.reducing(queryOf(scope), () => reduction)

  override def measure(): ClusterReading = {
    val answers = runtime.measureExecutors(1.second)
    runtime.laneProgress.measured(answers.map(_.lanesByJob))
    val (memory, slots) = (runtime.memoryForCells, runtime.scheduler.slots)
    val machines = runtime.scheduler.executors.size.max(1)
    holds = holds.copy(coresEach = (slots / machines).max(1))
    if (isPoolInUse) pool.hold(holds)
    val used = busyCores(answers)
    tasks = QueryPool.runningTasksOf(runtime.context)
    val inTasks = for ((query, own) <- tasks.toSeq; (executor, count) <- own) yield (query, executor, count)
    val inLanes = for (one <- answers; (query, count) <- one.lanesByQuery) yield (query, one.freeSpace.executor, count)
    threads = (inTasks ++ inLanes).groupBy(_._1).transform((_, own) => own.groupMapReduce(_._2)(_._3)(_ + _))
    val executors = answers.map(_.freeSpace).map { free =>
      val load = (used(Some(free.executor)) / holds.coresEach).min(1)
      new ClusterReading.OfExecutor(free.executor, load, memory.getOrElse(free.executor, 0L), free.disk, free.bytes)
    }
    val reading = new ClusterReading(
      executors.asJava,
      machines,
      slots,
      (used(None) / Runtime.getRuntime.availableProcessors).min(1).max(threadLoad.measure()),
      threads.transform((_, byExecutor) => Int.box(byExecutor.values.sum)).asJava,
      finishedTasks.get + runtime.wideJobs.finishedLanes
    )
    stages.measured(reading)
    reading
  }

  /** Each executor gets the part of a query's share that it has of its tasks and lanes, and lends the slots beyond that. */
  override def holdToShares(coresByQuery: java.util.Map[String, java.lang.Double]): Unit = {
    val shares = coresByQuery.asScala.toMap.transform((_, cores) => cores.doubleValue)
    val parts = for {
      (query, cores) <- shares.toSeq
      byExecutor = threads.getOrElse(query, Map.empty)
      all = byExecutor.values.sum
      (executor, count) <- byExecutor
    } yield (executor, query, tasks.get(query).flatMap(_.get(executor)).getOrElse(0), cores * count / all)
    val byExecutor = parts.groupBy(_._1)
    val held = runtime.executorMemory.transform { (executor, _) =>
      byExecutor.getOrElse(executor, Nil).map { case (_, query, _, cores) => query -> cores }.toMap
    }
    runtime.askEach(ExecutorCommand.HoldToShares(holds.coresEach), held)
    val lent = byExecutor.transform { (_, own) =>
      own.map { case (_, _, count, cores) => (count - cores).max(0) }.sum.round.toInt
    }
    holds = holds.copy(coresByQuery = shares, lentByExecutor = lent.filter(_._2 > 0))
    pool.hold(holds)
  }

  override def warn(message: String, cause: Optional[Throwable]): Unit =
    LoggerFactory.getLogger(classOf[Scheduler]).warn(message, cause.orElse(null))

  private def queryOf(scope: QueryScope): String =
    Option(runtime.context.getLocalProperty(QueryPool.LeaseProperty)).getOrElse(scope.root.id)

  /** Since the last measurement, by executor. The driver is None. */
  private def busyCores(answers: Seq[ExecutorReading]): Map[Option[String], Double] = {
    val before = earlier
    earlier = answers.map(one => Option(one.freeSpace.executor) -> (one.nanoTime, one.cpuNanos)).toMap +
      (None -> (System.nanoTime, HeldTasks.processCpuNanos))
    earlier.transform { case (process, (nanos, cpuNanos)) =>
      before.get(process).fold(0.0)(last => (cpuNanos - last._2).toDouble / (nanos - last._1).max(1))
    }
  }
}
