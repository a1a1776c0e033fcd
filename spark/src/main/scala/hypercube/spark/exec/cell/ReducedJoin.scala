package hypercube.spark.exec.cell

import scala.jdk.CollectionConverters._

import hypercube.core.plan.EstimateBuilder
import hypercube.core.reduce.ReductionResult
import hypercube.core.report.JoinEstimate
import hypercube.core.tile.ColumnarRows
import hypercube.spark.exec.grid.MultiwayJoinExecution
import hypercube.spark.layout.InputScans
import hypercube.spark.layout.reduction.{ReducedInput, SingleCellJoinRdd, SurvivorRows, SurvivorScan, Survivors}
import hypercube.spark.ledger.{FetchReason, GatheringHandler, JoinProgress, QueryListener, Work}
import hypercube.spark.logical.{GroupedOutput, JoinSource, MultiJoin}
import hypercube.spark.logical.scans.OpenBlock
import hypercube.spark.runtime.{ExecutorCommand, HypercubeConf}
import hypercube.spark.runtime.codegen.SessionSettings
import hypercube.spark.runtime.columnar.BatchRows
import hypercube.spark.runtime.scope.{QueryScope, ScratchLease}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan, Project}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.{QueryExecution, SQLExecution}
import org.apache.spark.sql.hypercube.PlanInternals

/** A block whose sources read survivors. Each atom has a source of its own. */
private[spark] sealed abstract class ReducedJoin(written: MultiJoin, sources: Seq[JoinSource])
    extends MultiJoin(written.query, sources, written.tuples, written.round)(written.joins, written.output) {

  /** By atom, its source below the filters and projections that the block applies by itself. */
  lazy val inputsOverSurvivors: Seq[LogicalPlan] = OpenBlock.inputs(written, sources.map(_.plan))

  /** As [[MultiwayJoinExecution.dryRun]]. */
  def dryRun(session: SparkSession, scope: QueryScope, conf: HypercubeConf): JoinEstimate

  /** As [[MultiwayJoinExecution.prepare]]. */
  def prepare(
      session: SparkSession,
      scope: QueryScope,
      conf: HypercubeConf,
      progress: JoinProgress,
      totals: Option[GroupedOutput],
      listener: QueryListener): () => RDD[InternalRow]
}

/**
 * @param direct by source, those that are nothing but a scan
 * @param mostShards as in [[SurvivorRows]]
 */
private[spark] final class GridBlock private[spark] (
    written: MultiJoin,
    inputs: Seq[JoinSource],
    direct: Map[Int, ReducedInput],
    mostShards: Double)
    extends ReducedJoin(written, inputs) {
  private def survivors: SurvivorRows = {
    val (gathered, spread) = inputs.zipWithIndex
      .flatMap { case (input, source) =>
        input.plan.collect { case scan: SurvivorScan => scan.count -> (scan.isOneTask && !direct.contains(source)) }
      }
      .partition(_._2)
    SurvivorRows(spread.map(_._1).sum, gathered.map(_._1).sum, mostShards)
  }

  override def dryRun(session: SparkSession, scope: QueryScope, conf: HypercubeConf): JoinEstimate =
    new MultiwayJoinExecution(session, scope, this, conf, new JoinProgress(round), direct, survivors = survivors)
      .dryRun()

  override def prepare(
      session: SparkSession,
      scope: QueryScope,
      conf: HypercubeConf,
      progress: JoinProgress,
      totals: Option[GroupedOutput],
      listener: QueryListener): () => RDD[InternalRow] =
    new MultiwayJoinExecution(session, scope, this, conf, progress, direct, listener.ledger, survivors)
      .prepare(totals, listener)
}

/**
 * A block that one task joins, so that its output is one partition.
 *
 * @param account what its scans charge their rows to
 * @param fetched by atom, the survivors of those scans
 * @param unreduced by atom, the rows of the small tables that it reads whole
 */
private[spark] final class SingleCellBlock private[spark] (
    written: MultiJoin,
    inputs: Seq[JoinSource],
    survivors: Survivors,
    account: CellAccount,
    fetched: Seq[Seq[ReductionResult.Survivors]],
    unreduced: Seq[Long])
    extends ReducedJoin(written, inputs) {
  private val runtime = survivors.runtime
  private val mayBeLost = account.mayBeLost

  override def dryRun(session: SparkSession, scope: QueryScope, conf: HypercubeConf): JoinEstimate = estimate

  def estimate: JoinEstimate =
    EstimateBuilder.ofOneCell(
      query,
      fetched.lazyZip(unreduced).map(_.map(_.rows).sum + _).toArray,
      fetched.lazyZip(unreduced).map(_.map(_.filteredRows).sum.toDouble + _).toArray,
      runtime.scheduler.slots,
      mayBeLost
    )

  override def prepare(
      session: SparkSession,
      scope: QueryScope,
      conf: HypercubeConf,
      progress: JoinProgress,
      totals: Option[GroupedOutput],
      listener: QueryListener): () => RDD[InternalRow] = {
    val (estimate, ledger, events) = (this.estimate, listener.ledger, survivors.service.events)
    val handler = new GatheringHandler(mayBeLost, runtime.scheduler)((reader, input, rows) =>
      ledger.grant(Work.Block(progress, reader), Seq(input), rows, FetchReason.Planned))
    ledger.open(progress, estimate.rows, keptRows = estimate.workerRowsMax, isEnforced = mayBeLost)
    runtime.open(account.ledger, handler)
    listener.follow(progress)
    progress.countedBy(() =>
      JoinProgress.Counts(
        ledger.rowsOf(progress),
        handler.fetchedBytes,
        1,
        estimate.workerRowsMax,
        events.asScala.toSeq))
    progress.estimated(estimate, None)
    listener.announce()
    survivors.lease.onRelease(progress.enter("done"))
    val loans = new ScratchLease
    loans.onRelease(ledger.forgiveLoans(progress))
    scope.root.hold(loans)
    if (mayBeLost || conf.isReadAsRdd) survivors.lease.onRelease {
      runtime.tell(handler.drop(), ExecutorCommand.Drop(account.ledger))
    }
    () => {
      val running = Option(runtime.context.getLocalProperty(SQLExecution.EXECUTION_ID_KEY))
      for (own <- account.execution) own.id = own.id.orElse(running)
      if (conf.isReadAsRdd) {
        account.execution.foreach(_.isReadAsRdd = true)
        listener.holdWhileWatched(survivors.lease)
      }
      val join =
        SingleCellJoin(query, sources.map(_.selection), tuples, totals, conf.blockRows, SessionSettings.of(session))
      val inputs = sources.map(inOnePartition(session, _))
      val joined = new SingleCellJoinRdd(inputs, account.copy(rows = unreduced.sum), join, handler)
      progress.enter("join")
      joined
    }
  }

  /** A plan over survivors has been optimised already. It may have more columns than the cell, which takes them by position. */
  private def inOnePartition(session: SparkSession, source: JoinSource): RDD[ColumnarRows] = {
    val types = source.scanned.map(_.dataType)
    val isExact = source.plan.output.map(_.exprId) == source.scanned.map(_.exprId)
    val rows = (if (isExact) source.plan else Project(source.scanned, source.plan)) match {
      case scan: SurvivorScan => scan.rows
      case plan if SurvivorScan.isOneTask(plan) =>
        // Spark may move rows for a join of its own, and only in an adaptive plan are they counted.
        val planned =
          if (plan.exists(_.isInstanceOf[Join])) PlanInternals.physical(session, plan)
          else QueryExecution.prepareExecutedPlan(session, plan)
        BatchRows.chunksOf(planned.execute(), types)
      case plan => InputScans.rows(session, plan, source.scanned, source.hint)
    }
    rows.getNumPartitions match {
      case 0 => rows.context.parallelize(Seq.empty[ColumnarRows], 1)
      case 1 => rows
      case _ => rows.coalesce(1)
    }
  }
}
