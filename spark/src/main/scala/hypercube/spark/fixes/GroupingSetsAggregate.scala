package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, Expand, LogicalPlan}

/**
 * A ROLLUP, CUBE or GROUPING SETS as Spark's analyser leaves it. `copies` repeats each row once for each grouping set,
 * with NULL in the `keys` that the set leaves out, and with one bit of `setId` set for each of those.
 */
private final case class GroupingSetsAggregate(
    aggregate: Aggregate,
    copies: Expand,
    keys: Seq[Attribute],
    setId: Attribute) {

  /** The projections of the sets that have no key. */
  def grandTotals: Seq[Seq[Expression]] = copies.projections.filter(valueIn(_, setId) match {
    case Literal(bits: Number, _) => java.lang.Long.bitCount(bits.longValue) >= keys.size
    case _ => false
  })

  def valueIn(projection: Seq[Expression], column: Attribute): Expression =
    projection(copies.output.indexWhere(_.exprId == column.exprId))
}

private object OverGroupingSets {
  def unapply(plan: LogicalPlan): Option[GroupingSetsAggregate] = plan match {
    case aggregate @ Aggregate(groups, _, copies: Expand, _) if aggregate.resolved =>
      val (keys, rest) = groups.collect { case key: Attribute => key }.span(_.name != VirtualColumn.groupingIdName)
      rest.headOption.map(GroupingSetsAggregate(aggregate, copies, keys, _))
    case _ => None
  }
}
