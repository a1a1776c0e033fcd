package hypercube.spark.fixes

import hypercube.spark.logical.OptimizerBarrier
import org.apache.spark.sql.catalyst.expressions.ScalarSubquery
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.SCALAR_SUBQUERY
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelationWithTable, TextBasedFileFormat}

/**
 * Keeps Spark from merging scalar subqueries that read a CSV, JSON or XML file.
 *
 * A record of such a file is malformed only if a column that is read is bad. After a merge, one subquery would lose the
 * records that are bad in the columns of another.
 */
private object KeepTextSubqueriesApart extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformAllExpressionsWithPruning(_.containsPattern(SCALAR_SUBQUERY)) {
        case scalar: ScalarSubquery if mayBeMerged(scalar) && scalar.plan.exists(isTextFile) =>
          scalar.withNewPlan(OptimizerBarrier(scalar.plan))
      }

  private def mayBeMerged(scalar: ScalarSubquery): Boolean =
    !scalar.isCorrelated && !scalar.plan.isInstanceOf[OptimizerBarrier]

  private def isTextFile(plan: LogicalPlan): Boolean = plan match {
    case LogicalRelationWithTable(files: HadoopFsRelation, _) => files.fileFormat.isInstanceOf[TextBasedFileFormat]
    case _ => false
  }
}
