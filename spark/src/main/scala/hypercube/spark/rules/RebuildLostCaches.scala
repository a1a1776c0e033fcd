package hypercube.spark.rules

import hypercube.spark.scope.ReplicatedRdd
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.hypercube.CatalystInternals

/**
 * Plans a cached DataFrame afresh if it was computed from a [[ReplicatedRdd]] that has since been lost.
 *
 * Spark would compute the missing partitions from their lineage, which ends at the lost rows. Other rows cannot stand
 * in for those, since the join's filters and routing were made for them. So the whole cache is filled again.
 */
final class RebuildLostCaches(session: SparkSession) extends Rule[LogicalPlan] {
  private def caches = session.sharedState.cacheManager

  override def apply(plan: LogicalPlan): LogicalPlan =
    if (caches.isEmpty) plan
    else
      plan.transformUp {
        case cached: InMemoryRelation if isLost(cached) => CatalystInternals.replanned(session, cached)
      }

  private def isLost(cache: InMemoryRelation): Boolean =
    CatalystInternals.rowsOf(cache).exists(ReplicatedRdd.under(_).exists(_.isLost))
}
