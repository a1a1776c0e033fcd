package org.apache.spark.sql.hypercube

import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.QueryExecution

object Plans {

  /** Hands a part of an analysed query back to Spark, to be optimised and planned by itself. */
  def resume(session: SparkSession, part: LogicalPlan): QueryExecution = {
    part.setAnalyzed()
    new QueryExecution(session, part, refreshPhaseEnabled = false)
  }
}
