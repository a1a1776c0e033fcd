package hypercube.spark

import hypercube.spark.batch.QueryReducer
import hypercube.spark.driver.HypercubeSettings
import hypercube.spark.estimate.ShuffleBound
import hypercube.spark.rules.RecogniseMultiJoins
import hypercube.spark.scope.QueryScopes
import org.apache.spark.sql.catalyst.QueryPlanningTracker
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.{QueryExecution, SQLExecution}

/** Tells a watched query's one estimate, before any of its rows move. */
private object FirstEstimates {

  /** Whatever is about to move rows calls this first. The first caller does the work, and the others wait for it. */
  def await(session: SparkSession): Unit = for {
    stats <- QueryStatsRegistry.current(session)
    ledger <- stats.ledger if !ledger.current.exists(_.isTold)
    (execution, query) <- ledger.executions.flatMap(id => withAJoin(id).map(id -> _)).headOption
  } {
    QueryScopes.of(session.sparkContext).inQuery { scope =>
      ledger
        .open(execution)
        .tellOnce {
          val estimated = PreparedJoins.prepareAll(session, scope.root, query)
          val conf = HypercubeSettings.tuning(session.sessionState.conf)
          def mayReduce(plan: LogicalPlan) = stats.mayReduce && QueryReducer.mayReduce(session, conf, plan)
          QueryStatsRegistry.aside(session) {
            val bound = new ShuffleBound(session, estimated, stats.reductionOf, mayReduce)
            ledger.open(execution).reckonsWith(bound.copies)
            stats.addRowsAfterJoins(bound.afterJoins(query.optimizedPlan, scope))
            bound.of(query.optimizedPlan, scope)
          }
        }(stats.tell())
    }
  }

  private def withAJoin(execution: Long): Option[QueryExecution] =
    Option(SQLExecution.getQueryExecution(execution)).filter { query =>
      query.tracker.phases.contains(QueryPlanningTracker.OPTIMIZATION) &&
      RecogniseMultiJoins.appliesTo(query.optimizedPlan) && ShuffleBound.hasJoin(query.optimizedPlan)
    }
}
