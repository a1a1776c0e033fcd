package org.apache.spark.sql.hypercube

import java.io.IOException
import java.util.concurrent.CompletableFuture
import java.util.concurrent.atomic.AtomicBoolean

import scala.concurrent.duration._

import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.api.plugin.{DriverPlugin, ExecutorPlugin, PluginContext, SparkPlugin}
import org.apache.spark.deploy.SparkHadoopUtil
import org.apache.spark.{ExceptionFailure, SparkContext, TaskFailedReason}

/**
 * Gives up an executor that cannot reach the store while the driver can. Its tasks would otherwise keep coming back to it,
 * since it holds their cells. It is one of the [[WithdrawnExecutors]] until it reaches the store again, and is then replaced.
 *
 * A task's failure only starts the check, so a damaged file or a bad query costs no executor.
 */
final class UnreachableStorePlugin extends SparkPlugin {
  override def driverPlugin: DriverPlugin = new UnreachableStorePlugin.OnDriver

  override def executorPlugin: ExecutorPlugin = new UnreachableStorePlugin.OnExecutor
}

private object UnreachableStorePlugin {
  private val StoreSetting: String = "spark.hypercube.store"
  private val Pause: FiniteDuration = 2.seconds

  private case object DoesStoreAnswer

  /** Answered with whether the executor has been withdrawn. */
  private final case class CutOff(executor: String)

  private final case class Reconnected(executor: String)

  private final class OnDriver extends DriverPlugin {
    private var context: SparkContext = _
    private lazy val probe: StoreProbe = new StoreProbe(context.conf.get(StoreSetting), context.hadoopConfiguration)
    private var silentUntil: Deadline = Deadline.now

    override def init(spark: SparkContext, plugin: PluginContext): java.util.Map[String, String] = {
      context = spark
      java.util.Map.of()
    }

    override def receive(message: Any): AnyRef = message match {
      case DoesStoreAnswer => Boolean.box(storeAnswers())
      case CutOff(executor) =>
        if (storeAnswers()) WithdrawnExecutors.add(context, executor, "it cannot reach the store")
        Boolean.box(WithdrawnExecutors.of(context)(executor))
      case Reconnected(executor) =>
        WithdrawnExecutors.replace(context, executor)
        null
      case other => throw new IllegalArgumentException(s"$other is not about the store")
    }

    /** One thread answers all executors, and all of them ask when the store is down. So its silence is remembered. */
    private def storeAnswers(): Boolean = !silentUntil.hasTimeLeft() && {
      val slow = Pause.fromNow
      val answers = probe.isAnswered().join()
      if (!answers && slow.isOverdue()) silentUntil = Pause.fromNow
      answers
    }
  }

  private final class OnExecutor extends ExecutorPlugin {
    private var driver: PluginContext = _
    private lazy val probe: StoreProbe =
      new StoreProbe(driver.conf.get(StoreSetting), SparkHadoopUtil.get.newConfiguration(driver.conf))
    private val isWatching: AtomicBoolean = new AtomicBoolean

    override def init(plugin: PluginContext, extra: java.util.Map[String, String]): Unit = driver = plugin

    /**
     * Spark hears of the failure only afterwards, and so cannot start the task here again. The driver must reach the store
     * both before and after this executor has failed to, or a short outage would look like a cut link.
     */
    override def onTaskFailed(reason: TaskFailedReason): Unit = reason match {
      case failure: ExceptionFailure
          if failure.exception.exists(ExceptionUtils.indexOfType(_, classOf[IOException]) >= 0) =>
        if (ask(DoesStoreAnswer) && !probe.isAnswered().join() && ask(CutOff(driver.executorID))) watchForStore()
      case _ =>
    }

    /** Withdrawing the executor interrupts its tasks, this thread's among them, and the answer must outlast that. */
    private def ask(question: AnyRef): Boolean =
      CompletableFuture
        .supplyAsync(() => driver.ask(question), StoreProbe.inBackground(_))
        .join() == java.lang.Boolean.TRUE

    private def watchForStore(): Unit = if (!isWatching.getAndSet(true)) StoreProbe.inBackground { () =>
      while (!probe.isAnswered().join()) Thread.sleep(Pause.toMillis)
      driver.send(Reconnected(driver.executorID))
    }
  }
}
