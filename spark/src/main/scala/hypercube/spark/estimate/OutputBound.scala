package hypercube.spark.estimate

import java.util.IdentityHashMap

import scala.annotation.tailrec
import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.spark.batch.ReducedJoin
import hypercube.spark.recognise._
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, CollectList, CollectSet}
import org.apache.spark.sql.catalyst.plans._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.util.ArrayData
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils.isBinaryStable
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.internal.SQLConf

/**
 * Bounds the rows that a plan gives, from its scans' counted rows and their keys' largest degrees. A key's degree is the
 * most rows that have one value of it, other than null. A join gives at most one input's rows times the other's degree.
 *
 * @param countsFilters if not, it goes by whole tables, whose figures are remembered, and so seldom scans
 */
private final class OutputBound(session: SparkSession, counts: InputCounts, countsFilters: Boolean) {
  import OutputBound._

  private val known = new IdentityHashMap[LogicalPlan, mutable.Map[Option[Expression], Double]]().asScala
  private val definitions = mutable.Map.empty[Long, LogicalPlan]
  private val loopLimits = mutable.Map.empty[Long, Int]

  lazy val ofTables: OutputBound = if (countsFilters) new OutputBound(session, counts, countsFilters = false) else this

  /** Infinite if an operator may give any number of rows, as a user's function over partitions may. */
  def rows(plan: LogicalPlan): Double = most(plan, None)

  /** What all the steps of a recursion may give before Spark stops it. Ask this before anything about a step. */
  def limitOf(loop: UnionLoop): Double = {
    for (limit <- loop.limit; bound <- Seq(this, ofTables)) bound.loopLimits(loop.id) = limit
    limitOf(loop.id)
  }

  private def limitOf(loop: Long): Double =
    Some(loopLimits.getOrElse(loop, session.sessionState.conf.getConf(SQLConf.CTE_RECURSION_ROW_LIMIT)))
      .filter(_ >= 0)
      .fold(Unbounded)(_.toDouble)

  /** The degree of the key, or all rows if there is none that can be used. */
  private def most(plan: LogicalPlan, wanted: Option[Expression]): Double = {
    val key = wanted.filter(key => reads(key, plan) && FlattenedJoins.isPlain(key) && isBinaryStable(key.dataType))
    known
      .getOrElseUpdate(plan, mutable.Map.empty)
      .getOrElseUpdate(key.map(_.canonicalized), counted(plan, key).fold(derived(plan, key))(_.toDouble))
  }

  private def counted(plan: LogicalPlan, key: Option[Expression]): Option[Long] = plan match {
    case _: Project => None
    case _ if !countsFilters && (plan.children.nonEmpty || key.exists(!_.isInstanceOf[Attribute])) => None
    case Filter(condition, child) if !FlattenedJoins.isPlain(condition) =>
      val plain = FlattenedJoins.conjuncts(condition).filter(FlattenedJoins.isPlain)
      plain.reduceOption(And).flatMap(rest => counted(Filter(rest, child), key))
    case _ => key.fold(counts.rows(plan))(counts.degree(plan, _))
  }

  private def derived(plan: LogicalPlan, key: Option[Expression]): Double = {
    def ofChild = most(plan.children.head, key)
    def byPosition(other: LogicalPlan) = most(other, key.map(replaced(_, plan.output.zip(other.output))))
    plan match {
      case Project(columns, child) => most(child, key.map(inlined(_, columns)))
      case Aggregate(Nil, _, _, _) => 1
      case Aggregate(grouping, columns, child, _) =>
        val below = key.map(inlined(_, columns)).filterNot(_.exists(_.isInstanceOf[AggregateExpression]))
        if (below.exists(own => grouping.forall(own.semanticEquals))) 1 else most(child, below)
      case GlobalLimit(IntegerLiteral(limit), _) => limit
      case join: Join => ofJoin(join, key)
      case cube: CubeJoin => ofBlock(cube.block, key)
      case union: Union => union.children.map(byPosition).sum
      case expand: Expand => expand.projections.size * rows(expand.child)
      case generate: Generate => ofGenerator(generate, ofChild)
      case Materialized(_, shared) => byPosition(shared.optimised)
      case loop: UnionLoop => limitOf(loop) + loop.limit.fold(0.0)(_ => loop.children.map(rows).sum)
      case step: UnionLoopRef => limitOf(step.loopId)
      case WithCTE(query, own) =>
        definitions ++= own.map(definition => definition.id -> definition.child)
        most(query, key)
      case reference: CTERelationRef => definitions.get(reference.cteId).fold(Unbounded)(rows)
      case cached: InMemoryRelation => rows(cached.cacheBuilder.logicalPlan)
      case sample: Sample if !sample.withReplacement => ofChild
      case _: Filter | _: Sort | _: Window | _: WindowGroupLimit | _: LocalLimit | _: Offset | _: Tail => ofChild
      case _: RepartitionOperation | _: RebalancePartitions | _: CollectMetrics | _: BaseEvalPython => ofChild
      case _: SubqueryAlias | _: View | _: ResolvedHint | _: Distinct | _: Deduplicate => ofChild
      case _: OptimizerBarrier | _: SubplanCopy | _: BroadcastJoins | _: BroadcastInput => ofChild
      case _: SetOperation | _: TypedFilter | _: MapElements | _: AppendColumns => rows(plan.children.head)
      case _: SerializeFromObject | _: DeserializeToObject => rows(plan.children.head)
      case _ if key.isDefined => rows(plan)
      case _ => plan.maxRows.fold(Unbounded)(_.toDouble)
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
      collected.getOrElse(times(inputRows, longest(generate.child, array).max(1)))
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
        .getOrElse(Unbounded)
  }

  /** A key on a side that is padded with nulls may have one value in all the padded rows, and so is of no use. */
  private def ofJoin(join: Join, key: Option[Expression]): Double = {
    lazy val inner = new InnerJoins(join.children, join.condition.toSeq, (side, own) => most(join.children(side), own))
    def keeping(side: Int) = times(most(join.children(side), key), inner.partners(1 - side, Set(side)).max(1))
    join.joinType match {
      case _: InnerLike => inner.most(key)
      case LeftExistence(_) | LeftSingle => most(join.left, key)
      case LeftOuter => keeping(0)
      case RightOuter => keeping(1)
      case _ => inner.most(None) + join.children.map(rows).sum
    }
  }

  /** Survivors are some of their table's rows, so their degrees are at most the table's. */
  private def ofBlock(block: MultiJoin, key: Option[Expression]): Double =
    new InnerJoins(block.joins.inputs, block.joins.conditions, ofAtom(block, _, _)).most(key)

  def atomRows(block: MultiJoin): Seq[Double] = block.joins.inputs.indices.map(ofAtom(block, _, None))

  private def ofAtom(block: MultiJoin, atom: Int, key: Option[Expression]): Double = block match {
    case _: ReducedJoin =>
      val left = rows(block.sources(atom).plan)
      if (key.isEmpty || left <= 1) left else left.min(ofTables.most(block.joins.inputs(atom), key))
    case _ => most(block.joins.inputs(atom), key)
  }
}

private object OutputBound {
  val Unbounded: Double = Double.PositiveInfinity

  /** No rows stay none, even times infinity. */
  def times(rows: Double, factor: Double): Double = if (rows == 0 || factor == 0) 0 else rows * factor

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
    case _: SortArray | _: ArraySort | _: ArrayDistinct | _: ArrayFilter | _: ArrayTransform | _: Slice =>
      isCollected(array.children.head)
    case _ => false
  }

  /**
   * From any one input, each tuple so far has at most so many partners in the next. Any order of the inputs gives a bound.
   *
   * @param ofInput the degree of a key in an input, or its rows
   */
  private final class InnerJoins(
      inputs: Seq[LogicalPlan],
      conditions: Seq[Expression],
      ofInput: (Int, Option[Expression]) => Double) {

    /** By input, its keys, each with the inputs that decide its value. */
    private val keys: Map[Int, Seq[(Expression, Set[Int])]] = conditions
      .flatMap(FlattenedJoins.conjuncts)
      .collect { case equality @ EqualTo(x, y) if FlattenedJoins.isPlain(equality) => Seq(x -> y, y -> x) }
      .flatten
      .filter { case (key, _) => inputsOf(key).size == 1 }
      .groupMap { case (key, _) => inputsOf(key).head } { case (key, value) => key -> inputsOf(value) }
      .withDefaultValue(Nil)

    def most(key: Option[Expression]): Double = inputs.indices.map { first =>
      extended(Set(first), ofInput(first, key.filter(inputsOf(_) == Set(first))))
    }.min

    def partners(input: Int, joined: Set[Int]): Double = keys(input)
      .collect { case (key, deciding) if deciding.subsetOf(joined) => ofInput(input, Some(key)) }
      .minOption
      .getOrElse(ofInput(input, None))

    @tailrec private def extended(joined: Set[Int], tuples: Double): Double =
      inputs.indices.filterNot(joined).map(next => next -> partners(next, joined)).minByOption(_._2) match {
        case Some((next, factor)) => extended(joined + next, times(tuples, factor))
        case None => tuples
      }

    private def inputsOf(value: Expression): Set[Int] =
      inputs.indices.filter(input => value.references.exists(inputs(input).outputSet.contains)).toSet
  }
}
