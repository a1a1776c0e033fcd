package hypercube.spark.batch

import java.util.concurrent.ExecutionException

import scala.annotation.tailrec
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.Using
import scala.util.control.NonFatal

import hypercube.core.reduce._
import hypercube.spark.codegen.SessionSettings
import hypercube.spark.driver.{DriverRuntime, HypercubeConf, QueryListener, ReductionProgress}
import hypercube.spark.recognise.RepeatedChoices
import hypercube.spark.recognise.scans.{OpenBlock, OpenedPlan, PossibleErrors, ScanGraph}
import hypercube.spark.scope.{PlanningLimit, QueryScope}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * Reduces the scans of one query, and gives its plan over what is left.
 *
 * Nothing depends on it. If there is no layout, if the layout is lost too often, or if a filter raises an error, the
 * query reads its tables itself. So does one that has [[RepeatedChoices]].
 */
private[spark] final class QueryReducer(
    session: SparkSession,
    scope: QueryScope,
    conf: HypercubeConf,
    listener: QueryListener) {
  private val runtime = DriverRuntime.of(session.sparkContext)
  private val cache = LayoutCache.of(session.sparkContext)
  private val batch = cache.batchOf(session)
  private val hasPriority = batch.exists(_.hasPriority)
  private val settings = SessionSettings.of(session)
  private val progress = new ReductionProgress

  def reduce(optimised: LogicalPlan): Option[ReducedPlan] = {
    val opened = OpenedPlan.of(session, optimised)
    val graph = ScanGraph.hopedFor(opened)
    Option.unless(graph.isEmpty || RepeatedChoices.existIn(optimised))(listener.follow(progress)).flatMap { _ =>
      val outcome = reduce(opened, graph)
      outcome.left.foreach(_.foreach(progress.declined))
      outcome.toOption
    }
  }

  /** The reduced plan, or a note on why there is none if that may surprise. */
  private def reduce(opened: LogicalPlan, graph: ScanGraph): Either[Option[String], ReducedPlan] = try {
    for {
      layout <- layoutFor(opened).filterOrElse(mayHelp(graph, _), None)
      folded = if (listener.canTellEstimate) new ScalarSubqueries(session, scope).foldedInto(opened) else opened
      reduced <- Using.resource(layout.use(hasPriority))(_ =>
        reduce(folded, layout, QueryReducer.Tries, isRepeat = false))
    } yield reduced
  } catch {
    case failed: ExecutionException => Left(Some(failed.getCause.getMessage))
  } finally progress.end()

  private def mayHelp(graph: ScanGraph, layout: ClusterLayout): Boolean =
    new ReductionPlanner(graph, layout, layout.definition, settings).isOfUse ||
      LayoutDesigner.temporaryCopies(graph, layout.definition).nonEmpty

  /** Only a query of a batch waits for a layout. */
  private def layoutFor(opened: LogicalPlan): Either[Option[String], ClusterLayout] = batch match {
    case Some(own) =>
      var chosen: Either[String, ClusterLayout] = null
      progress.awaitingLayout()
      listener.heldBack { chosen = own.layout(choose) }
      chosen
        .filterOrElse(_.isWorthAwaiting, "the batch's layout could not be kept")
        .filterOrElse(cache.keep(_, hasPriority), "other batches are using the memory for layouts")
        .left
        .map(Some(_))
    case None => cache.readyFor(OpenedPlan.tablesOf(opened).toSet).toRight(None)
  }

  private def choose(joins: Seq[ScanGraph]): Either[String, ClusterLayout] =
    try cache.layoutFor(session, joins, conf)
    catch {
      case NonFatal(failure) =>
        scope.failIfStopped()
        Left(s"the batch's tables could not be sampled: ${failure.getMessage.linesIterator.next()}")
    }

  @tailrec private def reduce(
      opened: LogicalPlan,
      layout: ClusterLayout,
      tries: Int,
      isRepeat: Boolean): Either[Option[String], ReducedPlan] = {
    val outcome =
      try {
        layout.tellTo(listener.layouts)
        if (batch.isDefined && layout.ready.isEmpty) progress.awaitingLayout()
        val generation =
          if (batch.isDefined) Some(layout.generation(listener.layouts).get()) else layout.readyWithin(listener.layouts)
        progress.end()
        Right(for {
          built <- generation.toRight(None)
          errors = possibleErrors(layout.definition, built)
          graph = ScanGraph.of(opened, errors)
          _ <- Either.cond(
            listener.canTellEstimate || LayoutDesigner.temporaryCopies(graph, layout.definition).isEmpty,
            (),
            Some("an input would have to be computed before the query has its estimate")
          )
          tables = QueryTables.of(opened, graph, layout, built, scope, listener)
          planner = new ReductionPlanner(graph, layout, tables.definition, settings)
          _ <- Either.cond(planner.isOfUse, (), tables.notes.lastOption)
          reduced <- reduceOn(opened, planner, errors, tables, layout, built, isRepeat)
        } yield reduced)
      } catch {
        case lost: ExecutionException if Reduction.isLoss(lost.getCause) && tries > 1 && layout.isWorthAwaiting =>
          Left(lost.getCause)
      }
    outcome match {
      case Right(decided) => decided
      case Left(loss) => reduce(opened, layout, tries - 1, isRepeat || !loss.isInstanceOf[BrokenBuildingException])
    }
  }

  private def possibleErrors(definition: LayoutDefinition, generation: LayoutGeneration) =
    new PossibleErrors((table, ordinal) =>
      for (index <- definition.indexOf(table); column <- definition.tables(index).copies.columnOf(ordinal))
        yield generation.tables(index).extremes.get(column))

  private def reduceOn(
      opened: LogicalPlan,
      planner: ReductionPlanner,
      errors: PossibleErrors,
      tables: QueryTables,
      layout: ClusterLayout,
      generation: LayoutGeneration,
      isRepeat: Boolean) = {
    val lost = Option.when(isRepeat)("The layout was lost in a pass, so the semi-joins were begun again.")
    val built = SurvivorService.reportLayout(generation, listener).map { cost =>
      f"The tables were laid out first, for this query and the next: ${cost.rows}%,d rows were moved in " +
        f"${cost.seconds}%.1f s, and take ${cost.memoryBytes}%,d bytes."
    }
    val linked = planner.plan(tables.summaries, limits(layout, coversOthers = false))
    val covers = coversOf(layout, generation).filter(_ => tables.temporary.isEmpty)
    val cover = covers.flatMap(_.coverFor(linked).toScala)
    val plan = linked.withQuorums(planner.quorums(layout.mostPartners(session, _)).asJava)
    progress.reducing(ReductionCeilings.of(plan, cover.toJava, layout.definition.spec.shards))
    val start = System.nanoTime
    val (reduction, run, covering) =
      try await(layout, generation, plan, cover, tables.temporary)
      catch {
        // A cover has fewer of the conditions that guard a filter, and so may raise an error that no member would.
        case failed: ExecutionException if cover.isDefined && !Reduction.isLoss(failed.getCause) =>
          await(layout, generation, plan, None, tables.temporary)
      }
    progress.measured(run.ofCover.foldLeft(run.result.figures)(_ plus _.figures.withoutRows))
    listener.sent(0, (run.ofCover.toSeq :+ run.result).map(_.networkBytes).sum)
    val stringBytes = releasedOnFailure(reduction)(generation.stringBytes(run.id, planner.wideColumns, listener))
    val survivors = new Survivors(runtime, planner, reduction, run, stringBytes)
    scope.hold(survivors.lease)
    val cellBytes = if (TaskPages.suffice(opened, runtime)) singleCellBytes else -1
    val placement = new SurvivorPlacement(planner, run.result, stringBytes, errors, cellBytes)
    // A grid that reads the tables can fold their uses together, and loses nothing with the layout.
    val mayFold = opened.exists(PartialFunction.cond(_) { case open: OpenBlock => open.cube.block.sharesSources })
    if (!mayFold || placement.gathersAll || covering.isDefined || conf.features.eager ||
      run.result.rows < QueryReducer.WorthReadingSurvivors * run.result.filteredRows) {
      val reduced = ReducedPlan.of(opened, survivors, placement)
      val notes = lost.toSeq ++ built ++ tables.notes ++ covering.map(QueryReducer.describe(_, run.ofCover)) ++
        Seq(s"Semi-joins over the layout ${QueryReducer.describe(run.result)}.")
      progress.left(
        new ScanRemarks(planner.graph, planner.atoms, plan).of(run.result, covers.filter(_ => covering.isDefined)))
      progress.reduced(run.result.filterBytes, run.result.passes, (System.nanoTime - start) / 1000000, notes)
      Right(reduced)
    } else {
      reduction.release()
      Left(Some(s"semi-joins ${QueryReducer.describe(run.result)}"))
    }
  }

  private def coversOf(layout: ClusterLayout, generation: LayoutGeneration): Option[CoverSelector] =
    batch
      .filter(_ => conf.share)
      .flatMap(_.covers(layout) { joins =>
        val plans = joins.asJava.parallelStream
          .map[ReductionPlanner](new ReductionPlanner(_, layout, layout.definition, settings))
          .filter(_.hasLinks)
          .map[ReductionPlan](_.plan(generation.tables, limits(layout, coversOthers = false)))
          .toList
        val selectivity =
          new SampledSelectivity(generation.samples.asJava, PlanningLimit.within(PlanningLimit.ForABatch, _))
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
      cover: Option[CoveringQuery],
      temporary: Seq[TemporaryTable]) = {
    val reduction = new Reduction(layout, hasPriority, plan, cover, temporary)
    (reduction, releasedOnFailure(reduction)(reduction.on(generation).get()), cover)
  }

  private def releasedOnFailure[T](reduction: Reduction)(work: => T): T = {
    try work
    catch {
      case failure: Exception =>
        reduction.release()
        throw failure
    }
  }

  private def limits(layout: ClusterLayout, coversOthers: Boolean): ReductionPlan.Limits = {
    val rows = if (conf.features.eager) 0 else layout.definition.rows
    new ReductionPlan.Limits(
      (rows * QueryReducer.EnoughFraction).toLong.min(QueryReducer.SingleCellBytes / 1000),
      (rows * QueryReducer.MaskedFraction).toLong,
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
      conf.cellBytes.getOrElse(perCore).min(QueryReducer.SingleCellBytes)
    }
}

private[spark] object QueryReducer {
  private val Tries = 4
  private val EnoughFraction = 2e-4
  private val MaskedFraction = 5e-3
  private val WorthReadingSurvivors = 0.7

  /** One thread joins this much in about a second. */
  private val SingleCellBytes = 300L << 20

  /** Notes the query as one of its session's batch. */
  def expect(session: SparkSession, optimised: LogicalPlan, hasPriority: Boolean): Unit =
    graphsOf(session, optimised).foreach(LayoutCache.of(session.sparkContext).expect(session, _, hasPriority))

  /** One for the query, and one for each subquery and computed input, where a scan can thin another. */
  private[batch] def graphsOf(session: SparkSession, optimised: LogicalPlan): Seq[ScanGraph] =
    (optimised +: optimised.subqueriesAll).map(OpenedPlan.of(session, _)).flatMap { opened =>
      val computed = OpenedPlan.scansOf(opened).flatMap(_.computed).distinct
      Seq(ScanGraph.hopedFor(opened)).filterNot(_.isEmpty) ++ computed.flatMap(input =>
        graphsOf(session, input.optimised))
    }

  def isInBatch(session: SparkSession): Boolean = LayoutCache.of(session.sparkContext).batchOf(session).isDefined

  /**
   * Whether there is a layout to reduce over, or the session has a batch that will have one built. A plan that has been
   * reduced, or that has begun to run, stays as it is.
   */
  def mayReduce(session: SparkSession, conf: HypercubeConf, plan: LogicalPlan): Boolean = {
    val cache = LayoutCache.of(session.sparkContext)
    lazy val tables = OpenedPlan.tablesOf(plan).toSet
    conf.reduce && (conf.workers.isEmpty || conf.features.eager) &&
    (if (isInBatch(session)) tables.nonEmpty else !cache.isEmpty && cache.readyFor(tables).isDefined) &&
    !isUnderWay(plan) && !PlanInternals.isObserved(plan)
  }

  /** Whether the plan has been reduced, or has begun to run. */
  def isUnderWay(plan: LogicalPlan): Boolean =
    OpenedPlan.leavesOf(plan).exists(leaf => leaf.isInstanceOf[SurvivorScan] || leaf.isInstanceOf[LogicalQueryStage])

  private def describe(result: ReductionResult): String =
    f"leave ${result.rows}%,d of about ${result.filteredRows.max(result.rows)}%,d rows, in ${result.passes} passes with " +
      f"${result.filterBytes}%,d bytes of filters and ${result.cpuNanos / 1e9}%.2f s of CPU time"

  private def describe(cover: CoveringQuery, reducedNow: Option[ReductionResult]): String =
    s"It starts from what is left of a covering query for ${cover.members} similar ones" +
      reducedNow.fold(".")(result => s", whose semi-joins ${describe(result)}.")
}
