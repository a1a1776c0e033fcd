package hypercube.spark.driver

import java.lang.ref.WeakReference
import java.util.concurrent.ConcurrentHashMap

import scala.concurrent.{Await, Future}
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.util.Try
import scala.util.control.NonFatal

import hypercube.spark.executor.{DriverRequest, ExecutorCommand, FailureReply, MessageSerializer}
import org.apache.spark.{SparkContext, SparkEnv}
import org.apache.spark.sql.hypercube.{FreeSpace, RpcEndpoints, SparkSchedulerState}

/** All that the engine keeps on a driver. */
private[spark] final class DriverRuntime private (val context: SparkContext) {
  val scheduler = new SparkSchedulerState(context)
  private[driver] val residents = new Residents(this)

  private[driver] val traffic = new Traffic
  private[driver] val procession = new Procession(scheduler)
  private[driver] val laggards = new SlowExecutorTracker(scheduler)
  private[driver] val scratch = new ScratchBudget(() =>
    askAll(ExecutorCommand.MeasureDisk, 1.second).map(MessageSerializer.read[FreeSpace]))

  private val dispatchers = new ConcurrentHashMap[Int, WeakReference[TaskRequestHandler]]().asScala
  private val post = new RpcEndpoints.Driver(SparkEnv.get, answer)

  /** The executors that can be asked, each with the memory that Spark manages there. */
  def sites: Map[String, Long] = post.executors(scheduler.executors)

  def ask(executor: String, order: ExecutorCommand): Future[Array[Byte]] =
    post.ask(executor, MessageSerializer.write(order))

  /** Whether an executor is working on something that it was asked, as it does in a pass. */
  def awaitsExecutors: Boolean = post.awaits(scheduler.executors)

  /** Returns when a request has come through the threads that answer tasks, and the lock that they share is free. */
  def ping(): Unit = {
    post.ping()
    traffic.size
  }

  /** Returns the answers that are yet to come. */
  def tellAll(order: ExecutorCommand): Seq[Future[Array[Byte]]] = {
    val bytes = MessageSerializer.write(order)
    if (context.isStopped) Nil else sites.keys.toSeq.map(post.ask(_, bytes))
  }

  /** The answers that come in time. An executor that is frozen holds nobody up for longer. */
  def askAll(order: ExecutorCommand, patience: FiniteDuration): Seq[Array[Byte]] = {
    val deadline = patience.fromNow
    tellAll(order).flatMap(reply => Try(Await.result(reply, deadline.timeLeft)).toOption)
  }

  /** Takes a round's requests for as long as anybody has its output, and could run it. */
  def open(round: Int, dispatcher: TaskRequestHandler): Unit = {
    dispatchers.filterInPlace((_, known) => known.get != null)
    dispatchers(round) = new WeakReference(dispatcher)
  }

  private def answer(bytes: Array[Byte]): Array[Byte] = MessageSerializer.write {
    try {
      val (round, request) = MessageSerializer.read[(Int, DriverRequest)](bytes)
      val dispatcher = dispatchers.get(round).flatMap(weak => Option(weak.get))
      dispatcher.getOrElse(throw new IllegalStateException(s"Round $round has ended")).answer(request)
    } catch { case NonFatal(failure) => FailureReply(MessageSerializer.write(failure)) }
  }
}

private[spark] object DriverRuntime {
  private var current: Option[DriverRuntime] = None

  def of(context: SparkContext): DriverRuntime = synchronized {
    if (!current.exists(_.context eq context)) current = Some(new DriverRuntime(context))
    current.get
  }
}
