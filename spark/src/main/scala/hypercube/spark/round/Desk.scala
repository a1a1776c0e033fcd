package hypercube.spark.round

import java.lang.ref.{Cleaner, WeakReference}
import java.util.concurrent.ConcurrentHashMap

import scala.concurrent.Future
import scala.jdk.CollectionConverters._
import scala.util.control.NonFatal

import hypercube.spark.site.{Order, Refusal, Request, Wire}
import org.apache.spark.{SparkContext, SparkEnv}
import org.apache.spark.scheduler.{SparkListener, SparkListenerEvent}
import org.apache.spark.sql.execution.SQLExecution
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionEnd
import org.apache.spark.sql.hypercube.{Post, Scheduler}

/** All that the engine keeps on a driver. */
private[spark] final class Desk private (val context: SparkContext) extends SparkListener {
  val scheduler = new Scheduler(context)
  private[round] val residents = new Residents(this)

  private[round] val traffic = new Traffic
  private[round] val procession = new Procession(scheduler)
  private[round] val laggards = new Laggards(scheduler)

  private val dispatchers = new ConcurrentHashMap[Int, WeakReference[Dispatcher]]().asScala
  private val atEnd = new ConcurrentHashMap[Long, List[Runnable]]().asScala
  private val post = new Post.Driver(SparkEnv.get, answer)

  context.addSparkListener(this)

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

  def tellAll(order: Order): Unit = if (!context.isStopped) {
    val bytes = Wire.write(order)
    sites.keys.foreach(post.ask(_, bytes))
  }

  /**
   * Takes a round's requests for as long as its output can be asked for. What it has on the executors is dropped when
   * the query ends, and can be made again if it is run again.
   */
  def open(round: Int, dispatcher: Dispatcher, ended: Runnable): Unit = {
    val weak = new WeakReference(dispatcher)
    dispatchers(round) = weak
    val drop: Runnable = () => {
      ended.run()
      Option(weak.get).foreach(_.dropped())
      tellAll(Order.Drop(round))
    }
    Desk.cleaner.register(dispatcher, () => { dispatchers -= round; drop.run() })
    Option(context.getLocalProperty(SQLExecution.EXECUTION_ID_KEY)).foreach { id =>
      atEnd.updateWith(id.toLong)(others => Some(drop :: others.getOrElse(Nil)))
    }
  }

  override def onOtherEvent(event: SparkListenerEvent): Unit = event match {
    case end: SparkListenerSQLExecutionEnd => atEnd.remove(end.executionId).foreach(_.foreach(_.run()))
    case _ =>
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
  private val cleaner = Cleaner.create()
  private var current: Option[Desk] = None

  def of(context: SparkContext): Desk = synchronized {
    if (!current.exists(_.context eq context)) current = Some(new Desk(context))
    current.get
  }
}
