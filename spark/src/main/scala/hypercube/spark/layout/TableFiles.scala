package hypercube.spark.layout

import java.nio.charset.StandardCharsets.UTF_8

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import com.google.common.hash.Hashing
import hypercube.core.tile.ColumnarRows
import hypercube.spark.logical.{DataFile, FiledTable, TableSnapshot}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation

/** The files of one version of a table, which are numbered by their places in it. */
private[layout] final class TableFiles private (source: FiledTable, val all: Vector[DataFile]) {
  def isPublic: Boolean = source.isPublic

  /** As in [[hypercube.core.layout.LayoutSpec.Table]]. */
  def seeds: Array[Long] = all.map(file => Hashing.farmHashFingerprint64.hashString(file.name, UTF_8).asLong).toArray

  /** What it takes to keep a file's number for each of so many rows. */
  def numberBytes(rows: Long): Long = rows * (Integer.SIZE - Integer.numberOfLeadingZeros(all.size)) / 8

  /** These columns of the table in these files, followed by each row's file and its number there. */
  def scan(session: SparkSession, columns: Seq[Int], files: Seq[Int]): RDD[ColumnarRows] = {
    val relation = DataSourceV2Relation.create(source.rowsIn(files.toArray), None, None)
    InputScans.rows(session, relation, columns.map(relation.output) ++ relation.output.takeRight(2), None)
  }
}

private[layout] object TableFiles {

  /** None for a table that does not tell its files. */
  def of(table: TableSnapshot): Option[TableFiles] = for {
    source <- table.relation.map(_.table).collect { case filed: FiledTable => filed }
    files <- source.dataFiles.toScala.map(_.asScala.toVector) if files.map(_.rows).sum == table.rows
  } yield new TableFiles(source, files)
}
