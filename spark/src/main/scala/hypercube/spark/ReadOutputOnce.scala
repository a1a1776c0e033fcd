package hypercube.spark

import org.apache.spark.sql.catalyst.expressions.SortOrder
import org.apache.spark.sql.catalyst.plans.logical._

/**
 * Spark reads an input twice to sort it, and one partition after another to take its first rows. Either would have the
 * cells fetch their tiles again, so a join's output passes through a shuffle first.
 */
private object ReadOutputOnce {
  def apply(plan: LogicalPlan): LogicalPlan = plan match {
    case LocalLimit(_, sort: Sort) => plan.withNewChildren(Seq(sort.mapChildren(apply)))
    case LocalLimit(_, project @ Project(_, sort: Sort)) =>
      plan.withNewChildren(Seq(project.copy(child = sort.mapChildren(apply))))
    case LocalLimit(rows, child) if streamsFromCube(child) =>
      LocalLimit(rows, Repartition(1, shuffle = true, plan.mapChildren(apply)))
    case sort: Sort if sort.global && streamsFromCube(sort.child) =>
      sort.copy(child = RepartitionByExpression(sort.order.map(_.child), apply(sort.child), None))
    case ranged: RepartitionByExpression
        if ranged.partitionExpressions.exists(_.isInstanceOf[SortOrder]) && streamsFromCube(ranged.child) =>
      ranged.copy(child = RebalancePartitions(Nil, apply(ranged.child)))
    case _ => plan.mapChildren(apply)
  }

  private def streamsFromCube(plan: LogicalPlan): Boolean = plan match {
    case _: CubeJoin => true
    case _: Aggregate | _: GlobalLimit | _: RepartitionByExpression | _: Window => false
    case _ => plan.children.exists(streamsFromCube)
  }
}
