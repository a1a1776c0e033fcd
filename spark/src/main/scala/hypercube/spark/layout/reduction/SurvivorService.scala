package hypercube.spark.layout.reduction

import java.util.concurrent.{CompletableFuture, CopyOnWriteArrayList, TimeUnit}

import scala.collection.mutable
import scala.jdk.FutureConverters._
import scala.util.{Failure, Success, Try}

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.core.report.{JoinReport, RetryBudgetExhaustedException}
import hypercube.spark.layout.{LayoutCost, LayoutGeneration, SurvivorLocation, SurvivorSet}
import hypercube.spark.ledger.{FetchReason, LayoutBudget, QueryListener, Work}
import hypercube.spark.runtime.{DriverRequest, FailureReply, MessageSerializer, RequestHandler}

/**
 * Tells tasks where a query's survivors are, and has them computed again if they are lost.
 *
 * @param first the run that the query was planned by
 * @param columns by atom, those that are wanted
 */
private[spark] final class SurvivorService(val reduction: Reduction, first: ReductionRun, columns: Seq[Array[Int]])
    extends RequestHandler {
  private var latest: Option[CompletableFuture[ReductionRun]] = Some(CompletableFuture.completedFuture(first))
  private var budget = new LayoutBudget
  private var listener: Option[QueryListener] = None
  private var hasEstimate = false

  /** Stands for the plan's present run, in the query's ledger. */
  private var planRun: AnyRef = new Object

  /** A report keeps these, and not the service, which may refer to a plan. */
  val events: java.util.List[JoinReport.Event] = new CopyOnWriteArrayList[JoinReport.Event]

  /** Rows that tasks fetch outside any block are charged to this listener. */
  def reportTo(query: QueryListener): Unit = {
    val isEstimated = query.hasEstimate
    synchronized {
      listener = Some(query)
      hasEstimate = isEstimated
      budget = query.layouts
      reduction.tellTo(budget)
    }
  }

  /** Charges the query for gathering a scan outside any block, and says whether that may go ahead. */
  def grantLookup(scan: Int, rows: Long): Boolean = grant(Work.Lookups, Seq(scan), rows, FetchReason.Planned)

  private def grant(work: AnyRef => Work, partitions: Seq[Int], rows: Long, reason: FetchReason): Boolean =
    synchronized((listener, hasEstimate, planRun)) match {
      case (Some(query), true, run) => query.ledger.grant(work(run), partitions, rows, reason)
      case (query, _, _) =>
        query.foreach(_.moved(rows))
        true
    }

  /** It forgets the listener too, which may refer to the plan whose end frees this service. */
  def release(): Unit = {
    synchronized {
      latest = None
      listener = None
      planRun = new Object
      budget = new LayoutBudget
    }
    reduction.release()
  }

  /** Where the survivors were when the query was planned. */
  def firstLocation(atom: Int): SurvivorLocation = locationIn(first, atom)

  /** Where they are now. None while they are being computed again. */
  def locationOf(atom: Int): Option[SurvivorLocation] = locate().map(locationIn(_, atom))

  override def answer(request: DriverRequest): Any = request match {
    case DriverRequest.LocateSurvivors(atom) => locationOf(atom)
    case DriverRequest.AwaitSurvivors(task) =>
      if (reduction.temporary.flatMap(_.lineage).exists(_.displaces(task))) false else afterAWait
    case DriverRequest.SurvivorsUnreadable(survivors, executor, reason) =>
      for (run <- ended if run.generation.id == survivors.generation && run.id == survivors.reduction) {
        run.generation.cutOff(reason, Seq(executor))
      }
    case DriverRequest.ChargeShards(atom, keys, shards, rows) =>
      val cause = if (events.isEmpty) FetchReason.Placement else FetchReason.Recovery
      if (grant(Work.Shards(_, atom, keys), shards, rows, cause)) ()
      else {
        val reason = "Fetching the rows of a lost executor once more would shuffle over 1.5 times the estimate"
        FailureReply(MessageSerializer.write(new RetryBudgetExhaustedException(reason)))
      }
    case DriverRequest.SurvivorsMoved(otherRows, bytes) =>
      for (query <- synchronized(listener)) {
        query.sent(0, bytes)
        query.moved(otherRows)
      }
    case other => throw new IllegalArgumentException(s"$other is not about survivors")
  }

  /** True, once the present run has ended or a while has passed. Thousands of lanes may wait, and must not keep asking. */
  private def afterAWait: Any = synchronized(latest).filterNot(_.isDone).fold[Any](true) {
    _.handle[Boolean]((_, _) => true).completeOnTimeout(true, SurvivorService.WaitMillis, TimeUnit.MILLISECONDS).asScala
  }

  private def ended: Option[ReductionRun] =
    synchronized(latest).filter(run => run.isDone && !run.isCompletedExceptionally).map(_.join())

  /** None while they are being computed again. */
  private def locate(): Option[ReductionRun] = synchronized {
    latest.filter(_.isDone).map(run => Try(run.join())) match {
      case Some(Success(run)) if !run.generation.isLost => Some(checked(run))
      case Some(Failure(cause)) if !Reduction.isLoss(cause) =>
        val reason = s"The query's rows were lost, and could not be found again: ${cause.getCause.getMessage}"
        throw new CodedException(ErrorCode.WORKERS_LOST, s"$reason. Run the query again.")
      case None if latest.isDefined => None
      case lost =>
        if (lost.isDefined) {
          events.add(
            new JoinReport.Event(System.currentTimeMillis, "The layout was lost, and the query is reduced again"))
        }
        latest = Some(reduction.run(budget))
        None
    }
  }

  private def checked(run: ReductionRun): ReductionRun = {
    if (run.result.atoms != first.result.atoms) {
      throw new IllegalStateException("A reduction kept other rows when it was run again. Did a table change?")
    }
    for (query <- listener if run ne first) {
      SurvivorService.reportLayout(run.generation, query)
      run.generation.reportFactsTo(query)
      run.tables.foreach(_.reportTo(query))
    }
    run
  }

  private def locationIn(run: ReductionRun, atom: Int) =
    SurvivorLocation(
      SurvivorSet(run.generation.id, run.id, atom, columns(atom)),
      run.generation.members,
      run.assignment)
}

private[spark] object SurvivorService {
  private val WaitMillis: Long = 1000

  /** The first query to use a generation accounts for it. */
  def reportLayout(generation: LayoutGeneration, query: QueryListener): Option[LayoutCost] =
    generation.takeCost().tapEach(cost => query.sent(cost.rows, cost.networkBytes)).headOption
}
