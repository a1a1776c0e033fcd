package hypercube.spark.driver

import scala.concurrent.duration._

import hypercube.core.plan.{ClusterCapacity, GridPlan, GridPlanner}
import hypercube.core.report.JoinEstimate
import hypercube.core.schedule.JoinStageScheduler
import hypercube.core.shuffle.TileSchema
import hypercube.core.stats.StatisticsCollector
import hypercube.spark.executor._
import hypercube.spark.recognise.{GroupedOutput, MultiJoin}
import hypercube.spark.scope.{QueryScope, ScratchLease}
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
 * @param scope owns all that the round stores, so a round needs no cleaning up, however it ends
 * @param serves how many queries wait for its output
 */
private[spark] final class MultiwayJoinExecution(
    session: SparkSession,
    scope: QueryScope,
    block: MultiJoin,
    tuning: HypercubeConf,
    progress: JoinProgress,
    serves: Int = 1) {
  private val desk = DriverRuntime.of(session.sparkContext)
  private val id = desk.scheduler.newShuffleId()
  private val room = new Room(desk, tuning)

  private val lease = new ScratchLease
  scope.hold(lease)

  private val inputs = new InputPassRunner(session, desk, scope, lease, id, block, tuning.share)
  lease.onRelease {
    inputs.release()
    desk.askAll(ExecutorCommand.Drop(id), MultiwayJoinExecution.DropPatience)
  }

  private final class Ready(
      val plan: GridPlan,
      val pass: MapPass,
      val mapped: MapPassResult,
      val placement: JoinStageScheduler)

  private lazy val survey = {
    val survey = new StatisticsCollector(block.query, inputs, room.capacity.nominalWorkers)
    val capacity = room.capacity
    if (tuning.prune && tuning.means.eager) survey.pruneEagerly()
    else if (tuning.prune) survey.prune(new GridPlanner(survey.query, _, tuning.means, capacity).bytes)
    progress.enter("plan")
    survey
  }

  lazy val draft: PlannedJoin = PlannedJoin.of(block, survey, room.capacity, tuning)

  /** Does all that comes before the shuffle, and writes nothing. */
  def rehearse(): JoinEstimate = {
    map(draft, None)
    progress.estimate.get
  }

  /** Does all up to the estimate. The result waits for memory, and then gives the join, whose rows move when it is read. */
  def prepare(totals: Option[GroupedOutput], audience: QueryListener): () => RDD[InternalRow] = {
    audience.follow(progress)
    audience.moved(inputs.copiedRows)
    val ticket = desk.traffic.enter()
    val place = new desk.procession.Place
    def leaveQueues(): Unit = {
      place.leave()
      if (ticket.leave()) progress.enter("done")
    }
    lease.onRelease(leaveQueues())
    val ready = map(inTurn(place, audience), Some(ticket))
    inputs.release()
    audience.announce()
    ready.fold[() => RDD[InternalRow]] {
      progress.enter("join")
      leaveQueues()
      () => desk.context.parallelize(Seq.empty[InternalRow], 1)
    } { work =>
      def claimed(fetchMillis: Long): Unit = {
        progress.fetched(fetchMillis)
        if (work.placement.openSeats == 0) leaveQueues() else ticket.beginJoining()
      }
      val joined = join(work, totals, claimed)
      place.mapped(() => 0)
      () => {
        progress.enter("join")
        place.mapped(() => work.placement.openSeats)
        audience.heldBack(admit(ticket, work))
        joined
      }
    }
  }

  /** In a night a round waits for its turn, and is planned again if a machine has come or gone meanwhile. */
  private def inTurn(place: Procession#Place, audience: QueryListener): PlannedJoin =
    draft.plan.filter(_ => tuning.expectedRounds.isDefined).fold(draft) { plan =>
      progress.enter("turn")
      audience.heldBack(place.await(plan.workNanos, plan.grid.cells.size, serves))
      val capacity = room.capacity
      if (capacity.machines == draft.capacity.machines) draft else PlannedJoin.of(block, survey, capacity, tuning)
    }

  /** None if some atom has no rows. Without a ticket, it is a rehearsal. */
  private def map(draft: PlannedJoin, ticket: Option[Traffic#Ticket]): Option[Ready] = {
    if (draft.plan.isEmpty) progress.estimated(draft.estimates.empty, None)
    draft.plan.map { plan =>
      progress.enter("map")
      val pass = MapPass(plan.grid.routing, tuning.blockRows, rehearsal = ticket.isEmpty)
      val mapped = if (pass.rehearsal) inputs.run(pass).get else write(pass, plan, draft.capacity)
      val placement = room.place(plan, mapped.totals, draft.capacity, () => ticket.exists(_.hasHadCompany))
      val estimate = draft.estimates.of(plan, mapped.totals, placement.cellRows, placement.estimatedRows)
      progress.estimated(estimate, Some(placement))
      new Ready(plan, pass, mapped, placement)
    }
  }

  /**
   * Writes the tiles once the disks have room for them and for the cells. The plan's forecast is good enough where
   * there is plenty. A round waits or is refused only on the exact size, which a rehearsal gives.
   */
  private def write(pass: MapPass, plan: GridPlan, capacity: ClusterCapacity): MapPassResult = {
    def spooled(tiles: Map[String, Long]) = {
      val executors = desk.sites.keySet
      executors.map(_ -> (tiles.values.sum * room.spooledPerTileByte(plan, capacity) / executors.size).toLong).toMap
    }
    def needed(tiles: Map[String, Long]) = (tiles.toSeq ++ spooled(tiles)).groupMapReduce(_._1)(_._2)(_ + _)
    val forecast =
      inputs.shares.transform((_, share) => (share * MultiwayJoinExecution.ForecastMargin * plan.tileBytes).toLong)
    val reservation = desk.scratch.tryReserve(scope.root, needed(forecast)).getOrElse {
      desk.scratch.reserve(scope.root, needed(inputs.run(pass.copy(rehearsal = true)).get.bytesByExecutor))
    }
    lease.onRelease(reservation.close())
    val mapped = inputs.run(pass).get
    reservation.mapped(mapped.bytesByExecutor, spooled(mapped.bytesByExecutor))
    mapped
  }

  /** An executor with one core holds one cell at a time, so there the slots admit only what fits. */
  private def admit(ticket: Traffic#Ticket, work: Ready): Unit = if (room.capacity.cores > 1) {
    val memories = desk.sites.values.map(ExecutorRuntime.cellBytes)
    val cellBytes = math.min(work.plan.cellBytes, memories.maxOption.getOrElse(0L))
    val (cells, placement) = (work.plan.grid.cells.size, work.placement)
    ticket.admit(() => cellBytes * math.min(cells, placement.openSeats), memories.sum)
  }

  private def join(ready: Ready, totals: Option[GroupedOutput], claimed: Long => Unit): RDD[InternalRow] = {
    val errand = inputs.errand(ready.pass)
    val dispatcher =
      new TaskRequestHandler(ready.placement, desk.scheduler, ready.mapped, inputs.scan.partitions, errand, claimed)
    desk.open(id, dispatcher)
    lease.onRelease(dispatcher.dropped())
    val joining = JoinTaskDescriptor(
      id,
      Option(desk.context.getLocalProperty(SQLExecution.EXECUTION_ID_KEY)),
      ready.plan.query,
      ready.plan.order,
      TileSchema.byAtom(ready.plan.query, ready.pass.routing),
      block.tuples,
      totals,
      inputs.scan.getNumPartitions,
      ready.mapped.bytes,
      tuning.cellBytes.getOrElse(Long.MaxValue),
      tuning.blockRows
    )
    new JoinRdd(inputs.scan, joining, ready.placement.seats, dispatcher)
  }
}

private object MultiwayJoinExecution {
  private val DropPatience = 5.seconds

  /** Heavy keys, masks and the headers of small blocks are not in the forecast. */
  private val ForecastMargin = 2
}
