package org.apache.spark.sql.hypercube

import java.util.concurrent.ConcurrentHashMap

import scala.concurrent.{ExecutionContext, Future}
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._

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
    private val mailboxes = new ConcurrentHashMap[String, (RpcEndpointRef, Long)]
    private val unanswered = new ConcurrentHashMap[Future[_], String]

    private val endpoint = env.rpcEnv.setupEndpoint(
      Name,
      new IsolatedRpcEndpoint {
        override val rpcEnv: RpcEnv = env.rpcEnv
        override def threadCount(): Int = math.min(4, Runtime.getRuntime.availableProcessors)
        override def receiveAndReply(context: RpcCallContext): PartialFunction[Any, Unit] = {
          case request: Array[Byte] =>
            answer(request).onComplete(_.fold(context.sendFailure, context.reply))(ExecutionContext.parasitic)
          case (executor: String, mailbox: RpcEndpointRef, memoryBytes: Long) =>
            mailboxes.put(executor, (mailbox, memoryBytes))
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

    def ask(executor: String, request: Array[Byte]): Future[Array[Byte]] = Option(mailboxes.get(executor)) match {
      case Some((mailbox, _)) =>
        val reply = mailbox.ask[Array[Byte]](request, Unhurried)
        unanswered.put(reply, executor)
        reply.onComplete(_ => unanswered.remove(reply))(ExecutionContext.parasitic)
        reply
      case None => Future.failed(new IllegalStateException(s"Executor $executor is gone"))
    }

    /** Whether any of the executors has yet to answer a request. */
    def awaits(executors: Set[String]): Boolean = unanswered.values.asScala.exists(executors)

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
