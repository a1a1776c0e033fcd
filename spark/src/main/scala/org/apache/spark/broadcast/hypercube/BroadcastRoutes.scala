package org.apache.spark.broadcast.hypercube

import scala.reflect.ClassTag

import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.{SparkConf, SparkEnv}
import org.apache.spark.broadcast.{Broadcast, BroadcastFactory, TorrentBroadcastFactory}
import org.apache.spark.storage.BroadcastBlockId

/** Decides how all of a driver's broadcasts are fetched and removed, the code of Spark's stages among them. */
abstract class BroadcastRoutes {

  /** None where Spark is to fetch the pieces. */
  protected def courier: Option[BroadcastRoutes.Courier]

  /** Stands for Spark's cleaner, which would send each executor a message. */
  protected def remove(id: Long, fromDriver: Boolean): Unit

  /** On the driver. Our jar must be on the executors' own class path, since map outputs' locations are broadcast too. */
  final def install(env: SparkEnv): Unit = {
    val factory = new BroadcastFactory {
      private val sparks: BroadcastFactory = new TorrentBroadcastFactory

      override def initialize(isDriver: Boolean, conf: SparkConf): Unit = ()

      override def newBroadcast[T: ClassTag](value: T, isLocal: Boolean, id: Long, onlyBytes: Boolean): Broadcast[T] = {
        val torrent = sparks.newBroadcast(value, isLocal, id, onlyBytes)
        courier.fold(torrent) { own =>
          val pieces =
            Iterator.from(0).takeWhile(at => env.blockManager.getStatus(BroadcastRoutes.piece(id, at)).nonEmpty)
          new BroadcastRoutes.Delivered(torrent, pieces.size, own)
        }
      }

      override def unbroadcast(id: Long, removeFromDriver: Boolean, blocking: Boolean): Unit =
        remove(id, removeFromDriver)

      override def stop(): Unit = sparks.stop()
    }
    FieldUtils.writeField(env.broadcastManager, "broadcastFactory", factory, true)
  }
}

object BroadcastRoutes {

  /** Puts a broadcast's pieces into this executor's block store. Spark fetches those that it leaves out. */
  trait Courier extends Serializable {
    def bring(id: Long, pieces: Int): Unit
  }

  def piece(id: Long, number: Int): BroadcastBlockId = BroadcastBlockId(id, s"piece$number")

  private final class Delivered[T: ClassTag](torrent: Broadcast[T], pieces: Int, courier: Courier)
      extends Broadcast[T](torrent.id) {

    /** False in a copy that has just been deserialised. */
    @transient @volatile private var isHere: Boolean = true

    override protected def getValue(): T = {
      def blocks = SparkEnv.get.blockManager
      if (!isHere && !blocks.blockManagerId.isDriver && blocks.getStatus(BroadcastBlockId(id)).isEmpty)
        courier.bring(id, pieces)
      isHere = true
      torrent.value
    }

    override protected def doUnpersist(blocking: Boolean): Unit = torrent.unpersist(blocking)

    override protected def doDestroy(blocking: Boolean): Unit = torrent.destroy(blocking)
  }
}
