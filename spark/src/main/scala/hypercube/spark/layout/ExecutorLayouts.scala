package hypercube.spark.layout

import java.util.concurrent.{ConcurrentHashMap, ScheduledThreadPoolExecutor, ThreadFactory}

import scala.concurrent.{ExecutionContext, Future}
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._
import scala.jdk.OptionConverters._
import scala.util.{Success, Try}

import hypercube.core.exchange.{MemoryQueue, PriorityThreadPool}
import hypercube.core.layout.{BuilderWarmUp, LayoutBuilder, ShardFolder}
import hypercube.core.shuffle.MemoryBudget
import hypercube.core.tile.ColumnarRows
import hypercube.spark.runtime.{DriverRequest, ExecutorRuntime, MessageSerializer}
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.SparkEnv
import org.apache.spark.sql.hypercube.ExecutorStorage

/**
 * The layouts that this executor is a member of. Each building of a layout, its
 * generation, has a number, and every command and message names it.
 */
private[spark] final class ExecutorLayouts(
    env: SparkEnv,
    runtime: ExecutorRuntime,
    memory: MemoryBudget,
    threads: ThreadFactory) {
  private val members = new ConcurrentHashMap[Int, LayoutMember]().asScala
  private val pool = new PriorityThreadPool(runtime.cores, threads)

  /** A piece of a building holds its thread for seconds, and no query on another layout should wait for that. */
  private val backgroundPool = new PriorityThreadPool(runtime.cores, threads)
  private val timer = new ScheduledThreadPoolExecutor(1, threads)
  timer.setRemoveOnCancelPolicy(true)

  /** It is in the part of the heap that Spark does not manage. */
  private val workspace = new MemoryQueue(LayoutBuilder.workspaceBytes(ExecutorStorage.poolBytes(env)))

  private val saver = new ShardSaver(env.conf, threads)

  /** Commands take effect in the order in which they come. */
  def handle(generation: Int, command: LayoutCommand): Future[Array[Byte]] =
    Future
      .fromTry(Try(start(generation, command)))
      .flatten
      .transform { outcome =>
        Success(MessageSerializer.write(outcome.toEither.left.map { failure =>
          val member = members.get(generation)
          LayoutFailure(
            ExceptionUtils.getRootCauseMessage(failure),
            member.forall(isBroken),
            member.toSeq.flatMap(cutOff))
        }))
      }(ExecutionContext.parasitic)

  /** None unless the shard is here and on the heap. A file may prove damaged half way, and only a fetch can begin again. */
  def local(set: SurvivorSet, shard: Int): Option[Iterator[ColumnarRows]] = onHeap(set, shard)(_.survivors(set, shard))

  def onHeap[T](set: SurvivorSet, shard: Int)(read: LayoutMember => T): Option[T] =
    members
      .get(set.generation)
      .filter(_.holds(set.reduction, shard))
      .filter(member => !member.hasFiles || Try(member.survivingRows(set, shard).shard.isOnHeap).getOrElse(false))
      .flatMap(member => Try(read(member)).toOption)

  /** None unless this executor is a member of that generation, has had the reduction's last pass, and knows of no loss. */
  def locate(set: SurvivorSet): Option[SurvivorLocation] =
    members.get(set.generation).flatMap(_.locate(set))

  def member(generation: Int): LayoutMember = members(generation)

  def close(): Unit = {
    saver.finish()
    members.values.foreach(_.close(Nil))
    pool.close()
    backgroundPool.close()
    timer.shutdownNow()
  }

  private def start(generation: Int, command: LayoutCommand): Future[Any] = command match {
    case LayoutCommand.Listen => Future((runtime.peers.address, runtime.cores))(runtime.waitingThreads)
    case open: LayoutCommand.Open =>
      val member = new LayoutMember(
        open,
        runtime.peers.grid(open.members.size),
        timer,
        pool,
        open.predecessor.fold(new LayoutSpace(memory.capped(open.heapBytes), runtime.storage))(members(_).space),
        workspace,
        runtime.peers.send(_, generation, _)
      )
      members(generation) = member
      member.exchange.broken
        .whenCompleteAsync((_, failure) => reportBroken(generation, member, failure), runtime.waitingThreads)
      Future.unit
    case LayoutCommand.TryLinks => members(generation).tryLinks().asScala
    case carry: LayoutCommand.Carry => Future.successful(members(generation).carry(carry, members(carry.donor)))
    case attach: LayoutCommand.Attach => members(generation).attach(attach, saver.folder).asScala
    case save: LayoutCommand.Save => Future.successful(saver.save(members(generation).layout, save))
    case LayoutCommand.KeepSaved(names) => Future.successful(saver.keepOnly(names))
    case LayoutCommand.ListSaved =>
      Future(saver.folder.fold(java.util.Map.of[String, ShardFolder.Holding]())(_.holdings))(runtime.waitingThreads)
    case LayoutCommand.ReadSaved(name) =>
      Future(saver.folder.flatMap(_.description(name).toScala))(runtime.waitingThreads)
    case build: LayoutCommand.Build =>
      val builders = if (build.isInBackground) backgroundPool else pool
      members(generation).build(build, predecessorOf(generation), builders).asScala
    case covers: LayoutCommand.InheritCovers =>
      members(generation).inheritCovers(covers, predecessorOf(generation)).asScala
    case LayoutCommand.CountWaiting => Future.successful(members(generation).waitingForMemory)
    case LayoutCommand.Load => Future.successful(members(generation).load)
    case LayoutCommand.Advise(atDeputies) => Future.successful(members(generation).advise(atDeputies))
    case send: LayoutCommand.SendSpares => members(generation).sendSpares(send, backgroundPool).asScala
    case LayoutCommand.KeepSpares(id) => Future.successful(members(generation).keepSpares(id))
    case LayoutCommand.WarmUp => Future(if (runtime.cores > 2) BuilderWarmUp.runOnce())(runtime.waitingThreads)
    case add: LayoutCommand.AddTable => members(generation).add(add).asScala
    case fact: LayoutCommand.MakeFact => members(generation).make(fact).asScala
    case LayoutCommand.DropTable(id) => Future.successful(members(generation).drop(id))
    case reduce: LayoutCommand.Reduce => members(generation).reduce(reduce).asScala
    case release: LayoutCommand.Release => Future.successful(members(generation).release(release))
    case LayoutCommand.Pack(set, shard) =>
      ExecutorRuntime.alwaysCompleting(runtime.survivors.pack(set, Array(shard)))(runtime.waitingThreads)
    case measure: LayoutCommand.Measure => members(generation).measure(measure).asScala
    case count: LayoutCommand.CountKeys => members(generation).countKeys(count).asScala
    case LayoutCommand.Degrees(table, copy) =>
      ExecutorRuntime.alwaysCompleting(members(generation).degrees(table, copy))(runtime.waitingThreads)
    case LayoutCommand.Halt => Future.successful(members.get(generation).foreach(_.halt()))
    case LayoutCommand.Close => Future.successful(members.remove(generation).foreach(_.close(members.values)))
  }

  private def predecessorOf(generation: Int): Option[LayoutMember] =
    members(generation).predecessor.flatMap(members.get)

  private def isBroken(member: LayoutMember): Boolean = member.exchange.isBroken

  private def cutOff(member: LayoutMember): Seq[String] = member.suspect.map(_.executor).toSeq

  /** The other members may wait for this one until the driver knows, so the report is repeated until it has been taken. */
  private def reportBroken(generation: Int, member: LayoutMember, failure: Throwable): Unit = {
    val report = DriverRequest.LayoutBroken(ExceptionUtils.getRootCauseMessage(failure), cutOff(member))
    while (!member.hasEnded && (SparkEnv.get eq env) && Try(runtime.ask[Any](generation, report)).isFailure) {
      Thread.sleep(ExecutorLayouts.ReportPauseMillis)
    }
  }
}

private[spark] object ExecutorLayouts {
  private val ReportPauseMillis: Long = 1000
}
