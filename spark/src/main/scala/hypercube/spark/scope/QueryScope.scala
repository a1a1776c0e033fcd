package hypercube.spark.scope

import java.util.Properties

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.error.{CodedException, ErrorCode}
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.SparkThrowable
import org.apache.spark.rdd.RDD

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
  private val parts = mutable.Set.empty[QueryScope]
  @volatile private var closed = false
  @volatile private var failure: Option[Throwable] = None
  @volatile private var cancelledFor: Option[String] = None

  /** Held by the scope and by each of its jobs. */
  private[scope] val lease = new ScratchLease
  hold(lease)
  parent.foreach(whole => whole.synchronized(whole.parts += this))

  /** The whole query. */
  def root: QueryScope = parent.fold(this)(_.root)

  /** The scopes that this is a part of, from the innermost. */
  def enclosing: List[QueryScope] = parent.toList.flatMap(outer => outer :: outer.enclosing)

  def failIfStopped(): Unit = {
    parent.foreach(_.failIfStopped())
    failure.foreach(throw _)
  }

  /**
   * For stored rows that cannot be computed a second time, or only at a high price. They are freed when the query ends,
   * unless a Dataset may run the query again or one of the program's caches is computed from them.
   */
  def own(rows: RDD[_]): Unit = if (root.isSingleUse) {
    root.lease.onRelease(if (!rows.context.isStopped && !Lineage.cacheReads(rows)) rows.unpersist())
  }

  /** Holds the lease until the scope is closed. The data may be used as soon as this returns. */
  def hold(scratch: ScratchLease): Unit = {
    keep(scratch)
    scratch.settled.join()
  }

  /** As [[hold]], without the wait. */
  private[scope] def keep(scratch: ScratchLease): Unit = {
    val holding = scratch.acquire()
    synchronized(held.put(scratch, holding)).foreach(_.close())
    releaseIfOver()
  }

  private[scope] def withParts: Seq[QueryScope] = this +: synchronized(parts.toSeq).flatMap(_.withParts)

  private[scope] def isClosed: Boolean = closed

  /** Why no job may run for the scope any more. */
  private[scope] def cancellation: Option[String] = cancelledFor.orElse(parent.flatMap(_.cancellation))

  private[scope] def failIfCancelled(): Unit = cancellation.foreach(reason => throw QueryScope.cancelled(reason))

  /**
   * Runs `work`, and interrupts this thread if the scope is stopped meanwhile. So `work` needs no checks of its own, as
   * long as each of its waits can be interrupted. Once the scope is stopped, the reason for that is thrown.
   */
  private[scope] def interruptibly[T](work: => T): T = {
    synchronized(threads += Thread.currentThread)
    try {
      failIfStopped()
      work
    } catch {
      case QueryScope.JobCancelled(cancelled) => throw cancelled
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
      failure = Some(QueryScope.JobCancelled.unapply(cause).getOrElse(cause))
      threads.foreach(_.interrupt())
    }
  }

  private[scope] def cancel(reason: String): Unit = synchronized {
    cancelledFor = cancelledFor.orElse(Some(reason))
    stop(QueryScope.cancelled(reason))
  }

  /** Closes its parts too, and returns all that it has closed. */
  private[scope] def close(): Seq[QueryScope] = {
    closed = true
    val closedParts = synchronized(parts.toSeq).flatMap(_.close())
    parent.foreach(whole => whole.synchronized(whole.parts -= this))
    releaseIfOver()
    this +: closedParts
  }

  /** A thread that has not yet noticed the end may still be writing. */
  private def releaseIfOver(): Unit = synchronized {
    if (closed && threads.isEmpty) held.keys.toSeq.flatMap(held.remove) else Nil
  }.foreach(_.close())
}

private[spark] object QueryScope {

  /**
   * Matches the failure of a job that somebody has cancelled through Spark. It gives our own error for that, after which
   * nothing tries the work again in another way.
   */
  object JobCancelled {
    def unapply(failure: Throwable): Option[CodedException] =
      ExceptionUtils.getThrowableList(failure).asScala.collectFirst {
        case spark: SparkThrowable if spark.getCondition == "SPARK_JOB_CANCELLED" => cancelled(spark.getMessage)
      }
  }

  private def cancelled(reason: String) = new CodedException(ErrorCode.CANCELLED, reason)
}
