package org.apache.spark.storage.hypercube

import scala.concurrent.Future
import scala.reflect.ClassTag

import org.apache.spark.{SparkConf, SparkEnv}
import org.apache.spark.rpc.{RpcAddress, RpcEndpointRef, RpcTimeout}
import org.apache.spark.storage.BlockManagerMessages.UpdateBlockInfo
import org.apache.spark.storage.RDDBlockId

/**
 * The driver's way to blocks of rows that Spark's master has no list of. Listing one costs the driver a message whenever it
 * is stored, copied, spilled or looked for, and a night stores millions. Whoever stores them notes where they are.
 */
trait UnlistedBlocks {

  /** Asks the executors for the RDD's blocks. Those of one that is silent are left out. */
  def held(rdd: Int): Set[RDDBlockId]

  /** Does not wait. */
  def remove(rdd: Int): Unit
}

object UnlistedBlocks {

  /** It is part of a block's number, since the executor that takes a copy learns nothing else. */
  private val Mark: Int = 1 << 30

  /** Only the number's low 30 bits count. */
  def name(rdd: Int, number: Long, isUnlisted: Boolean): RDDBlockId =
    RDDBlockId(rdd, (number.toInt & (Mark - 1)) | (if (isUnlisted) Mark else 0))

  def includes(block: RDDBlockId): Boolean = (block.splitIndex & Mark) != 0

  /** Spark reports every copy that an executor takes. From now on, this one keeps quiet about unlisted blocks. */
  def stopReporting(env: SparkEnv): Unit = {
    val master = env.blockManager.master
    master.driverEndpoint = new Filter(master.driverEndpoint, env.conf)
  }

  private final class Filter(master: RpcEndpointRef, conf: SparkConf) extends RpcEndpointRef(conf) {
    override def address: RpcAddress = master.address

    override def name: String = master.name

    override def send(message: Any): Unit = master.send(message)

    override def ask[T: ClassTag](message: Any, timeout: RpcTimeout): Future[T] = message match {
      case UpdateBlockInfo(_, block: RDDBlockId, _, _, _) if includes(block) => Future.successful(true).mapTo[T]
      case _ => master.ask[T](message, timeout)
    }
  }
}
