package hypercube.spark.runtime

import java.util.concurrent.{CompletableFuture, ConcurrentHashMap, TimeUnit}
import java.util.concurrent.atomic.AtomicBoolean

import scala.concurrent.{ExecutionContext, Future}
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._
import scala.util.Try

import hypercube.core.exchange.{MessageReceipt, RelayGrid}
import hypercube.spark.exec.grid.TilePiece
import hypercube.spark.layout.SurvivorSet
import org.apache.spark.SparkEnv
import org.apache.spark.sql.hypercube.{PeerAddress, PeerEndpoint}

/** What one executor asks of another, outside a layout's exchange. */
private[spark] sealed trait PeerRequest extends Serializable

private[spark] object PeerRequest {

  /** Answered with the blocks of these shards, which the receiver holds. */
  final case class PackSurvivors(set: SurvivorSet, shards: Array[Int]) extends PeerRequest

  /** Has a relay fetch the shards from their owners. Answered with their [[FetchedSurvivors]]. */
  final case class GatherSurvivors(set: SurvivorSet, shards: Array[Int]) extends PeerRequest

  /** Goes to a relay, and from there to the mapper. Answered with the first few pieces, or with none after a failure. */
  final case class ReadTiles(mapper: PeerAddress, round: Int, pieces: Array[TilePiece]) extends PeerRequest

  /** Answered with a piece of a broadcast, or with no bytes. A receiver that lacks it asks the first of `route`. */
  final case class ReadBroadcast(id: Long, piece: Int, route: List[PeerAddress]) extends PeerRequest
}

/** @param networkBytes what the request and the answer took on the wire */
private[spark] final case class PeerAnswer(bytes: Array[Byte], networkBytes: Long)

/** This executor's connections to the others. It opens its port when it is first needed. */
private[runtime] final class ExecutorPeers(env: SparkEnv, runtime: ExecutorRuntime) {
  private var opened: Option[PeerEndpoint] = None
  private val silent = new ConcurrentHashMap[(PeerAddress, Class[_]), Deadline]().asScala
  private val list: PeerList = new PeerList(runtime)
  private val isConnecting = new AtomicBoolean

  def address: PeerAddress = if (env.executorId == "driver") PeerAddress(env.executorId, "", 0) else endpoint.address

  def isHere(peer: PeerAddress): Boolean = peer.executor == env.executorId

  /** Every executor that takes requests, in the order of the grid, as of a few seconds ago. */
  def members(): Vector[PeerAddress] = list.recent()

  def grid(members: Int): RelayGrid = PeerEndpoint.grid(env.conf, members)

  /**
   * Makes the handshakes with all the others, a few at a time, unless another thread is doing so. Each executor begins with
   * those after it, so that they do not all turn to the same one.
   */
  def connectToAll(): Unit = if (!isConnecting.getAndSet(true)) {
    try {
      val (before, rest) = members().span(!isHere(_))
      for (group <- (rest.drop(1) ++ before).grouped(ExecutorPeers.HandshakesAtOnce))
        Try(CompletableFuture.allOf(group.map(endpoint.connect): _*).get(1, TimeUnit.SECONDS))
    } finally isConnecting.set(false)
  }

  /** Delivers a message of a layout's exchange. */
  def send(peer: PeerAddress, generation: Int, message: Array[Byte]): CompletableFuture[MessageReceipt] =
    endpoint
      .ask(peer, generation, isRequest = false, message)
      .thenApply(bytes => MessageReceipt.values()(bytes(0).toInt))

  /** Has the peer's `CallRelay` serve a request. */
  def passOn(peer: PeerAddress, request: Array[Byte]): CompletableFuture[Array[Byte]] =
    endpoint.ask(peer, ExecutorPeers.DriversCall, isRequest = true, request)

  /** For a while after a peer has left a request unanswered, the next of that kind fails at once. */
  def ask(peer: PeerAddress, request: PeerRequest): CompletableFuture[PeerAnswer] =
    if (silent.get((peer, request.getClass)).exists(_.hasTimeLeft())) {
      CompletableFuture.failedFuture(new IllegalStateException(s"Executor ${peer.executor} has just failed to answer"))
    } else {
      val message = MessageSerializer.write(request)
      endpoint
        .ask(peer, ExecutorPeers.NoLayout, isRequest = true, message)
        .thenApply[PeerAnswer](bytes =>
          PeerAnswer(bytes, bytes.length.toLong + message.length + PeerEndpoint.EnvelopeBytes))
        .whenComplete { (_, failure) =>
          if (failure != null && !PeerEndpoint.isAnswer(failure)) {
            silent.filterInPlace((_, until) => until.hasTimeLeft())
            silent((peer, request.getClass)) = ExecutorPeers.Avoidance.fromNow
          }
        }
    }

  def close(): Unit = synchronized(opened).foreach(_.close())

  private def endpoint: PeerEndpoint = synchronized {
    opened = opened.orElse(Some(new PeerEndpoint(env, answer)))
    opened.get
  }

  private def answer(generation: Int, isRequest: Boolean, message: Array[Byte]): Future[Array[Byte]] = {
    implicit val sameThread: ExecutionContext = ExecutionContext.parasitic
    Future.delegate {
      if (generation == ExecutorPeers.DriversCall) runtime.relay.serve(message).asScala
      else if (isRequest) serve(MessageSerializer.read[PeerRequest](message))
      else
        runtime.layouts
          .member(generation)
          .exchange
          .receive(message)
          .asScala
          .map(receipt => Array(receipt.ordinal.toByte))
    }
  }

  private def serve(request: PeerRequest): Future[Array[Byte]] = Future.delegate {
    request match {
      case PeerRequest.PackSurvivors(set, shards) => Future.successful(runtime.survivors.pack(set, shards))
      case PeerRequest.GatherSurvivors(set, shards) => runtime.survivors.gather(set, shards).asScala
      case tiles: PeerRequest.ReadTiles => runtime.tileRelay.serve(tiles).asScala
      case piece: PeerRequest.ReadBroadcast => Future.successful(runtime.broadcastRelay.serve(piece))
    }
  }(runtime.waitingThreads)
}

private[runtime] object ExecutorPeers {
  private val NoLayout = -1
  private val DriversCall: Int = -2
  private val HandshakesAtOnce = 3
  private val Avoidance = 1.minute
}
