package hypercube.spark.runtime.scope

import java.util.concurrent.{CompletableFuture, Executors}
import java.util.concurrent.atomic.AtomicBoolean

import scala.util.Try

import org.apache.commons.lang3.concurrent.BasicThreadFactory
import org.slf4j.LoggerFactory

/**
 * Counts the queries and jobs that use some scratch data, and frees the data each time that the last of them lets go.
 * A Dataset that is run again takes the lease again, and its job computes what is missing.
 */
private[spark] final class ScratchLease {
  private var releases = Vector.empty[() => Unit]
  private var holders = 0
  private var released = CompletableFuture.completedFuture(())

  /** Adds a step to every later release. Steps run in the background, in this order, and must not wait for long. */
  def onRelease(release: => Unit): Unit = synchronized(releases :+= (() => release))

  /** Waits for a release that is under way, which would otherwise delete what the new holder is about to write. */
  def acquire(): AutoCloseable = {
    synchronized {
      holders += 1
      released
    }.join()
    val isHeld = new AtomicBoolean(true)
    () => if (isHeld.getAndSet(false)) letGo()
  }

  private def letGo(): Unit = synchronized {
    holders -= 1
    if (holders == 0) {
      val steps = releases
      released = CompletableFuture.supplyAsync(() => steps.foreach(ScratchLease.attempt), ScratchLease.threads)
    }
  }
}

/** An RDD whose computation reads or writes leased data. Every job that depends on it holds the lease. */
private[spark] trait LeasedRdd {
  def lease: ScratchLease
}

private object ScratchLease {
  private val threads = Executors.newCachedThreadPool(
    BasicThreadFactory.builder().namingPattern("hypercube-release-%d").daemon(true).build())

  private def attempt(step: () => Unit): Unit = Try(step()).failed.foreach { failure =>
    LoggerFactory.getLogger(classOf[ScratchLease]).warn(s"Some scratch data could not be freed: $failure")
  }
}
