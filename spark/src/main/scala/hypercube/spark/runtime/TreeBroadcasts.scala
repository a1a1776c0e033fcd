package hypercube.spark.runtime

import java.lang.ref.Cleaner

import scala.concurrent.duration._
import scala.reflect.ClassTag
import scala.util.Try

import org.apache.spark.SparkEnv
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.broadcast.hypercube.BroadcastRoutes
import org.apache.spark.sql.hypercube.{BroadcastBlocks, PeerEndpoint, ShuffleFiles}

/**
 * Makes Spark's broadcasts whose small values go down the executors' tree. Fetching and removing one would otherwise cost the
 * driver eight messages for each executor. An executor that has missed the value still fetches it in Spark's way.
 *
 * In our own drivers, all other broadcasts are removed by the tree too, and a large cluster fetches them by a [[BroadcastRelay]].
 */
private[spark] final class TreeBroadcasts(runtime: DriverRuntime) extends BroadcastRoutes {
  private val env: SparkEnv = SparkEnv.get
  private val blocks: BroadcastBlocks = new BroadcastBlocks(env)

  if (!runtime.cluster.sharesDriversProcess && ShuffleFiles.areOurs(env)) install(env)

  /**
   * As with Spark's, it lasts until nobody on the driver refers to it.
   *
   * @param value of no class that only a session's jars have
   * @param bytes about what it takes
   */
  def of[T: ClassTag](value: T, bytes: Long): Broadcast[T] =
    if (runtime.cluster.sharesDriversProcess || bytes > TreeBroadcasts.MostBytes) runtime.context.broadcast(value)
    else {
      val broadcast = blocks.create(value)
      val id = broadcast.id
      TreeBroadcasts.cleaner.register(
        broadcast,
        () => if (!runtime.context.isStopped) Try(remove(id, fromDriver = true)): Unit)
      runtime.askAll(ExecutorCommand.PutBroadcast(id, value), TreeBroadcasts.Patience)
      broadcast
    }

  /** Frees the executors' copies. They fetch it again if it is used later. */
  def unpersist(id: Long): Unit = runtime.sweeper.removeBroadcast(id)

  override protected def courier: Option[BroadcastRoutes.Courier] =
    Option.when(PeerEndpoint.grid(env.conf, runtime.cluster.executors).isRelayed)(BroadcastRelay.Courier)

  override protected def remove(id: Long, fromDriver: Boolean): Unit = {
    unpersist(id)
    if (fromDriver) blocks.remove(id)
  }
}

private object TreeBroadcasts {

  /** A relay sends up to 64 copies. The executors share that work for a larger value. */
  private val MostBytes: Long = 1 << 20

  /** Spark's tasks may overtake the value, and would then fetch it a second time. */
  private val Patience: FiniteDuration = 1.second

  private val cleaner: Cleaner = Cleaner.create()
}
