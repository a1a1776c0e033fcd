package hypercube.spark.driver

import java.util.Optional
import java.util.concurrent.atomic.AtomicLong

import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.util.Random

import hypercube.core.schedule.{ClusterReading, QueryLease, RoundLease, Scheduler}
import hypercube.spark.executor.LoadMeter
import hypercube.spark.scope.QueryScope
import org.apache.spark.Success
import org.apache.spark.scheduler.{SparkListener, SparkListenerApplicationEnd, SparkListenerTaskEnd}
import org.slf4j.LoggerFactory

/** Connects the [[Scheduler]] to a Spark driver: it tells the scheduler of the executors, and measures them for it. */
private[spark] final class SchedulerHost(runtime: DriverRuntime) extends Scheduler.Host {
  private val finishedTasks = new AtomicLong

  private val waitsForHosts = runtime.context.getConf.getTimeAsMs("spark.locality.wait.node", "3s") > 0
  @volatile private var leastBusy = Seq.empty[String]

  val scheduler = new Scheduler(this)

  runtime.membership.members.values.foreach(scheduler.membershipChanged)
  runtime.membership.subscribe(scheduler.membershipChanged)
  runtime.sparkScheduler.listenApart(new SparkListener {
    override def onTaskEnd(end: SparkListenerTaskEnd): Unit = if (end.reason == Success) finishedTasks.incrementAndGet()
    override def onApplicationEnd(end: SparkListenerApplicationEnd): Unit = scheduler.close()
  })

  /** Opens a round for the query that this thread works for. */
  def openRound(scope: QueryScope): RoundLease =
    scheduler.openRound(Option(runtime.context.getLocalProperty(SchedulerHost.LeaseProperty)).getOrElse(scope.root.id))

  /** A few hosts on which a task that can run anywhere would delay others least. None if Spark would let it wait for them. */
  def hostsWithSpareCpu: Seq[String] = if (waitsForHosts) Nil else Random.shuffle(leastBusy).take(3)

  override def measure(): ClusterReading = {
    val (members, memory) = (runtime.membership.members, runtime.memoryForCells)
    val executors = for {
      (free, load) <- runtime.measureExecutors(1.second)
      member <- members.get(free.executor)
    } yield new ClusterReading.OfExecutor(
      free.executor,
      (load.busyCores / member.cores).min(1),
      load.machineLoad,
      memory.getOrElse(free.executor, 0L),
      free.disk,
      free.bytes)
    val reading = new ClusterReading(
      executors.asJava,
      LoadMeter.read().machineLoad,
      runtime.sparkScheduler.runningTasks,
      finishedTasks.get)
    leastBusy = reading.leastBusy.asScala.toSeq.map(members(_).host)
    reading
  }

  override def warn(message: String, cause: Optional[Throwable]): Unit =
    LoggerFactory.getLogger(classOf[Scheduler]).warn(message, cause.orElse(null))
}

private[spark] object SchedulerHost {
  private val LeaseProperty = "hypercube.lease"

  /** The local properties that make a thread's jobs and rounds those of a query which has started. */
  def propertiesOf(lease: QueryLease): Map[String, String] =
    Map("spark.scheduler.pool" -> lease.started.join(), LeaseProperty -> lease.id)
}
