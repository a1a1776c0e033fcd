package org.apache.spark.sql.hypercube

import java.nio.ByteBuffer
import java.util.concurrent.{CompletableFuture, ConcurrentHashMap, ExecutionException, TimeUnit}

import scala.concurrent.{ExecutionContext, Future}
import scala.concurrent.duration._

import hypercube.core.exchange.RelayGrid
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.{SparkConf, SparkEnv}
import org.apache.spark.internal.config.EXECUTOR_CORES
import org.apache.spark.rpc._

/** Where an executor takes messages from other executors. */
final case class PeerAddress(executor: String, host: String, port: Int)

/**
 * Messages between executors. Spark's own endpoints on an executor accept no connections, so this opens one that does,
 * under Spark's authentication and encryption.
 *
 * @param answer is called by several threads, with the layout that a message is for and whether it is a request
 */
final class PeerEndpoint(env: SparkEnv, answer: (Int, Boolean, Array[Byte]) => Future[Array[Byte]]) {
  private val host = env.blockManager.blockManagerId.host
  private val threads = math.min(4, env.conf.get(EXECUTOR_CORES) + 1)
  private val rpc = RpcEnv.create(
    PeerEndpoint.Name,
    host,
    host,
    env.conf.getInt(PeerEndpoint.PortSetting, 0),
    env.conf,
    env.securityManager,
    threads,
    clientMode = false)

  private val timeout = env.conf
    .getTimeAsSeconds("spark.shuffle.io.connectionTimeout", env.conf.get("spark.network.timeout", "120s"))
    .seconds

  private val peers = new ConcurrentHashMap[PeerAddress, Future[RpcEndpointRef]]

  val address: PeerAddress = PeerAddress(env.executorId, host, rpc.address.port)

  rpc.setupEndpoint(
    PeerEndpoint.Name,
    new IsolatedRpcEndpoint {
      override val rpcEnv: RpcEnv = rpc
      override def threadCount(): Int = threads
      override def receiveAndReply(context: RpcCallContext): PartialFunction[Any, Unit] = { case packet: Array[Byte] =>
        val header = ByteBuffer.wrap(packet)
        answer(header.getInt, header.get != 0, packet.drop(PeerEndpoint.HeaderBytes)).onComplete {
          _.fold(failure => context.sendFailure(new ExecutionException(failure.toString, null)), context.reply)
        }(ExecutionContext.parasitic)
      }
    }
  )

  /** Never blocks. It fails if the peer has not answered within the time that Spark allows a silent shuffle connection. */
  def ask(peer: PeerAddress, layout: Int, isRequest: Boolean, message: Array[Byte]): CompletableFuture[Array[Byte]] = {
    val uri = RpcEndpointAddress(peer.host, peer.port, PeerEndpoint.Name).toString
    val endpoint = peers.computeIfAbsent(peer, _ => rpc.asyncSetupEndpointRefByURI(uri))
    val reply = new CompletableFuture[Array[Byte]]
    // A bare array, since Java's serialisation of anything else is longer than most messages.
    val packet = ByteBuffer.allocate(PeerEndpoint.HeaderBytes + message.length)
    packet.putInt(layout).put((if (isRequest) 1 else 0).toByte).put(message)
    endpoint
      .flatMap(_.ask[Array[Byte]](packet.array, new RpcTimeout(timeout, PeerEndpoint.Name)))(ExecutionContext.parasitic)
      .onComplete(_.fold(reply.completeExceptionally, reply.complete))(ExecutionContext.parasitic)
    reply.orTimeout(timeout.toMillis, TimeUnit.MILLISECONDS).whenComplete { (_, failure) =>
      if (failure != null) peers.remove(peer, endpoint)
    }
  }

  def close(): Unit = rpc.shutdown()
}

object PeerEndpoint {
  private val Name = "hypercube-peer"
  private val HeaderBytes = 5

  /** What Spark's RPC, TCP and IP add to a message and its answer. It was measured: see journal/relaying.md. */
  val EnvelopeBytes: Int = 420

  /** If the port is taken, the next ones are tried, as for Spark's own. */
  val PortSetting = "spark.hypercube.peerPort"

  /** Up to so many executors all talk to each other. More relay over a grid, which sends most bytes twice. */
  val DirectPeersSetting: String = "spark.hypercube.directPeers"

  /** Whether a failure of [[PeerEndpoint.ask]] is the peer's own answer, so that nothing is wrong with the link. */
  def isAnswer(failure: Throwable): Boolean = ExceptionUtils.getRootCause(failure).isInstanceOf[ExecutionException]

  def grid(conf: SparkConf, members: Int): RelayGrid = RelayGrid.of(members, conf.getInt(DirectPeersSetting, 32))
}
