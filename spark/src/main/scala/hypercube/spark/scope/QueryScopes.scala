package hypercube.spark.scope

import java.util.{Properties, UUID}
import java.util.concurrent.{CompletableFuture, ConcurrentHashMap, TimeUnit}

import scala.jdk.CollectionConverters._
import scala.util.Using

import org.apache.spark.SparkContext
import org.apache.spark.scheduler.{
  JobFailed,
  SparkListener,
  SparkListenerEvent,
  SparkListenerJobEnd,
  SparkListenerJobStart
}
import org.apache.spark.sql.execution.SQLExecution
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionEnd
import org.apache.spark.sql.hypercube.SparkSchedulerState

/**
 * Finds the [[QueryScope]] that a thread or a job works for, and carries cancellations and failures to it.
 *
 * A program may open a scope itself. Otherwise each SQL execution that has a join is one. Both are named by local
 * properties, which Spark hands on to the threads that run a query's stages, and to their jobs.
 */
private[spark] final class QueryScopes private (private val context: SparkContext) {
  import QueryScopes._

  private val scheduler = new SparkSchedulerState(context)

  /** By id, the scopes that are open or have just been closed. A stage that comes late finds its scope closed. */
  private val scopes = new ConcurrentHashMap[String, QueryScope]().asScala

  /** By id, the local properties of each running job. Its scope may begin only after it, with the query's first join. */
  private val jobs = new ConcurrentHashMap[Int, Properties]().asScala

  val leases = new JobLeases(context, scopeOf)

  scheduler.listenApart(leases)
  scheduler.listenApart(new SparkListener {
    override def onJobStart(job: SparkListenerJobStart): Unit = for (properties <- Option(job.properties)) {
      jobs(job.jobId) = properties
      scopeOf(properties).flatMap(_.cancellation).foreach(cancelJob(job.jobId, _))
    }

    override def onJobEnd(job: SparkListenerJobEnd): Unit = (jobs.remove(job.jobId), job.jobResult) match {
      case (Some(properties), JobFailed(failure)) =>
        scopeOf(properties).filterNot(_.isClosed).foreach(stopSiblings(_, properties, failure))
      case _ =>
    }

    override def onOtherEvent(event: SparkListenerEvent): Unit = event match {
      case end: SparkListenerSQLExecutionEnd =>
        endExecution(end.executionId.toString, end.errorMessage.exists(_.nonEmpty))
      case _ =>
    }
  })

  /** Makes one query, which will not be run again, of all that this thread runs until the result is closed. */
  def open(): ScopeHandle = new Opened(isSingleUse = true, parent = None)

  /** Runs `work` for this thread's query. If it fails, the other stages of its SQL execution stop too. */
  def inQuery[T](work: QueryScope => T): T = current match {
    case None => Using.resource(new Opened(isSingleUse = false, parent = None))(_ => inQuery(work))
    case Some(query) =>
      try attempt(query)(work)
      catch {
        case failure: Throwable =>
          stopSiblings(query, scheduler.localProperties, failure)
          throw failure
      }
  }

  /** Runs `work` as a part of this thread's query whose jobs and scratch data end with it. */
  def apart[T](work: QueryScope => T): T =
    Using.resource(new Opened(isSingleUse = true, current))(opened => opened.scope.interruptibly(work(opened.scope)))

  /** Runs a part of the query that the query can do without. If it succeeds, what it has stored lasts as long as the query. */
  def attempt[T](query: QueryScope)(work: QueryScope => T): T = {
    val opened = new Opened(query.isSingleUse, Some(query))
    try opened.scope.interruptibly(work(opened.scope))
    catch {
      case failure: Throwable =>
        cancel(opened.scope, "The join has failed.")
        close(opened.scope)
        throw failure
    } finally {
      opened.leave()
      // The query may have ended before it could know of this part.
      if (query.isClosed) close(opened.scope)
    }
  }

  /** Runs `work` so that its jobs are no query's. They may fail or be cancelled without harm to this thread's query. */
  def outside[T](work: => T): T = {
    val outer = context.getLocalProperty(Property)
    context.setLocalProperty(Property, NoScope)
    try work
    finally context.setLocalProperty(Property, outer)
  }

  /** Cancels the queries, and the parts of queries, that were begun by a thread with such local properties. */
  def cancelWhere(isMeant: Properties => Boolean, reason: String): Unit =
    scopes.values.filter(scope => !scope.isClosed && isMeant(scope.properties)).foreach(cancel(_, reason))

  private final class Opened(isSingleUse: Boolean, parent: Option[QueryScope]) extends ScopeHandle {
    private val outer = context.getLocalProperty(Property)
    val scope = new QueryScope(UUID.randomUUID.toString, scheduler.localProperties, isSingleUse, parent)

    scopes(scope.id) = scope
    context.setLocalProperty(Property, scope.id)

    /** This thread's jobs are no longer the scope's. */
    def leave(): Unit = if (context.getLocalProperty(Property) == scope.id) context.setLocalProperty(Property, outer)

    override def close(): Unit = {
      leave()
      if (isSingleUse) cancel(scope, "The query has ended.")
      QueryScopes.this.close(scope)
    }
  }

  private def scopeOf(properties: Properties): Option[QueryScope] = idIn(properties).flatMap(scopes.get)

  /** None if the thread runs no SQL execution, or one that has already succeeded. */
  private def current: Option[QueryScope] = {
    val properties = scheduler.localProperties
    for (id <- idIn(properties) if id.toLongOption.exists(SQLExecution.getQueryExecution(_) != null)) {
      scopes.getOrElseUpdate(id, new QueryScope(id, properties, isSingleUse = false, parent = None))
    }
    scopeOf(properties).tapEach(_.failIfCancelled()).find(!_.isClosed)
  }

  /** An execution without a scope gets a closed one, in case a join of its has yet to begin. Its jobs are left alone. */
  private def endExecution(id: String, hasFailed: Boolean): Unit = {
    val reason = "The query has failed."
    val unused = new QueryScope(id, new Properties, isSingleUse = false, parent = None)
    if (hasFailed) unused.cancel(reason)
    unused.close()
    val used = scopes.putIfAbsent(id, unused)
    if (hasFailed) used.foreach(cancel(_, reason))
    close(used.getOrElse(unused))
  }

  /**
   * Spark cannot cancel a stage while the stage's join is being prepared, and waits for it instead. So a failure stops
   * the parts of its scope that belong to the same SQL execution; a script may handle it and go on to another. The
   * delay lets Spark hear of the first failure before the others repeat it.
   */
  private def stopSiblings(scope: QueryScope, failedWith: Properties, failure: Throwable): Unit = {
    def executionOf(properties: Properties) = properties.getProperty(SQLExecution.EXECUTION_ID_KEY)
    after(SiblingMillis) {
      scope.withParts
        .filter(part =>
          part.parent.isDefined && !part.isClosed && executionOf(part.properties) == executionOf(failedWith))
        .foreach(_.stop(failure))
    }
  }

  /** A job that has yet to be heard of is cancelled when it is. */
  private def cancel(query: QueryScope, reason: String): Unit = {
    val cancelled = query.withParts.tapEach(_.cancel(reason)).map(_.id).toSet
    for ((job, properties) <- jobs if idIn(properties).exists(cancelled)) {
      jobs -= job
      cancelJob(job, reason)
    }
  }

  private def cancelJob(job: Int, reason: String): Unit = if (!context.isStopped) context.cancelJob(job, reason)

  private def close(query: QueryScope): Unit = {
    val closed = query.close().map(_.id)
    after(RememberedMillis)(scopes --= closed)
  }
}

/** Ends a query that a program has opened. Any thread may close it. */
trait ScopeHandle extends AutoCloseable {
  override def close(): Unit
}

private[spark] object QueryScopes {
  private val Property = "hypercube.scope"
  private val NoScope = "none"
  private val SiblingMillis = 200L

  /** A stage that is late comes within seconds, and a thread that has inherited a scope's name may live for ever. */
  private val RememberedMillis = 60000L

  private var installed: Option[QueryScopes] = None

  def of(context: SparkContext): QueryScopes = synchronized {
    if (!installed.exists(_.context eq context)) installed = Some(new QueryScopes(context))
    installed.get
  }

  private def idIn(properties: Properties): Option[String] =
    Option(properties.getProperty(Property)).orElse(Option(properties.getProperty(SQLExecution.EXECUTION_ID_KEY)))

  private[scope] def after(millis: Long)(work: => Unit): Unit =
    CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS, _.run()).execute(() => work)
}
