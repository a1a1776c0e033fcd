package hypercube.spark.scope

import java.util.concurrent.{CompletableFuture, Executors}
import java.util.concurrent.atomic.AtomicBoolean

import scala.util.Try

import org.apache.commons.lang3.concurrent.BasicThreadFactory
import org.slf4j.LoggerFactory

/**
 * Counts the queries, jobs and tasks that use some scratch data, and frees the data each time that the last of them lets go.
 * A Dataset that is run again takes the lease again, and its job computes what is missing.
 */
private[spark] final class ScratchLease {
  private var releases = Vector.empty[() => Unit]
  private var holders = 0
  private var released = CompletableFuture.completedFuture(())

  /** Adds a step to every later release. Steps run in the background, in this order, and must not wait for long. */
  def onRelease(release: => Unit): Unit = synchronized(releases :+= (() => release))

  /** Never blocks. The holder must await [[settled]] before it uses the data. */
  def acquire(): AutoCloseable = {
    synchronized(holders += 1)
    val isHeld = new AtomicBoolean(true)
    () => if (isHeld.getAndSet(false)) letGo()
  }

  /** Completes when no release is under way, which would delete what a new holder is about to write. */
  def settled: CompletableFuture[Unit] = synchronized(released)

  private def letGo(): Unit = synchronized {
    holders -= 1
    if (holders == 0) {
      val steps = releases
      released = released.thenApplyAsync(_ => steps.foreach(ScratchLease.attempt), ScratchLease.threads)
    }
  }
}

private object ScratchLease {
  private val threads = Executors.newCachedThreadPool(
    BasicThreadFactory.builder().namingPattern("hypercube-release-%d").daemon(true).build())

  private def attempt(step: () => Unit): Unit = Try(step()).failed.foreach { failure =>
    LoggerFactory.getLogger(classOf[ScratchLease]).warn(s"Some scratch data could not be freed: $failure")
  }
}
