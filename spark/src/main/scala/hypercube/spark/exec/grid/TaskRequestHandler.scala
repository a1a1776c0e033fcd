package hypercube.spark.exec.grid

import java.util.BitSet
import java.util.concurrent.{CompletableFuture, TimeUnit}
import java.util.concurrent.atomic.AtomicBoolean

import scala.collection.mutable
import scala.concurrent.duration.Deadline
import scala.jdk.CollectionConverters._
import scala.util.Try

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.core.report.RetryBudgetExhaustedException
import hypercube.core.schedule.{JoinStageScheduler, SchedulerReply}
import hypercube.core.tile.CorruptBlockException
import hypercube.spark.runtime.{
  Assignment,
  DriverRequest,
  FailureReply,
  MapOutput,
  MapOutputLocations,
  MessageSerializer,
  RemapCommand,
  RequestHandler
}
import org.apache.spark.Partition
import org.apache.spark.sql.hypercube.{FailingDisks, SparkSchedulerState}

/**
 * Answers the tasks of one round's join: what to do next, and where the map outputs are.
 *
 * @param scanTask the map pass. Spark keeps its broadcast key filters only for as long as it is held here
 * @param onClaim is told of each request for work, and how long the slice before it waited for tiles
 * @param onOverhead is told of bytes that fetches have put on the wire beside the tiles
 */
private[grid] final class TaskRequestHandler(
    joinScheduler: JoinStageScheduler,
    scheduler: SparkSchedulerState,
    mapped: MapPassResult,
    partitions: Array[Partition],
    scanTask: ScanTaskDescriptor,
    descriptor: JoinTaskDescriptor,
    onClaim: Long => Unit,
    onOverhead: Long => Unit)
    extends RequestHandler {
  private var outputs = mapped.outputs.sortBy(_.server.executor).toArray
  private var version = 0

  /** The outputs of one version. Hundreds of executors may each ask for thousands, so they are serialised once. */
  private var written: (Int, Array[Byte]) = (-1, Array.emptyByteArray)
  private val lost = new BitSet

  /** The splits that are being mapped again, with the task that does it. */
  private val remapping = mutable.Map.empty[Int, Long]

  /** The lost splits whose task ended before it had mapped them. */
  private val abandoned = mutable.SortedSet.empty[Int]

  /** How often each split has been mapped again to the end. Spark limits the attempts that fail. */
  private val remaps = mutable.Map.empty[Int, Int].withDefaultValue(0)
  private val mappedAt = mutable.Map.empty[Int, Deadline].withDefaultValue(Deadline.now)
  private var checkedNanos = System.nanoTime

  /** The last failure of a task. If failures use up the retry budget, this error says more than the exhaustion does. */
  @volatile private var failure: Option[Array[Byte]] = None

  /**
   * Once one task has found the retry budget spent, all are told so. Spark gives a job up only when a single partition
   * has failed many times, and tasks that merely decline their work would put that off for ever.
   */
  @volatile private var exhaustion: Option[SchedulerReply.Exhausted] = None

  private val readers: ReaderPlacement = new ReaderPlacement(scheduler)
  private val isWatching = new AtomicBoolean

  override def answer(request: DriverRequest): Any = request match {
    case next: DriverRequest.NextSlices if descriptor.isReadAsRdd =>
      readers.synchronized {
        if (next.mayMove && readers.redirect(next.attempt)) {
          onOverhead(next.overheadBytes)
          Assignment(new SchedulerReply.Decline, Array.empty)
        } else {
          val answer = answerInPlace(next)
          if (PartialFunction.cond(answer) { case Assignment(_: SchedulerReply.Work, _) => true }) {
            readers.wasGivenWork(next.attempt)
          }
          answer
        }
      }
    case _ => answerInPlace(request)
  }

  private def answerInPlace(request: DriverRequest): Any = request match {
    case DriverRequest.NextSlices(attempt, held, most, fetchMillis, overheadBytes, _) =>
      onOverhead(overheadBytes)
      exhaustion.getOrElse[SchedulerReply](joinScheduler.claim(attempt, held.map(Int.box).toSet.asJava)) match {
        case exhausted: SchedulerReply.Exhausted =>
          exhaustion = Some(exhausted)
          refuse(exhausted.reason)
        case answer =>
          val leavesWork = answer.isInstanceOf[SchedulerReply.Done] && joinScheduler.hasUnattendedWork
          if (leavesWork || answer.isInstanceOf[SchedulerReply.Decline]) {
            scheduler.holdBack(attempt.task, scheduler.executors - attempt.executor)
          }
          onClaim(fetchMillis)
          watchForStragglers()
          val isWork = answer.isInstanceOf[SchedulerReply.Work]
          Assignment(answer, if (isWork) joinScheduler.extend(attempt, most - 1).asScala.toArray else Array.empty)
      }
    case DriverRequest.Descriptor => descriptor
    case DriverRequest.Failed(attempt, cause) =>
      failure = cause.filterNot(isBlameless).orElse(failure)
      joinScheduler.failed(attempt)
    case DriverRequest.StoppedEarly(attempt) => joinScheduler.stoppedEarly(attempt)
    case DriverRequest.Refetch(executor, rows, bytes) =>
      if (joinScheduler.refetch(executor, rows, bytes)) ()
      else refuse("Fetching damaged or broken-off blocks again would shuffle more than 1.5 times the estimate")
    case locate: DriverRequest.Locate => this.locate(locate)
    case DriverRequest.AdoptSplit(task) => adopt(task)
    case DriverRequest.Remapped(again) => replace(again)
    case other => throw new IllegalArgumentException(s"$other is not for a round")
  }

  /** The run has ended, and the executors have deleted their outputs. */
  def dropped(): Unit = {
    joinScheduler.dropped()
    readers.synchronized(readers.dropped())
    failure = None
    exhaustion = None
    synchronized {
      lose(_ => true)
      remaps.clear()
      abandoned.clear()
    }
  }

  def takeRenewedRows(): Long = joinScheduler.takeRenewedRows()

  /** A straggler may not ask for a long time. Readers of an RDD are left alone, since they must go where its cells are. */
  private def watchForStragglers(): Unit = if (!descriptor.isReadAsRdd && !isWatching.getAndSet(true)) {
    CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute { () =>
      joinScheduler.recallFromStraggler().forEach(scheduler.restart(_, "Its executor is very slow"))
      isWatching.set(false)
      if (joinScheduler.hasAttempts && !scheduler.isStopped) watchForStragglers()
    }
  }

  /** Spark counts no such failure, so tasks that were refused with it would be started for ever. */
  private def isBlameless(cause: Array[Byte]): Boolean =
    Try(MessageSerializer.read[Throwable](cause)).toOption.exists(SparkSchedulerState.isBlameless)

  private def refuse(reason: String): FailureReply = FailureReply(
    failure.getOrElse(MessageSerializer.write(new RetryBudgetExhaustedException(reason))))

  private def locate(request: DriverRequest.Locate): MapOutputLocations = synchronized {
    for (output <- if (request.lost.isEmpty) Nil else lose(output => request.lost.contains(output.id))) {
      joinScheduler.note(
        s"A map output on executor ${output.server.executor} is unreadable: ${request.lost(output.id)}")
      if (request.lost(output.id).startsWith(classOf[CorruptBlockException].getName)) {
        FailingDisks.report(output.server.executor, mappedAt(output.splits.head))
      }
    }
    if (System.nanoTime - checkedNanos > TaskRequestHandler.CheckNanos) {
      checkedNanos = System.nanoTime
      val alive = scheduler.executors
      for ((executor, gone) <- lose(output => !alive(output.server.executor)).groupBy(_.server.executor)) {
        joinScheduler.note(
          s"Executor $executor is lost, and its ${gone.map(_.splits.length).sum} splits are mapped again")
      }
      findAbandoned()
    }
    request.wanted.and(lost)
    val remap = request.wanted.stream.toArray.find(!remapping.contains(_)).map(assign(_, request.task))
    MapOutputLocations(version, Option.when(version != request.version)(writtenOutputs), remap)
  }

  private def writtenOutputs: Array[Byte] = {
    if (written._1 != version) written = (version, MessageSerializer.write(outputs))
    written._2
  }

  /**
   * A split may be another join's output, which only one executor can afford to make again. That join declines the task
   * elsewhere, and the right executor may have no need of the split. So whichever task is started again takes it on.
   */
  private def adopt(task: Long): Option[RemapCommand] = synchronized {
    findAbandoned()
    abandoned.headOption.map(assign(_, task))
  }

  private def findAbandoned(): Unit = {
    val ended = scheduler.ended(remapping.values)
    abandoned ++= remapping.collect { case (split, task) if ended(task) => split }
    remapping --= abandoned
  }

  private def assign(split: Int, task: Long): RemapCommand = {
    if (remaps(split) >= TaskRequestHandler.MaxRemaps) {
      val reason = s"The output of split $split was lost ${remaps(split) + 1} times. Run the query again."
      throw new CodedException(ErrorCode.WORKERS_LOST, reason)
    }
    abandoned -= split
    remapping(split) = task
    mappedAt(split) = Deadline.now
    RemapCommand(split, MessageSerializer.write(partitions(split)), MessageSerializer.write(scanTask))
  }

  private def replace(again: MapPassResult): Unit = synchronized {
    val (split, digest) = again.digests.head
    if (digest != mapped.digests(split)) {
      throw new IllegalStateException(s"Split $split gave other rows when it was read again. Did an input change?")
    }
    if (lost.get(split)) {
      lost.clear(split)
      remapping -= split
      abandoned -= split
      remaps(split) += 1
      outputs ++= again.outputs
      version += 1
    }
  }

  /** An output without rows cannot be lost. */
  private def lose(isLost: MapOutput => Boolean): Seq[MapOutput] = {
    val (gone, left) = outputs.partition(output => output.segments.nonEmpty && isLost(output))
    if (gone.nonEmpty) {
      gone.flatMap(_.splits).foreach(lost.set(_))
      outputs = left
      version += 1
    }
    gone.toSeq
  }
}

private[grid] object TaskRequestHandler {
  private val CheckNanos = 50L * 1000 * 1000
  private val MaxRemaps = 16
}
