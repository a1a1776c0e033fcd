package hypercube.spark.vector.pipeline

import hypercube.spark.batch.SurvivorScanExec
import hypercube.spark.inplace.ShardPartitioning
import hypercube.spark.recognise.TableKey
import hypercube.spark.vector.grouping.Clustering
import org.apache.spark.sql.catalyst.expressions.{BoundReference, Coalesce, Expression, Literal}
import org.apache.spark.sql.execution.aggregate.HashAggregateExec
import org.apache.spark.sql.execution.{FilterExec, ProjectExec, SparkPlan}

/**
 * A scan that has each key whole reads shard after shard, and a shard keeps the rows together that have the same word
 * for their key. Different keys may share a word, so it is the word that the rows are clustered by.
 */
private object ShardClustering extends Clustering {
  override def of(plan: SparkPlan): Seq[Seq[Expression]] =
    if (hasShardsOrder(plan)) ShardPartitioning.in(plan.outputPartitioning).map(own => Seq(word(own.key))) else Nil

  /** Spark's own aggregates would not keep the order, but those lie below a [[VectorInputExec]]. */
  private def hasShardsOrder(plan: SparkPlan): Boolean = plan match {
    case _: SurvivorScanExec => true
    case _: FilterExec | _: ProjectExec | _: HashAggregateExec => hasShardsOrder(plan.children.head)
    case _ => false
  }

  private def word(key: Seq[Expression]): Expression = {
    val ofColumns = TableKey(key.indices.zip(key.map(_.dataType))).word(identity)
    val value = ofColumns.transformUp { case column: BoundReference => key(column.ordinal) }
    if (value.nullable) Coalesce(Seq(value, Literal.default(value.dataType))) else value
  }
}
