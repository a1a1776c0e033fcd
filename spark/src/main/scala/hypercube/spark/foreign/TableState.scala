package hypercube.spark.foreign

import org.apache.commons.codec.digest.DigestUtils
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.{LeafNode, LogicalPlan}
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelationWithTable}

/**
 * Stands for a table in a plan that is compared, and never run.
 *
 * @param id the same only for the same rows, in any process
 * @param isPinned if not, the table may have had another state for the night's other queries
 */
final case class TableState(id: String, isPinned: Boolean, output: Seq[Attribute]) extends LeafNode

private object TableState {

  /** For files that have no pin, such as those of CSV or ORC. */
  def ofListing(relation: LogicalPlan): Option[TableState] = PartialFunction.condOpt(relation) {
    case LogicalRelationWithTable(files: HadoopFsRelation, _) if ParquetFolder.isListedBySpark(files) =>
      val partitions = files.location.listFiles(Nil, Nil).flatMap { partition =>
        val values = partition.values.toSeq(files.partitionSchema).toList
        partition.files.map(file => s"${file.getPath} ${file.getLen} ${file.getModificationTime} $values")
      }
      val lines = Seq(files.fileFormat.getClass.getName, files.options.toList.sorted.toString) ++ partitions.sorted
      TableState(DigestUtils.sha256Hex(lines.mkString("\n")), isPinned = false, relation.output)
  }
}
