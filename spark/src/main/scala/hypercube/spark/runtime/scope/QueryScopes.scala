package hypercube.spark.runtime.scope

import java.util.{Collections, Properties, UUID, WeakHashMap}
import java.util.concurrent.{CompletableFuture, ConcurrentHashMap, TimeUnit}

import scala.concurrent.ExecutionContext.parasitic
import scala.jdk.CollectionConverters._
import scala.util.Using

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.spark.planner.rules.RowsOfRandomSplit
import hypercube.spark.runtime.DriverRuntime
import hypercube.spark.runtime.wide.WideJobs
import org.apache.spark.{ShuffleDependency, SparkContext}
import org.apache.spark.scheduler.{SparkListener, SparkListenerEvent}
import org.apache.spark.scheduler.hypercube.{JobInterceptor, SparkJob}
import org.apache.spark.sql.execution.SQLExecution
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionEnd
import org.apache.spark.sql.hypercube.{SparkSchedulerState, StoredMapInputRdd}

/**
 * Finds the [[QueryScope]] that a thread or a job works for, and carries cancellations and failures to it.
 *
 * A program may open a scope itself. Otherwise each SQL execution that has a join is one. Both are named by local
 * properties, which Spark hands on to the threads that run a query's stages, and to their jobs.
 */
private[spark] final class QueryScopes private (private val context: SparkContext) extends JobInterceptor {
  private val scheduler = new SparkSchedulerState(context)
  private val live = new ConcurrentHashMap[String, QueryScope]().asScala
  private val jobs = new ConcurrentHashMap[SparkJob, String]().asScala

  /** The scopes that have just ended or been cancelled, each with the reason to turn its late stages away, if any. */
  private val over = new ConcurrentHashMap[String, Option[String]]().asScala

  private val shuffles = Collections.synchronizedMap(new WeakHashMap[ShuffleDependency[_, _, _], ScratchLease])

  install(context)
  scheduler.listenApart(new SparkListener {
    override def onOtherEvent(event: SparkListenerEvent): Unit = event match {
      case end: SparkListenerSQLExecutionEnd =>
        close(end.executionId.toString, end.errorMessage.filter(_.nonEmpty).map(_ => "The query has failed."))
      case _ =>
    }
  })

  /** Makes one query, which will not be run again, of all that this thread runs until the result is closed. */
  def open(): ScopeHandle = new Opened(isSingleUse = true, parent = None)

  /** Whether this thread works for a query that is being run, and not just planned. */
  def isInQuery: Boolean = current.isDefined

  /** Runs `work` for this thread's query. If it fails, the other stages of its SQL execution stop too. */
  def inQuery[T](work: QueryScope => T): T = current match {
    case None => Using.resource(new Opened(isSingleUse = false, parent = None))(_ => inQuery(work))
    case Some(query) =>
      try attempt(query)(work)
      catch {
        case failure: Throwable =>
          stopSoon(query, scheduler.localProperties, failure)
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
        close(opened.scope.id, Some("The join has failed."))
        throw failure
    } finally {
      opened.leave()
      // The query may have ended before it could know of this part.
      if (!live.contains(query.id)) close(opened.scope.id, None)
    }
  }

  /** Gives a function by which another thread does work later, as [[apart]] would on this one for the whole query. */
  def forLater(query: QueryScope): (QueryScope => Unit) => Unit = {
    val properties = scheduler.localProperties
    properties.setProperty(QueryScopes.Property, query.root.id)
    work => {
      scheduler.localProperties.stringPropertyNames.forEach(context.setLocalProperty(_, null))
      properties.stringPropertyNames.forEach(name => context.setLocalProperty(name, properties.getProperty(name)))
      apart(work)
    }
  }

  /** Runs `work` for no query, so that none stops when one of its jobs fails or is cancelled. */
  def outside[T](work: => T): T = {
    val outer = context.getLocalProperty(QueryScopes.Property)
    context.setLocalProperty(QueryScopes.Property, QueryScopes.NoQuery)
    try work
    finally context.setLocalProperty(QueryScopes.Property, outer)
  }

  override protected def submitting(job: SparkJob, submit: () => Unit): Unit = {
    val id = QueryScopes.idIn(job.properties)
    val scope = id.flatMap(live.get)
    val leases = job.rdds.collect { case rdd: LeasedRdd => rdd.lease } ++ job.shuffles.flatMap(leaseOf(_, scope)) ++
      scope.map(_.root.lease)
    val holdings = leases.map(_.acquire())
    if (QueryScopes.usesAProgramsCache(job)) scope.foreach(_.root.feedsACache = true)
    for (query <- scope; stored <- job.rdds.collect { case rdd: StoredMapInputRdd => rdd }) {
      query.onDiscard(() => stored.discard())
    }
    id.foreach(jobs(job) = _)
    job.outcome.onComplete { outcome =>
      jobs -= job
      // The scope of an SQL execution begins with its first join, which may have come after this job.
      for (failure <- outcome.failed; failed <- id.flatMap(live.get)) stopSoon(failed, job.properties, failure)
    }(parasitic)
    if (holdings.nonEmpty) job.drained.onComplete(_ => holdings.foreach(_.close()))(parasitic)
    RowsOfRandomSplit.tellTasksOf(job)
    RowsOfRandomSplit.noteCheckpointsOf(job)
    val mayBeWide = id.isDefined && WideJobs.isAllowed(job, scope.exists(_.root.isSingleUse))
    if (!(mayBeWide && DriverRuntime.of(context).wideJobs.launch(job))) submit()
    id.flatMap(over.get).flatten.foreach(job.cancel)
  }

  override protected def cancelling(isMeant: Properties => Boolean, reason: String): Unit = {
    live.values.filter(scope => isMeant(scope.properties)).foreach(cancel(_, reason))
    jobs.keys.filter(job => job.divided.exists(_.hasBegun) && isMeant(job.properties)).foreach(_.cancel(reason))
  }

  private final class Opened(isSingleUse: Boolean, parent: Option[QueryScope]) extends ScopeHandle {
    private val outer = context.getLocalProperty(QueryScopes.Property)
    val scope = new QueryScope(UUID.randomUUID.toString, scheduler.localProperties, isSingleUse, parent)

    live(scope.id) = scope
    parent.foreach(_.parts.add(scope))
    context.setLocalProperty(QueryScopes.Property, scope.id)

    /** This thread's jobs are no longer the scope's. */
    def leave(): Unit = if (context.getLocalProperty(QueryScopes.Property) == scope.id) {
      context.setLocalProperty(QueryScopes.Property, outer)
    }

    override def close(): Unit = {
      leave()
      QueryScopes.this.close(scope.id, Option.when(isSingleUse)("The query has ended."))
    }
  }

  /** None if the thread runs no SQL execution, or one that has already succeeded. */
  private def current: Option[QueryScope] = {
    val properties = scheduler.localProperties
    QueryScopes.idIn(properties).flatMap { id =>
      synchronized {
        over.get(id).flatten.foreach(reason => throw QueryScopes.cancelled(reason))
        if (!over.contains(id) && id.toLongOption.exists(SQLExecution.getQueryExecution(_) != null)) {
          live.getOrElseUpdate(id, new QueryScope(id, properties, isSingleUse = false, parent = None))
        }
        live.get(id)
      }
    }
  }

  /**
   * Spark cannot cancel a stage while the stage's join is being prepared, and waits for it instead. So a failure stops
   * the parts of its scope that belong to the same SQL execution; a script may handle it and go on to another. The
   * delay lets Spark hear of the first failure before the others repeat it.
   */
  private def stopSoon(scope: QueryScope, failedWith: Properties, failure: Throwable): Unit = {
    def executionOf(properties: Properties) = properties.getProperty(SQLExecution.EXECUTION_ID_KEY)
    QueryScopes.after(QueryScopes.SiblingMillis) {
      withParts(scope)
        .filter(part => part.parent.isDefined && executionOf(part.properties) == executionOf(failedWith))
        .foreach(_.stop(failure))
    }
  }

  private def cancel(query: QueryScope, reason: String): Unit = for (scope <- withParts(query)) {
    over(scope.id) = Some(reason)
    scope.stop(QueryScopes.cancelled(reason))
    for ((job, id) <- jobs if id == scope.id) job.cancel(reason)
  }

  /** @param reason why to cancel whatever still runs for the scope */
  private def close(id: String, reason: Option[String]): Unit = {
    val scope = synchronized {
      over.updateWith(id)(earlier => Some(earlier.flatten.orElse(reason)))
      live.remove(id)
    }
    for (ended <- scope) {
      ended.parent.foreach(_.parts.remove(ended))
      reason.foreach(cancel(ended, _))
      partsOf(ended).foreach(part => close(part.id, reason))
      ended.close()
    }
    QueryScopes.after(QueryScopes.RememberedMillis)(over -= id)
  }

  private def partsOf(scope: QueryScope): Seq[QueryScope] = scope.parts.asScala.toSeq

  private def withParts(scope: QueryScope): Seq[QueryScope] = scope +: partsOf(scope).flatMap(withParts)

  /** The shuffles of a plan that may be run again are left to Spark, which keeps them for that. */
  private def leaseOf(shuffle: ShuffleDependency[_, _, _], scope: Option[QueryScope]): Option[ScratchLease] =
    scope.filter(_.root.isSingleUse).fold(Option(shuffles.get(shuffle))) { owner =>
      val id = shuffle.shuffleId
      val fresh = new ScratchLease
      fresh.onRelease(if (!context.isStopped) DriverRuntime.of(context).removeShuffle(id))
      val lease = Option(shuffles.putIfAbsent(shuffle, fresh)).getOrElse(fresh)
      owner.hold(lease)
      Some(lease)
    }
}

/** Ends a query that a program has opened. Any thread may close it. */
trait ScopeHandle extends AutoCloseable {
  override def close(): Unit
}

private[spark] object QueryScopes {
  private val Property = "hypercube.scope"
  private val NoQuery = "none"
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

  /** A round also has Spark cache its inputs, which lie just below its leased RDD. */
  private def usesAProgramsCache(job: SparkJob): Boolean = {
    val inputs = job.rdds.filter(_.isInstanceOf[LeasedRdd]).flatMap(_.dependencies.map(_.rdd.id)).toSet
    job.rdds.exists(rdd => rdd.getStorageLevel.isValid && !inputs(rdd.id))
  }

  /** A gateway that stops a query, as for want of workers, gives Spark its coded message as the reason. */
  private def cancelled(reason: String) =
    CodedException.parse(reason).orElse(new CodedException(ErrorCode.CANCELLED, reason))

  private def after(millis: Long)(work: => Unit): Unit =
    CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS, _.run()).execute(() => work)
}
