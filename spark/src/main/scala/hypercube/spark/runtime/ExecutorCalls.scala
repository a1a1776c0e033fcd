package hypercube.spark.runtime

import java.util.concurrent.{ConcurrentHashMap, ScheduledThreadPoolExecutor, TimeUnit}

import scala.concurrent.{ExecutionContext, Future}
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._

import hypercube.core.exchange.{Callee, CallTimer, TreeCaller}
import org.apache.commons.lang3.concurrent.BasicThreadFactory
import org.apache.spark.SparkEnv
import org.apache.spark.sql.hypercube.{PeerAddress, PeerEndpoint, RpcEndpoints}

/** Carries the driver's commands to executors. One that is for several goes down their tree, by a [[TreeCaller]]. */
private final class ExecutorCalls(env: SparkEnv, rpc: RpcEndpoints.Driver, peers: PeerDirectory) {
  private val mostDirect: Int = env.conf.getInt(ExecutorCalls.DirectCommandsSetting, TreeCaller.FEWEST_IN_TREE - 1)
  private val tree: TreeCaller =
    new TreeCaller(() => relays.asJava, PeerEndpoint.grid(env.conf, _), ExecutorCalls.timer)
  private val unanswered: ConcurrentHashMap[Future[_], String] = new ConcurrentHashMap

  /** @param parts by executor, what it alone gets */
  def ask(command: ExecutorCommand, parts: Map[String, Array[Byte]]): Map[String, Future[Array[Byte]]] = {
    val callees = parts.keys.flatMap(executor => rpc.callee(executor).map(executor -> _)).toMap
    val byCallee = callees.map { case (executor, callee) => callee -> parts(executor) }
    val answers = tree.call(MessageSerializer.write(command), byCallee.asJava)
    parts.transform { (executor, _) =>
      callees.get(executor).fold(Future.failed[Array[Byte]](new IllegalStateException(s"Executor $executor is gone"))) {
        callee =>
          val answer = answers.get(callee).asScala
          unanswered.put(answer, executor)
          answer.onComplete(_ => unanswered.remove(answer))(ExecutionContext.parasitic)
          answer
      }
    }
  }

  /** Whether any of the executors has yet to answer a command. */
  def awaits(executors: Set[String]): Boolean = unanswered.values.asScala.exists(executors)

  private def relays: Seq[Callee] = Some(members).filter(_.size > mostDirect).getOrElse(Nil)

  private def members: Seq[Callee] = peers.known.flatMap { case (executor, address) =>
    rpc.callee(executor).tapEach(callee => address.foreach(own => callee.listensAt(ExecutorCalls.write(own))))
  }
}

private object ExecutorCalls {

  /** Up to so many executors, each gets its commands from the driver itself, and none crosses a peer port. */
  private val DirectCommandsSetting: String = "spark.hypercube.directCommands"

  private val threads: ScheduledThreadPoolExecutor =
    new ScheduledThreadPoolExecutor(1, BasicThreadFactory.builder.namingPattern("hypercube-calls").daemon(true).build)
  threads.setRemoveOnCancelPolicy(true)

  val timer: CallTimer = (millis, action) => threads.schedule(action, millis, TimeUnit.MILLISECONDS)

  def write(address: PeerAddress): String = s"${address.port} ${address.host} ${address.executor}"

  def read(address: String): PeerAddress = {
    val words = address.split(" ", 3)
    PeerAddress(words(2), words(1), words(0).toInt)
  }
}
