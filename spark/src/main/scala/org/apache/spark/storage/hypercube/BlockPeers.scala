package org.apache.spark.storage.hypercube

import scala.collection.concurrent.TrieMap
import scala.concurrent.duration._
import scala.reflect.{classTag, ClassTag}
import scala.util.{Failure, Try}

import org.apache.spark.{SparkEnv, TaskContext}
import org.apache.spark.internal.Logging
import org.apache.spark.internal.config.MAX_REMOTE_BLOCK_SIZE_FETCH_TO_MEM
import org.apache.spark.network.shuffle.{DownloadFile, DownloadFileManager}
import org.apache.spark.network.util.TransportConf
import org.apache.spark.rpc.RpcEndpointRef
import org.apache.spark.scheduler.cluster.CoarseGrainedClusterMessages.IsExecutorAlive
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend
import org.apache.spark.storage.{BlockManager, BlockManagerId, BlockManagerManagedBuffer, RDDBlockId, StorageLevel}
import org.apache.spark.util.RpcUtils

/**
 * Copies an executor's blocks to another executor, and reads those of others.
 *
 * All copies go to the same partner. Spark would draw a peer for each block, which connects every pair of
 * executors, and lets any two losses destroy some block.
 */
final class BlockPeers private (private val blocks: BlockManager) extends Logging {
  @volatile private var known: Map[String, BlockManagerId] = Map.empty

  /** Until when each comes last, so that a frozen peer delays only the copies that were under way. */
  private val avoided: TrieMap[String, Deadline] = TrieMap.empty

  /** Until when each one's port cannot have passed to another executor. */
  private val confirmed: TrieMap[String, Deadline] = TrieMap.empty

  private lazy val driver: RpcEndpointRef =
    RpcUtils.makeDriverRef(CoarseGrainedSchedulerBackend.ENDPOINT_NAME, blocks.conf, SparkEnv.get.rpcEnv)

  /**
   * Tries a few peers, and gives the one that took the copy.
   *
   * @param executors those that the driver had when the job began. A remembered peer that is not among them is not
   *   trusted, since its port may now belong to another gateway's executor. With none, the driver is asked afresh
   */
  def copy(block: RDDBlockId, executors: Set[String]): Option[String] = {
    val others = executors - blocks.executorId
    val peers = if (others.isEmpty) listed().values.toSeq else find(others.toSeq)
    avoided.filterInPlace((_, until) => until.hasTimeLeft())
    BlockPeers
      .inOrder(blocks.blockManagerId, peers)
      .sortBy(peer => avoided.contains(peer.executorId))
      .take(BlockPeers.MostTriedPeers)
      .find(peer => upload(block, peer) && isStillThere(peer))
      .map(_.executorId)
  }

  /** Whether any other executor is alive, of these or of those that Spark lists. It may list one that has gone. */
  def anyIsAlive(executors: Set[String]): Boolean = (executors - blocks.executorId ++ listed().keys).exists(isAlive)

  /** A dead holder is not tried, since a machine without power refuses no connection. */
  private[hypercube] def fetch[T: ClassTag](block: StoredBlock): Option[Iterator[T]] = {
    val isLarge = block.bytes > blocks.conf.get(MAX_REMOTE_BLOCK_SIZE_FETCH_TO_MEM)
    val files = if (isLarge) filesOf(TaskContext.get()) else null
    block.holders.iterator
      .filter(holder => holder != blocks.executorId && isAlive(holder))
      .flatMap(holder => find(Seq(holder)))
      .flatMap { peer =>
        attempt(s"fetch ${block.name} from", peer) {
          blocks.blockTransferService.fetchBlockSync(peer.host, peer.port, peer.executorId, block.name.name, files)
        }
      }
      .nextOption()
      .map(data => blocks.serializerManager.dataDeserializeStream(block.name, data.createInputStream())(classTag[T]))
  }

  /** Spark would delete a download only when the collector has found it unused. */
  private def filesOf(task: TaskContext): DownloadFileManager = new DownloadFileManager {
    override def createTempFile(conf: TransportConf): DownloadFile = {
      val file = blocks.remoteBlockTempFileManager.createTempFile(conf)
      Option(task).foreach(_.addTaskCompletionListener[Unit](_ => file.delete(): Unit))
      file
    }

    override def registerTempFileToClean(file: DownloadFile): Boolean =
      blocks.remoteBlockTempFileManager.registerTempFileToClean(file) && Option(task).forall(!_.isCompleted())
  }

  /** The peer keeps the bytes as they come, since few copies are ever read. */
  private def upload(block: RDDBlockId, peer: BlockManagerId): Boolean = blocks.getLocalBytes(block).exists { data =>
    try {
      val infos = blocks.blockInfoManager
      val bytes = new BlockManagerManagedBuffer(infos, block, data, dispose = false, unlockOnDeallocate = false)
      val level = StorageLevel.MEMORY_AND_DISK_SER
      val kind: ClassTag[_] = infos.get(block).get.classTag
      val sent = attempt(s"copy $block to", peer) {
        blocks.blockTransferService.uploadBlockSync(peer.host, peer.port, peer.executorId, block, bytes, level, kind)
      }
      if (sent.isEmpty) avoided(peer.executorId) = BlockPeers.Avoidance.fromNow
      sent.isDefined
    } finally blocks.releaseLockAndDispose(block, data)
  }

  /**
   * Whether it was this peer that has just taken a copy, and not a successor on its port, where no reader would look. The
   * driver is asked only after a pause in which an executor could have started.
   */
  private def isStillThere(peer: BlockManagerId): Boolean = {
    confirmed.filterInPlace((_, until) => until.hasTimeLeft())
    val isThere = confirmed.contains(peer.executorId) || isAlive(peer.executorId)
    if (isThere) confirmed(peer.executorId) = BlockPeers.QuickestStart.fromNow
    else avoided(peer.executorId) = BlockPeers.Avoidance.fromNow
    isThere
  }

  private def attempt[T](what: String, peer: BlockManagerId)(transfer: => T): Option[T] = Try(transfer) match {
    case Failure(cause) =>
      logWarning(s"Could not $what executor ${peer.executorId}: ${Option(cause.getCause).getOrElse(cause)}")
      None
    case done => done.toOption
  }

  private def find(executors: Seq[String]): Seq[BlockManagerId] = {
    val remembered = known
    executors.flatMap((if (executors.forall(remembered.contains)) remembered else remembered ++ listed()).get)
  }

  private def listed(): Map[String, BlockManagerId] = {
    val peers = blocks.master.getPeers(blocks.blockManagerId).map(peer => peer.executorId -> peer).toMap
    known ++= peers
    peers
  }

  private def isAlive(executor: String): Boolean = driver.askSync[Boolean](IsExecutorAlive(executor))
}

object BlockPeers {
  private val MostTriedPeers: Int = 4
  private val Avoidance: FiniteDuration = 1.minute
  private val QuickestStart: FiniteDuration = 1.second
  private var current: Option[BlockPeers] = None

  /**
   * The peers that are to take an executor's copies, the best first: those in other racks, and then those on other hosts.
   * All stand in a ring by rack, and each begins a whole rack further on. So no two have the same partner, unless one rack
   * has over half of them.
   */
  def inOrder(here: BlockManagerId, peers: Seq[BlockManagerId]): Seq[BlockManagerId] = {
    def domain(peer: BlockManagerId): String = peer.topologyInfo.getOrElse(peer.host)
    val ring = (here +: peers).toVector.sortBy(peer => (domain(peer), peer.host, peer.executorId))
    val start = (ring.indexOf(here) + ring.groupBy(domain).values.map(_.size).max) % ring.size
    (ring.drop(start) ++ ring.take(start))
      .filter(_ != here)
      .sortBy(peer => (domain(peer) == domain(here), peer.host == here.host))
  }

  def of(blocks: BlockManager): BlockPeers = synchronized {
    if (!current.exists(_.blocks eq blocks)) current = Some(new BlockPeers(blocks))
    current.get
  }
}
