package hypercube.spark

import hypercube.spark.rings.RingsFunction
import hypercube.spark.rules._
import org.apache.spark.sql.SparkSessionExtensions
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.{ColumnarRule, SparkPlan}
import org.apache.spark.sql.hypercube.{PlanInternals, RebuildLostCaches}

/** Installs the join: `spark.sql.extensions=hypercube.spark.HypercubeExtension`. */
class HypercubeExtension extends (SparkSessionExtensions => Unit) {
  override def apply(extensions: SparkSessionExtensions): Unit = {
    PlanInternals.avoidCteIdClashes()
    extensions.injectPlanNormalizationRule(_ => KeepFloatingPointOrder)
    extensions.injectPlanNormalizationRule(_ => KeepCorrelationUnderLimit)
    extensions.injectPlanNormalizationRule(session => new MarkUnrepeatable(session.asInstanceOf[SparkSession]))
    extensions.injectOptimizerRule(_ => SettleMarks)
    extensions.injectOptimizerRule(_ => KeepFloatingPointOrder)
    extensions.injectPreCBORule(session => new RebuildLostCaches(session.asInstanceOf[SparkSession]))
    extensions.injectPreCBORule(_ => ReopenSubqueryJoins)
    extensions.injectPreCBORule(session => new MaterializeCopiedSubplans(session.asInstanceOf[SparkSession]))
    extensions.injectPreCBORule(_ => RecogniseMultiJoins)
    extensions.injectPreCBORule(_ => HashBeforeRandomSplit)
    extensions.injectPreCBORule(_ => HideRowCountOfOffset)
    extensions.injectPlannerStrategy(session => new PlanCubeJoins(session.asInstanceOf[SparkSession]))
    extensions.injectPlannerStrategy(_ => ExplainCube)
    extensions.injectPlannerStrategy(_ => PlanUnknownRowCount)
    Seq(KeepOrderUnderLimit, ShuffleBeforeRereadingJoin, SortBeforeRandomValues).foreach(
      injectExchangeRule(extensions, _))
    extensions.injectQueryStageOptimizerRule(new CountOtherRows(_))
    extensions.injectTableFunction(RingsFunction.description)
  }

  /** Runs a rule once Spark has placed its own exchanges. Adaptive plans have one hook for that, and the others another. */
  private def injectExchangeRule(extensions: SparkSessionExtensions, rule: Rule[SparkPlan]): Unit = {
    extensions.injectQueryStagePrepRule(_ => rule)
    extensions.injectColumnar(_ => new ColumnarRule { override def preColumnarTransitions: Rule[SparkPlan] = rule })
  }
}
