package hypercube.spark.runtime.scope

import java.util.Properties
import java.util.concurrent.ConcurrentHashMap

import scala.collection.mutable

/**
 * The lifetime of one query on the driver. It holds the leases of the query's scratch data until it is closed, and
 * stops the threads that prepare the query's joins when the query fails or is cancelled.
 *
 * @param properties the local properties of the thread that opened it, which name its job group and tags
 * @param isSingleUse whether its plans are discarded when it closes. Otherwise a Dataset may run them again
 * @param parent the query that this is a part of. A part stops with its query, but may fail alone
 */
private[spark] final class QueryScope private[scope] (
    val id: String,
    private[scope] val properties: Properties,
    private[scope] val isSingleUse: Boolean,
    private[scope] val parent: Option[QueryScope]) {
  private val held = mutable.Map.empty[ScratchLease, AutoCloseable]
  private val threads = mutable.ArrayBuffer.empty[Thread]
  private var isClosed = false
  @volatile private var failure: Option[Throwable] = None

  /** Whether one of its jobs has used Spark's cache, which a later query may go on to fill from this one's plan. */
  @volatile private[scope] var feedsACache = false

  /** The scopes whose parent this is, until each is closed. A night has tens of thousands of them at once. */
  private[scope] val parts: java.util.Set[QueryScope] = ConcurrentHashMap.newKeySet[QueryScope]()

  /** Held by the scope and by each of its jobs. */
  private[scope] val lease = new ScratchLease
  hold(lease)

  /** The whole query. */
  def root: QueryScope = parent.fold(this)(_.root)

  /** The scopes that this is a part of, from the innermost. */
  def enclosing: List[QueryScope] = parent.toList.flatMap(outer => outer :: outer.enclosing)

  def failIfStopped(): Unit = {
    parent.foreach(_.failIfStopped())
    failure.foreach(throw _)
  }

  /**
   * For data that cannot be computed a second time. It is freed when the query ends, unless a Dataset may run the
   * query again or Spark has cached a part of it, and so owns the data.
   */
  def onDiscard(release: Runnable): Unit =
    if (root.isSingleUse) root.lease.onRelease(if (!root.feedsACache) release.run())

  /** Holds the lease until the scope is closed. */
  def hold(scratch: ScratchLease): Unit = {
    val holding = scratch.acquire()
    synchronized(held.put(scratch, holding)).foreach(_.close())
    releaseIfOver()
  }

  /**
   * Runs `work`, and interrupts this thread if the scope is stopped meanwhile. So `work` needs no checks of its own, as
   * long as each of its waits can be interrupted. Once the scope is stopped, the reason for that is thrown.
   */
  private[scope] def interruptibly[T](work: => T): T = {
    synchronized(threads += Thread.currentThread)
    try {
      failIfStopped()
      work
    } finally {
      synchronized {
        threads -= Thread.currentThread
        if (failure.isDefined) Thread.interrupted()
      }
      releaseIfOver()
      failIfStopped()
    }
  }

  /** Only the first cause counts. */
  private[scope] def stop(cause: Throwable): Unit = synchronized {
    if (failure.isEmpty) {
      failure = Some(cause)
      threads.foreach(_.interrupt())
    }
  }

  private[scope] def close(): Unit = {
    synchronized { isClosed = true }
    releaseIfOver()
  }

  /** A thread that has not yet noticed the end may still be writing. */
  private def releaseIfOver(): Unit = synchronized {
    if (isClosed && threads.isEmpty) held.keys.toSeq.flatMap(held.remove) else Nil
  }.foreach(_.close())
}
