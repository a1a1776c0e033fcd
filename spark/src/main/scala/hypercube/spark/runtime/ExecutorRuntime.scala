package hypercube.spark.runtime

import java.util.concurrent.{CompletableFuture, ConcurrentHashMap, ExecutorService, Executors, ThreadFactory}
import java.util.concurrent.atomic.{AtomicInteger, AtomicLong}

import scala.concurrent.{ExecutionContext, Future}
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._

import hypercube.core.exchange.{CallInbox, CallRelay}
import hypercube.core.shuffle.{MemoryBudget, SharedBudget}
import hypercube.core.tile.ColumnarRows
import hypercube.spark.exec.grid.{
  ChunkReader,
  ExecutorJoinState,
  ScanTaskDescriptor,
  ShuffleBuffers,
  ShuffleRelay,
  SplitCache,
  TileRelay
}
import hypercube.spark.layout.ExecutorLayouts
import hypercube.spark.layout.reduction.SurvivorTransport
import hypercube.spark.limits.TaskReaper
import hypercube.spark.runtime.wide.Lanes
import org.apache.spark.{SparkEnv, TaskContext}
import org.apache.spark.sql.hypercube.{
  BroadcastBlocks,
  ExecutorStorage,
  HeldTasks,
  RpcEndpoints,
  ShuffleFiles,
  SparkSchedulerState,
  TaskResources
}
import org.apache.spark.storage.hypercube.UnlistedBlocks

/** The engine's state and services on one executor. It is created by the first task that needs it. */
final class ExecutorRuntime private (private val env: SparkEnv) {
  private[spark] val storage = new ExecutorStorage(env)
  private[spark] val files = new ShuffleFiles(env)
  private[spark] val serials = new AtomicLong

  private val broadcasts: BroadcastBlocks = new BroadcastBlocks(env)
  private val passes = new AtomicInteger
  private val cache = new SplitCache(storage)
  private val rounds = new ConcurrentHashMap[Int, ExecutorJoinState]().asScala
  private val loader = Thread.currentThread.getContextClassLoader
  private[spark] val cores = env.conf.getInt("spark.executor.cores", Runtime.getRuntime.availableProcessors)
  private val passThreads = ExecutionContext.fromExecutorService(Executors.newFixedThreadPool(cores, daemons("pass")))

  /** Threads for work that mostly waits, such as connecting. */
  private[spark] val waitingThreads =
    ExecutionContext.fromExecutorService(Executors.newCachedThreadPool(daemons("fetch")))

  private val managed = TaskResources.storageMemory(env)

  /** Cells and layouts take storage memory, since tasks share it. Together they leave some for sorts and aggregates. */
  private val shared = new SharedBudget(managed.capped(ExecutorRuntime.storedBytes(ExecutorStorage.poolBytes(env))))
  private[spark] val memory: MemoryBudget = shared.passing

  private[spark] val buffers = new ShuffleBuffers(managed.capped(ExecutorStorage.poolBytes(env) / 8), cores)

  private[spark] val layouts = new ExecutorLayouts(
    env,
    this,
    shared.lasting.capped(ExecutorRuntime.layoutBytes(ExecutorStorage.poolBytes(env))),
    daemons("layout"))

  private[spark] val peers = new ExecutorPeers(env, this)
  private[spark] val survivors = new SurvivorTransport(this)
  private[spark] val tileRelay = new TileRelay(this)
  private[runtime] val broadcastRelay: BroadcastRelay = new BroadcastRelay(peers, broadcasts)
  private val lanes: Lanes = new Lanes(cores, (job, failed) => ask[Any](job, failed))

  private val commandThread: ExecutorService = Executors.newSingleThreadExecutor(daemons("commands"))
  private val inbox: CallInbox = new CallInbox(
    commandThread,
    (command, part) => handle(MessageSerializer.read[ExecutorCommand](command), part).asJava.toCompletableFuture)
  private[runtime] val relay: CallRelay =
    new CallRelay(inbox, ExecutorCalls.timer, (address, request) => peers.passOn(ExecutorCalls.read(address), request))

  /** It takes commands as soon as it exists, so it comes after all that serves them. */
  private val rpc = new RpcEndpoints.Executor(env, inbox.id, relay.serve(_).asScala)

  UnlistedBlocks.stopReporting(env)
  if (ShuffleFiles.areOurs(env)) new ShuffleRelay(this).install(env)

  /** Runs a pass over one split, in a task that can scan it. */
  def run(scanTask: ScanTaskDescriptor, split: Int, scan: Iterator[ColumnarRows]): PassResult = {
    val reader = new ChunkReader(scanTask, round(scanTask.round), cache, layouts)
    val chunks = reader.cached(split).getOrElse(reader.scanned(split, scan))
    val result = scanTask.pass.run(scanTask, round(scanTask.round), Iterator(split -> chunks))
    PassResult(env.executorId, Array(split), reader.isKept(split), Some(result))
  }

  /**
   * A pass holds up its query on every machine, and a join only on this one. So while there are passes for every core,
   * a join pauses, though never for so long that it would seem to have stopped.
   */
  private[spark] def yieldToPasses(): Unit = {
    var pauses = 0
    while (passes.get >= cores && pauses < ExecutorRuntime.MaxPauses) {
      Thread.sleep(ExecutorRuntime.PauseMillis)
      pauses += 1
    }
  }

  private[spark] def round(id: Int): ExecutorJoinState = rounds.getOrElseUpdate(id, new ExecutorJoinState(id, this))

  private[spark] def ask[T](round: Int, request: DriverRequest): T =
    MessageSerializer.read[Any](rpc.ask(MessageSerializer.write((round, request)))) match {
      case FailureReply(cause) => throw RelayedFailure.mark(MessageSerializer.read[Throwable](cause))
      case answer => answer.asInstanceOf[T]
    }

  /**
   * For a figure that decides nothing. A lane's goes to the driver with its job's answer, and so is lost with this executor.
   */
  private[spark] def note(task: TaskContext, round: Int, figure: DriverRequest): Unit =
    if (!lanes.note(task.taskAttemptId(), round, figure)) ask[Any](round, figure): Unit

  /** Rounds are looked up as their commands arrive, so that a pass which is still queued cannot outlive a drop. */
  private def handle(command: ExecutorCommand, part: Array[Byte]): Future[Array[Byte]] = command match {
    case pass @ ExecutorCommand.RunPass(id, scanTask) =>
      val splits = pass.read(part)
      passes.incrementAndGet()
      runCached(round(id), scanTask, splits).andThen(_ => passes.decrementAndGet())(ExecutionContext.parasitic)
    case run: ExecutorCommand.RunLanes => lanes.run(run.job, run.read(part))
    case ExecutorCommand.StopLanes(job) =>
      Future { lanes.stop(job); Array.emptyByteArray }(waitingThreads)
    case ExecutorCommand.Evict(cacheIds) =>
      Future { cacheIds.foreach(cache.evict); Array.emptyByteArray }(waitingThreads)
    case ExecutorCommand.Drop(id) =>
      val dropped = rounds.remove(id)
      Future { dropped.foreach(_.drop()); Array.emptyByteArray }(waitingThreads)
    case ExecutorCommand.RemoveShuffle(id) =>
      Future { files.removeAll(id); Array.emptyByteArray }(waitingThreads)
    case ExecutorCommand.PutBroadcast(id, value) =>
      broadcasts.put(id, value)
      Future.successful(Array.emptyByteArray)
    case ExecutorCommand.RemoveBlocks(rdds, ids) =>
      Future { rdds.foreach(storage.removeRdd); ids.foreach(broadcasts.remove); Array.emptyByteArray }(waitingThreads)
    case ExecutorCommand.ListBlocks(rdd) => Future(MessageSerializer.write(storage.blocksOf(rdd)))(waitingThreads)
    case each: ExecutorCommand.ForMembers => layouts.handle(each.generation, each.read(part))
    case ExecutorCommand.ForLayout(generation, own) => layouts.handle(generation, own)
    case ExecutorCommand.Listen => Future(MessageSerializer.write(peers.address))(waitingThreads)
    case ExecutorCommand.ConnectToPeers =>
      Future(peers.connectToAll())(waitingThreads)
      Future.successful(Array.emptyByteArray)
    case ExecutorCommand.Measure =>
      def reading = ExecutorReading(
        storage.freeSpace,
        System.nanoTime,
        HeldTasks.processCpuNanos,
        lanes.runningByQuery,
        lanes.countsByJob)
      Future(MessageSerializer.write(reading))(waitingThreads)
    case hold: ExecutorCommand.HoldToShares =>
      HeldTasks.throttle.hold(hold.read(part).transform((_, share) => Double.box(share)).asJava, hold.cores)
      lanes.startWhatFits()
      Future.successful(Array.emptyByteArray)
  }

  /** Rows that are already in memory need no task, whose launch would cost more than most passes do. */
  private def runCached(state: ExecutorJoinState, taskBytes: Array[Byte], splits: Array[Int]): Future[Array[Byte]] = {
    implicit val threads: ExecutionContext = passThreads
    ExecutorRuntime
      .alwaysCompleting(MessageSerializer.read[ScanTaskDescriptor](taskBytes))
      .flatMap { scanTask =>
        val groups = splits.sorted.zipWithIndex.groupMap(_._2 % cores)(_._1).values.toSeq
        Future
          .traverse(groups) { group =>
            ExecutorRuntime.alwaysCompleting {
              val reader = new ChunkReader(scanTask, state, cache, layouts)
              // Each split is looked up as its turn comes, since one that is in hand cannot be freed by eviction.
              val read = Array.newBuilder[Int]
              val found = group.iterator.flatMap(split => reader.cached(split).map(split -> _)).tapEach(read += _._1)
              val result = TaskReaper.watching(state.isDropped) {
                scanTask.settings.applyTo(Option.when(found.hasNext)(scanTask.pass.run(scanTask, state, found)))
              }
              (read.result(), result)
            }
          }
          .flatMap { parts =>
            ExecutorRuntime.alwaysCompleting {
              val result = scanTask.pass.answer(scanTask, parts.flatMap(_._2))
              MessageSerializer.write(PassResult(env.executorId, parts.flatMap(_._1).toArray, kept = true, result))
            }(ExecutionContext.parasitic)
          }(ExecutionContext.parasitic)
      }(ExecutionContext.parasitic)
  }

  private def daemons(name: String): ThreadFactory = { work =>
    val thread = new Thread(work, s"hypercube-$name")
    thread.setDaemon(true)
    thread.setContextClassLoader(loader)
    thread
  }

  private def close(): Unit = {
    HeldTasks.throttle.hold(java.util.Map.of(), cores)
    lanes.close()
    layouts.close()
    peers.close()
    Seq(commandThread, passThreads, waitingThreads).foreach(_.shutdownNow())
  }
}

object ExecutorRuntime {
  private val PauseMillis = 4L
  private val MaxPauses = 10
  private var current: Option[ExecutorRuntime] = None

  def here: ExecutorRuntime = synchronized {
    if (!current.exists(_.env eq SparkEnv.get)) {
      current.foreach(_.close())
      current = Some(create(SparkEnv.get))
    }
    current.get
  }

  /**
   * On a thread that no cancellation interrupts. A runtime that had registered with the driver and was then abandoned
   * would take shards and rounds, and lose them when the next task registered another.
   */
  private def create(env: SparkEnv): ExecutorRuntime =
    CompletableFuture.supplyAsync(() => new ExecutorRuntime(env), new Thread(_, "hypercube-start").start()).join()

  /** Lets this thread work for the task. It is stopped as the task's own would be, and also once the work is given up. */
  private[spark] def actingFor[T](task: TaskContext, isGivenUp: => Boolean)(work: => T): T = {
    SparkSchedulerState.actFor(task)
    try TaskReaper.watching(task.isInterrupted() || isGivenUp)(work)
    finally SparkSchedulerState.actFor(null)
  }

  /** A future that also completes when memory runs out, so that the driver does not wait for it for ever. */
  private[spark] def alwaysCompleting[T](work: => T)(implicit threads: ExecutionContext): Future[T] = Future {
    try work
    catch { case fatal: Error => throw new IllegalStateException(fatal) }
  }

  /** How much of an executor's managed memory its cells and layouts may hold together. */
  def storedBytes(poolBytes: Long): Long = poolBytes / 4 * 3

  /** How much of it its layouts may hold. The rest of them is in scratch files. */
  def layoutBytes(poolBytes: Long): Long = poolBytes / 20 * 11
}
