package hypercube.spark.round

import java.lang.ref.WeakReference
import java.util.concurrent.ConcurrentHashMap

import scala.concurrent.{Await, Future}
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.util.Try
import scala.util.control.NonFatal

import hypercube.spark.site.{Order, Refusal, Request, Wire}
import org.apache.spark.{SparkContext, SparkEnv}
import org.apache.spark.sql.hypercube.{FreeSpace, Post, Scheduler}

/** All that the engine keeps on a driver. */
private[spark] final class Desk private (val context: SparkContext) {
  val scheduler = new Scheduler(context)
  private[round] val residents = new Residents(this)

  private[round] val traffic = new Traffic
  private[round] val procession = new Procession(scheduler)
  private[round] val laggards = new Laggards(scheduler)
  private[round] val scratch = new ScratchBudget(() => askAll(Order.MeasureDisk, 1.second).map(Wire.read[FreeSpace]))

  private val dispatchers = new ConcurrentHashMap[Int, WeakReference[Dispatcher]]().asScala
  private val post = new Post.Driver(SparkEnv.get, answer)

  /** The executors that can be asked, each with the memory that Spark manages there. */
  def sites: Map[String, Long] = post.executors(scheduler.executors)

  def ask(executor: String, order: Order): Future[Array[Byte]] = post.ask(executor, Wire.write(order))

  /** Whether an executor is working on something that it was asked, as it does in a pass. */
  def awaitsExecutors: Boolean = post.awaits(scheduler.executors)

  /** Returns when a request has come through the threads that answer tasks, and the lock that they share is free. */
  def ping(): Unit = {
    post.ping()
    traffic.size
  }

  /** Returns the answers that are yet to come. */
  def tellAll(order: Order): Seq[Future[Array[Byte]]] = {
    val bytes = Wire.write(order)
    if (context.isStopped) Nil else sites.keys.toSeq.map(post.ask(_, bytes))
  }

  /** The answers that come in time. An executor that is frozen holds nobody up for longer. */
  def askAll(order: Order, patience: FiniteDuration): Seq[Array[Byte]] = {
    val deadline = patience.fromNow
    tellAll(order).flatMap(reply => Try(Await.result(reply, deadline.timeLeft)).toOption)
  }

  /** Takes a round's requests for as long as anybody has its output, and could run it. */
  def open(round: Int, dispatcher: Dispatcher): Unit = {
    dispatchers.filterInPlace((_, known) => known.get != null)
    dispatchers(round) = new WeakReference(dispatcher)
  }

  private def answer(bytes: Array[Byte]): Array[Byte] = Wire.write {
    try {
      val (round, request) = Wire.read[(Int, Request)](bytes)
      val dispatcher = dispatchers.get(round).flatMap(weak => Option(weak.get))
      dispatcher.getOrElse(throw new IllegalStateException(s"Round $round has ended")).answer(request)
    } catch { case NonFatal(failure) => Refusal(Wire.write(failure)) }
  }
}

private[spark] object Desk {
  private var current: Option[Desk] = None

  def of(context: SparkContext): Desk = synchronized {
    if (!current.exists(_.context eq context)) current = Some(new Desk(context))
    current.get
  }
}
