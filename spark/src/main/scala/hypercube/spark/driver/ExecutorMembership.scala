package hypercube.spark.driver

import java.util.concurrent.{CompletableFuture, ScheduledThreadPoolExecutor, TimeUnit}
import java.util.function.Consumer

import scala.collection.mutable
import scala.concurrent.duration._
import scala.util.Try

import hypercube.core.schedule.MembershipEvent
import hypercube.core.schedule.MembershipEvent.{Joined, Lost, Recovered, Slow}
import org.apache.commons.lang3.concurrent.BasicThreadFactory
import org.apache.spark.SparkContext
import org.apache.spark.scheduler._
import org.apache.spark.sql.hypercube.SparkSchedulerState
import org.slf4j.LoggerFactory

/**
 * The executors of a driver, and the one stream of their changes.
 *
 * Spark's listener bus may delay or drop an event, so an event only prompts a comparison with the scheduler's own list
 * of executors, and so does a timer. An executor is a member before any task of ours runs on it, so one that a task has
 * named and that is not a member has been lost. When Spark stops, all are lost.
 *
 * One thread makes every change and calls every subscriber. A subscriber must not block.
 */
final class ExecutorMembership private[driver] (context: SparkContext) {
  import ExecutorMembership._

  private val scheduler = new SparkSchedulerState(context)
  private val subscribers = mutable.LinkedHashSet.empty[Consumer[MembershipEvent]]
  @volatile private var present = registered()
  @volatile private var slowUntil = Map.empty[String, Deadline]

  /** Its thread ends when it has been idle, as it is once Spark has stopped. */
  private val thread = new ScheduledThreadPoolExecutor(
    1,
    BasicThreadFactory.builder().namingPattern("hypercube-membership").daemon(true).build())

  thread.setKeepAliveTime(10, TimeUnit.SECONDS)
  thread.allowCoreThreadTimeOut(true)
  inTurn(compareRegularly())
  scheduler.listenApart(new SparkListener {
    override def onExecutorAdded(event: SparkListenerExecutorAdded): Unit = refresh()
    override def onExecutorRemoved(event: SparkListenerExecutorRemoved): Unit = refresh()
    override def onApplicationEnd(event: SparkListenerApplicationEnd): Unit = refresh()
  })

  /** By id. Like the other readers, this takes no lock and makes no call into Spark. */
  def members: Map[String, Joined] = present

  def executors: Set[String] = present.keySet

  def isSlow(executor: String): Boolean = slowUntil.contains(executor)

  /**
   * Tells the subscriber of the present members and of which are slow, and then of each change in order, until the
   * result is closed. An event that is being delivered may still arrive after that.
   */
  def subscribe(subscriber: Consumer[MembershipEvent]): AutoCloseable = follow(subscriber) {
    present.values ++ slowUntil.keys.map(new Slow(_))
  }

  /** Tells of each of these executors that is lost, or has been already, until the result is closed. */
  def onLoss(watched: Set[String])(lost: String => Unit): AutoCloseable =
    follow(event => if (event.isInstanceOf[Lost] && watched(event.executor)) lost(event.executor)) {
      watched.diff(executors).map(new Lost(_))
    }

  /**
   * Marks the executor as slow, until a minute has passed without another such report. The readers say so once the
   * result is complete.
   */
  def reportSlow(executor: String): CompletableFuture[Void] = inTurn {
    if (present.contains(executor)) {
      val isNews = !isSlow(executor)
      slowUntil += executor -> SlowFor.fromNow
      if (isNews) publish(new Slow(executor))
    }
  }

  /** Completes when the members reflect what Spark's scheduler knew at the call. */
  def refresh(): CompletableFuture[Void] = inTurn(compare())

  private def inTurn(change: => Unit): CompletableFuture[Void] = CompletableFuture.runAsync(() => change, thread)

  private def follow(subscriber: Consumer[MembershipEvent])(past: => Iterable[MembershipEvent]): AutoCloseable = {
    inTurn {
      subscribers += subscriber
      past.foreach(deliver(_, subscriber))
    }
    () => inTurn(subscribers -= subscriber)
  }

  private def compare(): Unit = {
    val (before, now) = (present, registered())
    val recovered = slowUntil.collect { case (executor, until) if until.isOverdue() => executor }.filter(now.contains)
    present = now
    slowUntil = slowUntil.filter { case (executor, _) => now.contains(executor) } -- recovered
    before.keys.filterNot(now.contains).map(new Lost(_)).foreach(publish)
    (now -- before.keys).values.foreach(publish)
    recovered.map(new Recovered(_)).foreach(publish)
  }

  private def compareRegularly(): Unit = {
    if (!context.isStopped)
      thread.schedule[Unit](() => compareRegularly(), CompareEvery.toMillis, TimeUnit.MILLISECONDS)
    compare()
  }

  private def registered(): Map[String, Joined] =
    if (context.isStopped) Map.empty
    else scheduler.registeredExecutors.transform((id, info) => new Joined(id, info.executorHost, info.totalCores))

  private def publish(event: MembershipEvent): Unit = subscribers.foreach(deliver(event, _))

  private def deliver(event: MembershipEvent, subscriber: Consumer[MembershipEvent]): Unit =
    Try(subscriber.accept(event)).failed.foreach(log.error(s"A subscriber failed on $event", _))
}

private object ExecutorMembership {
  private val CompareEvery = 500.millis
  private val SlowFor = 1.minute
  private val log = LoggerFactory.getLogger(classOf[ExecutorMembership])
}
