package hypercube.spark.fixes

import hypercube.spark.runtime.HypercubeSettings
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}
import org.apache.spark.sql.catalyst.plans.logical.Statistics
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.columnar.{InMemoryRelation, InMemoryTableScanExec}

/**
 * Keeps adaptive execution from believing that a cached DataFrame is empty.
 *
 * Spark takes a cache for full once as many tasks have filled it as it has partitions. A partition that is filled twice,
 * by two queries or after a loss, counts twice, and the rows of the others are then missing from the count.
 */
private object HideRowCountOfCache extends Rule[SparkPlan] {
  override def apply(stage: SparkPlan): SparkPlan = stage match {
    case scan: InMemoryTableScanExec if HypercubeSettings.areFixesEnabled(conf) =>
      val uncounted = new UncountedCacheScan(scan.attributes, scan.predicates, scan.relation)
      uncounted.copyTagsFrom(scan)
      uncounted
    case _ => stage
  }
}

private final class UncountedCacheScan(columns: Seq[Attribute], filters: Seq[Expression], cache: InMemoryRelation)
    extends InMemoryTableScanExec(columns, filters, cache) {
  override val nodeName: String = copy().nodeName

  override def runtimeStatistics: Statistics = super.runtimeStatistics.copy(rowCount = None)
}
