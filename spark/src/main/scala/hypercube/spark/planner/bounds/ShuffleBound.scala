package hypercube.spark.planner.bounds

import scala.collection.mutable
import scala.util.control.NonFatal

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.core.layout.LayoutSpec
import hypercube.core.vector.stream.ThinningOperator
import hypercube.spark.exec.BroadcastExecution
import hypercube.spark.exec.cell.{ReducedJoin, SingleCellBlock}
import hypercube.spark.exec.vector.pipeline.PlanPlacedJoins
import hypercube.spark.layout.reduction.SurvivorScan
import hypercube.spark.ledger.{MostCopies, RowEstimate}
import hypercube.spark.ledger.RowEstimate.{exactly, sum, Zero}
import hypercube.spark.logical.{
  BroadcastInput,
  BroadcastJoins,
  CubeJoin,
  FlattenedJoins,
  GraphRounds,
  JoinBlock,
  JoinMethod,
  JoinSource,
  Materialized,
  MultiJoin,
  OptimizerBarrier,
  Repeatability,
  TableSnapshot
}
import hypercube.spark.logical.scans.OpenedPlan
import hypercube.spark.planner.{InPlaceJoins, QueryReducer, RowSpread}
import hypercube.spark.runtime.{DriverRuntime, HypercubeSettings}
import hypercube.spark.runtime.scope.{QueryScope, QueryScopes}
import org.apache.spark.SparkException
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression
import org.apache.spark.sql.catalyst.expressions.{
  And,
  Attribute,
  DynamicPruningSubquery,
  Exists,
  Expression,
  InSubquery,
  IntegerLiteral,
  IsNull,
  Literal,
  NamedExpression,
  PythonFuncExpression,
  RowOrdering,
  SubqueryExpression
}
import org.apache.spark.sql.catalyst.optimizer.{BuildLeft, JoinSelectionHelper}
import org.apache.spark.sql.catalyst.planning.ExtractEquiJoinKeys
import org.apache.spark.sql.catalyst.plans.{FullOuter, InnerLike, LeftOuter, LeftSingle, RightOuter}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.execution.datasources.WriteFiles
import org.apache.spark.sql.hypercube.PlanInternals
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.DoubleType

/**
 * Bounds the rows that a query will move for its joins and their inputs, beyond those of the blocks that have their estimates
 * already. It holds for whichever plan Spark and the grid planner go on to choose. Counting moves no row.
 *
 * @param estimated those blocks. One that has met an error in its inputs has the plan that will run instead
 * @param reduced for a plan whose reduction is over, what will run
 * @param mayReduce whether a plan may yet be reduced
 * @param estimatedProbes the very nodes that are blocks of probes whose estimates have all that they move
 * @param isReadAsRdd whether a program gets the query's RDD, whose second reading fetches its rows again
 */
private[spark] final class ShuffleBound(
    session: SparkSession,
    estimated: Map[AnyRef, Option[LogicalPlan]],
    reduced: LogicalPlan => Option[LogicalPlan] = _ => None,
    mayReduce: LogicalPlan => Boolean = _ => false,
    estimatedProbes: Seq[LogicalPlan] = Nil,
    isReadAsRdd: Boolean = false)
    extends JoinSelectionHelper {
  import ShuffleBound._

  private val sql = session.sessionState.conf
  private val runtime = DriverRuntime.of(session.sparkContext)
  private val counts = new InputCounts(session)
  private val outputs = new OutputBound(session, counts, countsFilters = true)
  private val errors = new ScanDegrees(session, counts).errors
  private val spread = new RowSpread
  private val placeable = new java.util.IdentityHashMap[Join, Boolean]
  private val unvisited = mutable.Map.from(estimated)
  private val stored = mutable.Set.empty[(AnyRef, Boolean, Boolean)]
  private val laidOut = mutable.Set.empty[(AnyRef, AnyRef)]
  private val workers = HypercubeSettings.tuning(sql).workers

  val copies: MostCopies = MostCopies.of(session)
  private val broadcastCopies = exactly(copies.ofABroadcast)

  /** A triangle's grid copies a row as often as the cube root of its cells. A grid has a reserve of its own, and needs no second. */
  private val gridCopies = RowEstimate(copies.ofAGrid / reserve.most, math.cbrt(copies.ofAGrid))

  /** None if nothing else will move for a join. */
  def of(optimised: LogicalPlan, scope: QueryScope): Option[RowEstimate] = ofQuery(optimised, Place(), scope)

  /** The rows that feed no join, such as those that are grouped or sorted after the last one. */
  def afterJoins(optimised: LogicalPlan, scope: QueryScope): RowEstimate =
    ofQuery(optimised, Place(isAfterJoins = true), scope).getOrElse(Zero)

  /** On a cluster a third of a bound is in reserve, so that after a loss Spark may fetch every row a second time. */
  private def reserve: RowEstimate = RowEstimate(if (runtime.cluster.canLoseExecutors || isReadAsRdd) 2 / 1.5 else 1, 1)

  /** Counting reads and plans what the query may never reach, so no failure of it is the query's, unless that has been stopped. */
  private def ofQuery(optimised: LogicalPlan, place: Place, scope: QueryScope): Option[RowEstimate] =
    try QueryScopes.of(session.sparkContext).apart(_ => ofPart(optimised, place).reduceOption(_ + _).map(_ * reserve))
    catch {
      case NonFatal(failure) if !isCancellation(failure) && !session.sparkContext.isStopped =>
        scope.failIfStopped()
        log.warn("The rows that a query will move could not be bounded", failure)
        Some(RowEstimate(OutputBound.Unbounded, 0))
    }

  /** For a plan that Spark plans by itself. */
  private def ofPart(plan: LogicalPlan, place: Place): Seq[RowEstimate] = {
    val reduction = if (OpenedPlan.onlyScans(plan)) place.reduction else new Object
    moved(plan, place.copy(mayBeReduced = place.mayBeReduced || mayReduce(plan), reduction = reduction))
  }

  /** A term for each step that moves rows. */
  private def moved(plan: LogicalPlan, place: Place): Seq[RowEstimate] =
    Option.when(place.mayBeReduced)(plan).flatMap(reduced) match {
      case Some(decided) =>
        moved(decided, place.copy(mayBeReduced = false, isReduced = QueryReducer.isUnderWay(decided)))
      case None if place.isAfterJoins && isAJoin(plan) || estimatedProbes.exists(_ eq plan) => Nil
      case None =>
        val below = place.below(plan)
        subqueriesOf(plan).flatMap(ofPart(_, below)) ++ ofReducing(plan, place) ++ ofOperator(plan, below)
    }

  private def ofOperator(plan: LogicalPlan, place: Place): Seq[RowEstimate] = {
    def ofChildren = plan.children.flatMap(moved(_, place))
    def isFirstReader(rows: AnyRef) = stored.add((rows, place.feedsAJoin, place.isAfterJoins))
    plan match {
      case cube: CubeJoin => ofBlock(cube, place.copy(feedsAJoin = true))
      case _: BroadcastJoins if place.isAfterJoins => ofChildren
      case joins: BroadcastJoins if place.mayBeReduced && !place.feedsAJoin && OpenedPlan.keepsClosed(session, joins) =>
        ofOperator(joins, place.copy(mayBeReduced = false))
      case joins: BroadcastJoins =>
        val own = Option.when(unvisited.remove(joins.block).isEmpty)(new BroadcastExecution(session, joins.block))
        val onAGrid = if (place.mayBeReduced && place.feedsAJoin) ofBlock(joins.block.onAGrid, place) else Nil
        ofChildren ++ own.map(run => exactly(run.estimate.rows.toDouble)) ++ onAGrid.map(_.unlikely)
      case join: Join if BroadcastInput.isCopiedBy(join) => ofChildren
      case join: Join if place.isInACell && InPlaceJoins.isInOneTask(join) => ofChildren
      case join: Join =>
        val inputs = join.children.map(moved(_, place))
        val placed = if (place.isInARecursion) None else ofPlacedJoin(join, place)
        def fetchedAgain = ofProduct(join, inputs.map(sum), place) + ofNestedLoop(join, inputs.map(sum))
        inputs.flatten :+ placed.getOrElse(ofSparksJoin(join, place) + fetchedAgain)
      case search: GraphRounds =>
        val inputs = search.children.map(rows(_, place))
        val reread = if (runtime.cluster.sharesDriversProcess) 0 else search.mostRereadRows(inputs.map(_.most))
        ofChildren :+ RowEstimate(search.mostMovedRows(inputs.map(_.most)) + reread, inputs.head.likely)
      case loop: UnionLoop if place.counts || hasJoin(loop) => ofRecursion(loop, place.copy(feedsAJoin = true))
      case Materialized(_, shared) if isFirstReader(shared) =>
        ofPart(shared.optimised, place) ++ Option.when(place.counts)(rows(plan, place))
      case cached @ InMemoryRelation(_, cache, _) if isUnfilled(cached) && isFirstReader(cache) =>
        ofPart(session.sessionState.optimizer.execute(cache.logicalPlan), place)
      case scan: SurvivorScan => Option.when(place.counts && !place.isInACell)(ofReading(scan)).toSeq
      case _ if !place.counts || plan.children.isEmpty => ofChildren
      case _ => ofChildren ++ ofExchange(plan, place).map(_ * shuffleCopies(plan))
    }
  }

  /** On a cluster, a shuffle first copies its input to a second executor if those rows may differ between attempts. */
  private def shuffleCopies(plan: LogicalPlan): Int = {
    def aggregatesDoubles = plan.exists(_.expressions.exists(_.exists {
      case call: AggregateExpression => call.dataType == DoubleType
      case _ => false
    }))
    if (runtime.cluster.canLoseExecutors && (!Repeatability.isRepeatable(plan) || aggregatesDoubles)) 2 else 1
  }

  /** Spark shuffles nothing to group or to sort rows that lie in one task. */
  private def ofExchange(plan: LogicalPlan, place: Place): Option[RowEstimate] = {
    def input = sum(plan.children.map(rows(_, place)))
    def isInOneTask = SurvivorScan.isOneTask(plan) && !plan.exists {
      case join: Join => !needsNoExchange(join)
      case _ => false
    }
    def liesBy(keys: Seq[Expression]) = {
      val columns = keys.collect { case column: Attribute => column.exprId }.toSet
      spread.keys(plan.children.head).exists(_.forall(columns))
    }
    plan match {
      case _: Project | _: Filter | _: Union | _: Generate | _: Expand | _: LocalLimit | _: Sample => None
      case _: OptimizerBarrier | _: BroadcastInput | _: CollectMetrics | _: BaseEvalPython => None
      case _: SerializeFromObject | _: DeserializeToObject | _: MapElements | _: MapPartitions | _: TypedFilter => None
      case _: Command | _: WriteFiles | Sort(_, false, _, _) => None
      case Repartition(_, false, _) => Some(fetchedBelow(plan, place)).filter(_.most > 0)
      case _: Aggregate | _: Window | _: WindowGroupLimit | _: GlobalLimit | _: Sort if isInOneTask => None
      case Aggregate(grouping, columns, _, _) if liesBy(grouping) && !hasDistinct(columns) => None
      case window: Window if liesBy(window.partitionSpec) => None
      case limit: WindowGroupLimit if liesBy(limit.partitionSpec) => None
      case Aggregate(grouping, columns, child, _) =>
        // A DISTINCT is first grouped by its values too, and those groups are then shuffled once more.
        def groups = boundOf(place).groups(child, grouping ++ distinctValues(columns))
        lazy val merged =
          if (!mergesFirst(columns)) input
          else input.min(exactly(ThinningOperator.mostRows(groups, input.most, GridTasksPerCore * tasks(child))))
        val ofEachValue = if (hasDistinct(columns)) merged else Zero
        Some(ofEachValue + (if (grouping.isEmpty) exactly(tasks(child)) else merged))
      case GlobalLimit(IntegerLiteral(limit), child) =>
        Some(exactly(limit * tasks(child)).min(RowEstimate(OutputBound.Unbounded, limit)))
      // A sort reads its input for a sample too.
      case _: Sort | _: RepartitionOperation => Some((input + fetchedBelow(plan, place)) * RowEstimate(2, 1))
      case _ => Some(input)
    }
  }

  /** Below a step that reads its input more than once, the rows of blocks and of gathered survivors pass through a shuffle. */
  private def fetchedBelow(plan: LogicalPlan, place: Place): RowEstimate = sum(plan.collect {
    case cube: CubeJoin => rows(cube, place)
    case scan: SurvivorScan if scan.isOneTask => exactly(scan.count.toDouble)
  })

  /** Survivors that are read where they lie move only for a heavy key, or to a task that runs elsewhere. */
  private def ofReading(scan: SurvivorScan): RowEstimate = {
    if (scan.isOneTask) exactly(scan.count.toDouble)
    else if (runtime.cluster.sharesDriversProcess) Zero
    else exactly(scan.count.toDouble).unlikely
  }

  /** None if Spark is free to choose how the join's sides meet. */
  private def ofPlacedJoin(join: Join, place: Place): Option[RowEstimate] = JoinMethod.of(join).flatMap { method =>
    val conditions = join.condition.toSeq
    def staying = join.children.filter(side =>
      spread.joinKeys(side, join.children.find(_ ne side).getOrElse(side), conditions).nonEmpty)
    def hasKeys = ExtractEquiJoinKeys.unapply(join).exists(keys => hashJoinSupported(keys._2, keys._3))
    if (needsNoExchange(join)) {
      val built = if (method.build == BuildLeft) join.left else join.right
      Some(if (method.isCopied) broadcastCopies * rows(built, place) else Zero)
    } else
      Option.when(!method.isCopied && hasKeys) {
        val moving =
          if (spread.lieTogether(join.left, join.right, conditions)) Nil
          else if (staying.size == 1) join.children.filter(_ ne staying.head)
          else join.children
        sum(moving.map(side => rows(side, place) * shuffleCopies(side)))
      }
  }

  private def needsNoExchange(join: Join): Boolean = placeable.computeIfAbsent(join, PlanPlacedJoins.canPlan)

  /** A reduction may gather a table's rows. It stores a computed input, and lays it out once by each of its keys. */
  private def ofReducing(plan: LogicalPlan, place: Place): Option[RowEstimate] =
    Option.when(place.mayBeReduced && place.counts)(plan).collect {
      case table: LeafNode if TableSnapshot.of(table).isDefined => rows(table, place).unlikely
      case Materialized(_, stage) if !laidOut.add(stage -> place.reduction) => rows(plan, place).unlikely
      case _: LeafNode | _: GlobalLimit if !plan.isInstanceOf[CubeJoin] =>
        rows(plan, place) * RowEstimate(2 + LayoutSpec.MOST_COPIES, 1)
    }

  private def ofBlock(cube: CubeJoin, place: Place): Seq[RowEstimate] = {
    val block = cube.block
    def ofInputs = block.sources.flatMap(ofSource(block, _, place))
    (unvisited.remove(block), block) match {
      case (Some(Some(fallback)), _) => ofPart(fallback, place.copy(isInACell = false))
      case (None, cell: SingleCellBlock) => ofInputs :+ exactly(cell.estimate.rows.toDouble)
      case (_, _: SingleCellBlock) => ofInputs
      case (Some(None), _) => Nil
      case (None, _) =>
        val inputs = ofInputs
        (inputs :+ gridCopies * sum(boundOf(place).atomRows(cube))) ++ ofFallingBack(cube, sum(inputs), place)
    }
  }

  /** The input is optimised as it will be when the block runs, since that decides Spark's joins in it. */
  private def ofSource(block: MultiJoin, source: JoinSource, place: Place): Seq[RowEstimate] = {
    val isInACell = block.isInstanceOf[SingleCellBlock]
    if (isInACell && SurvivorScan.isOneTask(source.plan)) moved(source.plan, place.copy(isInACell = true))
    else if (isInACell && InPlaceJoins.isScanned(source.plan)) Nil
    else if (Repeatability.isPlain(source.plan)) moved(source.plan, place.copy(isInACell = isInACell))
    else {
      val read = Project(source.scanned, source.hint.foldRight(source.plan)(Filter))
      ofPart(PlanInternals.resume(session, read).optimizedPlan, place.copy(isInACell = isInACell)) ++
        Option.unless(Repeatability.isRepeatable(source.plan))(rows(source.plan, place))
    }
  }

  /** After an error in a key or a filter, the block's joins are left to Spark one by one, and its inputs are computed anew. */
  private def ofFallingBack(cube: CubeJoin, inputRows: RowEstimate, place: Place): Option[RowEstimate] = {
    val joins = cube.block.joins
    val steps = joins.inputs.flatMap(_.collect { case step @ (_: Filter | _: Project) => step })
    Option.when(errors.existIn(joins.earlyConditions, joins.inputs) || steps.exists(mayFail)) {
      val bound = if (cube.block.isInstanceOf[ReducedJoin]) outputs.ofTables else boundOf(place)
      def ofJoins(plan: LogicalPlan): RowEstimate = plan match {
        case _ if !FlattenedJoins.startAt(plan) => Zero
        case join: Join =>
          inputRows + anyCopies * sum(join.children.map(bound.estimate)) + sum(join.children.map(ofJoins))
        case _ => ofJoins(plan.children.head)
      }
      ofJoins(cube.written.children.head).unlikely
    }
  }

  /** An EXISTS or an IN raises no error of its own, so one that only filters a table is as harmless as its conditions. */
  private def mayFail(step: LogicalPlan): Boolean = {
    def isHarmless(subquery: SubqueryExpression) =
      !errors.existIn(subquery.children, subquery.plan +: step.children) && !subquery.plan.exists {
        case inner @ (_: Filter | _: Project) => mayFail(inner)
        case other => other.children.nonEmpty || TableSnapshot.of(other).isEmpty
      }
    val rest = step.expressions.map(_.transformDown {
      case exists: Exists if isHarmless(exists) => Literal.TrueLiteral
      case InSubquery(values, list) if isHarmless(list) => values.map[Expression](IsNull).reduce(And)
    })
    errors.existIn(rest, step.children)
  }

  /**
   * Spark keeps to its first choice of a broadcast if that input can be sent at once. Otherwise it may shuffle both inputs, and
   * then broadcast one that has turned out small.
   */
  private def ofSparksJoin(join: Join, place: Place): RowEstimate = {
    def of(side: LogicalPlan) = rows(side, place)
    def shuffled = sum(join.children.map(side => of(side) * shuffleCopies(side)))
    def isFixed(side: LogicalPlan) = hasAFixedSize(side, place)
    val isHinted = (join.hint.leftHint ++ join.hint.rightHint).exists(_.strategy.nonEmpty)
    val buildable = Option.when(canBuildBroadcastLeft(join.joinType))(join.left) ++
      Option.when(canBuildBroadcastRight(join.joinType))(join.right)
    join match {
      case _ if place.isInARecursion => anyCopies * sum(join.children.map(of))
      case ExtractEquiJoinKeys(_, leftKeys, rightKeys, _, _, _, _, _)
          if !isHinted && hashJoinSupported(leftKeys, rightKeys) =>
        val chosen =
          getBroadcastBuildSide(join, hintOnly = false, sql).map(side => join.children(if (side == BuildLeft) 0 else 1))
        // A join that cannot be sorted and merged ends as a nested loop, which broadcasts an input of any size.
        val mayLoop = join.joinType == LeftSingle || !RowOrdering.isOrderable(leftKeys)
        def mayBeSent(side: LogicalPlan) =
          if (isFixed(side) && !place.mayStopEarly) canBroadcastBySize(side, sql) || mayTurnOutSmall(side)
          else broadcastBytes >= 0
        def sent = if (mayLoop) join.children else buildable.filter(mayBeSent)
        chosen
          .filter(isFixed)
          .fold {
            shuffled + (broadcastCopies * sent.map(of).fold(Zero)(_ max _)).unlikely
          }(broadcastCopies * of(_))
      case _ =>
        (shuffled + fetchedBelow(join, place)) * RowEstimate(2, 1) + (broadcastCopies * join.children
          .map(of)
          .reduce(_ max _)).unlikely
    }
  }

  /** A cache has its true size only once it has been filled. */
  private def hasAFixedSize(side: LogicalPlan, place: Place): Boolean =
    !place.mayBeReduced && Repeatability.isPlain(side) && !side.exists(_.isInstanceOf[InMemoryRelation])

  /**
   * A Cartesian product fetches an input's last shuffles again for every further partition of the other input. Those are
   * among the shuffles that compute the input, or else one of its own rows.
   *
   * @param inputs the rows that move to compute each input
   */
  private def ofProduct(join: Join, inputs: Seq[RowEstimate], place: Place): RowEstimate =
    if (!mayBeAProduct(join, place)) Zero
    else
      sum(join.children.lazyZip(inputs).lazyZip(join.children.reverse).map { (side, below, other) =>
        val choice = if (Repeatability.isPlain(side)) Zero else rows(side, place)
        (below + fetchedBelow(side, place)).max(choice) * (tasks(other) - 1).max(0)
      }).unlikely

  /** A nested loop that broadcasts an outer input fetches the other input's last shuffles a second time. */
  private def ofNestedLoop(join: Join, inputs: Seq[RowEstimate]): RowEstimate = (join.joinType match {
    case _ if canBeMerged(join) => Zero
    case LeftOuter => inputs.last
    case RightOuter => inputs.head
    case FullOuter => inputs.reduce(_ max _)
    case _ => Zero
  }).unlikely

  private def canBeMerged(join: Join): Boolean =
    ExtractEquiJoinKeys.unapply(join).exists(keys => RowOrdering.isOrderable(keys._2))

  private def mayBeAProduct(join: Join, place: Place): Boolean = {
    def staysSmall(side: LogicalPlan) =
      (hasAFixedSize(side, place) || side.maxRows.exists(_ <= 1)) && canBroadcastBySize(side, sql)
    join.joinType.isInstanceOf[InnerLike] && !hintToBroadcastLeft(join.hint) && !hintToBroadcastRight(join.hint) &&
    (hintToShuffleReplicateNL(join.hint) || !canBeMerged(join) && !join.children.exists(staysSmall))
  }

  /** A shuffled row takes a word for its nulls and one for each column, at least. */
  private def mayTurnOutSmall(side: LogicalPlan): Boolean =
    counts.rows(side).forall(_ * 8.0 * (1 + side.output.size) <= broadcastBytes)

  private def broadcastBytes: Long =
    sql.autoBroadcastJoinThreshold.max(sql.getConf(SQLConf.ADAPTIVE_AUTO_BROADCASTJOIN_THRESHOLD).getOrElse(-1L))

  /** Spark runs a step twice if it gives few rows. Otherwise it shuffles them, and reads them to count, to go on and to answer. */
  private def ofRecursion(loop: UnionLoop, place: Place): Seq[RowEstimate] = {
    val limit = outputs.limitOf(loop)
    val levels = loop.maxDepth.getOrElse(sql.getConf(SQLConf.CTE_RECURSION_LEVEL_LIMIT))
    val step = sum(ofPart(loop.recursion, place.copy(isInARecursion = true)))
    val anchor = ofPart(loop.anchor, place)
    val found = RowEstimate(limit, 0) + sum(loop.children.map(rows(_, place)))
    anchor ++ ofPart(loop.anchor, place) ++ Seq(
      step * RowEstimate(2 * (if (levels < 0) limit else levels), 1),
      found * 3)
  }

  /** For an input of a join that may be ours or Spark's. */
  private def anyCopies: RowEstimate = gridCopies.max(exactly(2) + broadcastCopies)

  /** The partitions that a plan's rows may lie in. */
  private def tasks(plan: LogicalPlan): Double = partitions(plan).max(4.0 * workers.getOrElse(0))

  private def partitions(plan: LogicalPlan): Double = counts.partitions(plan).map(_.toDouble).getOrElse {
    plan match {
      case scan: SurvivorScan => scan.rows.getNumPartitions
      case _: Project | _: Filter | _: LocalLimit | _: Union => plan.children.map(partitions).sum
      case spread: RepartitionOperation => spread.numPartitions
      case join: Join if mayBeAProduct(join, Place()) => join.children.map(partitions).product
      case _ => plan.children.map(partitions).sum.max(sql.numShufflePartitions.max(runtime.scheduler.slots))
    }
  }

  private def rows(plan: LogicalPlan, place: Place): RowEstimate = boundOf(place).estimate(plan)

  /**
   * A query is reduced so as not to scan its tables. Nor is a scan worth it for each query that groups its joins' rows, or for
   * one that may read only the first few.
   */
  private def boundOf(place: Place): OutputBound =
    if (place.mayBeReduced || place.isReduced || place.isAfterJoins || place.mayStopEarly) outputs.ofTables else outputs
}

private[spark] object ShuffleBound {
  private val GridTasksPerCore = 4

  /**
   * Where an operator stands in its query.
   *
   * @param isReduced whether its query reads survivors
   * @param isInACell whether a single cell's estimate has the survivors that are read here
   * @param isAfterJoins whether the rows that feed no join are being bounded, in place of those that feed one
   * @param mayStopEarly whether a limit above may leave most of the rows here unread
   * @param reduction is the same for all operators that one reduction would see
   */
  private final case class Place(
      feedsAJoin: Boolean = false,
      mayBeReduced: Boolean = false,
      isReduced: Boolean = false,
      isInACell: Boolean = false,
      isInARecursion: Boolean = false,
      isAfterJoins: Boolean = false,
      mayStopEarly: Boolean = false,
      reduction: AnyRef = None) {

    /** Where the operator's inputs stand. */
    def below(plan: LogicalPlan): Place = plan match {
      case _: Join | _: GraphRounds => copy(feedsAJoin = true)
      case _: GlobalLimit | _: LocalLimit => copy(mayStopEarly = true)
      case _: Aggregate | _: Sort | _: Window | _: CubeJoin | _: Materialized => copy(mayStopEarly = false)
      case _ => this
    }

    /** Whether the rows that move here are in the figure. */
    def counts: Boolean = feedsAJoin || isAfterJoins
  }

  /** What a block of probes over survivors moves, with the reserve for a loss. Infinite where counting fails. */
  def ofProbes(session: SparkSession, probes: LogicalPlan): RowEstimate = try {
    val bound = new ShuffleBound(session, Map.empty)
    sum(bound.moved(probes, Place(isReduced = true))) * bound.reserve
  } catch { case NonFatal(failure) if !isCancellation(failure) => RowEstimate(OutputBound.Unbounded, 0) }

  /** Bounds the rows of plans over survivors. Infinite where counting fails. */
  def mostRows(session: SparkSession): LogicalPlan => Double = {
    lazy val bound = new OutputBound(session, new InputCounts(session), countsFilters = false, countsStrings = true)
    plan =>
      try bound.rows(plan)
      catch { case NonFatal(failure) if !isCancellation(failure) => OutputBound.Unbounded }
  }

  /** The count may hear of this before its query does. A job that has filled a heap is cancelled too, but alone. */
  private def isCancellation(failure: Throwable): Boolean = failure match {
    case ours: CodedException => ours.code == ErrorCode.CANCELLED
    case sparks: SparkException =>
      sparks.getCondition == "SPARK_JOB_CANCELLED" && !sparks.getMessage.contains(ErrorCode.OUT_OF_MEMORY.name)
    case _ => false
  }

  private def hasDistinct(columns: Seq[NamedExpression]): Boolean =
    columns.exists(_.exists(PartialFunction.cond(_) { case call: AggregateExpression => call.isDistinct }))

  private def distinctValues(columns: Seq[NamedExpression]): Seq[Expression] =
    columns.flatMap(_.collect {
      case call: AggregateExpression if call.isDistinct => call.aggregateFunction.children
    }.flatten)

  /** Spark has no first phase for a function of Python's. */
  private def mergesFirst(columns: Seq[NamedExpression]): Boolean =
    !columns.exists(_.exists(_.isInstanceOf[PythonFuncExpression]))

  private def isAJoin(plan: LogicalPlan): Boolean = plan match {
    case loop: UnionLoop => hasJoin(loop)
    case _ => plan.isInstanceOf[Join] || plan.isInstanceOf[CubeJoin] || plan.isInstanceOf[GraphRounds]
  }

  def hasJoin(plan: LogicalPlan): Boolean = plan.collectWithSubqueries { case node => node }.exists {
    case Materialized(_, shared) => hasJoin(shared.optimised)
    case cached @ InMemoryRelation(_, cache, _) => hasJoin(cache.logicalPlan) && isUnfilled(cached)
    case node => node.isInstanceOf[Join] || node.isInstanceOf[JoinBlock] || node.isInstanceOf[GraphRounds]
  }

  /** Spark's own test takes a lock, which the thread that fills the cache holds while it waits for the cache's joins. */
  private def isUnfilled(cached: InMemoryRelation): Boolean = cached.cacheBuilder.rowCountStats.isZero

  /** Without those that only prune partitions by a broadcast that is made anyway. */
  private def subqueriesOf(plan: LogicalPlan): Seq[LogicalPlan] =
    plan.expressions.flatMap(_.collect { case subquery: SubqueryExpression => subquery }).flatMap {
      case pruning: DynamicPruningSubquery if pruning.onlyInBroadcast => None
      case subquery => Some(subquery.plan)
    }
}
