package hypercube.spark.fixes

import hypercube.spark.exec.PhysicalPlans
import hypercube.spark.runtime.HypercubeSettings
import org.apache.spark.sql.catalyst.expressions.Alias
import org.apache.spark.sql.catalyst.plans.physical.UnknownPartitioning
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{ExpandExec, OneRowRelationExec, ProjectExec, SparkPlan, UnionExec}
import org.apache.spark.sql.execution.aggregate.HashAggregateExec

/**
 * Moves the first step of an aggregate below the union by which [[KeepGrandTotal]] adds its placeholders. A union ends Spark's
 * generated loop, so every copy of every row would be written out and read again. The first step works on each partition by
 * itself, and the union only lists its branches' partitions, so the rows stay the same.
 */
private object AggregateBeforePlaceholders extends Rule[SparkPlan] {
  override def apply(plan: SparkPlan): SparkPlan = plan.transformUp {
    // Our own operators pass batches through a union.
    case first: HashAggregateExec
        if first.requiredChildDistributionExpressions.isEmpty && HypercubeSettings.areFixesEnabled(conf) =>
      placeholdersBelow(first.child).filterNot(PhysicalPlans.readsOurOperators).fold[SparkPlan](first) { union =>
        UnionExec(union.children.map { branch =>
          val columns = branch.output.zip(union.output).map { case (own, as) => Alias(own, as.name)(as.exprId) }
          over(ProjectExec(columns, branch), first)
        })
      }
  }

  private def placeholdersBelow(plan: SparkPlan): Option[UnionExec] = plan match {
    case union: UnionExec if union.outputPartitioning.isInstanceOf[UnknownPartitioning] =>
      Option.when(union.children.tail.forall(isPlaceholder))(union)
    case _: ProjectExec | _: ExpandExec if plan.deterministic => placeholdersBelow(plan.children.head)
    case _ => None
  }

  private def isPlaceholder(branch: SparkPlan): Boolean =
    PartialFunction.cond(branch) { case ProjectExec(_, _: OneRowRelationExec) => true }

  private def over(rows: SparkPlan, steps: SparkPlan): SparkPlan =
    if (steps.isInstanceOf[UnionExec]) rows else steps.mapChildren(over(rows, _))
}
