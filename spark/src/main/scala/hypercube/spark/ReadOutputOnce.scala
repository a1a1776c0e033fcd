package hypercube.spark

import org.apache.spark.sql.catalyst.expressions.SortOrder
import org.apache.spark.sql.catalyst.planning.ExtractEquiJoinKeys
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.internal.SQLConf

/**
 * Spark reads an input twice to sort it, many times in a nested loop, and one partition after another to take its first
 * rows. Each would have the cells fetch their tiles again, so a join's output passes through a shuffle first.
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
    case join: Join if mayLoop(join) =>
      join.mapChildren(side => if (streamsFromCube(side)) RebalancePartitions(Nil, apply(side)) else apply(side))
    // `randomSplit` sorts each partition, and trusts it to hold the same rows for every split.
    case sample: Sample =>
      sample.mapChildren(apply).transformDown {
        case sort: Sort if !sort.global && streamsFromCube(sort.child) =>
          val partitions = Some(SQLConf.get.numShufflePartitions)
          sort.copy(child = RepartitionByExpression(sort.order.map(_.child), sort.child, partitions))
      }
    case _ => plan.mapChildren(apply)
  }

  private def mayLoop(join: Join): Boolean = ExtractEquiJoinKeys.unapply(join).isEmpty ||
    (join.hint.leftHint ++ join.hint.rightHint).exists(_.strategy.contains(SHUFFLE_REPLICATE_NL))

  private def streamsFromCube(plan: LogicalPlan): Boolean = plan match {
    case _: CubeJoin => true
    case _: Aggregate | _: GlobalLimit | _: RepartitionByExpression | _: Window => false
    case _ => plan.children.exists(streamsFromCube)
  }
}
