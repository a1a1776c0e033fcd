package hypercube.spark.planner.rules

import hypercube.spark.logical.{CubeJoin, Materialized, PlanEquivalence}
import org.apache.spark.sql.catalyst.expressions.{Ascending, Expression, Literal, SortOrder}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project, RepartitionByExpression, Sample, Sort}
import org.apache.spark.sql.catalyst.rules.Rule

/**
 * `randomSplit` sorts each partition, and trusts it to hold the same rows for every split. A block fills its partitions
 * differently each time, and so may change how adaptive execution merges any above it. So the rows are dealt out by hash.
 * Spark's sort leaves maps out, so its ties are broken too. The [[ChangingColumns]] stay out of the hash, and only break
 * ties. So do constants, since the clock has become one by now.
 */
private[spark] object HashBeforeRandomSplit extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = plan
    .transformUp { case sample: Sample => sample.mapChildren(hashedBelowSort) }
    .transformUp { case sort: Sort => sort.transformExpressions { case ChangingKey(key) => key } }

  private def hashedBelowSort(plan: LogicalPlan): LogicalPlan = plan match {
    case _: Project => plan.mapChildren(hashedBelowSort)
    case sort: Sort if !sort.global && readsABlock(sort.child) =>
      val (changing, steady) = sort.order.partition(_.child.isInstanceOf[ChangingKey])
      val (maps, ordered) = steady.partition(_.child.isInstanceOf[RowBytes])
      val order = ordered ++ changing ++ maps
      if (isHashed(sort.child)) sort.copy(order = order)
      else
        Sort(
          order :+ SortOrder(RowBytes(sort.output), Ascending),
          global = false,
          hashed(sort.child, ordered.map(_.child).filterNot(_.foldable)))
    case _ => plan
  }

  /** A group's keys suffice. Without any column to go by, only one partition is sure to hold the same rows. */
  private[rules] def hashed(rows: LogicalPlan, columns: Seq[Expression]): LogicalPlan = {
    val unique = PlanEquivalence.uniqueKeysAmong(rows, columns).flatten
    val keys = if (unique.isEmpty) columns else columns.filter(unique.contains)
    if (keys.isEmpty) RepartitionByExpression(Seq(Literal(0)), rows, Some(1))
    else RepartitionByExpression(keys, rows, Some(conf.numShufflePartitions))
  }

  private def isHashed(rows: LogicalPlan): Boolean = rows match {
    case RepartitionByExpression(keys, _, Some(_), _) => keys.nonEmpty
    case _ => false
  }

  private def readsABlock(rows: LogicalPlan): Boolean =
    rows.collectWithSubqueries { case _: CubeJoin | _: Materialized => () }.nonEmpty
}
