package hypercube.spark.rules

import hypercube.spark.recognise.{CubeJoin, Materialized}
import org.apache.spark.sql.catalyst.expressions.{Ascending, Expression, ExpressionSet, SortOrder}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project, RepartitionByExpression, Sample, Sort}
import org.apache.spark.sql.catalyst.rules.Rule

/**
 * `randomSplit` sorts each partition, and trusts it to hold the same rows for every split. A block fills its partitions
 * differently each time, and so may change how adaptive execution merges any above it. So the rows are dealt out by hash.
 * Spark's sort leaves maps out, so its ties are broken too.
 */
private[spark] object HashBeforeRandomSplit extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = plan.transformUp { case sample: Sample =>
    sample.mapChildren(hashedBelowSort)
  }

  private def hashedBelowSort(plan: LogicalPlan): LogicalPlan = plan match {
    case _: Project => plan.mapChildren(hashedBelowSort)
    case sort: Sort if !sort.global && varies(sort.child) =>
      val hashed = RepartitionByExpression(keysOf(sort), sort.child, Some(conf.numShufflePartitions))
      sort.copy(order = sort.order :+ SortOrder(RowBytes(sort.output), Ascending), child = hashed)
    case _ => plan
  }

  /** A group's keys are the same for every split, which its averages and the bytes of its maps need not be. */
  private def keysOf(sort: Sort): Seq[Expression] = {
    val ordered = sort.order.map(_.child).filterNot(_.isInstanceOf[RowBytes])
    val unique = sort.child.distinctKeys.filter(keys => keys.nonEmpty && keys.subsetOf(ExpressionSet(ordered)))
    if (unique.isEmpty) ordered else ordered.filter(column => unique.exists(_.contains(column)))
  }

  private def varies(rows: LogicalPlan): Boolean = rows match {
    case RepartitionByExpression(keys, _, Some(_), _) if keys.nonEmpty => false
    case _ => rows.collectWithSubqueries { case _: CubeJoin | _: Materialized => () }.nonEmpty
  }
}
