package hypercube.spark.layout

import scala.collection.mutable
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._

import hypercube.core.layout.MemberSpeeds
import hypercube.spark.runtime.DriverRuntime

/** Which executors are to hold a layout, and how fast each is. Any thread may call it. */
private[layout] final class LayoutRoster(runtime: DriverRuntime, shards: Int) {
  import LayoutRoster._

  private val shortestMeasurement = runtime.context.getConf.getTimeAsMs(SpeedWindowSetting, DefaultSpeedWindow).millis
  private val suspensions = mutable.Map.empty[String, Suspension]
  private val speeds = new MemberSpeeds
  private var measured: Option[Measurement] = None

  /** Leaves out executors that cannot be reached or that damage their files, each time for twice as long. */
  def suspend(executors: Seq[String]): Unit = synchronized {
    for (executor <- executors if isSound(executor)) {
      val length = suspensions.get(executor).fold(FirstSuspension)(last => (last.length * 2).min(LongestSuspension))
      suspensions(executor) = Suspension(length, length.fromNow)
    }
  }

  def isSound(executor: String): Boolean =
    synchronized(suspensions.get(executor)).forall(_.end.isOverdue()) && !runtime.isSlow(executor)

  /** The members for a new generation, with the present ones first. It may wait for new executors to answer. */
  def choose(present: Seq[String]): Seq[String] = {
    val all = runtime.greetExecutors().keySet
    val ranked = (present.filter(all) ++ all.toSeq.sorted).distinct
    val sound = ranked.filter(isSound)
    // A single member has no link that could fail.
    (if (sound.nonEmpty) sound else ranked.take(1)).take(shards)
  }

  def speedOf(executor: String): Double = synchronized(speeds.of(executor))

  /** Waits for the members to say how long their passes took. Returns whether, twice in a row, shards should move. */
  def measure(generation: LayoutGeneration): Boolean = {
    val now = generation.loads().get().map(_.busyNanos)
    synchronized {
      val before = measured.filter(_.generation == generation.id)
      val spent = before.fold(now)(last => now.lazyZip(last.busyNanos).map(_ - _))
      spent.forall(_ > 0) && spent.max >= shortestMeasurement.toNanos && {
        val perShard = generation.executors.zipWithIndex.map { case (executor, member) =>
          executor -> Double.box(spent(member).toDouble / generation.assignment.count(member))
        }
        speeds.measure(perShard.toMap.asJava)
        val isUnbalanced = generation.assignment.isUnbalanced(generation.speeds.toArray)
        measured = Some(Measurement(generation.id, now, isUnbalanced))
        isUnbalanced && before.exists(_.isUnbalanced)
      }
    }
  }
}

private[layout] object LayoutRoster {
  private val FirstSuspension = 1.minute
  private val LongestSuspension = 1.hour

  private val SpeedWindowSetting = "spark.hypercube.speedWindow"

  /** A single pause for garbage collection must not decide an executor's speed. */
  private val DefaultSpeedWindow = "2s"

  private final case class Measurement(generation: Int, busyNanos: Seq[Long], isUnbalanced: Boolean)

  private final case class Suspension(length: FiniteDuration, end: Deadline)
}
