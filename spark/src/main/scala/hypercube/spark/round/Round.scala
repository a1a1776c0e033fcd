package hypercube.spark.round

import hypercube.core.plan.{Plan, Planner}
import hypercube.core.report.BlockEstimate
import hypercube.core.round.Placement
import hypercube.core.shuffle.Cargo
import hypercube.core.survey.Survey
import hypercube.spark.recognise.{Block, Totals}
import hypercube.spark.site._
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.SQLExecution

/**
 * The way of one block: survey, plan, map, report, join.
 *
 * Mappers write their tiles to their own disks and count them before the estimate is given. No row has moved by then,
 * and the estimate is exact.
 *
 * @param serves how many queries wait for its output
 */
private[spark] final class Round(session: SparkSession, block: Block, tuning: Tuning, serves: Int = 1) {
  private val desk = Desk.of(session.sparkContext)
  private val id = desk.scheduler.newShuffleId()
  private val room = new Room(desk, tuning)

  val progress = new Progress(block.round)

  private val inputs = new Inputs(session, desk, id, block, tuning.share)

  private final class Ready(val plan: Plan, val pass: MapPass, val mapped: Mapped, val placement: Placement)

  private lazy val survey = {
    val survey = new Survey(block.query, inputs, room.capacity.nominalWorkers)
    val capacity = room.capacity
    if (tuning.prune && tuning.means.eager) survey.pruneEagerly()
    else if (tuning.prune) survey.prune(new Planner(survey.query, _, tuning.means, capacity).bytes)
    progress.enter("plan")
    survey
  }

  /** Whoever asks for it must then run the round, or call it off. */
  lazy val draft: Draft = Draft.of(block, survey, room.capacity, tuning)

  def callOff(): Unit = {
    inputs.release()
    desk.tellAll(Order.Drop(id))
  }

  /** Does all that comes before the shuffle, and keeps nothing. */
  def rehearse(): BlockEstimate = {
    try map(draft, None)
    finally callOff()
    progress.estimate.get
  }

  def run(totals: Option[Totals], audience: Audience): RDD[InternalRow] = {
    audience.follow(progress)
    val ticket = desk.traffic.enter()
    val place = new desk.procession.Place
    val ended: Runnable = () => {
      place.leave()
      if (ticket.leave()) progress.enter("done")
    }
    try {
      val ready = map(inTurn(place, audience), Some(ticket))
      inputs.release()
      audience.announce()
      progress.enter("join")
      ready.fold[RDD[InternalRow]] {
        ended.run()
        callOff()
        desk.context.parallelize(Seq.empty[InternalRow], 1)
      } { work =>
        place.mapped(() => work.placement.openSeats)
        audience.heldBack(admit(ticket, work))
        def claimed(fetchMillis: Long): Unit = {
          progress.fetched(fetchMillis)
          if (work.placement.openSeats == 0) ended.run() else ticket.beginJoining()
        }
        join(work, totals, claimed, ended)
      }
    } catch {
      case failure: Throwable =>
        ended.run()
        callOff()
        throw failure
    }
  }

  /** In a night a round waits for its turn, and is planned again if a machine has come or gone meanwhile. */
  private def inTurn(place: Procession#Place, audience: Audience): Draft =
    draft.plan.filter(_ => tuning.expectedRounds.isDefined).fold(draft) { plan =>
      progress.enter("turn")
      audience.heldBack(place.await(plan.workNanos, plan.grid.cells.size, serves))
      val capacity = room.capacity
      if (capacity.machines == draft.capacity.machines) draft else Draft.of(block, survey, capacity, tuning)
    }

  /** None if some atom has no rows. Without a ticket, it is a rehearsal. */
  private def map(draft: Draft, ticket: Option[Traffic#Ticket]): Option[Ready] = {
    if (draft.plan.isEmpty) progress.estimated(draft.estimates.empty, None)
    draft.plan.map { plan =>
      progress.enter("map")
      val pass = MapPass(plan.grid.routing, tuning.blockRows, rehearsal = ticket.isEmpty)
      val mapped = inputs.run(pass).get
      val placement = room.place(plan, mapped.totals, draft.capacity, () => ticket.exists(_.hasHadCompany))
      val estimate = draft.estimates.of(plan, mapped.totals, placement.cellRows, placement.estimatedRows)
      progress.estimated(estimate, Some(placement))
      new Ready(plan, pass, mapped, placement)
    }
  }

  /** An executor with one core holds one cell at a time, so there the slots admit only what fits. */
  private def admit(ticket: Traffic#Ticket, work: Ready): Unit = if (room.capacity.cores > 1) {
    val memories = desk.sites.values.map(Site.cellBytes)
    val cellBytes = math.min(work.plan.cellBytes, memories.maxOption.getOrElse(0L))
    val (cells, placement) = (work.plan.grid.cells.size, work.placement)
    ticket.admit(() => cellBytes * math.min(cells, placement.openSeats), memories.sum)
  }

  private def join(ready: Ready, totals: Option[Totals], claimed: Long => Unit, ended: Runnable): RDD[InternalRow] = {
    val errand = inputs.errand(ready.pass)
    val dispatcher =
      new Dispatcher(ready.placement, desk.scheduler, ready.mapped, inputs.scan.partitions, errand, claimed)
    desk.open(id, dispatcher, ended)
    val joining = Joining(
      id,
      Option(desk.context.getLocalProperty(SQLExecution.EXECUTION_ID_KEY)),
      ready.plan.query,
      ready.plan.order,
      Cargo.byAtom(ready.plan.query, ready.pass.routing),
      block.tuples,
      totals,
      inputs.scan.getNumPartitions,
      ready.mapped.totals.bytes.values.sum,
      tuning.cellBytes.getOrElse(Long.MaxValue),
      tuning.blockRows
    )
    new JoinRdd(inputs.scan, joining, ready.placement.seats, dispatcher)
  }
}
