package org.apache.spark.sql.hypercube

import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.plans.logical.{CTERelationDef, LogicalPlan}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.columnar.InMemoryRelation

/**
 * What the engine needs of Spark's analyser and of its cache of DataFrames.
 *
 * Private in Spark: a plan's mark of analysis, the counter of WITH definitions, and the cache's methods for logical
 * plans. The public methods take a Dataset, and an optimiser's rule has only a plan.
 */
object CatalystInternals {

  /** Keeps the analyser off a part of a query that it has already seen, and might now refuse. */
  def markAnalysed(plan: LogicalPlan): Unit = plan.setAnalyzed()

  /**
   * Spark renumbers each query's WITH definitions from 0, and takes a new number for an old one if a nested WITH meets
   * both. A JVM's first queries could then read the wrong definition, so the old numbers start far above the new.
   */
  def avoidCteIdClashes(): Unit = CTERelationDef.curId.accumulateAndGet(1L << 32, math.max)

  /** The plan with each cached part replaced by its cache. */
  def withCaches(session: SparkSession, plan: LogicalPlan): LogicalPlan =
    session.sharedState.cacheManager.useCachedData(plan)

  /** Replaces the cache by an empty one with a new plan, unless another query or another reader has been first. */
  def replanned(session: SparkSession, old: InMemoryRelation): InMemoryRelation = old.cacheBuilder.synchronized {
    val (caches, cache) = (session.sharedState.cacheManager, old.cacheBuilder)
    def current = caches.lookupCachedData(session, cache.logicalPlan).map(_.cachedRepresentation)
    if (current.exists(_.cacheBuilder eq cache)) {
      caches.uncacheQuery(session, cache.logicalPlan, cascade = false)
      caches.cacheQuery(session, cache.logicalPlan, cache.tableName, cache.storageLevel)
    }
    current.fold(old)(_.withOutput(old.output))
  }

  /** None if the cached query has yet to run. The accessor would run it, so the field is read. */
  def rowsOf(cache: InMemoryRelation): Option[RDD[_]] =
    Option(FieldUtils.readField(cache.cacheBuilder, "_cachedColumnBuffers", true).asInstanceOf[RDD[_]])
}
