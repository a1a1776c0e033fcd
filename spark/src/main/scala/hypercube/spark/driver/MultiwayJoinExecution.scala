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
import org.apache.spark.sql.hypercube.ReplicatedRdd

/**
 * Executes one multiway join, on the driver: it collects statistics, plans, maps, reports the estimate, and joins.
 *
 * Mappers write their tiles to their own disks and count them before the estimate is given. No row has moved by then,
 * and the estimate is exact.
 *
 * @param scope owns all that the round stores, so a round needs no cleaning up, however it ends
 * @param reduced by source, what it reads instead of its table
 */
private[spark] final class MultiwayJoinExecution(
    session: SparkSession,
    scope: QueryScope,
    block: MultiJoin,
    conf: HypercubeConf,
    progress: JoinProgress,
    reduced: Map[Int, ReducedInput] = Map.empty,
    limit: RowLimit = RowLimit.none) {
  private val runtime = DriverRuntime.of(session.sparkContext)
  private val id = runtime.scheduler.newShuffleId()
  private val room = new Room(runtime, conf)

  private val lease = new ScratchLease
  scope.hold(lease)

  private val inputs = new InputPassRunner(session, runtime, scope, lease, id, block, reduced, limit)
  lease.onRelease {
    inputs.release()
    runtime.askAll(ExecutorCommand.Drop(id), MultiwayJoinExecution.DropTimeout)
  }

  private final class Ready(
      val plan: GridPlan,
      val pass: MapPass,
      val mapped: MapPassResult,
      val breakableRows: Long,
      val joinScheduler: JoinStageScheduler)

  private lazy val statistics = {
    val statistics = new StatisticsCollector(block.query, inputs, room.capacity.nominalWorkers)
    val capacity = room.capacity
    if (conf.prune && conf.features.eager) statistics.pruneEagerly()
    else if (conf.prune) statistics.prune(new GridPlanner(statistics.query, _, conf.features, capacity).bytes)
    progress.enter("plan")
    statistics
  }

  lazy val planned: PlannedJoin = PlannedJoin.of(block, reduced, statistics, room.capacity, conf)

  /** Does all that comes before the shuffle, and writes nothing. */
  def dryRun(): JoinEstimate = {
    map(planned, None)
    progress.estimate.get
  }

  /**
   * Runs every step up to the estimate. The returned function waits for memory and then gives the join's RDD. Rows move
   * only when that RDD is read.
   */
  def prepare(totals: Option[GroupedOutput], listener: QueryListener): () => RDD[InternalRow] = {
    listener.follow(progress)
    listener.moved(inputs.copiedRows)
    if (ReplicatedRdd.under(inputs.scan).exists(_.lacksACopy)) progress.addNote(ReplicatedRdd.OneCopyWarning)
    val ticket = runtime.traffic.enter()
    val place = new runtime.procession.Place
    def leaveQueues(): Unit = {
      place.leave()
      if (ticket.leave()) progress.enter("done")
    }
    lease.onRelease(leaveQueues())
    val ready = map(inTurn(place, listener), Some(ticket))
    inputs.release()
    listener.sent(0, inputs.sentBytes)
    listener.announce()
    ready.fold[() => RDD[InternalRow]] {
      place.leave()
      ticket.leave()
      // The query must not seem to be joining while its estimate is still being made.
      () => {
        Seq("join", "done").foreach(progress.enter)
        runtime.context.parallelize(Seq.empty[InternalRow], 1)
      }
    } { work =>
      def onClaim(fetchMillis: Long): Unit = {
        progress.fetched(fetchMillis)
        if (work.joinScheduler.openPartitions == 0) leaveQueues() else ticket.beginJoining()
      }
      val joined = join(work, totals, onClaim)
      place.mapped(() => 0)
      () => {
        progress.enter("join")
        place.mapped(() => work.joinScheduler.partitionsInDemand)
        listener.heldBack(admit(ticket, work))
        joined
      }
    }
  }

  /** In a batch, a round waits for its turn, and is planned again if a machine has come or gone meanwhile. */
  private def inTurn(place: Procession#Place, listener: QueryListener): PlannedJoin =
    planned.plan.filter(_ => conf.isInBatch).fold(planned) { plan =>
      progress.enter("turn")
      listener.heldBack(place.await(plan.workNanos, plan.grid.cells.size))
      val capacity = room.capacity
      if (capacity.machines == planned.capacity.machines) planned
      else PlannedJoin.of(block, reduced, statistics, capacity, conf)
    }

  /** Runs the map stage, as a dry run if there is no ticket. Returns None if some atom has no rows. */
  private def map(planned: PlannedJoin, ticket: Option[Traffic#Ticket]): Option[Ready] = {
    if (planned.plan.isEmpty) progress.estimated(planned.estimates.empty, None)
    planned.plan.map { plan =>
      progress.enter("map")
      val outputBytes =
        (plan.tileBytes / MultiwayJoinExecution.MostExtraOutputs).max(MultiwayJoinExecution.LeastOutputBytes)
      val pass = MapPass(plan.grid.routing, conf.blockRows, outputBytes, dryRun = ticket.isEmpty)
      val mapped = if (pass.dryRun) inputs.run(pass).get else write(pass, plan, planned.capacity)
      val joinScheduler = room.place(plan, mapped, planned.capacity, () => ticket.exists(_.hasRunConcurrently))
      val estimate = planned.estimates.of(plan, mapped.totals, joinScheduler.cellRows, joinScheduler.estimatedRows)
      progress.spreadOver(planned.capacity.machines)
      progress.estimated(estimate, Some(JoinLedger.of(joinScheduler)))
      new Ready(plan, pass, mapped, room.breakableRows(mapped, planned.capacity), joinScheduler)
    }
  }

  /**
   * Writes the tiles once the disks have room for them and for the cells. The plan's forecast is good enough where
   * there is plenty. A round waits or is refused only on the exact size, which a dry run gives.
   */
  private def write(pass: MapPass, plan: GridPlan, capacity: ClusterCapacity): MapPassResult = {
    def spilled(tiles: Map[String, Long]) = {
      val executors = runtime.executorMemory.keySet
      executors.map(_ -> (tiles.values.sum * room.spilledPerTileByte(plan, capacity) / executors.size).toLong).toMap
    }
    def needed(tiles: Map[String, Long]) = (tiles.toSeq ++ spilled(tiles)).groupMapReduce(_._1)(_._2)(_ + _)
    val forecast =
      inputs.shares.transform((_, share) => (share * MultiwayJoinExecution.ForecastMargin * plan.tileBytes).toLong)
    val reservation = runtime.scratch.tryReserve(scope.root, needed(forecast)).getOrElse {
      runtime.scratch.reserve(scope.root, needed(inputs.run(pass.copy(dryRun = true)).get.bytesByExecutor))
    }
    lease.onRelease(reservation.close())
    val mapped = inputs.run(pass).get
    reservation.mapped(mapped.bytesByExecutor, spilled(mapped.bytesByExecutor))
    mapped
  }

  /** An executor with one core holds one cell at a time, so there the slots admit only what fits. */
  private def admit(ticket: Traffic#Ticket, work: Ready): Unit = if (room.capacity.cores > 1) {
    val memories = runtime.memoryForCells.values
    val cellBytes = math.min(work.plan.cellBytes, memories.maxOption.getOrElse(0L))
    val (cells, joinScheduler) = (work.plan.grid.cells.size, work.joinScheduler)
    ticket.admit(() => cellBytes * math.min(cells, joinScheduler.partitionsInDemand), memories.sum)
  }

  private def join(ready: Ready, totals: Option[GroupedOutput], onClaim: Long => Unit): RDD[InternalRow] = {
    val scanTask = inputs.scanTask(ready.pass)
    val descriptor = JoinTaskDescriptor(
      id,
      Option(runtime.context.getLocalProperty(SQLExecution.EXECUTION_ID_KEY)),
      ready.plan.query,
      ready.plan.order,
      TileSchema.byAtom(ready.plan.query, ready.pass.routing),
      block.tuples,
      totals,
      inputs.scan.getNumPartitions,
      ready.mapped.bytes,
      ready.breakableRows,
      conf.cellBytes.getOrElse(Long.MaxValue),
      conf.blockRows,
      room.capacity.cores,
      if (conf.features.eager) Duration.Zero else MultiwayJoinExecution.AloneFor,
      scanTask.settings
    )
    val handler =
      new TaskRequestHandler(
        ready.joinScheduler,
        runtime.scheduler,
        ready.mapped,
        inputs.scan.partitions,
        scanTask,
        descriptor,
        onClaim,
        progress.addOverhead)
    runtime.open(id, handler)
    lease.onRelease(handler.dropped())
    new JoinRdd(inputs.scan, descriptor, ready.joinScheduler.partitions, handler)
  }
}

private object MultiwayJoinExecution {
  private val DropTimeout = 5.seconds

  /** A shorter task holds nobody up, and would gain less from more threads than they cost. */
  private val AloneFor = 1.second

  /** Ending an output early costs a file, and a request from each cell. So it is done only about this often. */
  private val MostExtraOutputs = 256
  private val LeastOutputBytes = 1L << 20

  /** Heavy keys, masks and the headers of small blocks are not in the forecast. */
  private val ForecastMargin = 2
}
