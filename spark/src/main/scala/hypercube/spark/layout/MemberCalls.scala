package hypercube.spark.layout

import java.util.concurrent.{CompletableFuture, ConcurrentHashMap}
import java.util.concurrent.atomic.AtomicReference

import scala.concurrent.{ExecutionContext, Future}
import scala.util.{Failure, Success}

import hypercube.spark.runtime.{DriverRuntime, ExecutorCommand, MessageSerializer}

/**
 * The driver's calls to the members of one generation of a layout. Once that has ended, every call fails with its loss.
 *
 * @param onBroken is told why the generation cannot go on, and which executors are suspected. It must [[end]] the calls
 */
private[layout] final class MemberCalls(
    runtime: DriverRuntime,
    generation: Int,
    executors: Seq[String],
    onBroken: (String, Seq[String]) => Unit) {
  private val cause = new AtomicReference[LayoutLostException]
  private val unanswered = ConcurrentHashMap.newKeySet[CompletableFuture[_]]

  def loss: Option[LayoutLostException] = Option(cause.get)

  /** Returns whether they had not ended before. The action is run before any caller hears of it. */
  def end(reason: String)(first: => Unit): Boolean = cause.compareAndSet(null, new LayoutLostException(reason)) && {
    first
    unanswered.forEach(_.completeExceptionally(cause.get))
    true
  }

  def tellAll(command: LayoutCommand): Unit =
    runtime.tell(executors.toSet, ExecutorCommand.ForLayout(generation, command))

  def ask[T](member: Int, command: LayoutCommand): CompletableFuture[T] =
    replyOf(member, runtime.ask(executors(member), ExecutorCommand.ForLayout(generation, command)))

  /** By the executors' tree, for what is asked often. */
  def askEach[T](command: Int => LayoutCommand): Seq[CompletableFuture[T]] = {
    val commands = executors.zip(executors.indices.map(command)).toMap
    lazy val answers = runtime.askEach(ExecutorCommand.ForMembers(generation), commands)
    executors.indices.map(member => replyOf[T](member, answers(executors(member))))
  }

  private def replyOf[T](member: Int, answer: => Future[Array[Byte]]): CompletableFuture[T] = {
    val reply = new CompletableFuture[T]
    unanswered.add(reply)
    reply.whenComplete((_, _) => unanswered.remove(reply))
    if (loss.isDefined) reply.completeExceptionally(cause.get)
    else {
      answer
        .map(MessageSerializer.read[Either[LayoutFailure, T]])(ExecutionContext.parasitic)
        .onComplete {
          case Success(Right(result)) => reply.complete(result)
          case Success(Left(LayoutFailure(reason, false, _))) =>
            reply.completeExceptionally(new RuntimeException(reason))
          case Success(Left(LayoutFailure(reason, true, suspects))) => onBroken(reason, suspects)
          case Failure(failure) => onBroken(s"Executor ${executors(member)} did not answer: $failure", Nil)
        }(ExecutionContext.parasitic)
    }
    reply
  }
}

private[layout] object MemberCalls {

  /** It fails with the first that does, since the other members may wait for that one for ever. */
  def all[T](replies: Seq[CompletableFuture[T]]): CompletableFuture[Seq[T]] = {
    val outcome = CompletableFuture.allOf(replies: _*).thenApply[Seq[T]](_ => replies.map(_.join()))
    replies.foreach(_.whenComplete((_, failure) => if (failure != null) outcome.completeExceptionally(failure)))
    outcome
  }
}
