package hypercube.spark.runtime

import java.util.UUID

import scala.collection.concurrent.TrieMap

import org.apache.spark.SparkContext
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.hypercube.SparkSchedulerState

/**
 * What the engine needs to know of the machines that run a query.
 *
 * Whatever runs a plan or counts its rows asks [[ClusterModel.of]], which tells the truth. Whatever chooses between plans
 * asks [[ClusterModel.planned]], which may describe another cluster. So a model can change a query's route, but neither
 * its answer nor the truth of its counts.
 */
sealed abstract class ClusterModel {

  /** At least one. */
  def executors: Int

  /** Of all executors together. */
  def cores: Int

  def executorHeapBytes: Long
  def driverHeapBytes: Long

  /** Whether the only executor is the driver itself, so that nothing crosses a network and all tasks share one heap. */
  def sharesDriversProcess: Boolean

  /** Whether a query must be able to go on after an executor has died. */
  final def canLoseExecutors: Boolean = !sharesDriversProcess

  /** How often a row moves when the driver gathers it. */
  final def movesToDriver: Int = if (sharesDriversProcess) 0 else 1

  /** How often a row moves when it is copied to every executor by way of the driver. */
  final def movesToAll: Int = movesToDriver + executors
}

object ClusterModel {

  /** A cluster that a test describes. */
  final case class Assumed(
      executors: Int,
      cores: Int,
      executorHeapBytes: Long,
      driverHeapBytes: Long,
      sharesDriversProcess: Boolean)
      extends ClusterModel

  /** Holds a key of `assumptions`. Spark hands a session's settings on to its clones and its threads. */
  private val AssumptionSetting: String = "spark.hypercube.assumedCluster"
  private val assumptions: TrieMap[String, Assumed] = TrieMap.empty

  /** The cluster as it is. It follows the executors as they come and go. */
  def of(context: SparkContext): ClusterModel = new Actual(context)

  /** The cluster that the session's plans are chosen for. */
  def planned(session: SparkSession): ClusterModel = assumedFor(session).getOrElse(of(session.sparkContext))

  /** For tests: the session plans for this cluster until the result is closed. Its queries run on the real one. */
  def assume(session: SparkSession, cluster: Assumed): AutoCloseable = {
    val key = UUID.randomUUID.toString
    assumptions(key) = cluster
    session.conf.set(AssumptionSetting, key)
    () => assumptions -= key
  }

  private def assumedFor(session: SparkSession): Option[Assumed] =
    assumptions.get(session.sessionState.conf.getConfString(AssumptionSetting, ""))

  private final class Actual(context: SparkContext) extends ClusterModel {
    override def executors: Int = new SparkSchedulerState(context).executors.size.max(1)
    override def cores: Int = new SparkSchedulerState(context).slots
    override def executorHeapBytes: Long =
      if (sharesDriversProcess) driverHeapBytes else context.getConf.getSizeAsMb("spark.executor.memory", "1g") << 20
    override def driverHeapBytes: Long = Runtime.getRuntime.maxMemory
    override def sharesDriversProcess: Boolean = context.isLocal
  }
}
