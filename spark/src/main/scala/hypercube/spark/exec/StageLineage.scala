package hypercube.spark.exec

import java.util.concurrent.{CompletableFuture, TimeUnit}

import scala.concurrent.duration._

import hypercube.core.report.RetryBudgetExhaustedException
import hypercube.core.tile.ColumnarRows
import hypercube.spark.exec.grid.JoinRdd
import hypercube.spark.ledger.{FetchReason, QueryListener, Work}
import hypercube.spark.runtime.{DriverRequest, DriverRuntime, ExecutorRuntime, RequestHandler}
import hypercube.spark.runtime.scope.{LeasedRdd, QueryScope, QueryScopes, ScratchLease}
import org.apache.spark.TaskContext
import org.apache.spark.internal.Logging
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.hypercube.{Lineage, ReplicatedRdd, SparkSchedulerState}
import org.apache.spark.storage.RDDBlockId
import org.apache.spark.storage.hypercube.StoredBlock

/**
 * Computes partitions of stored rows again when both their copies are lost. Other tasks may have read the lost rows, so a
 * new partition is used only if it has the very same rows. A plan that makes an arbitrary choice may thus still fail.
 *
 * A task that misses its rows gives its slot back, and Spark starts it again once they have been stored.
 */
private[spark] final class StageLineage private (
    private val runtime: DriverRuntime,
    rows: ReplicatedRdd[ColumnarRows],
    @volatile private var recipe: Option[StageLineage.Recipe])
    extends RequestHandler
    with Logging {
  import StageLineage._

  private val id: Int = runtime.scheduler.newShuffleId()
  private var latest: CompletableFuture[Unit] = CompletableFuture.completedFuture(())
  private var failure: Option[Throwable] = None
  private var attempts: Int = 0
  private var nextCheck: Deadline = Deadline.now
  private var isStarved: Boolean = false

  /** How often lost rows have been stored again. */
  def restorations: Int = synchronized(if (latest.isDone && failure.isEmpty) attempts else attempts - 1)

  /** Completes once no rows are being computed again, whatever the outcome. */
  def settled: CompletableFuture[Unit] = synchronized(latest.copy())

  /** Charges the query for moving so many of the rows again, and throws if it cannot afford that. */
  def charge(movedRows: Long): Unit = for (own <- recipe)
    if (!own.listener.ledger.grant(Work.StoredRows(rows.id), rows.partitions.indices, movedRows, FetchReason.Recovery))
      throw exhausted

  /**
   * Has a task that waits for a table of these rows give its slot back, if such tasks have left none to compute them in.
   * A lane, of which Spark's scheduler knows nothing, always gives way, since computing the rows may need every lane.
   */
  def displaces(task: Long): Boolean =
    if (runtime.scheduler.ended(Seq(task)).nonEmpty) synchronized(!latest.isDone) else displacesFromItsSlot(task)

  private def displacesFromItsSlot(task: Long): Boolean = {
    val isDue = synchronized {
      !latest.isDone && nextCheck.isOverdue() && { nextCheck = CheckPause.fromNow; true }
    }
    val hasNoSlot = isDue && runtime.scheduler.runningTasks >= runtime.scheduler.slots &&
      !runtime.scheduler.runsATaskWith(Property, id.toString)
    val mustGo = synchronized {
      isStarved ||= hasNoSlot
      isStarved && !latest.isDone
    }
    if (mustGo) holdBack(task)
    mustGo
  }

  override def answer(request: DriverRequest): Any = request match {
    case DriverRequest.FindStoredRows(task, partition, missed) =>
      val found = synchronized {
        val other = Some(rows.blockOf(partition)).filter(_.name != missed)
        if (other.isEmpty) {
          failure.foreach(throw _)
          if (latest.isDone) restore(partition)
        }
        other
      }
      if (found.isEmpty) holdBack(task)
      found
    case other => throw new IllegalArgumentException(s"$other is not about stored rows")
  }

  private def holdBack(task: Long): Unit = runtime.scheduler.holdBackUntil(settled, task, runtime.scheduler.executors)

  private def restore(partition: Int): Unit = {
    val own = recipe.filter(_ => attempts < MostAttempts).getOrElse(throw ReplicatedRdd.everyCopyLost)
    val (outcome, ended) = (new CompletableFuture[Unit], new CompletableFuture[Unit])
    val worker =
      new Thread(() => outcome.completeAsync(() => own.compute(partition), _.run()): Unit, "hypercube-lost-stage")
    attempts += 1
    latest = ended
    isStarved = false
    nextCheck = CheckPause.fromNow
    outcome.orTimeout(own.patience.toMillis, TimeUnit.MILLISECONDS).whenComplete { (_, thrown) =>
      for (wrapped <- Option(thrown); cause = Option(wrapped.getCause).getOrElse(wrapped)) {
        log.warn(s"Lost rows could not be computed again: $cause")
        val told = if (cause.isInstanceOf[RetryBudgetExhaustedException]) cause else ReplicatedRdd.everyCopyLost
        synchronized { failure = Some(told) }
        if (Thread.currentThread ne worker) worker.interrupt()
      }
      ended.complete(()): Unit
    }
    worker.setDaemon(true)
    worker.setContextClassLoader(own.loader)
    worker.start()
  }
}

private[spark] object StageLineage {
  private val MostAttempts: Int = 16
  private val LeastPatience: FiniteDuration = 10.minutes
  private val CheckPause: FiniteDuration = 1.second

  /** Marks the jobs that compute lost rows. */
  private val Property: String = "hypercube.restores"

  /** @param compute is given a partition that a task has missed, and works on any thread */
  private final case class Recipe(
      compute: Int => Unit,
      listener: QueryListener,
      patience: FiniteDuration,
      loader: ClassLoader)

  /**
   * Lets the rows be computed again until the query ends. The calling thread must work for that query.
   *
   * @param chunks what the rows were stored from
   * @param begin is called before they are read again
   */
  def of(rows: ReplicatedRdd[ColumnarRows], chunks: RDD[ColumnarRows], query: QueryScope, listener: QueryListener)(
      begin: QueryScope => Unit): StageLineage = {
    val context = rows.context
    val lineage = new StageLineage(DriverRuntime.of(context), rows, None)
    val inQuery = QueryScopes.of(context).forLater(query)
    def compute(missed: Int): Unit = inQuery { scope =>
      val lost = (rows.lostPartitions :+ missed).distinct
      if (!listener.ledger.grant(Work.StoredRows(rows.id), lost, rows.rowsMovedToStore(lost), FetchReason.Recovery))
        throw exhausted
      // This waits for the end of the first run, which renews the budgets of its joins.
      Lineage.of(chunks).collect { case leased: LeasedRdd => leased.lease }.foreach(scope.hold)
      if (!listener.ledger.setAside(JoinRdd.takeRenewedRows(chunks))) throw exhausted
      context.setLocalProperty(Property, lineage.id.toString)
      begin(scope)
      rows.storeAgain(chunks, lost)
    }
    val patience = (rows.storingTime * 5).max(LeastPatience)
    lineage.recipe = Some(Recipe(compute, listener, patience, Thread.currentThread.getContextClassLoader))
    // The recipe refers to the query's plan, which the rows may outlive.
    val lease = new ScratchLease
    lease.onRelease { lineage.recipe = None }
    query.root.hold(lease)
    lineage.runtime.open(lineage.id, lineage)
    rows.whenLost(new Replacements(lineage.id, lineage))
    lineage
  }

  private def exhausted: RetryBudgetExhaustedException = new RetryBudgetExhaustedException(
    "Making the query's lost rows once more would shuffle over 1.5 times its estimate. Run it again.")

  /** @param handler is held here because the driver refers to it only weakly */
  private final class Replacements(id: Int, @transient val handler: RequestHandler) extends ReplicatedRdd.Replacements {
    override def of(partition: Int, missed: RDDBlockId, task: TaskContext): StoredBlock = ExecutorRuntime.here
      .ask[Option[StoredBlock]](id, DriverRequest.FindStoredRows(task.taskAttemptId(), partition, missed))
      .getOrElse(SparkSchedulerState.decline(task))
  }
}
