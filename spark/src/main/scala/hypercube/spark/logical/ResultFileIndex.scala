package hypercube.spark.logical

import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}

/** Marks the list of files of a result that the store keeps. Its readers get the same answers as those of a table. */
trait ResultFileIndex

private[spark] object ResultFileIndex {
  def isScannedBy(step: LogicalPlan): Boolean = PartialFunction.cond(step) { case scan: LogicalRelation =>
    PartialFunction.cond(scan.relation) { case files: HadoopFsRelation => files.location.isInstanceOf[ResultFileIndex] }
  }
}
