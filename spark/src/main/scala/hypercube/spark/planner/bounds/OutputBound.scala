package hypercube.spark.planner.bounds

import java.util.IdentityHashMap

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.layout.Fanout.product
import hypercube.core.layout.KeyDegrees
import hypercube.spark.exec.cell.ReducedJoin
import hypercube.spark.layout.reduction.SurvivorScan
import hypercube.spark.ledger.RowEstimate
import hypercube.spark.limits.BoundedValue
import hypercube.spark.logical.{
  BroadcastInput,
  BroadcastJoins,
  CubeJoin,
  FlattenedJoins,
  GraphRounds,
  Materialized,
  OptimizerBarrier,
  PlanEquivalence,
  SubplanCopy
}
import hypercube.spark.logical.scans.TableProbe
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, CollectList, CollectSet}
import org.apache.spark.sql.catalyst.plans._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.util.ArrayData
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils.isBinaryStable
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.ArrayType

/**
 * Bounds the rows that a plan gives, from how the rows of its scans are spread over keys. A key's degree is the most rows that
 * have one value of it, other than null, and a key may have several parts.
 *
 * @param countsFilters if not, it goes by whole tables and their survivors, and so scans no table that is laid out
 * @param isRehearsal whether it only tells survivors what will be asked of them. Its own figures are then of no use
 * @param countsStrings whether a job may count the values of a column of strings that seems to have few, once for a layout
 */
private[bounds] final class OutputBound(
    session: SparkSession,
    counts: InputCounts,
    countsFilters: Boolean,
    isRehearsal: Boolean = false,
    countsStrings: Boolean = false) {
  import OutputBound._

  private val scans = new ScanDegrees(session, counts)
  private val distinct = new DistinctValues(scans.laidOut, countsStrings)
  private val known = new IdentityHashMap[LogicalPlan, mutable.Map[Seq[Any], KeyDegrees]]().asScala
  private val knownGroups = new IdentityHashMap[LogicalPlan, mutable.Map[AttributeSet, Double]]().asScala
  private val joins = new IdentityHashMap[LogicalPlan, JoinBound]().asScala
  private val definitions = mutable.Map.empty[Long, LogicalPlan]
  private val loopLimits = mutable.Map.empty[Long, Int]

  lazy val ofTables: OutputBound = if (countsFilters) new OutputBound(session, counts, countsFilters = false) else this

  private lazy val rehearsal = new OutputBound(session, counts, countsFilters = false, isRehearsal = true)

  /** Infinite if an operator may give any number of rows, as a user's function over partitions may. */
  def rows(plan: LogicalPlan): Double = {
    if (!isRehearsal && !known.contains(plan) && joinsSurvivors(plan)) rehearsal.rows(plan)
    degrees(plan, Nil).rows
  }

  /** With a forecast, in which a row finds one partner in each join, and a filter that has not been counted keeps it. */
  def estimate(plan: LogicalPlan): RowEstimate = RowEstimate(rows(plan), likely(plan).min(rows(plan)))

  /** The distinct combinations that these values have in the plan's rows. */
  def groups(plan: LogicalPlan, values: Seq[Expression]): Double =
    if (!values.forall(FlattenedJoins.isPlain)) rows(plan)
    else {
      val (coarse, others) = values.partition(distinct.ofComputed(plan, _).isFinite)
      val apart = coarse.map(distinct.ofComputed(plan, _)).foldLeft(groupsOf(plan, AttributeSet(others)))(product)
      apart.min(groupsOf(plan, AttributeSet(values)))
    }

  /** What all the steps of a recursion may give before Spark stops it. Ask this before anything about a step. */
  def limitOf(loop: UnionLoop): Double = {
    for (limit <- loop.limit; bound <- Seq(this, ofTables, rehearsal)) bound.loopLimits(loop.id) = limit
    limitOf(loop.id)
  }

  private def limitOf(loop: Long): Double =
    Some(loopLimits.getOrElse(loop, session.sessionState.conf.getConf(SQLConf.CTE_RECURSION_ROW_LIMIT)))
      .filter(_ >= 0)
      .fold(Unbounded)(_.toDouble)

  /** By the parts of the key that can be used. An empty key has one value in all rows. */
  private def degrees(plan: LogicalPlan, wanted: Seq[Expression]): KeyDegrees = {
    val key = wanted.filter(part => reads(part, plan) && FlattenedJoins.isPlain(part) && isBinaryStable(part.dataType))
    val own = known.getOrElseUpdate(plan, mutable.Map.empty)
    val found = own.getOrElse(key.map(PlanEquivalence.key), counted(plan, key).getOrElse(derived(plan, key)))
    own(key.map(PlanEquivalence.key)) = found
    if (key.size == wanted.size) found else found.withoutBuckets
  }

  private def counted(plan: LogicalPlan, key: Seq[Expression]): Option[KeyDegrees] = plan match {
    case _: Project => None
    case _: LeafNode if key.nonEmpty =>
      (if (isRehearsal) scans.announce(plan, key) else scans.of(plan, key))
        .orElse(byCounting(plan, key.filter(countsFilters || _.isInstanceOf[Attribute])))
    case _ if !countsFilters && plan.children.nonEmpty => None
    case Filter(condition, child) if !FlattenedJoins.isPlain(condition) =>
      val plain = FlattenedJoins.conjuncts(condition).filter(FlattenedJoins.isPlain)
      plain.reduceOption(And).flatMap(rest => counted(Filter(rest, child), key))
    case _ => if (key.isEmpty) counts.rows(plan).map(rows => all(rows.toDouble)) else byCounting(plan, key)
  }

  private def byCounting(plan: LogicalPlan, key: Seq[Expression]): Option[KeyDegrees] =
    key.flatMap(counts.degree(plan, _)).minOption.map(degree => KeyDegrees.atMost(Unbounded, degree.toDouble))

  private def derived(plan: LogicalPlan, key: Seq[Expression]): KeyDegrees = {
    def ofChild = degrees(plan.children.head, key)
    def byPosition(other: LogicalPlan) = degrees(other, key.map(replaced(_, plan.output.zip(other.output))))
    plan match {
      case Project(columns, child) => degrees(child, key.map(inlined(_, columns)))
      case Aggregate(Nil, _, _, _) => all(1)
      case Aggregate(grouping, columns, child, _) =>
        val parts = key.map(inlined(_, columns))
        val below = parts.filterNot(_.exists(_.isInstanceOf[AggregateExpression]))
        val unfixed = grouping.filterNot(group => below.exists(PlanEquivalence.holds(group, _)))
        lazy val ofInput = degrees(child, below)
        val own = KeyDegrees.atMost(groups(child, grouping), groups(child, unfixed))
        if (below.isEmpty || own.largest <= 1) own
        else own.and(if (below.size == parts.size) ofInput else ofInput.withoutBuckets)
      case TopOfEachPartition(most, partition, child) =>
        val unfixed = partition.filterNot(part => key.exists(PlanEquivalence.holds(part, _)))
        val own = KeyDegrees.atMost(most * groups(child, partition), most * groups(child, unfixed))
        if (own.largest <= 1) own else own.and(ofChild)
      case GlobalLimit(IntegerLiteral(limit), _) => all(limit)
      case join: Join => ofJoin(join, key)
      case cube: CubeJoin => boundOf(cube).degrees(key)
      case union: Union => union.children.map(byPosition).reduce(_.plus(_))
      case expand: Expand => all(expand.projections.size * rows(expand.child))
      case merge: MergeRows =>
        all(rows(merge.child) * (if (merge.expressions.exists(_.isInstanceOf[MergeRows.Split])) 2 else 1))
      case generate: Generate =>
        all(ofGenerator(generate, rows(generate.child)))
          .and(KeyDegrees.atMost(Unbounded, ofGenerator(generate, ofChild.largest)))
      case Materialized(_, shared) => byPosition(shared.definition)
      case loop: UnionLoop => all(limitOf(loop) + loop.limit.fold(0.0)(_ => loop.children.map(rows).sum))
      case search: GraphRounds => all(search.mostRows(search.children.map(rows)))
      case step: UnionLoopRef => all(limitOf(step.loopId))
      case WithCTE(query, own) =>
        definitions ++= own.map(definition => definition.id -> definition.child)
        degrees(query, key)
      case reference: CTERelationRef => all(definitions.get(reference.cteId).fold(Unbounded)(rows))
      case cached: InMemoryRelation => all(rows(cached.cacheBuilder.logicalPlan))
      case _ if givesSomeOfItsInput(plan) => ofChild
      case _: SetOperation | _: TypedFilter | _: MapElements | _: AppendColumns => all(rows(plan.children.head))
      case _: SerializeFromObject | _: DeserializeToObject => all(rows(plan.children.head))
      case _ if key.nonEmpty => all(rows(plan))
      case _ => all(plan.maxRows.fold(Unbounded)(_.toDouble))
    }
  }

  /** A join's tuples have no more combinations of some inputs' columns than the join of those inputs alone has tuples. */
  private def groupsOf(plan: LogicalPlan, columns: AttributeSet): Double = {
    def through(outputs: Seq[NamedExpression]) = columns.toSeq.map(inlined(_, outputs))
    def byPosition(other: LogicalPlan) = groups(other, columns.toSeq.map(replaced(_, plan.output.zip(other.output))))
    def inInputs(inputs: Seq[LogicalPlan], padding: Int) = inputs
      .map(input => input -> columns.intersect(input.outputSet))
      .collect { case (input, own) if own.nonEmpty => groupsOf(input, own) + padding }
      .foldLeft(1.0)(product)
    def structural = plan match {
      case Project(outputs, child) => groups(child, through(outputs))
      case Aggregate(_, outputs, child, _) if !through(outputs).exists(AggregateExpression.containsAggregate) =>
        groups(child, through(outputs))
      case join: Join if columns.subsetOf(join.inputSet) =>
        val isPadded = !join.joinType
          .isInstanceOf[InnerLike] && !(join.joinType == LeftOuter && columns.subsetOf(join.left.outputSet))
        inInputs(join.children, if (isPadded) 1 else 0)
      case cube: CubeJoin if columns.subsetOf(AttributeSet(cube.block.joins.inputs.flatMap(_.output))) =>
        val holders = inputsOf(cube).filter(input => columns.exists(input.outputSet.contains))
        val held = AttributeSet(holders.flatMap(_.output))
        val among = cube.block.joins.conditions.flatMap(FlattenedJoins.conjuncts).filter(_.references.subsetOf(held))
        inInputs(holders, 0).min(if (holders.size > 1) joinBound(holders, among).degrees(Nil).rows else Unbounded)
      case union: Union => union.children.map(byPosition).sum
      case Materialized(_, shared) => byPosition(shared.definition)
      case scan: LeafNode => columns.toSeq.map(distinct.inScan(scan, _)).product
      case _ if givesSomeOfItsInput(plan) && columns.subsetOf(plan.inputSet) => groupsOf(plan.children.head, columns)
      case _ => Unbounded
    }
    if (columns.isEmpty) 1
    else {
      val own = knownGroups.getOrElseUpdate(plan, mutable.Map.empty)
      own(columns) = own.getOrElse(columns, structural.min(rows(plan)))
      own(columns)
    }
  }

  /** An outer generator gives a row for an empty array too. */
  private def ofGenerator(generate: Generate, inputRows: Double): Double = generate.generator match {
    case _: JsonTuple => inputRows
    case _: ReplicateRows => groupedBy(generate.child).fold(Unbounded)(rows)
    case stack: Stack => inputRows * stack.children.size
    case each @ (_: ExplodeBase | _: Inline) =>
      val array = each.children.head
      val collected = collectedFrom(generate.child, array).map(rows(_) + inputRows)
      collected.getOrElse(product(inputRows, longest(generate.child, array).max(1)))
    case _ => Unbounded
  }

  /** EXCEPT ALL and INTERSECT ALL group their inputs' rows, and repeat no group more often than it had rows. */
  private def groupedBy(plan: LogicalPlan): Option[LogicalPlan] = plan match {
    case _: Filter | _: Project => groupedBy(plan.children.head)
    case Aggregate(_, _, child, _) => Some(child)
    case _ => None
  }

  /** If each row's array has been collected from a group, the rows that were grouped. */
  private def collectedFrom(plan: LogicalPlan, array: Expression): Option[LogicalPlan] = plan match {
    case Filter(_, child) => collectedFrom(child, array)
    case Project(columns, child) => collectedFrom(child, inlined(array, columns))
    case Aggregate(_, columns, child, _) if isCollected(inlined(array, columns)) => Some(child)
    case _ => None
  }

  /** The most elements that an array or a map has in any row. */
  private def longest(plan: LogicalPlan, array: Expression): Double = array match {
    case _: CreateArray | _: CreateMap => array.children.size
    case Literal(values: ArrayData, _) => values.numElements()
    case _ =>
      def inInputs = plan match {
        case Project(columns, child) => Some(longest(child, inlined(array, columns)))
        case Aggregate(_, columns, child, _) => Option.when(isCollected(inlined(array, columns)))(rows(child))
        case cube: CubeJoin => cube.block.joins.inputs.find(reads(array, _)).map(longest(_, array))
        case Generate(_, _, _, _, _, child) if reads(array, child) => Some(longest(child, array))
        case _: Filter | _: Sort | _: Window | _: BroadcastJoins | _: BroadcastInput | _: OptimizerBarrier | _: Join =>
          // An expression over a side that is padded with nulls may have a value that it has in no row of that side.
          val isPadded = PartialFunction.cond(plan) { case join: Join => !join.joinType.isInstanceOf[InnerLike] }
          plan.children.find(reads(array, _) && (!isPadded || array.isInstanceOf[Attribute])).map(longest(_, array))
        case _ => None
      }
      Option
        .when(FlattenedJoins.isPlain(array) && (countsFilters || !plan.exists(_.isInstanceOf[Generate])))(array)
        .flatMap(counts.longest(plan, _))
        .map(_.toDouble)
        .orElse(inInputs)
        .orElse(madeFrom(array).map(_.map(longest(plan, _)).sum))
        .getOrElse(Unbounded)
  }

  /** A key on a side that is padded with nulls may have one value in all the padded rows, and so is of no use. */
  private def ofJoin(join: Join, key: Seq[Expression]): KeyDegrees = {
    lazy val inner = boundOf(join)
    def keeping(side: Int) = degrees(join.children(side), key).times(inner.fanout(side).atLeastOne)
    join.joinType match {
      case _: InnerLike => inner.degrees(key)
      case LeftExistence(_) | LeftSingle => degrees(join.left, key)
      case LeftOuter => keeping(0)
      case RightOuter => keeping(1)
      case _ => all(inner.degrees(Nil).rows + join.children.map(rows).sum)
    }
  }

  def atomRows(cube: CubeJoin): Seq[RowEstimate] = inputsOf(cube).map(estimate)

  private def likely(plan: LogicalPlan): Double = plan match {
    case cube: CubeJoin => inputsOf(cube).map(likely).max
    case Join(left, _, LeftOuter | LeftSingle | LeftExistence(_), _, _) => likely(left)
    case Join(left, right, _, None, _) => product(likely(left), likely(right))
    case _: Join => plan.children.map(likely).max
    case Materialized(_, shared) => likely(shared.definition)
    case _: UnionLoopRef => 1
    case search: GraphRounds => likely(search.children.head)
    case _
        if !plan.exists(step =>
          step.isInstanceOf[Join] || step.isInstanceOf[CubeJoin] || step.isInstanceOf[Materialized]) =>
      rows(plan)
    case _ => plan.children.map(likely).sum.min(plan.maxRows.fold(Unbounded)(_.toDouble))
  }

  private def boundOf(join: Join): JoinBound =
    joins.getOrElseUpdate(join, joinBound(join.children, join.condition.toSeq))

  private def boundOf(cube: CubeJoin): JoinBound =
    joins.getOrElseUpdate(cube, joinBound(inputsOf(cube), cube.block.joins.conditions))

  private def joinBound(inputs: Seq[LogicalPlan], conditions: Seq[Expression]): JoinBound = {
    def withinPeriods(input: Int, fixed: AttributeSet) = TableProbe
      .of(fixed, Seq(inputs(input)), conditions.flatMap(FlattenedJoins.conjuncts))
      .collect { case Seq(probe) if probe.period.nonEmpty => scans.mostPartners(probe) }
      .getOrElse(Unbounded)
    new JoinBound(inputs, conditions, (input, key) => degrees(inputs(input), key), withinPeriods)
  }
}

private[bounds] object OutputBound {
  val Unbounded: Double = Double.PositiveInfinity

  /** A filter that keeps so many rows of each partition of a window, by their numbers. */
  private object TopOfEachPartition {
    def unapply(plan: LogicalPlan): Option[(Double, Seq[Expression], LogicalPlan)] = plan match {
      case Filter(condition, Project(columns, window: Window)) if columns.forall(_.isInstanceOf[Attribute]) =>
        unapply(Filter(condition, window))
      case Filter(condition, window: Window) =>
        val numbers = AttributeSet(window.windowExpressions.collect {
          case number @ Alias(WindowExpression(_: RowNumber, _), _) => number.toAttribute
        })
        val limits = FlattenedJoins.conjuncts(condition).collect {
          case EqualTo(number: Attribute, _: Literal) if numbers.contains(number) => 1
          case LessThanOrEqual(number: Attribute, IntegerLiteral(most)) if numbers.contains(number) => most
          case LessThan(number: Attribute, IntegerLiteral(beyond)) if numbers.contains(number) => beyond
        }
        limits.minOption.map(most => (most.max(1).toDouble, window.partitionSpec, window.child))
      case _ => None
    }
  }

  /** Where nothing is known of any key. */
  private def all(rows: Double): KeyDegrees = KeyDegrees.atMost(rows, rows)

  /** Whether each of its rows is another of its input's, perhaps with more columns. */
  private def givesSomeOfItsInput(plan: LogicalPlan): Boolean = plan match {
    case sample: Sample => !sample.withReplacement
    case _: Filter | _: Sort | _: Window | _: WindowGroupLimit | _: LocalLimit | _: Offset | _: Tail => true
    case _: RepartitionOperation | _: RebalancePartitions | _: CollectMetrics | _: BaseEvalPython => true
    case _: SubqueryAlias | _: View | _: ResolvedHint | _: Distinct | _: Deduplicate => true
    case _: OptimizerBarrier | _: SubplanCopy | _: BroadcastJoins | _: BroadcastInput => true
    case _ => false
  }

  private def inputsOf(cube: CubeJoin): Seq[LogicalPlan] = cube.block match {
    case reduced: ReducedJoin => reduced.inputsOverSurvivors
    case block => block.joins.inputs
  }

  private def joinsSurvivors(plan: LogicalPlan): Boolean = plan.exists {
    case cube: CubeJoin => cube.block.isInstanceOf[ReducedJoin]
    case join: Join => join.exists(_.isInstanceOf[SurvivorScan])
    case _ => false
  }

  private def reads(value: Expression, plan: LogicalPlan): Boolean =
    value.references.nonEmpty && value.references.subsetOf(plan.outputSet)

  private def inlined(key: Expression, columns: Seq[NamedExpression]): Expression =
    replaced(key, columns.collect { case alias: Alias => alias.toAttribute -> alias.child })

  private def replaced(key: Expression, values: Seq[(Attribute, Expression)]): Expression = {
    val byColumn = AttributeMap(values)
    key.transformUp { case column: Attribute => byColumn.getOrElse(column, column) }
  }

  private def isCollected(array: Expression): Boolean = array match {
    case AggregateExpression(_: CollectList | _: CollectSet, _, _, _, _) => true
    case _ => madeFrom(array).exists(parts => parts.size == 1 && isCollected(parts.head))
  }

  /** The arrays that together have at least as many elements as this one. */
  private def madeFrom(array: Expression): Option[Seq[Expression]] = PartialFunction.condOpt(array) {
    case _: SortArray | _: ArraySort | _: ArrayDistinct | _: ArrayFilter | _: ArrayTransform | _: Slice | _: Reverse |
        _: ArrayRemove | _: ArrayExcept | _: ArrayIntersect | _: BoundedValue =>
      array.children.take(1)
    case cast: Cast if cast.child.dataType.isInstanceOf[ArrayType] => Seq(cast.child)
    case _: Concat | _: ArrayUnion => array.children
  }
}
