package org.apache.spark.sql.hypercube

import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.columnar.{CachedRDDBuilder, InMemoryRelation}

/**
 * Plans a cached DataFrame afresh if it was computed from stored rows that have since been lost.
 *
 * Spark would compute the missing partitions from their lineage, which ends at the lost rows. Other rows cannot stand
 * in for those, since the join's filters and routing were made for them. So the whole cache is filled again.
 */
final class RebuildLostCaches(session: SparkSession) extends Rule[LogicalPlan] {
  private def caches = session.sharedState.cacheManager

  override def apply(plan: LogicalPlan): LogicalPlan =
    if (caches.isEmpty) plan
    else plan.transformUp { case cached: InMemoryRelation if isLost(cached.cacheBuilder) => rebuilt(cached) }

  /** Another query, or another reader in this one, may have been first. */
  private def rebuilt(lost: InMemoryRelation): InMemoryRelation = lost.cacheBuilder.synchronized {
    val cache = lost.cacheBuilder
    def current = caches.lookupCachedData(session, cache.logicalPlan).map(_.cachedRepresentation)
    if (current.exists(_.cacheBuilder eq cache)) {
      caches.uncacheQuery(session, cache.logicalPlan, cascade = false)
      caches.cacheQuery(session, cache.logicalPlan, cache.tableName, cache.storageLevel)
    }
    current.fold(lost)(_.withOutput(lost.output))
  }

  /** The accessor would run the cached query if that has not happened yet, so the field is read. */
  private def isLost(cache: CachedRDDBuilder): Boolean =
    Option(FieldUtils.readField(cache, "_cachedColumnBuffers", true).asInstanceOf[RDD[_]])
      .exists(rows => ReplicatedRdd.under(rows).exists(_.isLost) || StoredMapInputRdd.cannotComplete(rows))
}
