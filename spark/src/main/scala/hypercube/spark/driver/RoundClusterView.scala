package hypercube.spark.driver

import scala.jdk.CollectionConverters._

import hypercube.core.schedule.{RoundLease, SlotAllowance}
import hypercube.core.schedule.slices.JoinStageScheduler

/**
 * The cluster as one round's join sees it.
 *
 * @param lease None for a dry run
 * @param lingers whether the join is long enough for idle tasks to be worth keeping, in case an executor is lost
 */
private final class RoundClusterView(runtime: DriverRuntime, lease: Option[RoundLease], lingers: Boolean)
    extends JoinStageScheduler.ClusterView {

  override def millis: Long = System.nanoTime / 1000000 + RoundClusterView.Epoch
  override def executors: java.util.Set[String] = runtime.sparkScheduler.executors.asJava
  override def outlivesAnExecutor: Boolean = !runtime.context.isLocal
  override def hasSlotsToSpare: Boolean = lingers && allowance.isAlone
  override def hasRunConcurrently: Boolean = lease.exists(!_.hasAlwaysBeenAlone)
  override def allowance: SlotAllowance = lease.fold(SlotAllowance.ALONE)(_.allowance)
  override def isSlow(executor: String): Boolean = runtime.membership.isSlow(executor)

  override def ended(tasks: java.util.Collection[java.lang.Long]): java.util.Set[java.lang.Long] =
    runtime.sparkScheduler.ended(tasks.asScala.map(Long.unbox)).map(Long.box).asJava
}

private object RoundClusterView {

  /** Times are told by the calendar and kept by a clock that nobody sets. */
  private val Epoch = System.currentTimeMillis - System.nanoTime / 1000000
}
