package hypercube.spark.recognise.scans

import hypercube.core.reduce.Quorum.Clock
import hypercube.spark.recognise.FlattenedJoins.{conjuncts, isPlain, substitute}
import hypercube.spark.recognise.{TableKey, TableSnapshot}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, Count, Max}
import org.apache.spark.sql.catalyst.plans._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.util.DateTimeUtils
import org.apache.spark.sql.types.LongType

/**
 * Says that a group or a partition is needed only if so many rows of some scans have its keys.
 *
 * @param scans one for each branch of a union, with what it has of each key
 * @param frame if the rows must share a window's frame, their last key is no key but what this clock reads
 * @param lookups the tables that were joined on the way, each of which may repeat a row as often as it has one key
 */
private final case class Iceberg(
    rows: Long,
    scans: Seq[(NumberedScan, Seq[Expression])],
    isWindow: Boolean,
    frame: Option[Clock],
    lookups: Seq[(TableSnapshot, TableKey)]) {

  /** @param atomOf by scan, its witness in the conjunction that the rows are counted in */
  def over(atomOf: Map[Int, Int]): Option[HopQuorum] =
    Option.when(scans.forall(own => atomOf.contains(own._1.number))) {
      val hops = scans.map { case (scan, keys) =>
        val columns = keys.dropRight(frame.size).zipWithIndex.flatMap { case (key, variable) =>
          ordinalIn(scan, key).map(ordinal => (ordinal, key.dataType) -> variable)
        }
        TableHop(atomOf(scan.number), columns.toMap)
      }
      val places = scans.head._2.indices
      val clocks =
        if (isWindow) frame.flatMap(clock => times(places.last)(time => Some(time -> clock)))
        else places.flatMap(times(_)(Clocks.ofKey)).minByOption { case (_, clock) => clock.unit + clock.span }
      HopQuorum(hops, rows, clocks, isWindow, lookups)
    }

  /** None unless one clock reads a column of each scan for the key at this place. */
  private def times(place: Int)(clockOf: Expression => Option[(Expression, Clock)]): Option[(Seq[Int], Clock)] = {
    val (columns, clocks) = scans.flatMap { case (scan, keys) =>
      clockOf(keys(place)).flatMap { case (time, clock) => ordinalIn(scan, time).map(_ -> clock) }
    }.unzip
    Option.when(columns.size == scans.size && clocks.distinct.size == 1)(columns -> clocks.head)
  }

  private def ordinalIn(scan: NumberedScan, value: Expression): Option[Int] =
    scan.output.find(value.semanticEquals).flatMap(scan.table.ordinalOf)
}

/**
 * The rules by which a floor on a count becomes a floor on the rows of scans, as in the iceberg queries of Fang et al. A
 * count of part of a group is no larger than that of the whole, so what is left of a group that is too small stays so.
 */
private object IcebergRules {

  /** The least value that a column has in any row that is needed. */
  type Floors = Map[ExprId, Long]

  def floorsIn(conditions: Seq[Expression]): Floors = conditions
    .flatMap(conjuncts)
    .collect {
      case GreaterThanOrEqual(count: Attribute, Literal(least: Long, LongType)) => count.exprId -> least
      case LessThanOrEqual(Literal(least: Long, LongType), count: Attribute) => count.exprId -> least
      case EqualTo(count: Attribute, Literal(least: Long, LongType)) => count.exprId -> least
      case GreaterThan(count: Attribute, Literal(below: Long, LongType)) => count.exprId -> (below + 1)
      case LessThan(Literal(below: Long, LongType), count: Attribute) => count.exprId -> (below + 1)
    }
    .filter { case (_, least) => least > 1 && least <= Int.MaxValue }
    .groupMapReduce(_._1)(_._2)(_.max(_))

  def of(aggregate: Aggregate, floors: Floors): Seq[Iceberg] = floored(aggregate.aggregateExpressions, floors).flatMap {
    case (AggregateExpression(Count(counted), _, isDistinct, filter, _), rows) if counted.forall(isPlain) =>
      val tags =
        filter.toSeq.flatMap(conjuncts).collect { case EqualTo(tag: Attribute, value: Literal) => tag -> value }
      val demand = Demand(aggregate.groupingExpressions, Option.when(isDistinct)(counted), tags)
      trace(aggregate.child, demand).map(found => Iceberg(rows, found.scans, isWindow = false, None, found.lookups))
    case _ => None
  }

  def of(window: Window, floors: Floors): Seq[Iceberg] = floored(window.windowExpressions, floors).flatMap {
    case (WindowExpression(AggregateExpression(_: Count, _, _, _, _), spec), rows) =>
      val frame = Clocks.ofFrame(spec, DateTimeUtils.getZoneId(window.conf.sessionLocalTimeZone))
      trace(window.child, Demand(window.partitionSpec ++ frame.map(_._1), None, Nil)).map { found =>
        Iceberg(rows, found.scans, isWindow = true, frame.map(_._2), found.lookups)
      }
    case _ => None
  }

  /**
   * A floor on the largest of a window's values holds of some row of the group. That serves the window as well as a floor
   * on every row would, if the group lies within one of its partitions.
   */
  def floorsOfWindowsBelow(aggregate: Aggregate, floors: Floors): Floors = {
    def isWithinAPartition(plan: LogicalPlan, value: Expression, keys: Seq[Expression]): Boolean = plan match {
      case Filter(_, child) => isWithinAPartition(child, value, keys)
      case Project(columns, child) =>
        isWithinAPartition(child, substitute(value, definedBy(columns)), keys.map(substitute(_, definedBy(columns))))
      case window: Window =>
        window.windowExpressions.exists(_.toAttribute.semanticEquals(value)) &&
        window.partitionSpec.forall(key => key.isInstanceOf[Attribute] && keys.exists(key.semanticEquals))
      case _ => false
    }
    floored(aggregate.aggregateExpressions, floors).collect {
      case (AggregateExpression(Max(value: Attribute), _, _, _, _), least)
          if isWithinAPartition(aggregate.child, value, aggregate.groupingExpressions) =>
        value.exprId -> least
    }.toMap
  }

  /**
   * Asks for so many rows of a plan with equal keys.
   *
   * @param distinct if the rows are known to differ in some values, those
   * @param tags constants that all of the rows have, as those do that Spark has made for one of several DISTINCT counts
   */
  private final case class Demand(
      keys: Seq[Expression],
      distinct: Option[Seq[Expression]],
      tags: Seq[(Expression, Literal)]) {
    def below(values: Map[ExprId, Expression]): Demand = Demand(
      keys.map(substitute(_, values)),
      distinct.map(_.map(substitute(_, values))),
      tags.map { case (tag, value) => substitute(tag, values) -> value })

    /** Whether rows that differ must come from different rows of the input. */
    def tellsApart(input: LogicalPlan): Boolean =
      distinct.exists(_.forall(value => isPlain(value) && value.references.subsetOf(input.outputSet)))
  }

  private final case class Traced(scans: Seq[(NumberedScan, Seq[Expression])], lookups: Seq[(TableSnapshot, TableKey)])

  private def trace(plan: LogicalPlan, demand: Demand): Option[Traced] = plan match {
    case _ if !plan.expressions.forall(_.deterministic) || demand.keys.exists(isHuge) => None
    case scan: NumberedScan => Some(Traced(Seq(scan -> demand.keys), Nil))
    case Project(columns, child) => trace(child, demand.below(definedBy(columns)))
    case _: Filter | _: Sort | _: Window | _: WindowGroupLimit | Join(_, _, LeftExistence(_), _, _) =>
      trace(plan.children.head, demand)

    // Different groups have different rows, and those differ in the groups' keys.
    case Aggregate(keys, columns, child, _) if keys.nonEmpty =>
      val own = demand.below(definedBy(columns.filterNot(_.exists(_.isInstanceOf[AggregateExpression]))))
      trace(child, if (own.tellsApart(child)) own else own.copy(distinct = Some(keys)))
    case Expand(projections, output, child) =>
      val each = projections.map(values => demand.below(output.map(_.exprId).zip(values).toMap))
      each.filterNot(_.tags.exists { case (tag, value) => tag.isInstanceOf[Literal] && tag != value }) match {
        case Seq(only) => trace(child, only)
        case _ => None
      }

    case union: Union =>
      val branches =
        union.children.map(own => trace(own, demand.below(union.output.map(_.exprId).zip(own.output).toMap)))
      Option.when(branches.forall(_.isDefined))(Traced(branches.flatMap(_.get.scans), branches.flatMap(_.get.lookups)))

    case block: OpenBlock =>
      val inputs = block.inputs
      joined(inputs, inputs, block.joins.conditions, demand)
    case Join(left, _, LeftOuter, condition, _) => joined(Seq(left), plan.children, condition.toSeq, demand)
    case Join(_, _, _: InnerLike, condition, _) => joined(plan.children, plan.children, condition.toSeq, demand)
    case _ => None
  }

  /** Follows the input that has most of the keys. The others may repeat its rows. */
  private def joined(
      candidates: Seq[LogicalPlan],
      inputs: Seq[LogicalPlan],
      conditions: Seq[Expression],
      demand: Demand) = {
    val input = candidates.maxBy(own => demand.keys.count(_.references.subsetOf(own.outputSet)))
    if (demand.tellsApart(input)) trace(input, demand)
    else
      for {
        lookups <- lookupsFrom(input.outputSet, inputs.filter(_ ne input), conditions.flatMap(conjuncts))
        found <- trace(input, demand.copy(distinct = None))
      } yield found.copy(lookups = found.lookups ++ lookups)
  }

  /** Each of the inputs as a table, with the columns that are fixed by the rows before it. */
  private def lookupsFrom(
      fixed: AttributeSet,
      inputs: Seq[LogicalPlan],
      conditions: Seq[Expression]): Option[Seq[(TableSnapshot, TableKey)]] = {
    val sides = conditions.collect { case EqualTo(x, y) => Seq(x -> y, y -> x) }.flatten
    val keys = sides.collect { case (key, value) if isPlain(value) && value.references.subsetOf(fixed) => key }
    if (inputs.isEmpty) Some(Nil)
    else
      inputs.iterator.flatMap(input => keyOfTable(input, keys).map(input -> _)).nextOption().flatMap {
        case (input, key) => lookupsFrom(fixed ++ input.outputSet, inputs.filter(_ ne input), conditions).map(key +: _)
      }
  }

  private def keyOfTable(input: LogicalPlan, keys: Seq[Expression]): Option[(TableSnapshot, TableKey)] = input match {
    case Filter(_, child) => keyOfTable(child, keys)
    case Project(columns, child) => keyOfTable(child, keys.map(substitute(_, definedBy(columns))))
    case scan: NumberedScan =>
      val columns = scan.output.filter(own => keys.exists(own.semanticEquals))
      Option.when(columns.nonEmpty)(
        scan.table -> TableKey(columns.map(own => (scan.table.ordinalOf(own).get, own.dataType))))
    case _ => None
  }

  private def floored(columns: Seq[NamedExpression], floors: Floors): Seq[(Expression, Long)] =
    columns.collect { case alias: Alias if floors.contains(alias.exprId) => alias.child -> floors(alias.exprId) }

  private def definedBy(columns: Seq[NamedExpression]): Map[ExprId, Expression] =
    columns.collect { case alias: Alias => alias.exprId -> alias.child }.toMap

  /** Each projection that uses a computed column twice doubles its expression. */
  private def isHuge(value: Expression): Boolean = value.map(identity).size > 200
}
