package hypercube.spark

import hypercube.spark.exec.PhysicalPlans
import hypercube.spark.exec.vector.grouping.{AggregateBelowGroupingSets, HashSortedAggregates}
import hypercube.spark.exec.vector.pipeline.{PlanPlacedJoins, PlanVectorPipelines}
import hypercube.spark.graph.GraphFunctions
import hypercube.spark.logical.PlanOptimizerBarriers
import hypercube.spark.planner.{PlanCubeJoins, QueryReducer}
import hypercube.spark.planner.rules.{
  ChecksumUnrepeatableShuffles,
  ComputeRandomKeysFirst,
  CountDistinctFields,
  FitShufflesToLayout,
  FuseAggregates,
  HashBeforeRandomSplit,
  KeepColumnsOfRandomSplit,
  KeepKeysOfCorrelations,
  KeepOrderUnderLimit,
  KeepShardsInPlace,
  LiftSharedChoices,
  MarkCopiedSubplans,
  MaterializeCopiedSubplans,
  RecogniseMultiJoins,
  ReopenSubqueryJoins,
  RepeatChoicesOfRandomSplit,
  RunOtherExtensionsFirst,
  ShareChoicesOverJoin,
  ShuffleBeforeRereadingChoice,
  ShuffleBeforeRereadingJoin,
  SortBeforeRandomValues,
  SortFewRowsInOneTask,
  SortLastStageIfSplit
}
import hypercube.spark.query.{
  ChargeBroadcasts,
  CountOtherRows,
  ExplainCube,
  KeepRereadResult,
  PlanQueryRoots,
  QueryOwner,
  QueryStatsRegistry
}
import hypercube.spark.rings.SearchFunctions
import hypercube.spark.runtime.HypercubeSettings
import hypercube.spark.runtime.scope.SessionLocal
import hypercube.spark.since.{ExpandSince, NarrowByVersions, Since, SkipOldTables}
import org.apache.spark.sql
import org.apache.spark.sql.SparkSessionExtensions
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.{ColumnarRule, SparkPlan}
import org.apache.spark.sql.execution.command.SetCommand
import org.apache.spark.sql.hypercube.{ElasticThreadPools, RebuildLostCaches}

/**
 * Installs the join: `spark.sql.extensions=hypercube.spark.HypercubeExtension`. A query that has no block of inner joins
 * keeps exactly the plan that Spark gives it, unless it reads the tables of our store or can be reduced over a layout.
 */
class HypercubeExtension extends (SparkSessionExtensions => Unit) {
  override def apply(extensions: SparkSessionExtensions): Unit = {
    SupportedSpark.require()
    extensions.injectColumnar(_ => new SessionLocal.Values)
    // A session builds its checks before its first query, and by then it has its settings.
    extensions.injectCheckRule { session =>
      ElasticThreadPools.watch(session.sessionState.conf)
      _ => ()
    }
    extensions.injectCheckRule(_ => {
      case SetCommand(Some((name, Some(value)))) => HypercubeSettings.check(name, value)
      case _ =>
    })
    extensions.injectPlanNormalizationRule(_ => KeepColumnsOfRandomSplit)
    extensions.injectPlanNormalizationRule { session =>
      new ShareChoicesOverJoin(session.asInstanceOf[SparkSession], () => QueryStatsRegistry.listener(session))
    }
    extensions.injectPlanNormalizationRule(_ => KeepKeysOfCorrelations)
    extensions.injectOptimizerRule(_ => LiftSharedChoices)
    extensions.injectOptimizerRule(_ => MarkCopiedSubplans)
    extensions.injectPreCBORule(session => new RebuildLostCaches(session.asInstanceOf[SparkSession]))
    extensions.injectPreCBORule(_ => NarrowByVersions)
    extensions.injectPreCBORule(_ => ReopenSubqueryJoins)
    extensions.injectPreCBORule(_ => RunOtherExtensionsFirst)
    extensions.injectPreCBORule(_ => RepeatChoicesOfRandomSplit)
    extensions.injectPreCBORule(session => new MaterializeCopiedSubplans(session.asInstanceOf[SparkSession]))
    extensions.injectPreCBORule(_ => RecogniseMultiJoins)
    extensions.injectPreCBORule(_ => ComputeRandomKeysFirst)
    extensions.injectPreCBORule(_ => HashBeforeRandomSplit)
    extensions.injectPreCBORule(_ => CountDistinctFields)
    extensions.injectPlannerStrategy(session => new PlanCubeJoins(session.asInstanceOf[SparkSession]))
    extensions.injectPlannerStrategy { session =>
      new PlanPlacedJoins(() => QueryStatsRegistry.listener(session.asInstanceOf[SparkSession]))
    }
    extensions.injectPlannerStrategy(session => new PlanQueryRoots(session.asInstanceOf[SparkSession]))
    extensions.injectPlannerStrategy(_ => ExplainCube)
    extensions.injectPlannerStrategy(_ => PlanOptimizerBarriers)
    extensions.injectQueryPostPlannerStrategyRule(session => new HashSortedAggregates(isOurs(session)))
    extensions.injectQueryPostPlannerStrategyRule(session => new AggregateBelowGroupingSets(isOurs(session)))
    extensions.injectQueryPostPlannerStrategyRule(_ => new KeepShardsInPlace(PhysicalPlans.readsOurOperators))
    Seq(
      new FuseAggregates(PhysicalPlans.readsOurOperators),
      new KeepOrderUnderLimit(PhysicalPlans.readsOurOperators),
      ShuffleBeforeRereadingJoin
    )
      .foreach(PhysicalPlans.injectExchangeRule(extensions))
    extensions.injectQueryStagePrepRule(session => new SortFewRowsInOneTask(isOurs(session)))
    extensions.injectQueryStagePrepRule(session =>
      new FitShufflesToLayout(() => QueryReducer.shardsOfBatch(session.asInstanceOf[SparkSession])))
    Seq(
      new ShuffleBeforeRereadingChoice(PhysicalPlans.readsOurOperators),
      new SortBeforeRandomValues(PhysicalPlans.readsOurOperators),
      new ChecksumUnrepeatableShuffles(PhysicalPlans.readsOurOperators)
    )
      .foreach(PhysicalPlans.injectExchangeRule(extensions))
    extensions.injectQueryStageOptimizerRule(new CountOtherRows(_))
    extensions.injectColumnar(new ChargeBroadcasts(_))
    extensions.injectColumnar(session =>
      new ColumnarRule {
        override def preColumnarTransitions: Rule[SparkPlan] =
          new SortLastStageIfSplit(QueryOwner.mayBeReadAsRdd(session.asInstanceOf[SparkSession], _))

        override def postColumnarTransitions: Rule[SparkPlan] = new PlanVectorPipelines(
          isOurs(session),
          reason => QueryStatsRegistry.current(session).foreach(_.plannedOperator(reason))
        )
      })
    extensions.injectColumnar(session =>
      new ColumnarRule {
        override def postColumnarTransitions: Rule[SparkPlan] = new KeepRereadResult(session.asInstanceOf[SparkSession])
      })
    SearchFunctions.all.foreach(extensions.injectTableFunction)
    GraphFunctions.install(extensions)
    extensions.injectTableFunction(Since.function)
    extensions.injectPostHocResolutionRule(_ => ExpandSince)
    extensions.injectOptimizerRule(_ => SkipOldTables)
  }

  /** Every plan of a night is ours to speed up, and elsewhere one that reads our operators or our tables. */
  private def isOurs(session: sql.SparkSession)(plan: SparkPlan): Boolean =
    QueryReducer.isInBatch(session.asInstanceOf[SparkSession]) || PhysicalPlans.readsOurOperators(plan) ||
      HypercubeSettings.isEnabled(plan.conf) && PhysicalPlans.readsOurTables(plan)
}
