package hypercube.spark.exec.grid

import java.util.OptionalInt

import scala.concurrent.duration._

import hypercube.core.plan.{ClusterCapacity, GridPlan, GridPlanner}
import hypercube.core.report.JoinEstimate
import hypercube.core.schedule.{JoinStageScheduler, RoundLease}
import hypercube.core.shuffle.TileSchema
import hypercube.core.stats.StatisticsCollector
import hypercube.spark.layout.reduction.{ReducedInput, SurvivorRows}
import hypercube.spark.ledger.{JoinProgress, QueryListener, RowLedger}
import hypercube.spark.logical.scans.{OpenedPlan, ScanOfTable}
import hypercube.spark.logical.{GroupedOutput, MultiJoin}
import hypercube.spark.runtime.{ClusterModel, DriverRuntime, ExecutorCommand, HypercubeConf}
import hypercube.spark.runtime.scope.{QueryScope, ScratchLease}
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
 * @param survivors the rows that the sources read from a layout
 */
private[spark] final class MultiwayJoinExecution(
    session: SparkSession,
    scope: QueryScope,
    block: MultiJoin,
    conf: HypercubeConf,
    progress: JoinProgress,
    reduced: Map[Int, ReducedInput] = Map.empty,
    ledger: RowLedger = RowLedger.unwatched,
    survivors: SurvivorRows = SurvivorRows.Zero) {
  private val runtime = DriverRuntime.of(session.sparkContext)
  private val id = runtime.scheduler.newShuffleId()
  private val room = new Room(runtime, conf, ClusterModel.planned(session).holding(largestTableRows).executorLoad)

  private val lease = new ScratchLease
  scope.hold(lease)

  private val inputs = new InputPassRunner(session, runtime, scope, lease, id, block, reduced, ledger)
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
   * Runs every step up to the estimate. The returned function gives the join's RDD. Rows move only when that RDD is read.
   */
  def prepare(totals: Option[GroupedOutput], listener: QueryListener): () => RDD[InternalRow] = {
    listener.follow(progress)
    listener.moved(inputs.copiedRows)
    if (ReplicatedRdd.under(inputs.scan).exists(_.lacksACopy)) progress.addNote(ReplicatedRdd.OneCopyWarning)
    val round = runtime.scheduling.openRound(scope)
    def finish(): Unit = if (round.finish()) progress.enter("done")
    lease.onRelease {
      finish()
      round.close()
    }
    val ready = map(inTurn(round, listener), Some(round))
    inputs.release()
    listener.sent(0, inputs.sentBytes)
    listener.announce()
    ready.fold[() => RDD[InternalRow]] {
      round.finish()
      // The query must not seem to be joining while its estimate is still being made.
      () => {
        Seq("join", "done").foreach(progress.enter)
        runtime.context.parallelize(Seq.empty[InternalRow], 1)
      }
    } { work =>
      def onClaim(fetchMillis: Long): Unit = {
        progress.fetched(fetchMillis)
        val open = work.joinScheduler.openPartitions
        if (open == 0) finish() else round.advanced(open, () => work.joinScheduler.partitionsInDemand)
      }
      val joined = join(work, totals, onClaim)
      () => {
        if (conf.isReadAsRdd) listener.holdWhileWatched(lease)
        progress.enter("join")
        joined
      }
    }
  }

  /** 0 if the block reads no table that knows its rows. */
  private def largestTableRows: Long = block.sources
    .flatMap(source => OpenedPlan.leavesOf(source.plan))
    .flatMap {
      case scan: ScanOfTable => Seq(scan.table)
      case leaf => OpenedPlan.tablesOf(leaf)
    }
    .foldLeft(0L)(_ max _.rows)

  /** Waits until the round may map. In a batch, it is planned again if a machine has come or gone meanwhile. */
  private def inTurn(round: RoundLease, listener: QueryListener): PlannedJoin = {
    val first = withinBound(planned, listener)
    awaitGrant(first, round, listener)
    val capacity = room.capacity
    if (!conf.isInBatch || planned.plan.isEmpty || capacity.machines == planned.capacity.machines) first
    else {
      val again = withinBound(PlannedJoin.of(block, reduced, statistics, capacity, conf), listener)
      awaitGrant(again, round, listener)
      again
    }
  }

  /**
   * A bound reckons with one cell for each executor of its time. If a dry run shows that a larger grid copies rows more
   * often than the bound allows, the block gets the largest grid that was reckoned with.
   */
  private def withinBound(planned: PlannedJoin, listener: QueryListener): PlannedJoin = {
    val smaller = for {
      plan <- planned.plan
      most <- listener.boundCopies if plan.grid.cells.size > most.cells
      mapped = inputs.run(mapPass(plan, dryRun = true)).get
      rows = room.place(plan, mapped, planned.capacity, survivors, () => false).estimatedRows
      if rows > most.ofAGrid * mapped.totals.rows.values.sum
    } yield {
      val now = planned.capacity
      val capacity =
        new ClusterCapacity(OptionalInt.of(most.cells), now.machines, now.cores, now.memoryBytes, now.queries, now.load)
      PlannedJoin.of(block, reduced, statistics, capacity, conf)
    }
    smaller.getOrElse(planned)
  }

  /**
   * The plan's forecast of the tiles is good enough where the disks have plenty of room. A round waits for them, or is
   * refused, only on the exact size, which a dry run gives.
   */
  private def awaitGrant(planned: PlannedJoin, round: RoundLease, listener: QueryListener): Unit =
    for (plan <- planned.plan) {
      def isGranted(tiles: Map[String, Long], isForecast: Boolean): Boolean = {
        var granted = false
        listener.heldBack { granted = round.await(room.demand(plan, planned.capacity, tiles, isForecast)) }
        granted
      }
      if (conf.isInBatch) progress.enter("turn")
      val forecast =
        inputs.shares.transform((_, share) => (share * MultiwayJoinExecution.ForecastMargin * plan.tileBytes).toLong)
      if (!isGranted(forecast, isForecast = true)) {
        isGranted(inputs.run(mapPass(plan, dryRun = true)).get.bytesByExecutor, isForecast = false)
      }
    }

  private def mapPass(plan: GridPlan, dryRun: Boolean): MapPass = {
    val outputBytes =
      (plan.tileBytes / MultiwayJoinExecution.MostExtraOutputs).max(MultiwayJoinExecution.LeastOutputBytes)
    MapPass(plan.grid.routing, conf.blockRows, outputBytes, dryRun)
  }

  /** Runs the map stage, as a dry run if there is no lease. Returns None if some atom has no rows. */
  private def map(planned: PlannedJoin, round: Option[RoundLease]): Option[Ready] = {
    if (planned.plan.isEmpty) progress.estimated(planned.estimates.empty, None)
    planned.plan.map { plan =>
      progress.enter("map")
      val pass = mapPass(plan, dryRun = round.isEmpty)
      val mapped = inputs.run(pass).get
      val tiles = mapped.bytesByExecutor
      round.foreach(_.mapped(Room.boxed(tiles), Room.boxed(room.spilled(plan, planned.capacity, tiles))))
      val joinScheduler =
        room.place(plan, mapped, planned.capacity, survivors, () => round.exists(_.hasRunConcurrently))
      val estimate = planned.estimates.of(plan, mapped.totals, joinScheduler.cellRows, joinScheduler.estimatedRows)
      progress.spreadOver(planned.capacity.machines)
      progress.estimated(estimate, Some(joinScheduler))
      new Ready(plan, pass, mapped, room.breakableRows(mapped, planned.capacity), joinScheduler)
    }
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
      room.keepsTilesOnDisk(ready.plan),
      conf.blockRows,
      room.capacity.cores,
      if (conf.features.eager) Duration.Zero else MultiwayJoinExecution.AloneFor,
      scanTask.settings,
      conf.isReadAsRdd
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

private[grid] object MultiwayJoinExecution {
  private val DropTimeout = 5.seconds

  /** A shorter task holds nobody up, and would gain less from more threads than they cost. */
  private val AloneFor = 1.second

  /** Ending an output early costs a file, and a request from each cell. So it is done only about this often. */
  private val MostExtraOutputs = 256
  private val LeastOutputBytes = 1L << 20

  /** Heavy keys, masks and the headers of small blocks are not in the forecast. */
  private val ForecastMargin = 2
}
