package hypercube.spark.runtime

import java.lang.ref.WeakReference
import java.util.concurrent.{ConcurrentHashMap, TimeoutException}

import scala.concurrent.{Await, ExecutionContext, Future}
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.util.{Success, Try}

import hypercube.spark.runtime.scope.QueryScopes
import hypercube.spark.runtime.wide.{LaneProgress, WideJobs}
import org.apache.spark.{SparkContext, SparkEnv}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.hypercube.{BusyExecutors, Lineage, ReadsALayout, RpcEndpoints, SparkSchedulerState}
import org.apache.spark.storage.hypercube.UnlistedBlocks

/** The engine's state and services on a driver, which all of its queries share. */
private[spark] final class DriverRuntime private (val context: SparkContext) {
  val cluster: ClusterModel = ClusterModel.of(context)
  val scheduler = new SparkSchedulerState(context)
  val busyExecutors: BusyExecutors = new BusyExecutors(context, () => scheduler.executors)

  private[spark] val slowExecutors = new SlowExecutorTracker(scheduler)

  private val handlers = new ConcurrentHashMap[Int, WeakReference[RequestHandler]]().asScala
  private val layoutBytes = new ConcurrentHashMap[Int, (Any, Map[String, Long])]().asScala
  private val peers = new PeerDirectory(this)
  private val rpc = new RpcEndpoints.Driver(SparkEnv.get, answer)
  private val calls: ExecutorCalls = new ExecutorCalls(SparkEnv.get, rpc, peers)

  private[runtime] val sweeper: BlockSweeper = new BlockSweeper(this)
  val broadcasts: TreeBroadcasts = new TreeBroadcasts(this)
  val laneProgress: LaneProgress = new LaneProgress
  val wideJobs: WideJobs = new WideJobs(this)
  val scheduling = new SchedulerHost(this)

  /** What one job's results may take. The driver holds them all at once, and Spark limits their size. */
  lazy val mostResultBytes: Long = {
    val limit = Some(context.getConf.getSizeAsBytes("spark.driver.maxResultSize", "1g")).filter(_ > 0)
    limit.foldLeft(Runtime.getRuntime.maxMemory / 4)(_ min _) / 2
  }

  /** The executors that accept commands, each with the bytes of memory that Spark manages there. */
  def executorMemory: Map[String, Long] = rpc.executors(scheduler.executors)

  /** What the cells on each of those may hold, beside its layouts. */
  def memoryForCells: Map[String, Long] = executorMemory.transform { (executor, bytes) =>
    ExecutorRuntime.storedBytes(bytes) - layoutBytesOn(executor).min(ExecutorRuntime.layoutBytes(bytes))
  }

  /** What layouts may yet take of each of those heaps, if they may have no more than so much in all. */
  def memoryForLayouts(mostBytes: Long): Map[String, Long] = executorMemory.transform { (executor, bytes) =>
    ExecutorRuntime.layoutBytes(bytes).min(mostBytes) - layoutBytesOn(executor)
  }

  private def layoutBytesOn(executor: String): Long =
    layoutBytes.values.groupMapReduce(_._1)(_._2.getOrElse(executor, 0L))(_ max _).values.sum

  /** What the executors' disks have free, if each is to take as much as the fullest can. */
  def freeScratchBytes: Long = {
    val disks = measureExecutors(3.seconds).map(_.freeSpace).groupMapReduce(_.disk)(_.bytes)(_ min _).values
    disks.minOption.getOrElse(0L) * disks.size
  }

  /**
   * @param owner parts with the same owner hold the same memory, as the generations of one layout share its shards
   * @param bytes by executor
   */
  def setLayoutBytes(part: Int, owner: Any, bytes: Map[String, Long]): Unit = layoutBytes(part) = (owner, bytes)

  def forgetLayoutBytes(part: Int): Unit = layoutBytes -= part

  /**
   * As [[executorMemory]], after a task has been sent to each executor that has yet to run one of ours. One that has no
   * slot free for a while is left out.
   */
  def greetExecutors(): Map[String, Long] = {
    if (scheduler.executors.isEmpty && context.getConf.getBoolean("spark.dynamicAllocation.enabled", false))
      awaitAnExecutor()
    greet(scheduler.locations.transform((_, place) => place._2))
    executorMemory
  }

  /**
   * For rows that are computed from a layout, since every query of a night may store thousands of partitions. None if Spark's
   * master is to list their blocks.
   */
  def unlistedBlocksFor(rows: RDD[_]): Option[UnlistedBlocks] =
    Option.when(ReadsALayout.anyOf(Lineage.of(rows)) && !scheduler.needsListedBlocks)(sweeper)

  /**
   * Deletes one of Spark's shuffles, by a command down the tree. Spark tells the executors that take none. But after a failed
   * fetch it forgets a living executor's block manager until its next heartbeat, so such a one is first made to take commands.
   */
  def removeShuffle(id: Int): Unit = {
    val areAllTold = scheduler.executors.forall(executorMemory.keySet)
    val forgotten = if (areAllTold) Set.empty[String] else scheduler.executors -- scheduler.locations.keys
    try {
      greet(
        forgotten
          .intersect(scheduler.executors)
          .map(executor => executor -> scheduler.locationOf("unknown", executor))
          .toMap)
      askAll(ExecutorCommand.RemoveShuffle(id), DriverRuntime.LongestRemoval)
    } finally scheduler.removeShuffle(id, areAllTold)
  }

  /** Dynamic allocation starts an executor only for a task that waits. That task may never run, if others take the slots. */
  private def awaitAnExecutor(): Unit = {
    val job = context.submitJob(context.makeRDD(Seq("any"), 1), DriverRuntime.greet, Seq(0), (_, _: Unit) => (), ())
    try while (scheduler.executors.isEmpty && !job.isCompleted) Try(Await.ready(job, 100.millis))
    finally job.cancel()
  }

  /** @param places by executor, its preferred location */
  private def greet(places: => Map[String, String]): Unit = {
    val giveUp = DriverRuntime.LongestGreeting.fromNow
    def strangers = (places -- executorMemory.keys).values.toSeq
    while (strangers.nonEmpty && giveUp.hasTimeLeft()) {
      val greetings = context.makeRDD(strangers.map(place => place -> Seq(place)))
      val job = QueryScopes.of(context).outside {
        context.submitJob(greetings, DriverRuntime.greet, greetings.partitions.indices, (_, _: Unit) => (), ())
      }
      try Await.ready(job, giveUp.timeLeft)
      catch { case _: TimeoutException => }
      finally job.cancel()
    }
  }

  def isSlow(executor: String): Boolean = slowExecutors.has(executor)

  /** Each executor starts its commands once, and in the order in which they were given, by whichever of these methods. */
  def ask(executor: String, command: ExecutorCommand): Future[Array[Byte]] =
    calls.ask(command, Map(executor -> Array.emptyByteArray))(executor)

  /** Sends the command down the executors' tree, with a part for each, and returns their future answers. */
  def askEach[P](command: ExecutorCommand.WithPart[P], parts: Map[String, P]): Map[String, Future[Array[Byte]]] =
    calls.ask(command, parts.transform((_, part) => MessageSerializer.write(part)))

  /** The same, where all get the same. */
  def askSame(command: ExecutorCommand, executors: Iterable[String]): Map[String, Future[Array[Byte]]] =
    calls.ask(command, executors.map(_ -> Array.emptyByteArray).toMap)

  /** Whether any executor is still working on a command, as it does in a pass. */
  def awaitsExecutors: Boolean = calls.awaits(scheduler.executors)

  def awaits(executor: String): Boolean = calls.awaits(Set(executor))

  /** The executors that commands reach by the tree. The others are new, or have lately been silent. */
  def executorsInTree: Set[String] = executorMemory.keySet.filter(rpc.callee(_).exists(_.isInTree))

  /** Returns when a request has come through the threads that answer tasks, and the lock that they share is free. */
  def ping(): Unit = {
    rpc.ping()
    scheduling.scheduler.unfinishedRounds
  }

  /** Sends the command to every executor, and returns the future answers. */
  def tellAll(command: ExecutorCommand): Seq[Future[Array[Byte]]] = tell(executorMemory.keySet, command)

  def tell(executors: => Set[String], command: ExecutorCommand): Seq[Future[Array[Byte]]] =
    if (context.isStopped) Nil else askSame(command, executors).values.toSeq

  /** Sends the command to every executor, and returns the answers that come within the timeout. */
  def askAll(command: ExecutorCommand, timeout: FiniteDuration): Seq[Array[Byte]] = {
    val deadline = timeout.fromNow
    tellAll(command).flatMap(reply => Try(Await.result(reply, deadline.timeLeft)).toOption)
  }

  /** Routes the requests that bear this number to the handler, for as long as anybody else holds it. */
  def open(round: Int, handler: RequestHandler): Unit = {
    handlers.filterInPlace((_, known) => known.get != null)
    handlers(round) = new WeakReference(handler)
  }

  private[runtime] def handlerOf(round: Int): RequestHandler =
    handlers
      .get(round)
      .flatMap(weak => Option(weak.get))
      .getOrElse(throw new IllegalStateException(s"Round $round has ended"))

  private[runtime] def measureExecutors(timeout: FiniteDuration): Seq[ExecutorReading] =
    askAll(ExecutorCommand.Measure, timeout).map(MessageSerializer.read[ExecutorReading])

  private def answer(bytes: Array[Byte]): Future[Array[Byte]] = {
    implicit val sameThread: ExecutionContext = ExecutionContext.parasitic
    val reply = Try {
      val (round, request) = MessageSerializer.read[(Int, DriverRequest)](bytes)
      request match {
        case DriverRequest.ListPeers(knownHash) => peers.list().map(Some(_).filter(_.hashCode != knownHash))
        case _ => handlerOf(round).answer(request)
      }
    } match {
      case Success(later: Future[_]) => later
      case now => Future.fromTry(now)
    }
    reply.recover[Any](failure => FailureReply(MessageSerializer.write(failure))).map(MessageSerializer.write)
  }
}

private[spark] object DriverRuntime {
  private val LongestGreeting = 5.seconds
  private val LongestRemoval = 5.seconds
  private val greet: Iterator[String] => Unit = _ => ExecutorRuntime.here
  private var current: Option[DriverRuntime] = None

  def of(context: SparkContext): DriverRuntime = synchronized {
    if (!current.exists(_.context eq context)) current = Some(new DriverRuntime(context))
    current.get
  }
}
