package hypercube.spark.batch

import scala.jdk.CollectionConverters._

import hypercube.core.plan.EstimateBuilder
import hypercube.core.tile.ColumnarRows
import hypercube.spark.codegen.ColumnPacker
import hypercube.spark.driver._
import hypercube.spark.executor.{CellAccount, SingleCellJoin}
import hypercube.spark.recognise._
import hypercube.spark.scope.{QueryScope, ScratchLease}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.{QueryExecution, SQLExecution}

/**
 * A block whose inputs have been reduced, and the way of its survivors through the one round.
 *
 * Few survivors go to a single cell, in a single task. The block's output is then one partition, so Spark runs the rest
 * of the query in that task too. Many survivors take the usual way through a grid, read from where they lie.
 */
private[spark] final class ReducedJoin private[batch] (
    runtime: DriverRuntime,
    graph: TableJoinGraph,
    planner: ReductionPlanner,
    reduction: Reduction,
    run: ReductionRun,
    cellBytes: Long,
    millis: Long,
    notes: Seq[String]) {
  private val block = graph.block
  private val handler = runtime.scheduler.newShuffleId()
  private val service = new SurvivorService(reduction, run, planner.reads.indices.map(planner.columns))
  private val survivors = run.result.atoms.asScala.toSeq
  private val hasLookups = survivors.size == planner.reads.size

  /** Frees the survivors. */
  private[batch] val lease = new ScratchLease
  lease.onRelease(service.release())
  runtime.open(handler, service)

  /** It has no way to step back from an error in a key or a filter, so there must be none. */
  val isSingleCell: Boolean = planner.atoms.size == block.query.size && hasLookups &&
    survivors.indices.map(atom => survivors(atom).rows * (ReducedJoin.IndexBytes + planner.rowBytes(atom))).sum <=
    cellBytes && run.result.paths <= ReducedJoin.MostPathsInOneTask && graph.cannotFail &&
    planner.atoms.forall { atom =>
      graph.atoms(atom).between.forall { plan =>
        plan.subqueriesAll.isEmpty && joinsOn(plan).forall(graph.lookupBelow(atom, _).exists(planner.lookups.contains))
      }
    }

  /** The right side of a join above the block, over its survivors alone, if the block's task can run that join too. */
  def rightSideOf(cube: CubeJoin, join: Join): Option[LogicalPlan] =
    graph.lookupAbove(cube, join).filter(_ => isSingleCell).flatMap(lookedUp(_, join))

  /** As [[MultiwayJoinExecution.prepare]]. */
  def prepare(
      session: SparkSession,
      scope: QueryScope,
      conf: HypercubeConf,
      progress: JoinProgress,
      totals: Option[GroupedOutput],
      listener: QueryListener): () => RDD[InternalRow] = {
    scope.hold(lease)
    service.reportTo(listener)
    progress.reduced(run.result.filterBytes, run.result.passes, millis, notes)
    if (isSingleCell) inOneCell(session, conf, progress, totals, listener)
    else new MultiwayJoinExecution(session, scope, block, conf, progress, inPlace).prepare(totals, listener)
  }

  private def inOneCell(
      session: SparkSession,
      conf: HypercubeConf,
      progress: JoinProgress,
      totals: Option[GroupedOutput],
      listener: QueryListener) = {
    val mayBeLost = !runtime.context.isLocal
    val own = survivors.take(block.query.size)
    val estimate = EstimateBuilder.ofOneCell(
      block.query,
      own.map(_.rows).toArray,
      own.map(_.filteredRows.toDouble).toArray,
      runtime.scheduler.slots,
      mayBeLost)
    val (ledger, account) = (new SingleCellLedger(estimate, service, mayBeLost), runtime.scheduler.newShuffleId())
    runtime.open(account, ledger)
    val execution = Option(runtime.context.getLocalProperty(SQLExecution.EXECUTION_ID_KEY))
    val reading = SurvivorReading.InOneTask(Some(CellAccount(account, execution)))
    val inputs = planner.atoms.map { atom =>
      graph.atoms(atom).between.fold(inOneTask(atom, reading)) { plan =>
        val types = plan.output.map(_.dataType)
        val reduced = withLookups(atom, overSurvivors(plan, atom, reading))
        QueryExecution.prepareExecutedPlan(session, reduced).execute().mapPartitions(ColumnPacker.ofRows(_, types))
      }
    }
    listener.follow(progress)
    progress.estimated(estimate, Some(ledger))
    listener.announce()
    val selections = planner.atoms.map(atom => block.sources(block.query.atom(atom).source).selection)
    val joined = new SingleCellJoinRdd(
      inputs,
      SingleCellJoin(block.query, selections, block.tuples, totals, conf.blockRows),
      ledger)
    lease.onRelease(progress.enter("done"))
    () => {
      progress.enter("join")
      joined
    }
  }

  /** By source, where the grid's passes find the survivors. */
  private def inPlace: Map[Int, ReducedInput] = planner.atoms.zipWithIndex.map { case (atom, planned) =>
    val shards = 0 until run.generation.assignment.shards
    val input = graph.atoms(atom).between match {
      case Some(plan) => ReducedInput.Computed(overSurvivors(plan, planned, SurvivorReading.InPlace))
      case None =>
        val owners = shards.map(shard => run.generation.executors(run.generation.assignment.owner(shard)))
        val rows = rdd(planned, SurvivorReading.InPlace, shards.map(Seq(_)))
        ReducedInput.InLayout(rows, service.firstLocation(planned).survivors, owners, survivors(planned).filteredRows)
    }
    block.query.atom(atom).source -> input
  }.toMap

  private def overSurvivors(plan: LogicalPlan, planned: Int, reading: SurvivorReading): LogicalPlan = {
    val leaf = RowPath.of(plan).leaf
    val isOneTask = reading != SurvivorReading.InPlace
    val rows = if (isOneTask) inOneTask(planned, reading) else rdd(planned, reading, byOwner(survivors(planned).rows))
    def replaced(node: LogicalPlan): LogicalPlan =
      if (node eq leaf) SurvivorScan(leaf.output, rows, survivors(planned).rows, isOneTask)
      else node.withNewChildren(replaced(node.children.head) +: node.children.tail)
    replaced(plan)
  }

  private def withLookups(atom: Int, plan: LogicalPlan): LogicalPlan = plan match {
    case join: Join =>
      join.copy(left = withLookups(atom, join.left), right = lookedUp(graph.lookupBelow(atom, join).get, join).get)
    case other => other.mapChildren(withLookups(atom, _))
  }

  private def lookedUp(lookup: KeyLookup, join: Join): Option[LogicalPlan] =
    Some(planner.lookups.indexOf(lookup)).filter(_ >= 0).map { index =>
      overSurvivors(join.right, planner.atoms.size + index, SurvivorReading.InOneTask(None))
    }

  private def joinsOn(plan: LogicalPlan): Seq[Join] = RowPath.of(plan).joins.map(_._1)

  private def inOneTask(planned: Int, reading: SurvivorReading): RDD[ColumnarRows] =
    rdd(planned, reading, Seq(if (survivors(planned).rows == 0) Nil else 0 until run.generation.assignment.shards))

  /** Each executor's shards, in as many groups as are worth a task. */
  private def byOwner(rows: Long): Seq[Seq[Int]] = {
    val assignment = run.generation.assignment
    val tasks = 1 + rows / assignment.members / ReducedJoin.TaskRows
    (0 until assignment.shards)
      .groupBy(shard => assignment.owner(shard) -> assignment.place(shard) % tasks)
      .values
      .toSeq
  }

  private def rdd(planned: Int, reading: SurvivorReading, groups: Seq[Seq[Int]]) = {
    val located = groups.map { shards =>
      shards -> shards.headOption.filter(_ => reading == SurvivorReading.InPlace).map { shard =>
        val owner = run.generation.members(run.generation.assignment.owner(shard))
        runtime.scheduler.locationOf(owner.host, owner.executor)
      }
    }
    new SurvivorRdd(
      runtime.context,
      handler,
      planned,
      planner.columns(planned).length,
      reading,
      located,
      service,
      lease)
  }
}

private object ReducedJoin {

  /** What a row takes in a cell beside its columns: its place in an index, and its packed form. */
  private val IndexBytes = 80

  /** A few seconds' work at most, since bounds spare the join most of them. */
  private val MostPathsInOneTask = 1e8

  private val TaskRows = 500000L
}
