package hypercube.spark.runtime

import java.util.concurrent.{CompletableFuture, TimeUnit}

import scala.concurrent.duration._

import org.apache.spark.SparkEnv
import org.apache.spark.sql.hypercube.BroadcastBlocks
import org.apache.spark.storage.RDDBlockId
import org.apache.spark.storage.hypercube.UnlistedBlocks

/**
 * Removes broadcasts and unlisted blocks from the executors. Spark would send each executor a message for each of them.
 * Here all that come due within a moment go down the tree in one command.
 */
private[spark] final class BlockSweeper(runtime: DriverRuntime) extends UnlistedBlocks {
  private val broadcasts: BroadcastBlocks = new BroadcastBlocks(SparkEnv.get)
  private var due: Option[ExecutorCommand.RemoveBlocks] = None

  override def held(rdd: Int): Set[RDDBlockId] = runtime
    .askAll(ExecutorCommand.ListBlocks(rdd), BlockSweeper.LongestListing)
    .flatMap(MessageSerializer.read[Seq[RDDBlockId]])
    .toSet

  override def remove(rdd: Int): Unit = add(command => command.copy(rdds = command.rdds :+ rdd))

  /** The driver's copy stays, so executors can fetch it again. */
  def removeBroadcast(id: Long): Unit = add(command => command.copy(broadcasts = command.broadcasts :+ id))

  private def add(change: ExecutorCommand.RemoveBlocks => ExecutorCommand.RemoveBlocks): Unit = synchronized {
    if (due.isEmpty)
      CompletableFuture.delayedExecutor(BlockSweeper.GatherMillis, TimeUnit.MILLISECONDS).execute(() => sweep())
    due = Some(change(due.getOrElse(ExecutorCommand.RemoveBlocks(Vector.empty, Vector.empty))))
  }

  /** An executor that takes no commands yet may hold blocks too, and only Spark can reach it. */
  private def sweep(): Unit = for (command <- takeDue() if !runtime.context.isStopped) {
    val told = runtime.executorMemory.keySet
    runtime.tell(told, command)
    if (!runtime.scheduler.executors.forall(told)) {
      command.broadcasts.foreach(broadcasts.removeFromExecutors)
      command.rdds.foreach(runtime.scheduler.removeRdd)
    }
  }

  private def takeDue(): Option[ExecutorCommand.RemoveBlocks] = synchronized {
    val taken = due
    due = None
    taken
  }
}

private object BlockSweeper {
  private val GatherMillis: Long = 200
  private val LongestListing: FiniteDuration = 5.seconds
}
