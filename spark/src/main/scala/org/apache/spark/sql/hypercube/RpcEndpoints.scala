package org.apache.spark.sql.hypercube

import scala.concurrent.{ExecutionContext, Future}
import scala.concurrent.duration._

import org.apache.spark.SparkEnv
import org.apache.spark.rpc._
import org.apache.spark.util.RpcUtils

/**
 * Messages between the driver and its executors, over Spark's own connections. They travel as bytes, since Spark's RPC
 * threads cannot load classes from an added jar.
 *
 * Private in Spark: its RPC. A plugin's public channel must be set up when the cluster starts, and carries no request from
 * the driver to an executor.
 */
object RpcEndpoints {
  private val Name = "hypercube"

  /** A long pass may take this long; a dead executor is noticed by other means. */
  private val Unhurried = new RpcTimeout(24.hours, Name)

  private case object Ping

  /** The driver's way to one executor, on which Spark manages `memoryBytes`. */
  final class Mailbox private[RpcEndpoints] (endpoint: RpcEndpointRef, val memoryBytes: Long) {
    def ask(request: Array[Byte]): Future[Array[Byte]] = endpoint.ask[Array[Byte]](request, Unhurried)
  }

  /** @param greet is called once for each executor, whose first task waits until the result is complete */
  final class Driver(
      env: SparkEnv,
      greet: (String, Mailbox) => Future[Unit],
      answer: Array[Byte] => Future[Array[Byte]]) {
    private val endpoint = env.rpcEnv.setupEndpoint(
      Name,
      new IsolatedRpcEndpoint {
        override val rpcEnv: RpcEnv = env.rpcEnv
        override def threadCount(): Int = math.min(4, Runtime.getRuntime.availableProcessors)
        override def receiveAndReply(context: RpcCallContext): PartialFunction[Any, Unit] = {
          case request: Array[Byte] =>
            answer(request).onComplete(_.fold(context.sendFailure, context.reply))(ExecutionContext.parasitic)
          case (executor: String, mailbox: RpcEndpointRef, memoryBytes: Long) =>
            greet(executor, new Mailbox(mailbox, memoryBytes))
              .onComplete(_.fold(context.sendFailure, _ => context.reply(true)))(ExecutionContext.parasitic)
          case Ping => context.reply(true)
        }
      }
    )

    def ping(): Unit = endpoint.askSync[Boolean](Ping, Unhurried)
  }

  /** Calls `answer` for one message after another, in the order in which they were sent. */
  final class Executor(env: SparkEnv, answer: Array[Byte] => Future[Array[Byte]]) {
    private val driver = RpcUtils.makeDriverRef(Name, env.conf, env.rpcEnv)
    private val mailbox = env.rpcEnv.setupEndpoint(
      s"$Name-${System.nanoTime}",
      new ThreadSafeRpcEndpoint {
        override val rpcEnv: RpcEnv = env.rpcEnv
        override def receiveAndReply(context: RpcCallContext): PartialFunction[Any, Unit] = {
          case request: Array[Byte] =>
            answer(request).onComplete(_.fold(context.sendFailure, context.reply))(ExecutionContext.parasitic)
        }
      }
    )
    driver.askSync[Boolean]((env.executorId, mailbox, ExecutorStorage.poolBytes(env)))

    def ask(request: Array[Byte]): Array[Byte] = driver.askSync[Array[Byte]](request)
  }
}
