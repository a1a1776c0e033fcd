package hypercube.spark.round

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import hypercube.core.plan.{Capacity, Estimates, Plan, Planner}
import hypercube.core.report.BlockEstimate
import hypercube.core.round.Placement
import hypercube.core.route.Routing
import hypercube.core.shuffle.Cargo
import hypercube.core.survey.Survey
import hypercube.core.tile.Range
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
final class Round(session: SparkSession, block: Block, tuning: Tuning, serves: Int = 1) {
  private val desk = Desk.of(session.sparkContext)
  private val id = desk.scheduler.newShuffleId()

  val progress = new Progress(block.round)

  private final class Ready(val plan: Plan, val pass: MapPass, val mapped: Mapped, val placement: Placement)

  /** Does all that comes before the shuffle, and keeps nothing. */
  def rehearse(): BlockEstimate = {
    try
      prepare(
        new Inputs(session, desk, id, block, tuning.share),
        MapPass(_, tuning.blockRows, rehearsal = true),
        (_, _) => ())
    finally desk.tellAll(Order.Drop(id))
    progress.estimate.get
  }

  /** Surveys and plans, and forecasts the work of the whole round. */
  def workNanos(): Double = {
    val inputs = new Inputs(session, desk, id, block, tuning.share)
    try {
      val surveyed = survey(inputs)
      workNanos(surveyed, Option.unless(surveyed.isEmpty)(planned(surveyed, capacity)))
    } finally {
      inputs.release()
      desk.tellAll(Order.Drop(id))
    }
  }

  /** @param vet is shown the plan and the forecast of all the work, and may throw to call the round off */
  def run(totals: Option[Totals], audience: Audience, vet: (Plan, Double) => Unit = (_, _) => ()): RDD[InternalRow] = {
    audience.follow(progress)
    val ticket = desk.traffic.enter()
    val place = new desk.procession.Place
    val ended: Runnable = () => {
      place.leave()
      if (ticket.leave()) progress.enter("done")
    }
    def awaitTurn(plan: Plan, workNanos: Double): Unit = {
      vet(plan, workNanos)
      progress.enter("turn")
      if (tuning.expectedRounds.isDefined) place.await(plan.workNanos, plan.grid.cells.size, serves)
    }
    try {
      val inputs = new Inputs(session, desk, id, block, tuning.share)
      val ready = prepare(inputs, MapPass(_, tuning.blockRows, rehearsal = false), awaitTurn)
      audience.announce()
      progress.enter("join")
      ready.fold[RDD[InternalRow]] {
        ended.run()
        desk.tellAll(Order.Drop(id))
        desk.context.parallelize(Seq.empty[InternalRow], 1)
      } { work =>
        place.mapped(() => work.placement.openSeats)
        admit(ticket, work)
        def claimed(fetchMillis: Long): Unit = {
          progress.fetched(fetchMillis)
          if (work.placement.openSeats == 0) ended.run() else ticket.beginJoining()
        }
        join(inputs, work, totals, claimed, ended)
      }
    } catch {
      case failure: Throwable =>
        ended.run()
        desk.tellAll(Order.Drop(id))
        throw failure
    }
  }

  /** An executor with one core holds one cell at a time, so there the slots admit only what fits. */
  private def admit(ticket: Traffic#Ticket, work: Ready): Unit = if (capacity.cores > 1) {
    val memories = desk.sites.values.map(Site.cellBytes)
    val cellBytes = math.min(work.plan.cellBytes, memories.maxOption.getOrElse(0L))
    val (cells, placement) = (work.plan.grid.cells.size, work.placement)
    ticket.admit(() => cellBytes * math.min(cells, placement.openSeats), memories.sum)
  }

  private def survey(inputs: Inputs): Survey = {
    val survey = new Survey(block.query, inputs, capacity.nominalWorkers)
    val room = capacity
    if (tuning.prune && tuning.means.eager) survey.pruneEagerly()
    else if (tuning.prune) survey.prune(new Planner(survey.query, _, tuning.means, room).bytes)
    survey
  }

  private def planned(survey: Survey, room: Capacity): Plan =
    new Planner(survey.query, survey.profiles, tuning.means, room).plan

  /** What the cells do, and what the passes before them cost on every machine. */
  private def workNanos(survey: Survey, plan: Option[Plan]): Double =
    plan.fold(0.0)(_.workNanos) + Round.ScanNanos * statedRows(survey).sum +
      Round.TaskNanos * (survey.passes + 1) * desk.scheduler.executors.size

  /** None if some atom has no rows. */
  private def prepare(inputs: Inputs, mapping: Routing => MapPass, vet: (Plan, Double) => Unit): Option[Ready] = try {
    val survey = this.survey(inputs)
    val room = capacity
    val estimates = new Estimates(survey, statedRows(survey), room)
    if (survey.isEmpty) {
      progress.estimated(estimates.empty, None)
      None
    } else {
      progress.enter("plan")
      val plan = planned(survey, room)
      vet(plan, workNanos(survey, Some(plan)))
      progress.enter("map")
      val pass = mapping(plan.grid.routing)
      val mapped = inputs.run(pass).get
      val placement = place(plan, mapped, room)
      progress.estimated(
        estimates.of(plan, mapped.totals, placement.cellRows, placement.estimatedRows),
        Some(placement))
      Some(new Ready(plan, pass, mapped, placement))
    }
  } finally inputs.release()

  private def join(
      inputs: Inputs,
      ready: Ready,
      totals: Option[Totals],
      claimed: Long => Unit,
      ended: Runnable): RDD[InternalRow] = {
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

  private def capacity: Capacity = {
    val machines = math.max(1, desk.scheduler.executors.size)
    val cores = math.max(1, desk.scheduler.slots / machines)
    // For given workers, the plan does not depend on what else happens to be running.
    val queries =
      if (tuning.workers.isDefined) 1
      else if (tuning.share)
        tuning.expectedRounds.fold(Round.NightQueries)(_ / Round.RoundsPerRival).max(1).min(Round.NightQueries)
      else math.min(desk.traffic.size, Round.NightQueries).max(1)
    val memory = Site.cellBytes(desk.sites.values.minOption.getOrElse(1L << 30)) / Seq(cores, queries, 2).min
    new Capacity(tuning.workers.toJavaPrimitive, machines, cores, tuning.cellBytes.getOrElse(memory), queries)
  }

  /** Little work gets few tasks and slices, since each has a price; much work gets enough to end evenly. */
  private def place(plan: Plan, mapped: Mapped, room: Capacity): Placement = {
    val cells = plan.grid.cells.size
    val slots = room.machines * room.cores
    val worthwhile = math.min(1e6, plan.workNanos / Round.TaskNanos / (if (room.queries > 1) 8 else 1)).toInt
    val seats = math.min(slots, math.max(worthwhile, math.min(cells, math.min(3, room.machines))))
    val slices = tuning.slices.getOrElse(math.min(worthwhile, Round.SlicesPerSeat * math.max(seats, cells)) / cells)
    val lingers = room.machines > 1 && worthwhile > 4 * slots
    new Placement(
      plan,
      mapped.totals,
      math.max(1, slices),
      math.max(seats, tuning.slices.fold(1)(math.min(slots, _))),
      new Round.Cluster(desk, lingers))
  }

  /** A scan may skip rows by filters that were only derived, so an unfiltered table's own count is taken if it has one. */
  private def statedRows(survey: Survey): Array[Double] = Array.tabulate(block.query.size) { atom =>
    val source = block.sources(block.query.atom(atom).source)
    val filters = source.selection.filters(atom)
    val unfiltered = filters.residual.isEmpty && filters.stated.forall(range => range == Range.notNull(range.column))
    Scans.statedRows(source.plan).filter(_ => unfiltered).fold(survey.unpruned.get(atom).statedRows)(_.toDouble)
  }
}

private object Round {

  /** A night's queries come in a crowd, also the first. Reckoning with a larger one only makes the last run long. */
  private val NightQueries = 8

  /** Of the rounds that a night still expects, about one in this many runs beside any other. */
  private val RoundsPerRival = 4

  private val ScanNanos = 5.0
  private val TaskNanos = 15e6
  private val SlicesPerSeat = 6

  private final class Cluster(desk: Desk, lingers: Boolean) extends Placement.Cluster {
    override def millis: Long = System.nanoTime / 1000000 + Cluster.Epoch
    override def executors: java.util.Set[String] = desk.scheduler.executors.asJava
    override def outlivesAnExecutor: Boolean = !desk.context.isLocal
    override def hasSlotsToSpare: Boolean = lingers && desk.traffic.size == 1
    override def ended(tasks: java.util.Collection[java.lang.Long]): java.util.Set[java.lang.Long] =
      desk.scheduler.ended(tasks.asScala.map(Long.unbox)).map(Long.box).asJava
  }

  private object Cluster {

    /** Times are told by the calendar and kept by a clock that nobody sets. */
    private val Epoch = System.currentTimeMillis - System.nanoTime / 1000000
  }
}
