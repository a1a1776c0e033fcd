package org.apache.spark.deploy.master.hypercube

import java.util.concurrent.TimeUnit

import scala.collection.mutable
import scala.concurrent.duration._

import org.apache.spark.{SecurityManager, SparkConf}
import org.apache.spark.deploy.DeployMessages.{ExecutorStateChanged, Heartbeat, RegisterApplication, RegisterWorker}
import org.apache.spark.deploy.ExecutorState
import org.apache.spark.deploy.master.{Master, MasterArguments, RecoveryState, WorkerInfo, WorkerState}
import org.apache.spark.deploy.master.MasterMessages.CheckForWorkerTimeOut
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
      case Look => dismissSilentWorkers()
      case Wake(worker) => worker.coresUsed -= worker.cores
      case CheckForWorkerTimeOut =>
      // The worker has been told of this master, and will say which executors it runs. If it were registered before
      // that, Spark would kill them as strangers.
      case again: RegisterWorker if idToWorker.get(again.id).exists(_.state == WorkerState.UNKNOWN) =>
      // A driver that has lost power leaves its connection open, and Spark would ignore its successor at that address.
      case RegisterApplication(_, driver) =>
        if (connectionAt(driver.address).exists(!RpcConnection.of(driver).contains(_))) dismiss(driver.address)
        super.receive(message)
      case Heartbeat(worker, _) =>
        silentLooks -= worker
        super.receive(message)
      case _ => super.receive(message)
    }
  }

  override def receiveAndReply(context: RpcCallContext): PartialFunction[Any, Unit] = { case message =>
    haltIfFrozen()
    message match {
      case ExecutorStateChanged(application, id, ending, _, code) =>
        val worker = idToApp.get(application).flatMap(_.executors.get(id)).map(_.worker)
        if (code.contains(ExecutorExitCode.DISK_STORE_FAILED_TO_CREATE_DIR)) worker.foreach(rest(_, patience * 3))
        else if (ending == ExecutorState.FAILED) worker.foreach(rest(_, patience / 4))
      case _ =>
    }
    super.receiveAndReply(context)(message)
  }

  /** After a cut, the connection of a dead process can fail minutes late, when another has registered at its address. */
  override def onDisconnected(address: RpcAddress): Unit = {
    haltIfFrozen()
    if (!connectionAt(address).exists(_.getChannel.isActive)) dismiss(address)
  }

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
  private val Looks = 20

  private case object Look
  private final case class Wake(worker: WorkerInfo)

  /** Takes the arguments of Spark's own master. */
  def main(words: Array[String]): Unit = {
    val conf = new SparkConf
    val arguments = new MasterArguments(words, conf)
    val security = new SecurityManager(conf)
    val env = RpcEnv.create(Master.SYSTEM_NAME, arguments.host, arguments.port, conf, security)
    env.setupEndpoint(Master.ENDPOINT_NAME, new SteadyMaster(env, arguments.webUiPort, security, conf))
    env.awaitTermination()
  }
}
