package hypercube.spark.foreign

import hypercube.spark.query.QueryStatsRegistry
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PlanInternals
import org.apache.spark.sql.internal.SQLConf

/** A copy of a batch's session in which the engine is off. A format runs queries of its own over its metadata. */
private final class StockSession(batch: SparkSession) {
  private val session = PlanInternals.copyOf(batch)
  session.conf.unset(ForeignTables.Setting)
  session.conf.set("spark.hypercube.enabled", value = false)

  /** What the work runs is in no query's report, and waits for no query's estimate. */
  def run[T](work: SparkSession => T): T = session.withActive {
    SQLConf.withExistingConf(session.sessionState.conf)(QueryStatsRegistry.aside(session)(work(session)))
  }
}
