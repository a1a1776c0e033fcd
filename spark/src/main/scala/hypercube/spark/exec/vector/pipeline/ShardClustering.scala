package hypercube.spark.exec.vector.pipeline

import hypercube.spark.exec.vector.grouping.Clustering
import hypercube.spark.exec.vector.joining.PlacedJoinExec
import hypercube.spark.exec.WindowSizeCheckExec
import hypercube.spark.layout.ShardPartitioning
import hypercube.spark.runtime.columnar.BatchSourceExec
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.catalyst.optimizer.{BuildLeft, BuildRight}
import org.apache.spark.sql.catalyst.plans.{InnerLike, LeftExistence, LeftOuter, RightOuter}
import org.apache.spark.sql.execution.aggregate.{HashAggregateExec, ObjectHashAggregateExec}
import org.apache.spark.sql.execution.joins.HashJoin
import org.apache.spark.sql.execution.window.{WindowExec, WindowGroupLimitExec}
import org.apache.spark.sql.execution.{FilterExec, ProjectExec, SparkPlan}

/**
 * A scan that has each key whole reads shard after shard, and a shard keeps the rows together that have the same word
 * for their key. Different keys may share a word, so it is the word that the rows are clustered by.
 */
private object ShardClustering extends Clustering {
  override def of(plan: SparkPlan): Seq[Seq[Expression]] =
    if (hasShardsOrder(plan)) ShardPartitioning.in(plan.outputPartitioning).map(own => Seq(own.word)) else Nil

  /** Spark's own aggregates would not keep the order, but those lie below a [[VectorInputExec]]. */
  private def hasShardsOrder(plan: SparkPlan): Boolean = plan match {
    case source: BatchSourceExec => source.hasShardsOrder
    case _: FilterExec | _: ProjectExec | _: HashAggregateExec | _: ObjectHashAggregateExec =>
      hasShardsOrder(plan.children.head)
    case _: KeySortExec | _: WindowExec | _: WindowGroupLimitExec | _: WindowSizeCheckExec =>
      hasShardsOrder(plan.children.head)
    case join: PlacedJoinExec => join.isCopied && hasShardsOrder(join.probe)
    case join: HashJoin =>
      (join.joinType, join.buildSide) match {
        case (_: InnerLike | LeftOuter | LeftExistence(_), BuildRight) => hasShardsOrder(join.left)
        case (_: InnerLike | RightOuter, BuildLeft) => hasShardsOrder(join.right)
        case _ => false
      }
    case _ => false
  }
}
