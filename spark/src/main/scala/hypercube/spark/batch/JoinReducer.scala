package hypercube.spark.batch

import java.util.concurrent.ExecutionException

import scala.annotation.tailrec
import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.Using
import scala.util.control.NonFatal

import hypercube.core.reduce._
import hypercube.spark.codegen.SessionSettings
import hypercube.spark.driver.{DriverRuntime, HypercubeConf, QueryListener, ReductionProgress}
import hypercube.spark.recognise.{CubeJoin, MultiJoin, RowPath, TableJoinGraph, TableSnapshot}
import hypercube.spark.scope.QueryScope
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.classic.SparkSession

/**
 * Reduces one block while its query is being planned, since the rest of the plan depends on how few rows are left.
 *
 * Nothing depends on it. If there is no layout, if the layout is lost too often, or if a filter raises an error, the
 * block reads its tables itself.
 */
private final class JoinReducer(
    session: SparkSession,
    scope: QueryScope,
    conf: HypercubeConf,
    listener: QueryListener) {
  private val runtime = DriverRuntime.of(session.sparkContext)
  private val cache = LayoutCache.of(session.sparkContext)
  private val batch = cache.batchOf(session)
  private val settings = SessionSettings.of(session)
  private val progress = new ReductionProgress

  /** The reduced block, or a note on why it is not reduced if that may surprise. */
  def reduce(cube: CubeJoin, above: Seq[Join]): Either[Option[String], ReducedJoin] = try {
    listener.follow(progress)
    for {
      layout <- layoutFor(cube.block)
      graph <- TableJoinGraph.of(session, cube.block)(layout.definition.indexOf(_).isDefined).toRight(None)
      join = JoinReducer.requirements(graph, cube, above)
      reduced <- Using.resource(layout.use())(_ => reduce(graph, join, layout, JoinReducer.Tries))
    } yield reduced
  } catch {
    case failed: ExecutionException => Left(Some(failed.getCause.getMessage))
  } finally progress.end()

  /** Only a query of a batch waits for a layout. */
  private def layoutFor(block: MultiJoin): Either[Option[String], ClusterLayout] = batch match {
    case Some(own) =>
      var chosen: Either[String, ClusterLayout] = null
      progress.awaitingLayout(None)
      listener.heldBack { chosen = own.layout(choose) }
      chosen
        .filterOrElse(_.isWorthAwaiting, "the batch's layout could not be kept")
        .filterOrElse(cache.keep, "other batches are using the memory for layouts")
        .left
        .map(Some(_))
    case None =>
      cache
        .readyFor(block.sources.flatMap(source => TableSnapshot.of(RowPath.of(source.plan).leaf)).toSet)
        .toRight(None)
  }

  private def choose(joins: Seq[ExpectedJoin]): Either[String, ClusterLayout] =
    try cache.layoutFor(session, joins, conf)
    catch {
      case NonFatal(failure) =>
        scope.failIfStopped()
        Left(s"the batch's tables could not be sampled: ${failure.getMessage.linesIterator.next()}")
    }

  @tailrec private def reduce(
      graph: TableJoinGraph,
      join: ExpectedJoin,
      layout: ClusterLayout,
      tries: Int): Either[Option[String], ReducedJoin] = {
    val outcome =
      try {
        if (batch.isDefined && layout.ready.isEmpty) progress.awaitingLayout(Some(layout.definition.estimate))
        val generation = if (batch.isDefined) Some(layout.generation().get()) else layout.ready
        Some(generation.toRight(None).flatMap(reduceOn(graph, join, layout, _, isRepeat = tries < JoinReducer.Tries)))
      } catch {
        case lost: ExecutionException if Reduction.isLoss(lost.getCause) && tries > 1 && layout.isWorthAwaiting => None
      }
    if (outcome.isDefined) outcome.get else reduce(graph, join, layout, tries - 1)
  }

  private def reduceOn(
      graph: TableJoinGraph,
      join: ExpectedJoin,
      layout: ClusterLayout,
      generation: LayoutGeneration,
      isRepeat: Boolean) = {
    val lost = Option.when(isRepeat)("The layout was lost in a pass, so the semi-joins were begun again.")
    val built = SurvivorService.reportLayout(generation, listener).map { cost =>
      f"The tables were laid out first, for this query and the next: ${cost.rows}%,d rows were moved in " +
        f"${cost.seconds}%.1f s, and take ${cost.memoryBytes}%,d bytes."
    }
    val planner = new ReductionPlanner(join, layout, generation.tables, settings)
    Either.cond(planner.hasLinks, (), None).flatMap { _ =>
      val plan = planner.plan(limits(layout, coversOthers = false))
      val cover = coversOf(layout, generation).flatMap(_.coverFor(plan).toScala)
      progress.reducing(ReductionCeilings.of(plan, cover.toJava, layout.definition.spec.shards))
      val start = System.nanoTime
      val (reduction, run, covering) =
        try await(layout, generation, plan, cover)
        catch {
          // A cover has fewer of the conditions that guard a filter, and so may raise an error that no member would.
          case failed: ExecutionException if cover.isDefined && !Reduction.isLoss(failed.getCause) =>
            await(layout, generation, plan, None)
        }
      val millis = (System.nanoTime - start) / 1000000
      progress.measured(run.ofCover.foldLeft(run.result.figures)(_ plus _.figures.withoutRows))
      listener.sent(0, (run.ofCover.toSeq :+ run.result).map(_.networkBytes).sum)
      val notes = lost.toSeq ++ built ++ covering.map(JoinReducer.describe(_, run.ofCover)) :+
        s"Semi-joins over the layout ${JoinReducer.describe(run.result)}."
      val reduced = new ReducedJoin(runtime, graph, planner, reduction, run, singleCellBytes, millis, notes)
      scope.hold(reduced.lease)
      // A grid that reads the tables can fold their uses together, and loses nothing with the layout.
      val pays = reduced.isSingleCell || covering.isDefined || conf.features.eager ||
        run.result.rows < JoinReducer.WorthReadingSurvivors * run.result.filteredRows
      if (!pays) reduction.release()
      Either.cond(pays, reduced, Some(s"semi-joins ${JoinReducer.describe(run.result)}"))
    }
  }

  private def coversOf(layout: ClusterLayout, generation: LayoutGeneration): Option[CoverSelector] =
    batch
      .filter(_ => conf.share)
      .flatMap(_.covers(layout) { joins =>
        val plans = joins.asJava.parallelStream
          .map[ReductionPlanner](new ReductionPlanner(_, layout, generation.tables, settings))
          .filter(_.hasLinks)
          .map[ReductionPlan](_.plan(limits(layout, coversOthers = false)))
          .toList
        val selectivity = new SampledSelectivity(generation.samples.asJava)
        plans.parallelStream.forEach(_.atoms.forEach(selectivity.applyAsDouble(_)))
        new CoverSelector(
          plans,
          selectivity,
          limits(layout, coversOthers = true),
          generation.tables.asJava,
          conf.features.eager)
      })

  private def await(
      layout: ClusterLayout,
      generation: LayoutGeneration,
      plan: ReductionPlan,
      cover: Option[CoveringQuery]) = {
    val reduction = new Reduction(layout, plan, cover)
    try (reduction, reduction.on(generation).get(), cover)
    catch {
      case failure: Exception =>
        reduction.release()
        throw failure
    }
  }

  private def limits(layout: ClusterLayout, coversOthers: Boolean): ReductionPlan.Limits = {
    val rows = if (conf.features.eager) 0 else layout.definition.rows
    new ReductionPlan.Limits(
      (rows * JoinReducer.EnoughFraction).toLong.min(JoinReducer.SingleCellBytes / 1000),
      (rows * JoinReducer.MaskedFraction).toLong,
      if (conf.features.eager) Long.MaxValue else SemiJoinReducer.mostMaskedRows(layout.definition.workingBytes),
      coversOthers
    )
  }

  /** A setting that asks for a certain grid rules the single cell out. Every core may have such a cell at once. */
  private lazy val singleCellBytes: Long =
    if (conf.workers.isDefined || conf.slices.isDefined) -1
    else {
      val memory = runtime.memoryForCells.values
      val perCore = memory.minOption.getOrElse(0L) * memory.size / runtime.scheduler.slots
      conf.cellBytes.getOrElse(perCore).min(JoinReducer.SingleCellBytes)
    }
}

/** The reductions of the blocks that have been planned. */
private[spark] object JoinReducer {
  private val Tries = 4
  private val EnoughFraction = 2e-4
  private val MaskedFraction = 5e-3
  private val WorthReadingSurvivors = 0.7

  /** One thread joins this much in about a second. */
  private val SingleCellBytes = 300L << 20

  private val decided = mutable.WeakHashMap.empty[MultiJoin, Either[Option[String], ReducedJoin]]

  /** Notes the query's joins as part of its session's batch. */
  def expect(session: SparkSession, optimised: LogicalPlan): Unit =
    joinsOf(session, optimised).foreach(LayoutCache.of(session.sparkContext).expect(session, _))

  /** Those of the query's blocks that read tables which can be laid out. */
  private[batch] def joinsOf(session: SparkSession, optimised: LogicalPlan): Seq[ExpectedJoin] = {
    val found = Seq.newBuilder[ExpectedJoin]
    def visit(plan: LogicalPlan): Unit = RowPath.of(plan) match {
      case RowPath(cube: CubeJoin, _, _, joins) =>
        found ++= TableJoinGraph.of(session, cube.block)(_ => true).map(requirements(_, cube, joins.map(_._1)))
        (joins.map(_._1.right) ++ cube.block.sources.map(_.plan)).foreach(visit)
      case path => (path.joins.map(_._1.right) ++ path.leaf.children).foreach(visit)
    }
    (optimised +: optimised.subqueriesAll).foreach(visit)
    found.result()
  }

  def isInBatch(session: SparkSession): Boolean = LayoutCache.of(session.sparkContext).batchOf(session).isDefined

  /** Whether there is a layout to reduce over, or the session has a batch that will have one built. */
  def mayReduce(session: SparkSession, conf: HypercubeConf): Boolean =
    conf.reduce && (conf.workers.isEmpty || conf.features.eager) &&
      (isInBatch(session) || !LayoutCache.of(session.sparkContext).isEmpty)

  /**
   * Reduces the block, unless it has been decided already.
   *
   * @param above the semi, anti and outer joins whose left side has a [[RowPath]] from the block
   */
  def reduce(
      session: SparkSession,
      scope: QueryScope,
      conf: HypercubeConf,
      listener: QueryListener,
      cube: CubeJoin,
      above: Seq[Join]): Unit = if (!synchronized(decided.contains(cube.block))) {
    val outcome = new JoinReducer(session, scope, conf, listener).reduce(cube, above)
    synchronized(decided.getOrElseUpdate(cube.block, outcome))
  }

  /** A block that has not been reduced by now never will be, since the plan above it relies on its partitions. */
  def outcome(block: MultiJoin): Either[Option[String], ReducedJoin] =
    synchronized(decided.getOrElseUpdate(block, Left(None)))

  private def describe(result: ReductionResult): String =
    f"leave ${result.rows}%,d of about ${result.filteredRows.max(result.rows)}%,d rows, in ${result.passes} passes with " +
      f"${result.filterBytes}%,d bytes of filters and ${result.cpuNanos / 1e9}%.2f s of CPU time"

  private def describe(cover: CoveringQuery, reducedNow: Option[ReductionResult]): String =
    s"It starts from what is left of a covering query for ${cover.members} similar ones" +
      reducedNow.fold(".")(result => s", whose semi-joins ${describe(result)}.")

  private def requirements(graph: TableJoinGraph, cube: CubeJoin, above: Seq[Join]): ExpectedJoin = ExpectedJoin(
    graph.atoms.transform((_, atom) => atom.read),
    graph.variables,
    graph.bounds,
    graph.innerLookups ++ above.flatMap(graph.lookupAbove(cube, _)))
}
