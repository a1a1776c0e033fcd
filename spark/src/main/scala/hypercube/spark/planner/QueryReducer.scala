package hypercube.spark.planner

import java.util.concurrent.ExecutionException

import scala.annotation.tailrec
import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.Using
import scala.util.control.NonFatal

import hypercube.core.reduce._
import hypercube.spark.layout.{
  AlternativeSeeks,
  AppendedRows,
  BrokenBuildingException,
  ClusterLayout,
  CrampedLayoutException,
  KeySeeks,
  LayoutCache,
  LayoutDefinition,
  LayoutDesigner,
  LayoutGeneration,
  TemporaryTable
}
import hypercube.spark.layout.reduction.{
  QueryTables,
  Reduction,
  ReductionPlanner,
  ScalarSubqueries,
  ScanRemarks,
  SmallTableFilters,
  SurvivorScan,
  SurvivorService,
  Survivors
}
import hypercube.spark.ledger.{QueryListener, ReductionProgress}
import hypercube.spark.logical.{CubeJoin, SharedSubplan, UnsharedChoices}
import hypercube.spark.logical.scans.{OpenBlock, OpenedPlan, PossibleErrors, ScanGraph, WantedGroups}
import hypercube.spark.query.BatchLookahead
import hypercube.spark.runtime.{ClusterModel, DriverRuntime, HypercubeConf}
import hypercube.spark.runtime.codegen.SessionSettings
import hypercube.spark.runtime.scope.{PlanningLimit, QueryScope}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * Reduces the scans of one query, and gives its plan over what is left.
 *
 * Nothing depends on it. If there is no layout, if the layout is lost too often, or if a filter raises an error, the
 * query reads its tables itself.
 *
 * @param mostRows bounds the rows of a plan over survivors
 */
private[spark] final class QueryReducer(
    session: SparkSession,
    scope: QueryScope,
    conf: HypercubeConf,
    listener: QueryListener,
    mostRows: LogicalPlan => Double) {
  private val runtime = DriverRuntime.of(session.sparkContext)
  private val cache = LayoutCache.of(session.sparkContext)
  private val batch = cache.batchOf(session)
  private val hasPriority = batch.exists(_.hasPriority)
  private val settings = SessionSettings.of(session)
  private val progress = new ReductionProgress

  /**
   * @param opened by [[OpenedPlan]]
   * @param hopedFor its [[ScanGraph.hopedFor]], if the caller has that already
   */
  def reduce(opened: LogicalPlan, hopedFor: Option[ScanGraph] = None): Option[ReducedPlan] = {
    val graph = hopedFor.getOrElse(ScanGraph.hopedFor(opened))
    Option.unless(graph.isEmpty)(listener.follow(progress)).flatMap { _ =>
      val outcome = runtime.scheduling.reducing(scope)(reduceBy(opened, graph))
      outcome.left.foreach(_.foreach(progress.declined))
      outcome.toOption
    }
  }

  /** The reduced plan, or a note on why there is none if that may surprise. */
  private def reduceBy(
      opened: LogicalPlan,
      graph: ScanGraph,
      tries: Int = QueryReducer.Tries): Either[Option[String], ReducedPlan] = try {
    for {
      layout <- layoutFor(opened).filterOrElse(
        found => mayHelp(graph, found) || hasGrown(graph, found) || (AlternativeSeeks.split(opened, found) ne opened),
        None)
      folded =
        if (listener.canTellEstimate) new ScalarSubqueries(session, scope, listener).foldedInto(opened) else opened
      reduced <- Using.resource(layout.use(hasPriority)) { _ =>
        val (split, appended) = layout.appends.split(session, AlternativeSeeks.split(folded, layout))
        reduce(split, appended, layout, QueryReducer.Tries, isRepeat = false)
      }
    } yield reduced
  } catch {
    case failed: ExecutionException if failed.getCause.isInstanceOf[CrampedLayoutException] && tries > 1 =>
      reduceBy(opened, graph, tries - 1)
    case failed: ExecutionException => Left(Some(failed.getCause.getMessage))
  } finally progress.end()

  private def hasGrown(graph: ScanGraph, layout: ClusterLayout): Boolean =
    graph.atoms.exists(atom => layout.appends.to(atom.read.table).isDefined)

  private def mayHelp(graph: ScanGraph, layout: ClusterLayout): Boolean =
    isOfUse(new ReductionPlanner(graph, layout, layout.definition, settings)) ||
      LayoutDesigner.temporaryCopies(graph, layout.definition).nonEmpty

  /** A batch's query reads the layout in any case, since that is far cheaper than its tables' files. */
  private def isOfUse(planner: ReductionPlanner): Boolean = planner.isOfUse || batch.isDefined && planner.readsLayout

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
    case None =>
      cache
        .readyForOrBefore(OpenedPlan.tablesOf(opened).toSet)
        .toRight(None)
        .filterOrElse(_.spansAFault, Some("after a fault there would be no room to build the layout again"))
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
      appended: Seq[AppendedRows],
      layout: ClusterLayout,
      tries: Int,
      isRepeat: Boolean): Either[Option[String], ReducedPlan] = {
    val outcome =
      try {
        layout.tellTo(listener.layouts)
        if (batch.isDefined && layout.ready.isEmpty) progress.awaitingLayout()
        val generation =
          if (batch.isDefined) Some(awaitGeneration(layout)) else layout.readyWithin(listener.layouts)
        progress.end()
        Right(for {
          built <- generation.toRight(None)
          errors = possibleErrors(layout.definition, built)
          graph = new SmallTableFilters(ScanGraph.of(opened, errors), layout, settings).result
          _ <- Either.cond(
            listener.canTellEstimate || LayoutDesigner.temporaryCopies(graph, layout.definition).isEmpty,
            (),
            Some("an input would have to be computed before the query has its estimate")
          )
          grown = appended.map(layout.appends.tableOf(session, _, built))
          fewRows = if (ProbeOrder.isAllowedIn(session)) conf.fewRows else Long.MaxValue
          tables = QueryTables.of(opened, graph, grown, layout, built, scope, listener, fewRows)
          options = new JoinOptions(session, conf, layout)
          copies = options.copiesFor(opened, tables.definition)
          facts = layout.facts
            .finder(session, built, batch.fold(Seq.empty[ScanGraph])(_.plannedJoins), conf.features.eager)
          planner = new ReductionPlanner(graph, layout, tables.definition, settings, Some(copies), facts)
          _ <- Either.cond(isOfUse(planner) || tables.hasStageInPlace, (), tables.notes.lastOption)
          _ <- futility(opened, planner, options, tables, layout, built).map(Some(_)).toLeft(())
          reduced <- reduceOn(opened, planner, options, errors, tables, layout, built, isRepeat)
        } yield reduced)
      } catch {
        case lost: ExecutionException
            if Reduction.isLoss(lost.getCause) && tries > 1 && (layout.isWorthAwaiting || layout.lacksRoom) =>
          Left(lost.getCause)
      }
    outcome match {
      case Right(decided) => decided
      case Left(loss) =>
        reduce(opened, appended, layout, tries - 1, isRepeat || !loss.isInstanceOf[BrokenBuildingException])
    }
  }

  private def awaitGeneration(layout: ClusterLayout): LayoutGeneration = {
    val building = layout.generation(listener.layouts)
    for (own <- batch if !building.isDone) own.layoutWait.during {
      BatchLookahead.whileBuilding(session, own, layout, conf)
      scope.failIfStopped()
      building.get()
    }
    scope.failIfStopped()
    building.get()
  }

  private def possibleErrors(definition: LayoutDefinition, generation: LayoutGeneration) =
    new PossibleErrors((table, ordinal) =>
      for (index <- definition.indexOf(table); column <- definition.tables(index).copies.columnOf(ordinal))
        yield generation.tables(index).extremes.get(column))

  /** Says why, if the join would read its tables unreduced in the end. Its grid then waits for no pass and no cover. */
  private def futility(
      opened: LogicalPlan,
      planner: ReductionPlanner,
      options: JoinOptions,
      tables: QueryTables,
      layout: ClusterLayout,
      generation: LayoutGeneration): Option[String] = {
    val blocks = opened.collect { case open: OpenBlock => open }
    def isLarge = planner.atoms.exists(_.read.table.rows > conf.magnify.rowLimit(QueryReducer.RowsThatNeedAGrid))
    val isOpen = planner.graph.isUnfiltered && tables.temporary.isEmpty && !conf.features.eager && isLarge &&
      planner.atoms.size == planner.graph.atoms.size && blocks.size == 1 && canFold(blocks)
    for {
      plan <- Option.when(isOpen)(planner.plan(tables.summaries, limits(layout, coversOthers = false)))
      left <- ThinningForecast
        .ifInVain(plan, rows => generation.degrees(plan.atoms.get(rows.atom).table, rows.copy).get().sketch)
        .toScala
      if !costsLessThanTheFiles(blocks, planner, left, layout.definition.plannedCluster(session))
      if blocks.forall(options.isLeftToAGrid)
    } yield {
      reportLayout(layout, generation)
      f"semi-joins would leave about ${left.rows}%,d of ${left.filteredRows}%,d rows"
    }
  }

  private def canFold(blocks: Seq[OpenBlock]): Boolean =
    blocks.exists(_.cube.block.sharesSources) && blocks.forall(_.children.forall(OpenedPlan.onlyScans))

  /** Charges the query for the layout's building, unless another has been, and gives a note on that. */
  private def reportLayout(layout: ClusterLayout, generation: LayoutGeneration): Option[String] = {
    if (hasPriority) layout.reportBackgroundWork(listener)
    SurvivorService.reportLayout(generation, listener).map { cost =>
      f"The tables were laid out first, for this query and the next: ${cost.rows}%,d rows were moved in " +
        f"${cost.seconds}%.1f s, and take ${cost.memoryBytes}%,d bytes."
    }
  }

  private def reduceOn(
      opened: LogicalPlan,
      planner: ReductionPlanner,
      options: JoinOptions,
      errors: PossibleErrors,
      tables: QueryTables,
      layout: ClusterLayout,
      generation: LayoutGeneration,
      isRepeat: Boolean) = {
    val lost = Option.when(isRepeat)("The layout was lost in a pass, so the semi-joins were begun again.")
    val built = reportLayout(layout, generation)
    val linked = planner.plan(tables.summaries, limits(layout, coversOthers = false))
    generation.reportFactsTo(listener)
    generation.reportSparesTo(listener)
    val covers = coversOf(layout, generation).filter(_ => tables.temporary.isEmpty && planner.atoms.nonEmpty)
    val cover = covers.flatMap(_.coverFor(linked).toScala)
    val plan = linked.withQuorums(planner.quorums(layout.mostPartners(session, _)).asJava)
    progress.reducing(ReductionCeilings.of(plan, cover.toJava, layout.definition.spec.shards))
    val start = System.nanoTime
    val (reduction, run, covering) =
      try await(layout, generation, plan, cover, tables.temporary, planner)
      catch {
        // A cover has fewer of the conditions that guard a filter, and so may raise an error that no member would.
        case failed: ExecutionException if cover.isDefined && !Reduction.isLoss(failed.getCause) =>
          await(layout, generation, plan, None, tables.temporary, planner)
      }
    progress.measured(run.ofCover.foldLeft(run.result.figures)(_ plus _.figures.withoutRows))
    listener.sent(0, (run.ofCover.toSeq :+ run.result).map(_.networkBytes).sum)
    val stringBytes = releasedOnFailure(reduction)(generation.stringBytes(run.id, planner.wideColumns, listener))
    val cluster = layout.definition.plannedCluster(session)
    val survivors =
      new Survivors(runtime, planner, reduction, run, stringBytes, cluster.executorLoad, listener.sent(0, _))
    scope.hold(survivors.lease)
    val cellBytes = if (TaskPages.suffice(opened, runtime)) singleCellBytes(cluster) else -1
    val placement =
      new SurvivorPlacement(
        planner,
        run.result,
        stringBytes,
        errors,
        cellBytes,
        conf.magnify.rowLimit(gridCost(cluster) * QueryReducer.SingleCellPaths).toDouble,
        cluster.executors,
        // A lookup has no operator that would gain by having its rows in one task.
        if (OpenedPlan.onlyScans(opened)) planner.atoms.map(_.scan -> 0L).toMap
        else options.mostGatheredRows(opened, planner.keyedScans)
      )
    val joins = options.placement(errors, new RowSpread(mostRows))
    val reduced = options.withHeavyKeysApart(ReducedPlan.of(opened, survivors, placement, joins), errors)
    // A grid that reads the tables can fold their uses together, and loses nothing with the layout. But the joins and
    // groupings below it would then have to be reduced again, each by itself.
    val blocks = opened.collect { case open: OpenBlock => open }
    val mayFold =
      !reduced.hasJoinedHops && !costsLessThanTheFiles(blocks, planner, run.result, cluster) && reduced.plan.exists(
        _.isInstanceOf[CubeJoin]) && canFold(blocks)
    // A covered reduction has counted only the rows that its cover had left.
    def filteredRows = covers
      .filter(_ => covering.isDefined)
      .fold(run.result.filteredRows)(sampled => plan.atoms.asScala.map(sampled.filteredRows).sum)
    if (!mayFold || placement.gathersAll || conf.features.eager ||
      run.result.rows < QueryReducer.WorthReadingSurvivors * filteredRows) {
      val notes = lost.toSeq ++ built ++ tables.notes ++ covering.map(QueryReducer.describe(_, run.ofCover)) ++
        Option.when(planner.facts.nonEmpty)(
          s"It is thinned by values that are kept as facts for all queries: ${planner.facts.size}.") ++
        Seq(s"Semi-joins over the layout ${QueryReducer.describe(run.result)}.")
      progress.left(
        new ScanRemarks(planner.graph, planner.atoms, plan).of(run.result, covers.filter(_ => covering.isDefined)))
      progress.reduced(run.result.filterBytes, run.result.passes, (System.nanoTime - start) / 1000000, notes)
      survivors.probed.foreach(_.reportTo(listener))
      Right(reduced)
    } else {
      reduction.release()
      Left(Some(s"semi-joins ${QueryReducer.describe(run.result)}"))
    }
  }

  /**
   * A fold reads the files of each of a block's sources once, and copies their rows once for all their uses. Uses that are
   * not of one source, such as unions with different filters, each read their own. The more executors there are, the more
   * copies a grid makes of a row, and the less the reading counts beside them.
   */
  private def costsLessThanTheFiles(
      blocks: Seq[OpenBlock],
      planner: ReductionPlanner,
      result: ReductionResult,
      cluster: ClusterModel): Boolean = {
    val sourceOfScan = (for {
      (block, number) <- blocks.zipWithIndex
      (input, atom) <- block.children.zip(block.cube.block.query.atoms.asScala)
      scan <- OpenedPlan.scansOf(input)
    } yield scan.number -> (number, atom.source)).toMap
    val readings = planner.atoms
      .map(atom => atom.read.table -> sourceOfScan.get(atom.scan))
      .zip(result.atoms.asScala)
      .groupMapReduce(_._1)(_._2.filteredRows)(_ max _)
    val withStrings = planner.wideColumns.keySet.map(planner.atoms(_).read.table)
    val copies = math.cbrt(cluster.executors.toDouble)
    result.rows < readings.iterator.map { case ((table, _), rows) =>
      val reading = if (withStrings(table)) QueryReducer.WorthReadingStrings else QueryReducer.WorthReadingSurvivors
      reading * table.rows / copies + rows
    }.sum
  }

  /** A sample has few of its batch's covering queries, and its own are reduced for it alone. So the batch's are worth a wait. */
  private def coversOf(layout: ClusterLayout, generation: LayoutGeneration): Option[CoverSelector] = {
    val known = coversSoFar(layout, generation)
    batch.filter(own => known.exists(!_.covers.isEmpty) && own.awaitRest()).fold(known) { whole =>
      whole.layout(choose)
      coversSoFar(layout, generation)
    }
  }

  private def coversSoFar(layout: ClusterLayout, generation: LayoutGeneration): Option[CoverSelector] =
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
      temporary: Seq[TemporaryTable],
      planner: ReductionPlanner) = {
    val keyedFor = Option.when(planner.atoms.indices.exists(planner.groupedCopy(_).isDefined))(scope)
    val reduction = new Reduction(layout, hasPriority, plan, cover, temporary, planner.facts, keyedFor)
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
    val cost = gridCost(layout.definition.plannedCluster(session))
    new ReductionPlan.Limits(
      (rows * QueryReducer.EnoughFraction).toLong
        .min(conf.magnify.byteLimit(cost * QueryReducer.SingleCellBytes) / 1000),
      (rows * QueryReducer.MaskedFraction).toLong.min(conf.magnify.rowLimit(cost * QueryReducer.SingleCellRows)),
      if (conf.features.eager) Long.MaxValue else SemiJoinReducer.mostMaskedRows(layout.definition.workingBytes),
      coversOthers,
      batch.isEmpty
    )
  }

  /** A grid and a pass each have a fixed cost on every executor, so among many a single cell may be so many times larger. */
  private def gridCost(cluster: ClusterModel): Int =
    (cluster.executors / QueryReducer.ExecutorsWorthACell).round.toInt.max(1).min(4)

  /** A setting that asks for a certain grid rules the single cell out. Every core may have such a cell at once. */
  private def singleCellBytes(cluster: ClusterModel): Long =
    if (conf.workers.isDefined || conf.slices.isDefined) -1
    else {
      val memory = runtime.memoryForCells.values
      val perCore = memory.minOption.getOrElse(0L) * memory.size / runtime.scheduler.slots
      conf.magnify.byteLimit(conf.cellBytes.getOrElse(perCore).min(gridCost(cluster) * QueryReducer.SingleCellBytes))
    }
}

private[spark] object QueryReducer {
  private val Tries = 4
  private val EnoughFraction = 2e-4
  private val MaskedFraction = 5e-3
  private val WorthReadingSurvivors = 0.7

  /** So many survivors cost as much as one row of a file whose strings must be decoded. */
  private val WorthReadingStrings = 1.5

  /** One thread joins this much in about a second. */
  private val SingleCellBytes = 300L << 20

  /** More survivors might need a grid, and so are worth cycle masks however large their tables are. */
  private val SingleCellRows = 1000000L

  /** A few seconds' work at most, since bounds spare the join most of them. */
  private val SingleCellPaths = 100000000L

  /** A ring that fills its cycle masks has more paths through so many rows than any single cell is given. */
  private val RowsThatNeedAGrid = 2000000L

  private val ExecutorsWorthACell = 32.0

  /** Notes the query as one of its session's batch. */
  def expect(session: SparkSession, optimised: LogicalPlan, hasPriority: Boolean): Seq[ScanGraph] =
    graphsOf(session, optimised).tapEach(LayoutCache.of(session.sparkContext).expect(session, _, hasPriority))

  def layoutWaitSeconds(session: SparkSession): Double =
    LayoutCache.of(session.sparkContext).batchOf(session).fold(0.0)(_.layoutWait.seconds)

  def layoutShortfall(session: SparkSession): Option[String] =
    LayoutCache.of(session.sparkContext).batchOf(session).flatMap(_.shortfall)

  def expectMore(session: SparkSession, more: Boolean): Unit =
    LayoutCache.of(session.sparkContext).batchOf(session).foreach(_.expectMore(more))

  /** One for the query, and one for each subquery and stage, where a scan can thin another. */
  private[spark] def graphsOf(session: SparkSession, optimised: LogicalPlan): Seq[ScanGraph] = {
    val visited = mutable.Set.empty[SharedSubplan]
    UnsharedChoices.markScansIn(optimised)
    val query = OpenedPlan.of(session, optimised)
    def within(plan: LogicalPlan, opened: LogicalPlan): Seq[ScanGraph] = {
      val parts = opened +: plan.subqueriesAll.map(OpenedPlan.of(session, _))
      val stages = SharedSubplan.allIn(plan) ++ parts.flatMap(OpenedPlan.scansOf).flatMap(_.computed)
      parts.filterNot(OpenedPlan.onlyScans).map(ScanGraph.hopedFor).filterNot(_.isEmpty) ++ stages
        .filter(visited.add)
        .flatMap { stage =>
          val own =
            if (stage.inputs.isEmpty) WantedGroups.of(session, stage, query)
            else OpenedPlan.of(session, stage.optimised)
          within(stage.optimised, own)
        }
    }
    within(optimised, query)
  }

  /** Those of the layout that the session's batch has chosen, if it has. */
  def shardsOfBatch(session: SparkSession): Option[Int] =
    LayoutCache.of(session.sparkContext).batchOf(session).flatMap(_.shards)

  def isInBatch(session: SparkSession): Boolean = LayoutCache.of(session.sparkContext).batchOf(session).isDefined

  /**
   * Whether there is a layout to reduce over, or the session has a batch that will have one built. A plan that has been
   * reduced, or that has begun to run, stays as it is.
   */
  def mayReduce(session: SparkSession, conf: HypercubeConf, plan: LogicalPlan): Boolean = {
    val cache = LayoutCache.of(session.sparkContext)
    lazy val tables = OpenedPlan.tablesOf(plan).toSet
    // The scans that the engine plans for itself, as for a layout or a grid, must read their files.
    def seeks = !PlanInternals.isPlanningAPart && cache.readyForOrBefore(tables).exists(KeySeeks.existIn(plan, _))
    conf.reduce && (conf.workers.isEmpty || conf.features.eager) &&
    (if (isInBatch(session)) tables.nonEmpty else !cache.isEmpty && cache.readyForOrBefore(tables).isDefined) &&
    (!OpenedPlan.onlyScans(plan) || seeks) && !isUnderWay(plan) && !PlanInternals.isObserved(plan)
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
