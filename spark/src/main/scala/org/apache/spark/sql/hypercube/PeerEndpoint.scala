package org.apache.spark.sql.hypercube

import java.nio.ByteBuffer
import java.util.concurrent.{CompletableFuture, ConcurrentHashMap, ExecutionException, TimeUnit}

import scala.concurrent.{ExecutionContext, Future}
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.core.exchange.RelayGrid
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.{SparkConf, SparkEnv}
import org.apache.spark.internal.config.EXECUTOR_CORES
import org.apache.spark.internal.config.Network.RPC_IO_NUM_CONNECTIONS_PER_PEER
import org.apache.spark.network.TransportContext
import org.apache.spark.network.client.{RpcResponseCallback, TransportClient, TransportClientBootstrap}
import org.apache.spark.network.crypto.{AuthClientBootstrap, AuthServerBootstrap}
import org.apache.spark.network.netty.SparkTransportConf
import org.apache.spark.network.server.{OneForOneStreamManager, RpcHandler, StreamManager, TransportServerBootstrap}
import org.apache.spark.util.{ThreadUtils, Utils}

/** Where an executor takes messages from other executors. */
final case class PeerAddress(executor: String, host: String, port: Int)

/**
 * Messages between executors. Spark's own endpoints on an executor accept no connections, so this opens a port, under
 * Spark's authentication and encryption. It uses the transport below Spark's RPC, whose Java serialisation and dispatching
 * threads would cost more than most messages do.
 *
 * @param answer is called by the network's threads, with the layout that a message is for and whether it is a request
 */
final class PeerEndpoint(env: SparkEnv, answer: (Int, Boolean, Array[Byte]) => Future[Array[Byte]]) {
  private val host = env.blockManager.blockManagerId.host
  private val security = env.securityManager
  @volatile private var isClosed = false

  private val conf = SparkTransportConf.fromSparkConf(
    env.conf.clone.set(RPC_IO_NUM_CONNECTIONS_PER_PEER, 1),
    "rpc",
    math.min(4, env.conf.get(EXECUTOR_CORES)),
    sslOptions = Some(security.getRpcSSLOptions()))

  private val transport = new TransportContext(conf, new Receiver)

  private val server = {
    val checks =
      Option.when[TransportServerBootstrap](security.isAuthenticationEnabled())(new AuthServerBootstrap(conf, security))
    def listen(port: Int) = {
      val listening = transport.createServer(host, port, checks.toList.asJava)
      (listening, listening.getPort)
    }
    Utils.startServiceOnPort(env.conf.getInt(PeerEndpoint.PortSetting, 0), listen, env.conf, PeerEndpoint.Name)._1
  }

  private val clients = transport.createClientFactory(
    Option
      .when[TransportClientBootstrap](security.isAuthenticationEnabled())(
        new AuthClientBootstrap(conf, security.getSaslUser(), security))
      .toList
      .asJava)

  private val connecting = ThreadUtils.newDaemonCachedThreadPool(s"${PeerEndpoint.Name}-connect")
  private val connections = new ConcurrentHashMap[PeerAddress, CompletableFuture[TransportClient]]

  private val timeout = env.conf
    .getTimeAsSeconds("spark.shuffle.io.connectionTimeout", env.conf.get("spark.network.timeout", "120s"))
    .seconds

  val address: PeerAddress = PeerAddress(env.executorId, host, server.getPort)

  /** Never blocks. It fails with `WORKERS_LOST` if the peer has not answered within the time that Spark allows a silent shuffle connection. */
  def ask(peer: PeerAddress, layout: Int, isRequest: Boolean, message: Array[Byte]): CompletableFuture[Array[Byte]] = {
    val packet = ByteBuffer.allocate(PeerEndpoint.HeaderBytes + message.length)
    packet.putInt(layout).put((if (isRequest) 1 else 0).toByte).put(message).flip()
    val reply = new CompletableFuture[Array[Byte]]
    val connection = connectionTo(peer)
    connection
      .thenAccept(client => if (!reply.isDone) send(client, packet, reply))
      .whenComplete((_, failure) => if (failure != null) reply.completeExceptionally(failure))
    reply.orTimeout(timeout.toMillis, TimeUnit.MILLISECONDS).exceptionally { failure =>
      if (PeerEndpoint.isAnswer(failure)) throw failure
      connections.remove(peer, connection)
      throw unreachable(peer, failure)
    }
  }

  /** No message that arrives afterwards is answered, although the transport closes its connections only a moment later. */
  def close(): Unit = {
    isClosed = true
    clients.close()
    server.close()
    transport.close()
  }

  /** Opens the connection that [[ask]] will use, unless it is open. It never blocks. */
  def connect(peer: PeerAddress): CompletableFuture[_] = connectionTo(peer).copy()

  private def connectionTo(peer: PeerAddress): CompletableFuture[TransportClient] = connections.compute(
    peer,
    (_, known) =>
      if (known != null && (!known.isDone || !known.isCompletedExceptionally && known.join().isActive)) known
      else CompletableFuture.supplyAsync(() => clients.createClient(peer.host, peer.port), connecting)
  )

  private def send(client: TransportClient, packet: ByteBuffer, reply: CompletableFuture[Array[Byte]]): Unit = {
    val request = client.sendRpc(
      packet,
      new RpcResponseCallback {
        override def onSuccess(response: ByteBuffer): Unit = reply.complete(PeerEndpoint.restOf(response))

        /** The transport gives the peer's own failure as a plain `RuntimeException`, with its stack trace as the message. */
        override def onFailure(failure: Throwable): Unit = reply.completeExceptionally(
          if (failure.getClass != classOf[RuntimeException]) failure
          else new ExecutionException(failure.getMessage.linesIterator.next(), null))
      }
    )
    reply.whenComplete((_, failure) => if (failure != null) client.removeRpcRequest(request))
  }

  private def unreachable(peer: PeerAddress, failure: Throwable): CodedException = new CodedException(
    ErrorCode.WORKERS_LOST,
    s"Executor ${address.executor} got no answer from executor ${peer.executor} at ${peer.host}:${peer.port} " +
      s"(${ExceptionUtils.getRootCause(failure)}). If that executor is alive, check that its peer port is open."
  )

  private final class Receiver extends RpcHandler {
    override val getStreamManager: StreamManager = new OneForOneStreamManager

    override def receive(client: TransportClient, packet: ByteBuffer, sender: RpcResponseCallback): Unit =
      if (isClosed) client.getChannel.close()
      else
        answer(packet.getInt, packet.get != 0, PeerEndpoint.restOf(packet))
          .onComplete(_.fold(sender.onFailure, bytes => sender.onSuccess(ByteBuffer.wrap(bytes))))(
            ExecutionContext.parasitic)
  }
}

object PeerEndpoint {
  private val Name = "hypercube-peer"
  private val HeaderBytes = 5

  /** What Spark's transport, TCP and IP add to a message and its answer. It was measured: see journal/decisions/relaying.md. */
  val EnvelopeBytes: Int = 315

  /** If the port is taken, the next ones are tried, as for Spark's own. */
  val PortSetting = "spark.hypercube.peerPort"

  /** Up to so many executors all talk to each other. More relay over a grid, which sends most bytes twice. */
  val DirectPeersSetting: String = "spark.hypercube.directPeers"

  /** Whether a failure of [[PeerEndpoint.ask]] is the peer's own answer, so that nothing is wrong with the link. */
  def isAnswer(failure: Throwable): Boolean = ExceptionUtils.getRootCause(failure).isInstanceOf[ExecutionException]

  def grid(conf: SparkConf, members: Int): RelayGrid = RelayGrid.of(members, conf.getInt(DirectPeersSetting, 32))

  /** A copy, since the transport takes its buffer back. */
  private def restOf(buffer: ByteBuffer): Array[Byte] = {
    val bytes = new Array[Byte](buffer.remaining)
    buffer.get(bytes)
    bytes
  }
}
