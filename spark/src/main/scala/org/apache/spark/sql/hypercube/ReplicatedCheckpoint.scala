package org.apache.spark.sql.hypercube

import org.apache.spark.sql.classic.Dataset
import org.apache.spark.sql.execution.{LogicalRDD, SQLExecution}

/** Like an eager `localCheckpoint`, but in a [[ReplicatedRdd]], so that every reader gets the rows of the same attempts. */
object ReplicatedCheckpoint {

  /** Computes the rows now. They stay for as long as anybody has the result. */
  def of(rows: Dataset[_], twice: Boolean): LogicalRDD =
    SQLExecution.withNewExecutionId(rows.queryExecution, Some("checkpoint")) {
      val stored = ReplicatedRdd.of(rows.queryExecution.executedPlan.execute().map(_.copy()), twice, _ => ())(_ => 1)
      LogicalRDD.fromDataset(stored, rows, isStreaming = false)
    }
}
