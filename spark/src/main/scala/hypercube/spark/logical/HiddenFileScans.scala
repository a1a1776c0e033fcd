package hypercube.spark.logical

import org.apache.spark.sql.catalyst.catalog.HiveTableRelation
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.FileRelation
import org.apache.spark.sql.execution.datasources.LogicalRelationWithTable
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2ScanRelation, ExtractV2Table, FileTable}

/** A leaf that stands for a plan, and lists that plan's files for `Dataset.inputFiles`. */
trait HiddenFileScans extends FileRelation {
  protected def hiddenPlan: LogicalPlan

  override def inputFiles: Array[String] = hiddenPlan
    .collect {
      case LogicalRelationWithTable(files: FileRelation, _) => files.inputFiles
      case files: FileRelation => files.inputFiles
      case table: HiveTableRelation => table.tableMeta.storage.locationUri.map(_.toString).toArray
      case ExtractV2Table(table: FileTable) => table.fileIndex.inputFiles
      case DataSourceV2ScanRelation(ExtractV2Table(table: FileTable), _, _, _, _) => table.fileIndex.inputFiles
    }
    .flatten
    .toArray
}
