package hypercube.spark.planner.rules

import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.INNER_LIKE_JOIN
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * Shows the scans to the pre-CBO rules of extensions that are named after ours, before a block hides them. Delta Lake
 * chooses one version of each table for the whole query there. Spark runs those rules again afterwards, and requires them
 * to be idempotent.
 */
private[spark] object RunOtherExtensionsFirst extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!RecogniseMultiJoins.appliesTo(plan) || !plan.containsPattern(INNER_LIKE_JOIN)) plan
    else allRules.dropWhile(_ ne this).filter(isAnothers).foldLeft(plan)((result, rule) => rule(result))

  def anyExist: Boolean = allRules.exists(isAnothers)

  private def allRules: Seq[Rule[LogicalPlan]] =
    SparkSession.getActiveSession.toSeq.flatMap(PlanInternals.injectedPreCboRules)

  private def isAnothers(rule: Rule[LogicalPlan]): Boolean = !rule.ruleName.contains("hypercube.")
}
