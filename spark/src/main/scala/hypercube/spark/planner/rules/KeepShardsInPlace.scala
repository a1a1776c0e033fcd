package hypercube.spark.planner.rules

import hypercube.spark.exec.{KnownPartitioningExec, ShardUnionExec}
import hypercube.spark.layout.ShardPartitioning
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.catalyst.plans.physical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.adaptive.ShuffleQueryStageExec

/**
 * Carries a [[ShardPartitioning]] through the operators that keep it and do not say so. It runs before Spark places its
 * exchanges, so it trusts a partitioning only where Spark will place none below.
 *
 * @param appliesTo whether the plan's rows come from one of our operators
 */
private[spark] final class KeepShardsInPlace(appliesTo: SparkPlan => Boolean) extends Rule[SparkPlan] {
  override def apply(plan: SparkPlan): SparkPlan = plan.transformUp {
    case union @ UnionExec(branches) if branches.forall(isSettled) =>
      val common = branches.map(branch => keysAmong(branch, branch.output)).reduce(_.intersect(_))
      common.headOption.fold[SparkPlan](union)(ShardUnionExec(branches, _))
    case expand @ ExpandExec(_, _, child)
        if isSettled(child) && child.outputPartitioning == SinglePartition && appliesTo(child) =>
      KnownPartitioningExec(expand, None)
    case expand @ ExpandExec(projections, _, child) if isSettled(child) =>
      val common = projections.map(keysAmong(child, _)).reduce(_.intersect(_))
      common.headOption.fold[SparkPlan](expand)(key => KnownPartitioningExec(expand, Some(key)))
  }

  private def keysAmong(plan: SparkPlan, values: Seq[Expression]): Seq[ShardPartitioning.Places] =
    ShardPartitioning.in(plan.outputPartitioning).flatMap(_.among(values))

  /**
   * Whether the rows will come as the plan now says: no shuffle will be put between them and their scans. Until then, a join
   * may throw if it is asked for its partitioning.
   */
  private def isSettled(plan: SparkPlan): Boolean = plan match {
    // Adaptive execution may yet read it in other partitions.
    case stage: ShuffleQueryStageExec => stage.outputPartitioning == SinglePartition
    case _ =>
      val inputs = plan.children.zip(plan.requiredChildDistribution).filterNot(_._2.isInstanceOf[BroadcastDistribution])
      inputs.forall { case (child, wanted) => isSettled(child) && child.outputPartitioning.satisfies(wanted) } &&
      lieAlike(inputs.collect { case (child, wanted: ClusteredDistribution) => child.outputPartitioning -> wanted })
  }

  private def lieAlike(inputs: Seq[(Partitioning, ClusteredDistribution)]): Boolean = inputs.size <= 1 || {
    val specs = inputs.map { case (partitioning, wanted) => partitioning.createShuffleSpec(wanted) }
    inputs.forall(input => ShardPartitioning.in(input._1).nonEmpty) &&
    specs.forall(spec => spec.canCreatePartitioning && specs.forall(spec.isCompatibleWith))
  }
}
