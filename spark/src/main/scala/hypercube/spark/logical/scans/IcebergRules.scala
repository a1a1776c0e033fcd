package hypercube.spark.logical.scans

import hypercube.spark.logical.FlattenedJoins.{conjuncts, isPlain, substitute}
import hypercube.spark.logical.PlanEquivalence
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, Count, Max, Min, Sum}
import org.apache.spark.sql.catalyst.plans._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.util.DateTimeUtils
import org.apache.spark.sql.types.LongType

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
      ofGroups(aggregate, demand, rows)
    case (Coalesce(Seq(AggregateExpression(Sum(weight, _), _, false, None, _), Literal(0L, _))), rows)
        if countsTuples(aggregate.child, weight) =>
      ofGroups(aggregate, Demand(aggregate.groupingExpressions, None, Nil), rows)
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
        window.partitionSpec.forall(key => key.isInstanceOf[Attribute] && keys.exists(PlanEquivalence.holds(key, _)))
      case _ => false
    }
    floored(aggregate.aggregateExpressions, floors).collect {
      case (AggregateExpression(Max(value: Attribute), _, _, _, _), least)
          if isWithinAPartition(aggregate.child, value, aggregate.groupingExpressions) =>
        value.exprId -> least
    }.toMap
  }

  private def ofGroups(aggregate: Aggregate, demand: Demand, rows: Long): Option[Iceberg] =
    trace(aggregate.child, demand).map(found => Iceberg(rows, found.scans, isWindow = false, None, found.lookups))

  /** Whether it is the count that a block gives with each of its groups of tuples, or else 0. */
  private def countsTuples(plan: LogicalPlan, weight: Expression): Boolean = (plan, weight) match {
    case (_, If(_, count, Literal(0L, _))) => countsTuples(plan, count)
    case (_: Project | _: Filter, _) => countsTuples(plan.children.head, weight)
    case (block: OpenBlock, _) => block.cube.totals.isDefined && PlanEquivalence.holds(weight, block.output.last)
    case _ => false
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

  private final case class Traced(scans: Seq[(NumberedScan, Seq[Expression])], lookups: Seq[TableProbe])

  private def trace(plan: LogicalPlan, demand: Demand): Option[Traced] = plan match {
    case _ if !plan.expressions.forall(_.deterministic) || demand.keys.exists(isHuge) => None
    case scan: NumberedScan => Some(Traced(Seq(scan -> demand.keys), Nil))
    case Project(columns, child) => trace(child, demand.below(definedBy(columns)))
    case _: Filter | _: Sort | _: Window | _: WindowGroupLimit | Join(_, _, LeftExistence(_), _, _) =>
      trace(plan.children.head, demand)

    // Different groups have different rows, and those differ in the groups' keys.
    case Aggregate(keys, columns, child, _) if keys.nonEmpty =>
      val own = demand.below(definedBy(columns))
      val values = own.keys.map(_.transformDown {
        case AggregateExpression(extreme @ (_: Min | _: Max), _, _, None, _) => OfSomeRow(extreme.children.head)
      })
      trace(child, Demand(values, if (own.tellsApart(child)) own.distinct else Some(keys), own.tags))

    // A row is dropped from all the projections, so it must be in the same group in each.
    case Expand(projections, output, child) =>
      val each = projections.map(values => demand.below(output.map(_.exprId).zip(values).toMap))
      each.filterNot(_.tags.exists { case (tag, value) => tag.isInstanceOf[Literal] && tag != value }) match {
        case Seq(only) if each.forall(_.keys == only.keys) => trace(child, only)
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
        lookups <- TableProbe.of(input.outputSet, inputs.filter(_ ne input), conditions.flatMap(conjuncts))
        found <- trace(input, demand.copy(distinct = None))
      } yield found.copy(lookups = found.lookups ++ lookups)
  }

  private def floored(columns: Seq[NamedExpression], floors: Floors): Seq[(Expression, Long)] =
    columns.collect { case alias: Alias if floors.contains(alias.exprId) => alias.child -> floors(alias.exprId) }

  private def definedBy(columns: Seq[NamedExpression]): Map[ExprId, Expression] =
    columns.collect { case alias: Alias => alias.exprId -> alias.child }.toMap

  /** Each projection that uses a computed column twice doubles its expression. */
  private def isHuge(value: Expression): Boolean = value.map(identity).size > 200
}
