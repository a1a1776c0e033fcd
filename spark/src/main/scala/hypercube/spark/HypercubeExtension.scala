package hypercube.spark

import hypercube.spark.inplace.{FuseAggregates, KeepShardsInPlace}
import hypercube.spark.recognise.PlanOptimizerBarriers
import hypercube.spark.rings.RingsFunction
import hypercube.spark.rules._
import hypercube.spark.vector.pipeline.PlanVectorPipelines
import org.apache.spark.sql.SparkSessionExtensions
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.{ColumnarRule, SparkPlan}
import org.apache.spark.sql.hypercube.{ElasticThreadPools, RebuildLostCaches}

/**
 * Installs the join: `spark.sql.extensions=hypercube.spark.HypercubeExtension`. A query that has no block of inner joins
 * keeps exactly the plan that Spark gives it, unless it can be reduced over a layout.
 */
class HypercubeExtension extends (SparkSessionExtensions => Unit) {
  override def apply(extensions: SparkSessionExtensions): Unit = {
    // A session builds its checks before its first query, and by then it has its settings.
    extensions.injectCheckRule { session =>
      ElasticThreadPools.watch(session.sessionState.conf)
      _ => ()
    }
    extensions.injectPlanNormalizationRule(_ => KeepColumnsOfRandomSplit)
    extensions.injectPlanNormalizationRule(session => new ShareChoicesOverJoin(session.asInstanceOf[SparkSession]))
    extensions.injectOptimizerRule(_ => LiftSharedChoices)
    extensions.injectOptimizerRule(_ => MarkCopiedSubplans)
    extensions.injectPreCBORule(session => new RebuildLostCaches(session.asInstanceOf[SparkSession]))
    extensions.injectPreCBORule(_ => ReopenSubqueryJoins)
    extensions.injectPreCBORule(_ => RunOtherExtensionsFirst)
    extensions.injectPreCBORule(session => new MaterializeCopiedSubplans(session.asInstanceOf[SparkSession]))
    extensions.injectPreCBORule(_ => RecogniseMultiJoins)
    extensions.injectPreCBORule(_ => ComputeRandomKeysFirst)
    extensions.injectPreCBORule(_ => HashBeforeRandomSplit)
    extensions.injectPlannerStrategy(session => new PlanCubeJoins(session.asInstanceOf[SparkSession]))
    extensions.injectPlannerStrategy(session => new PlanReducedQueries(session.asInstanceOf[SparkSession]))
    extensions.injectPlannerStrategy(_ => ExplainCube)
    extensions.injectPlannerStrategy(_ => PlanOptimizerBarriers)
    extensions.injectQueryPostPlannerStrategyRule(_ => new KeepShardsInPlace(PhysicalPlans.readsOurOperators))
    Seq(
      new FuseAggregates(PhysicalPlans.readsOurOperators),
      new KeepOrderUnderLimit(PhysicalPlans.readsOurOperators),
      ShuffleBeforeRereadingJoin,
      new SortBeforeRandomValues(PhysicalPlans.readsOurOperators),
      new ChecksumUnrepeatableShuffles(PhysicalPlans.readsOurOperators)
    )
      .foreach(PhysicalPlans.injectExchangeRule(extensions))
    extensions.injectQueryStageOptimizerRule(new CountOtherRows(_))
    extensions.injectColumnar(new ChargeBroadcasts(_))
    extensions.injectColumnar(_ =>
      new ColumnarRule {
        override def postColumnarTransitions: Rule[SparkPlan] = new PlanVectorPipelines(PhysicalPlans.readsOurOperators)
      })
    extensions.injectTableFunction(RingsFunction.description)
  }
}
