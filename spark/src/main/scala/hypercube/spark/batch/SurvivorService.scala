package hypercube.spark.batch

import java.util.concurrent.CompletableFuture

import scala.util.{Failure, Success, Try}

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.core.report.JoinReport
import hypercube.spark.driver.{LayoutBudget, QueryListener, RequestHandler}
import hypercube.spark.executor._

/**
 * Tells tasks where a query's survivors are, and has them computed again if they are lost.
 *
 * @param first the run that the query was planned by
 * @param columns by atom, those that are wanted
 */
private final class SurvivorService(val reduction: Reduction, first: ReductionRun, columns: Seq[Array[Int]])
    extends RequestHandler {
  private var latest: Option[CompletableFuture[ReductionRun]] = Some(CompletableFuture.completedFuture(first))
  private var budget = new LayoutBudget
  private var listener: Option[QueryListener] = None
  private var noted = Vector.empty[JoinReport.Event]

  def events: Seq[JoinReport.Event] = synchronized(noted)

  /** Rows that tasks fetch outside the estimate are counted for this listener. */
  def reportTo(query: QueryListener): Unit = synchronized {
    listener = Some(query)
    budget = query.layouts
    reduction.tellTo(budget)
  }

  /** It forgets the listener too, which may refer to the plan whose end frees this service. */
  def release(): Unit = {
    synchronized {
      latest = None
      listener = None
      budget = new LayoutBudget
    }
    reduction.release()
  }

  /** Where the survivors were when the query was planned. */
  def firstLocation(atom: Int): SurvivorLocation = locationIn(first, atom)

  override def answer(request: DriverRequest): Any = request match {
    case DriverRequest.LocateSurvivors(atom) => locate().map(locationIn(_, atom))
    case DriverRequest.SurvivorsUnreadable(survivors, executor, reason) =>
      for (run <- ended if run.generation.id == survivors.generation && run.id == survivors.reduction) {
        run.generation.cutOff(reason, Seq(executor))
      }
    case DriverRequest.SurvivorsMoved(otherRows, bytes) =>
      for (query <- synchronized(listener)) {
        query.sent(0, bytes)
        query.moved(otherRows)
      }
    case other => throw new IllegalArgumentException(s"$other is not about survivors")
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
          noted :+= new JoinReport.Event(
            System.currentTimeMillis,
            "The layout was lost, and the query is reduced again")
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
      run.tables.foreach(_.reportTo(query))
    }
    run
  }

  private def locationIn(run: ReductionRun, atom: Int) =
    run.generation.locate(run.id, atom, columns(atom))
}

private object SurvivorService {

  /** The first query to use a generation accounts for it. */
  def reportLayout(generation: LayoutGeneration, query: QueryListener): Option[LayoutCost] =
    generation.takeCost().tapEach(cost => query.sent(cost.rows, cost.networkBytes)).headOption
}
