package org.apache.spark.deploy.master.hypercube

import java.util.concurrent.{CompletableFuture, TimeUnit}

import scala.collection.mutable
import scala.concurrent.duration._
import scala.io.Source

import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.{SecurityManager, SparkConf}
import org.apache.spark.deploy.DeployMessages._
import org.apache.spark.deploy.ExecutorState
import org.apache.spark.deploy.master.{
  ApplicationState,
  Master,
  MasterArguments,
  RecoveryState,
  WorkerInfo,
  WorkerState
}
import org.apache.spark.deploy.master.MasterMessages.{CheckForWorkerTimeOut, ElectedLeader}
import org.apache.spark.executor.ExecutorExitCode
import org.apache.spark.internal.config.Worker.WORKER_TIMEOUT
import org.apache.spark.rpc.{RpcAddress, RpcCallContext, RpcEnv}
import org.apache.spark.rpc.netty.hypercube.RpcConnection
import org.apache.spark.util.ThreadUtils

/**
 * Spark's standalone master, but it blames no worker for its own troubles, and spares a worker that has some.
 *
 * Spark's own judges silence by the calendar. After a freeze, or a jump of its clock, it dismisses every worker, and
 * erases them from ZooKeeper even if another master leads by then. This one counts silence in looks that it has taken.
 */
private final class SteadyMaster(env: RpcEnv, webPort: Int, security: SecurityManager, conf: SparkConf)
    extends Master(env, env.address, webPort, security, conf) {
  import SteadyMaster._

  private val patience = conf.get(WORKER_TIMEOUT).seconds
  private val timer = ThreadUtils.newDaemonSingleThreadScheduledExecutor("master-timer")
  private val silentLooks = mutable.Map.empty[String, Int]
  @volatile private var lastLook = Deadline.now

  /** None until its supervisor has seen it lead. So if no master has a supervisor, the last one stays. */
  private var supervisorsSilentLooks = Option.empty[Int]

  /** Only the leader's supervisor dismisses a frozen gateway, so a leader that has lost its own must give way. */
  val supervisorLost = new CompletableFuture[Unit]

  override def onStart(): Unit = {
    super.onStart()
    val look: Runnable = () => {
      haltIfFrozen()
      lastLook = Deadline.now
      self.send(Look)
    }
    timer.scheduleWithFixedDelay(look, 0, patience.toMillis / Looks, TimeUnit.MILLISECONDS)
  }

  override def receive: PartialFunction[Any, Unit] = { case message =>
    haltIfFrozen()
    message match {
      case Look =>
        dismissSilentWorkers()
        supervisorsSilentLooks = supervisorsSilentLooks.map(_ + 1)
        if (supervisorsSilentLooks.exists(_ > SupervisorsLooks)) supervisorLost.complete(())
      case Supervised => supervisorsSilentLooks = Some(0)
      case Wake(worker) => worker.coresUsed -= worker.cores
      case Drop(application) => idToApp.get(application).foreach(removeApplication(_, ApplicationState.KILLED))
      case ElectedLeader =>
        super.receive(message)
        skipGivenExecutorIds()
      case CheckForWorkerTimeOut =>
      // The worker has been told of this master, and will say which executors it runs. If it were registered before
      // that, Spark would kill them as strangers.
      case again: RegisterWorker if isBeingRecovered(again.id) =>
      // A worker that was cut off may say so after it has registered anew. Spark would count its executor twice, and
      // never free its cores.
      case late: WorkerSchedulerStateResponse if !isBeingRecovered(late.id) =>
      // A driver that has lost power leaves its connection open, and Spark would ignore its successor at that address.
      case RegisterApplication(description, driver) =>
        if (connectionAt(driver.address).exists(!RpcConnection.of(driver).contains(_))) dismiss(driver.address)
        val limit =
          if (description.command.environment.contains(StandsBy)) Some(0) else description.initialExecutorLimit
        super.receive(RegisterApplication(description.copy(initialExecutorLimit = limit), driver))
      case Heartbeat(worker, _) =>
        silentLooks -= worker
        super.receive(message)
      case _ => super.receive(message)
    }
  }

  override def receiveAndReply(context: RpcCallContext): PartialFunction[Any, Unit] = { case message =>
    haltIfFrozen()
    message match {
      case HasDropped(application, asker) =>
        context.reply(state == RecoveryState.ALIVE && idToApp.contains(asker) && !idToApp.contains(application))
      case ExecutorStateChanged(application, id, ending, _, code) =>
        val worker = idToApp.get(application).flatMap(_.executors.get(id)).map(_.worker)
        if (code.contains(ExecutorExitCode.DISK_STORE_FAILED_TO_CREATE_DIR)) worker.foreach(rest(_, patience * 3))
        else if (ending == ExecutorState.FAILED) worker.foreach(rest(_, patience / 4))
        super.receiveAndReply(context)(message)
      case _ => super.receiveAndReply(context)(message)
    }
  }

  /** After a cut, the connection of a dead process can fail minutes late, when another has registered at its address. */
  override def onDisconnected(address: RpcAddress): Unit = {
    haltIfFrozen()
    if (!connectionAt(address).exists(_.getChannel.isActive)) dismiss(address)
  }

  /**
   * Spark's own counts on from the highest id that is still alive, so a lost executor would get a namesake. Each leader
   * that inherits applications stores its number, and has a range of ids to itself.
   */
  private def skipGivenExecutorIds(): Unit = if (idToApp.nonEmpty) {
    val earlier = persistenceEngine.read[Integer](Takeover).map(_.intValue)
    val own = earlier.maxOption.getOrElse(0) + 1
    persistenceEngine.persist(Takeover + own, Integer.valueOf(own))
    earlier.foreach(number => persistenceEngine.unpersist(Takeover + number))
    val first = (own % (Int.MaxValue / IdsOfALeader)) * IdsOfALeader
    idToApp.values.foreach(FieldUtils.writeField(_, "nextExecutorId", first, true))
  }

  private def isBeingRecovered(worker: String) = idToWorker.get(worker).exists(_.state == WorkerState.UNKNOWN)

  private def dismiss(address: RpcAddress): Unit = super.onDisconnected(address)

  /** The connection on which the worker or driver at this address has registered. */
  private def connectionAt(address: RpcAddress) =
    (idToWorker.values.map(_.endpoint) ++ idToApp.values.map(_.driver))
      .find(_.address == address)
      .flatMap(RpcConnection.of)

  /** ZooKeeper has ended the session of a leader that was away this long, so it must not act on anything. */
  private def haltIfFrozen(): Unit = if (state != RecoveryState.STANDBY && Deadline.now - lastLook > patience / 2) {
    logError("This master was frozen, and has lost the lead.")
    Runtime.getRuntime.halt(1)
  }

  private def dismissSilentWorkers(): Unit = {
    val alive = workers.filter(_.state == WorkerState.ALIVE).toSeq
    silentLooks.filterInPlace((id, _) => idToWorker.contains(id))
    for (worker <- alive) {
      silentLooks(worker.id) = silentLooks.getOrElse(worker.id, 0) + 1
      if (silentLooks(worker.id) > Looks) {
        logWarning(s"${worker.id} has been silent for $patience.")
        dismiss(worker.endpoint.address)
      }
    }
  }

  /**
   * Starts no executor there for a while, since the last one could not start or had no room on the disk. Afterwards it
   * gets one when a gateway next asks, which each does every few seconds.
   */
  private def rest(worker: WorkerInfo, time: FiniteDuration): Unit = {
    worker.coresUsed += worker.cores
    val wake: Runnable = () => self.send(Wake(worker))
    timer.schedule(wake, time.toMillis, TimeUnit.MILLISECONDS)
  }
}

object SteadyMaster {

  /**
   * An application with this variable in its executors' environment gets none until it asks, also from a master that has
   * taken over. Spark itself allows that only with dynamic allocation.
   */
  val StandsBy: String = "HYPERCUBE_STANDS_BY"

  private val Looks = 20

  private val Takeover = "takeover_"
  private val IdsOfALeader = 100000

  /** One round of a supervisor's questions to silent machines can take one and a half patiences. */
  private val SupervisorsLooks = 3 * Looks

  private[hypercube] case object Look
  private[hypercube] case object Supervised
  private final case class Wake(worker: WorkerInfo)
  private final case class Drop(application: String)

  /** Takes the arguments of Spark's own master. Each line of its input, which its supervisor writes, names an application to drop, or is empty to show that the supervisor lives. */
  def main(words: Array[String]): Unit = {
    val conf = new SparkConf
    val arguments = new MasterArguments(words, conf)
    val security = new SecurityManager(conf)
    val env = RpcEnv.create(Master.SYSTEM_NAME, arguments.host, arguments.port, conf, security)
    val endpoint = new SteadyMaster(env, arguments.webUiPort, security, conf)
    endpoint.supervisorLost.thenRun { () =>
      System.err.println("Error: this master's supervisor has long been silent, so another master is to lead.")
      Runtime.getRuntime.halt(1)
    }
    val master = env.setupEndpoint(Master.ENDPOINT_NAME, endpoint)
    ThreadUtils
      .newDaemonSingleThreadExecutor("master-input")
      .execute(() => Source.stdin.getLines().foreach(line => master.send(if (line.isEmpty) Supervised else Drop(line))))
    env.awaitTermination()
  }
}
