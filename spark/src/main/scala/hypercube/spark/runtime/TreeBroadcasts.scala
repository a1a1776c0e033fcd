package hypercube.spark.runtime

import java.lang.ref.Cleaner

import scala.concurrent.duration._
import scala.reflect.ClassTag
import scala.util.Try

import org.apache.spark.SparkEnv
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.sql.hypercube.BroadcastBlocks

/**
 * Makes Spark's broadcasts whose small values go down the executors' tree. Fetching and removing one would otherwise cost the
 * driver eight messages for each executor. An executor that has missed the value still fetches it in Spark's way.
 */
private[spark] final class TreeBroadcasts(runtime: DriverRuntime) {
  private val blocks: BroadcastBlocks = new BroadcastBlocks(SparkEnv.get)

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
      TreeBroadcasts.cleaner.register(broadcast, () => if (!runtime.context.isStopped) Try(destroy(id)): Unit)
      runtime.askAll(ExecutorCommand.PutBroadcast(id, value), TreeBroadcasts.Patience)
      broadcast
    }

  /** Frees the executors' copies. They fetch it again if it is used later. */
  def unpersist(id: Long): Unit = {
    val told = runtime.executorMemory.keySet
    runtime.tell(told, ExecutorCommand.RemoveBroadcast(id))
    if (!runtime.context.isStopped && !runtime.scheduler.executors.forall(told)) blocks.removeFromExecutors(id)
  }

  private def destroy(id: Long): Unit = try unpersist(id)
  finally blocks.remove(id)
}

private object TreeBroadcasts {

  /** A relay sends up to 64 copies. Spark's executors share that work for a larger value. */
  private val MostBytes: Long = 1 << 20

  /** Spark's tasks may overtake the value, and would then fetch it a second time. */
  private val Patience: FiniteDuration = 1.second

  private val cleaner: Cleaner = Cleaner.create()
}
