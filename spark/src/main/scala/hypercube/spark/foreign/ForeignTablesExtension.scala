package hypercube.spark.foreign

import hypercube.spark.runtime.HypercubeSettings
import org.apache.spark.sql.{SparkSession, SparkSessionExtensions}
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern

/**
 * The rules of [[ForeignTables]]. It must come after the store's extension, which may analyse a view's tables again, and
 * before our others, whose rules ask whether a table can change.
 */
final class ForeignTablesExtension extends (SparkSessionExtensions => Unit) {
  override def apply(extensions: SparkSessionExtensions): Unit = {
    extensions.injectHintResolutionRule(new KeepWrittenPaths(_))
    extensions.injectPlanNormalizationRule(new PinTables(_))
    extensions.injectPlannerStrategy(_ => PlanPinnedScans)
  }
}

private final class PinTables(session: SparkSession) extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    IcebergTable.mendTimeTravel(ForeignTables.pinned(session, plan, HypercubeSettings.isEnabled(conf)))
}

private final class KeepWrittenPaths(session: SparkSession) extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (ForeignTables.idOf(session).isEmpty) plan
    else
      plan.resolveOperatorsUpWithPruning(_.containsPattern(TreePattern.UNRESOLVED_RELATION)) {
        case table: UnresolvedRelation => ParquetFolder.keepingItsPath(table)
      }
}
