package hypercube.spark.driver

import java.util.concurrent.ConcurrentHashMap

import scala.concurrent.{Future, Promise}
import scala.concurrent.ExecutionContext.parasitic
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._

import hypercube.core.schedule.MembershipEvent
import org.apache.spark.sql.hypercube.RpcEndpoints.Mailbox

/** Sends requests to the executors that have run a task of ours. A request fails as soon as its executor is lost. */
private final class ExecutorMailboxes(membership: ExecutorMembership) {
  private val mailboxes = new ConcurrentHashMap[String, Mailbox]().asScala
  private val unanswered = new ConcurrentHashMap[Promise[Array[Byte]], String]().asScala

  membership.subscribe {
    case lost: MembershipEvent.Lost => close(lost.executor)
    case _ =>
  }

  /** By executor, the bytes of memory that Spark manages there. */
  def memoryBytes: Map[String, Long] = mailboxes.view.mapValues(_.memoryBytes).toMap

  /** Completes once the executor is known as a member, unless it has been lost. */
  def open(executor: String, mailbox: Mailbox): Future[Unit] = {
    val known = if (membership.executors(executor)) Future.unit else membership.refresh().asScala
    known.map { _ =>
      mailboxes(executor) = mailbox
      if (!membership.executors(executor)) close(executor)
    }(parasitic)
  }

  def ask(executor: String, request: Array[Byte]): Future[Array[Byte]] = {
    val reply = Promise[Array[Byte]]()
    unanswered(reply) = executor
    reply.future.onComplete(_ => unanswered -= reply)(parasitic)
    reply.completeWith(mailboxes.get(executor).fold(gone(executor))(_.ask(request))).future
  }

  /** Whether any executor has yet to answer a request. */
  def awaitsAnswers: Boolean = unanswered.nonEmpty

  private def close(executor: String): Unit = {
    mailboxes -= executor
    for ((reply, asked) <- unanswered if asked == executor) reply.completeWith(gone(executor))
  }

  private def gone(executor: String): Future[Array[Byte]] =
    Future.failed(new IllegalStateException(s"Executor $executor was lost"))
}
