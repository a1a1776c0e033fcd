package org.apache.spark.sql.hypercube

import java.util.concurrent.{ThreadPoolExecutor, TimeUnit}

import org.apache.spark.sql.execution.{SubqueryBroadcastExec, SubqueryExec}
import org.apache.spark.sql.execution.adaptive.{AdaptiveSparkPlanExec, ResultQueryStageExec}
import org.apache.spark.sql.execution.exchange.{BroadcastExchangeExec, ShuffleExchangeExec}
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.util.ThreadUtils

/**
 * Keeps the pools on which a driver runs the parts of its queries from deadlocking.
 *
 * A thread of such a pool waits for the parts below its own, which queue for the same pools, so no fixed size is enough.
 * A pool in which work is queued and none has ended since the last look is doubled, and it shrinks to its configured
 * size as its work ends. It never has more threads than the running queries have subqueries and exchanges.
 */
object ElasticThreadPools {
  private val LookEveryMillis = 50L
  private var isWatching = false

  /** @param conf gives the pools their sizes, if Spark has yet to make them */
  def watch(conf: SQLConf): Unit = synchronized {
    if (!isWatching) {
      val owners = SQLConf.withExistingConf(conf)(
        Seq[AnyRef](
          SubqueryExec,
          SubqueryBroadcastExec,
          BroadcastExchangeExec,
          ShuffleExchangeExec,
          AdaptiveSparkPlanExec,
          ResultQueryStageExec))
      val pools = owners.map(owner => new Pool(threadsOf(owner)))
      val timer = ThreadUtils.newDaemonSingleThreadScheduledExecutor("hypercube-pool-sizer")
      timer.scheduleWithFixedDelay(() => pools.foreach(_.review()), 0, LookEveryMillis, TimeUnit.MILLISECONDS)
      isWatching = true
    }
  }

  private def threadsOf(owner: AnyRef): ThreadPoolExecutor = {
    def get(target: AnyRef, name: String) = target.getClass.getMethod(name).invoke(target)
    get(get(owner, "executionContext"), "executor").asInstanceOf[ThreadPoolExecutor]
  }

  private final class Pool(threads: ThreadPoolExecutor) {
    private val configured = threads.getMaximumPoolSize
    private var endedBefore = -1L

    def review(): Unit = {
      val size = threads.getMaximumPoolSize
      val queued = threads.getQueue.size
      if (queued == 0) {
        endedBefore = -1
        if (size > configured) resize(configured.max(threads.getActiveCount))
      } else {
        val ended = threads.getCompletedTaskCount
        if (ended == endedBefore) resize(size + queued.min(size))
        endedBefore = ended
      }
    }

    /** If the system has no thread to give, the next look tries again. */
    private def resize(size: Int): Unit = {
      threads.setMaximumPoolSize(size.max(threads.getCorePoolSize))
      try threads.setCorePoolSize(size)
      catch { case _: OutOfMemoryError => }
      threads.setMaximumPoolSize(size)
    }
  }
}
