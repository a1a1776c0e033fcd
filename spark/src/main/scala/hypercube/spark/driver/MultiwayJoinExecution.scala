package hypercube.spark.driver

import java.util.concurrent.ExecutionException
import java.util.concurrent.atomic.AtomicBoolean

import scala.concurrent.duration._
import scala.jdk.OptionConverters._

import hypercube.core.plan.{ClusterCapacity, GridPlan, GridPlanner}
import hypercube.core.report.{ExecutionState, JoinEstimate}
import hypercube.core.schedule.RoundLease
import hypercube.core.schedule.slices.JoinStageScheduler
import hypercube.core.shuffle.TileSchema
import hypercube.core.stats.StatisticsCollector
import hypercube.spark.executor._
import hypercube.spark.recognise.{GroupedOutput, MultiJoin}
import hypercube.spark.scope.{QueryScope, ReplicatedRdd, ScratchLease}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.SQLExecution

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
    reduced: Map[Int, ReducedInput] = Map.empty) {
  private val runtime = DriverRuntime.of(session.sparkContext)
  private val id = runtime.sparkScheduler.newShuffleId()

  private val lease = new ScratchLease
  scope.hold(lease)

  private val inputs = new InputPassRunner(session, runtime, scope, lease, id, block, reduced)
  lease.onRelease {
    inputs.release()
    runtime.askAll(ExecutorCommand.Drop(id), MultiwayJoinExecution.DropTimeout)
  }

  private final class Grant(val round: RoundLease, val tasks: Int)

  private final class Ready(
      val plan: GridPlan,
      val pass: MapPass,
      val mapped: MapPassResult,
      val joinScheduler: JoinStageScheduler)

  private lazy val statistics = {
    val capacity = this.capacity
    val statistics = new StatisticsCollector(block.query, inputs, capacity.nominalWorkers)
    if (conf.prune && conf.features.eager) statistics.pruneEagerly()
    else if (conf.prune) statistics.prune(new GridPlanner(statistics.query, _, conf.features, capacity).bytes)
    progress.enter(ExecutionState.PLANNING)
    statistics
  }

  lazy val planned: PlannedJoin = PlannedJoin.of(block, reduced, statistics, capacity, conf)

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
    val isDone = new AtomicBoolean
    def finish(): Unit = if (!isDone.getAndSet(true)) progress.enter(ExecutionState.DONE)
    lease.onRelease {
      round.close()
      finish()
    }
    val grant = planned.plan.map(plan => new Grant(round, awaitTurn(round, plan, listener)))
    val ready = map(forClusterAsItIs, grant)
    inputs.release()
    listener.announce()
    ready.fold[() => RDD[InternalRow]] {
      progress.enter(ExecutionState.JOINING)
      round.close()
      finish()
      () => runtime.context.parallelize(Seq.empty[InternalRow], 1)
    } { work =>
      def onClaim(fetchMillis: Long): Unit = {
        progress.fetched(fetchMillis)
        val openTasks = work.joinScheduler.openPartitions
        round.advanced(openTasks, work.joinScheduler.progress)
        if (openTasks == 0) finish()
      }
      val joined = join(work, totals, listener, onClaim)
      () => {
        progress.enter(ExecutionState.JOINING)
        joined
      }
    }
  }

  private def capacity: ClusterCapacity = RoundSizing.capacity(runtime, conf)

  /**
   * Returns how many tasks the round has been granted. The plan's forecast of the tiles is good enough where the disks
   * have plenty of room. A round waits for room or is refused only on their exact size, which a dry run gives.
   */
  private def awaitTurn(round: RoundLease, plan: GridPlan, listener: QueryListener): Int = {
    val sizing = new RoundSizing(runtime, conf, plan, planned.capacity)
    def request(tiles: Map[String, Long], isForecast: Boolean) = {
      val answer = round.request(sizing.demand(tiles, isForecast))
      try {
        listener.heldBack(answer.get())
        answer.get().toScala
      } catch { case refusal: ExecutionException => throw refusal.getCause }
    }
    progress.enter(ExecutionState.AWAITING_TURN)
    val forecast =
      inputs.shares.transform((_, share) => (share * MultiwayJoinExecution.ForecastMargin * plan.tileBytes).toLong)
    def exact = inputs.run(MapPass(plan.grid.routing, conf.blockRows, dryRun = true)).get.bytesByExecutor
    request(forecast, isForecast = true).orElse(request(exact, isForecast = false)).get
  }

  /** The round is planned again if a machine has come or gone while it waited. */
  private def forClusterAsItIs: PlannedJoin = {
    val now = capacity
    if (now.machines == planned.capacity.machines) planned else PlannedJoin.of(block, reduced, statistics, now, conf)
  }

  /** Runs the map stage, as a dry run if there is no grant. Returns None if some atom has no rows. */
  private def map(planned: PlannedJoin, grant: Option[Grant]): Option[Ready] = {
    if (planned.plan.isEmpty) progress.estimated(planned.estimates.empty, None)
    planned.plan.map { plan =>
      progress.enter(ExecutionState.PACKING)
      val sizing = new RoundSizing(runtime, conf, plan, planned.capacity)
      val pass = MapPass(plan.grid.routing, conf.blockRows, dryRun = grant.isEmpty)
      val mapped = inputs.run(pass).get
      val tiles = mapped.bytesByExecutor
      grant.foreach(_.round.mapped(RoundSizing.boxed(tiles), RoundSizing.boxed(sizing.spilled(tiles))))
      val joinScheduler = sizing.joinScheduler(mapped.totals, grant.fold(sizing.tasks)(_.tasks), grant.map(_.round))
      val estimate = planned.estimates.of(plan, mapped.totals, joinScheduler.cellRows, joinScheduler.estimatedRows)
      progress.spreadOver(planned.capacity.machines)
      progress.estimated(estimate, Some(JoinLedger.of(joinScheduler)))
      new Ready(plan, pass, mapped, joinScheduler)
    }
  }

  private def join(
      ready: Ready,
      totals: Option[GroupedOutput],
      listener: QueryListener,
      onClaim: Long => Unit): RDD[InternalRow] = {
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
      conf.cellBytes.getOrElse(Long.MaxValue),
      conf.blockRows,
      capacity.cores,
      if (conf.features.eager) Duration.Zero else MultiwayJoinExecution.AloneFor
    )
    val outputs =
      new MapOutputRegistry(runtime.membership, ready.joinScheduler, ready.mapped, inputs.scan.partitions, scanTask)
    val handler = new TaskRequestHandler(ready.joinScheduler, runtime, outputs, descriptor, listener, onClaim)
    runtime.open(id, handler)
    outputs.forgetLostExecutors()
    lease.onRelease(handler.dropped())
    new JoinRdd(inputs.scan, descriptor, ready.joinScheduler.partitions, handler)
  }
}

private object MultiwayJoinExecution {
  private val DropTimeout = 5.seconds

  /** A shorter task holds nobody up, and would gain less from more threads than they cost. */
  private val AloneFor = 1.second

  /** Heavy keys, masks and the headers of small blocks are not in the forecast. */
  private val ForecastMargin = 2
}
