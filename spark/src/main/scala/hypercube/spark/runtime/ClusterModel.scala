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

  def magnify: Magnification = Magnification(1)

  /** The cluster for data whose largest table really has so many rows. Only magnified data can need more machines. */
  def holding(largestRows: => Long): ClusterModel = this

  /**
   * Each real executor stands for one of this model's, which has so many times its rows. A stage that is sized by this
   * factor has as many tasks on each real executor as it would have on each of the model's.
   */
  def executorLoad: Double = 1

  /** Whether a query must be able to go on after an executor has died. */
  final def canLoseExecutors: Boolean = !sharesDriversProcess

  /** How often a row moves when the driver gathers it. */
  final def movesToDriver: Int = if (sharesDriversProcess) 0 else 1

  /** How often a row moves when it is copied to every executor by way of the driver. */
  final def movesToAll: Int = movesToDriver + executors
}

object ClusterModel {

  /** A cluster that a test describes. It keeps its size however far the data is magnified. */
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

  /** Of the largest table. A machine of eight cores is sized for this many. */
  private val MachineRows: Double = 24e6

  /** The cluster as it is. It follows the executors as they come and go. */
  def of(context: SparkContext): ClusterModel = new Actual(context)

  /** The cluster that the session's plans are chosen for: the real one, unless it magnifies or a test has assumed another. */
  def planned(session: SparkSession): ClusterModel = {
    val (actual, magnify) = (of(session.sparkContext), HypercubeSettings.magnify(session.sessionState.conf))
    val base = assumedFor(session).getOrElse(actual)
    if (magnify.isOn) new Magnified(base, actual, magnify, largestRows = 0) else base
  }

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

  /** Unless the base is assumed, magnified data is taken to lie on a cluster, even if the real engine is embedded. */
  private final class Magnified(
      base: ClusterModel,
      actual: ClusterModel,
      override val magnify: Magnification,
      largestRows: Long)
      extends ClusterModel {
    private val mayGrow: Boolean = base eq actual

    override def executors: Int = {
      val present = base.executors
      val needed = (magnify.factor * (largestRows / MachineRows).min(present)).round.toInt
      if (mayGrow) present.max(needed) else present
    }

    override def cores: Int = (base.cores.toDouble / base.executors * executors).round.toInt
    override def executorHeapBytes: Long = base.executorHeapBytes
    override def driverHeapBytes: Long = base.driverHeapBytes
    override def sharesDriversProcess: Boolean = !mayGrow && base.sharesDriversProcess
    override def holding(largestRows: => Long): ClusterModel = new Magnified(base, actual, magnify, largestRows)
    override def executorLoad: Double = (magnify.factor * actual.executors / executors).max(1)
  }
}
