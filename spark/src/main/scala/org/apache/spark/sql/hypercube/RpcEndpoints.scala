package org.apache.spark.sql.hypercube

import java.util.concurrent.ConcurrentHashMap

import scala.concurrent.{ExecutionContext, Future}
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._

import hypercube.core.exchange.Callee
import org.apache.spark.SparkEnv
import org.apache.spark.rpc._
import org.apache.spark.util.RpcUtils

/**
 * Messages between the driver and its executors, over Spark's own connections. They travel as bytes, since Spark's RPC
 * threads cannot load classes from an added jar.
 */
object RpcEndpoints {
  private val Name = "hypercube"

  /** A long pass may take this long; a dead executor is noticed by other means. */
  private val Unhurried = new RpcTimeout(24.hours, Name)

  private case object Ping

  final class Driver(env: SparkEnv, answer: Array[Byte] => Future[Array[Byte]]) {
    private val mailboxes = new ConcurrentHashMap[String, (Callee, Long)]

    private val endpoint = env.rpcEnv.setupEndpoint(
      Name,
      new IsolatedRpcEndpoint {
        override val rpcEnv: RpcEnv = env.rpcEnv
        override def threadCount(): Int = math.min(4, Runtime.getRuntime.availableProcessors)
        override def receiveAndReply(context: RpcCallContext): PartialFunction[Any, Unit] = {
          case request: Array[Byte] =>
            answer(request).onComplete(_.fold(context.sendFailure, context.reply))(ExecutionContext.parasitic)
          case (executor: String, mailbox: RpcEndpointRef, inbox: Long, memoryBytes: Long) =>
            val callee = new Callee(inbox, mailbox.ask[Array[Byte]](_, Unhurried).asJava.toCompletableFuture)
            mailboxes.put(executor, (callee, memoryBytes))
            context.reply(true)
          case Ping => context.reply(true)
        }
      }
    )

    /** The executors that have run a task of ours and are among `alive`, with the memory that Spark manages on each. */
    def executors(alive: Set[String]): Map[String, Long] = {
      mailboxes.keySet.retainAll(alive.asJava)
      mailboxes.asScala.view.mapValues(_._2).toMap
    }

    def callee(executor: String): Option[Callee] = Option(mailboxes.get(executor)).map(_._1)

    def ping(): Unit = endpoint.askSync[Boolean](Ping, Unhurried)
  }

  /** @param inbox the id of the executor's `CallInbox` */
  final class Executor(env: SparkEnv, inbox: Long, answer: Array[Byte] => Future[Array[Byte]]) {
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
    driver.askSync[Boolean]((env.executorId, mailbox, inbox, ExecutorStorage.poolBytes(env)))

    def ask(request: Array[Byte]): Array[Byte] = driver.askSync[Array[Byte]](request)
  }
}
