package hypercube.spark.runtime

import java.util.concurrent.ConcurrentHashMap

import scala.concurrent.duration._
import scala.jdk.CollectionConverters._

import org.apache.spark.sql.hypercube.SparkSchedulerState

/**
 * Remembers the executors that are alive but very slow. For a while, the splits that they held are scanned elsewhere.
 */
private[spark] final class SlowExecutorTracker(scheduler: SparkSchedulerState) {
  private val avoided = new ConcurrentHashMap[String, Deadline]().asScala

  def add(executor: String): Unit = avoided(executor) = SlowExecutorTracker.AvoidFor.fromNow

  def has(executor: String): Boolean = avoided.get(executor).exists(_.hasTimeLeft())

  def nonEmpty: Boolean = avoided.filterInPlace((_, until) => until.hasTimeLeft()).nonEmpty

  /** The other executors, or all if there are no others, as [[SparkSchedulerState.locations]] gives them. */
  def others: Map[String, (String, String)] = {
    val all = scheduler.locations
    Some(all.filterNot(executor => has(executor._1))).filter(_.nonEmpty).getOrElse(all)
  }
}

private[spark] object SlowExecutorTracker {
  private val AvoidFor = 1.minute

  /** How long an executor may take over a pass that three quarters of them have finished in `usual`. */
  def timeout(usual: FiniteDuration): FiniteDuration = usual * 4 + 10.seconds
}
