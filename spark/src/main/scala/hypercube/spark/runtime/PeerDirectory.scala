package hypercube.spark.runtime

import java.util.concurrent.{CompletableFuture, ConcurrentHashMap, TimeUnit}

import scala.concurrent.Future
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._

import org.apache.spark.sql.hypercube.PeerAddress

/**
 * Where the executors take each other's requests. Each is asked once. They are listed in the order of a layout's members,
 * so that every round and layout relays over the same grid, and the same connections.
 */
private[runtime] final class PeerDirectory(runtime: DriverRuntime) {
  private val asked = new ConcurrentHashMap[String, CompletableFuture[Option[PeerAddress]]]

  /** One that is slow to open its port is left out this time. */
  def list(): Future[Vector[PeerAddress]] = {
    val addresses = askAll().map(_._2)
    CompletableFuture
      .allOf(addresses: _*)
      .completeOnTimeout(null, PeerDirectory.PatienceSeconds, TimeUnit.SECONDS)
      .thenApply[Vector[PeerAddress]](_ => addresses.flatMap(_.getNow(None)))
      .asScala
  }

  /** Every executor, with its address if that has come by now. */
  def known: Seq[(String, Option[PeerAddress])] =
    askAll().map { case (executor, address) => executor -> address.getNow(None) }

  private def askAll(): Vector[(String, CompletableFuture[Option[PeerAddress]])] = {
    val executors = runtime.executorMemory.keySet
    asked.keySet.retainAll(executors.asJava)
    executors.toVector.sorted.map(executor => executor -> asked.computeIfAbsent(executor, ask(_)))
  }

  private def ask(executor: String): CompletableFuture[Option[PeerAddress]] =
    runtime.ask(executor, ExecutorCommand.Listen).asJava.toCompletableFuture.handle { (bytes, _) =>
      Option(bytes).map(MessageSerializer.read[PeerAddress])
    }
}

private[runtime] object PeerDirectory {
  private val PatienceSeconds = 5L
}
