package hypercube.spark.logical

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.connector.catalog.SupportsRead
import org.apache.spark.sql.connector.read.{Scan, SupportsReportStatistics}
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.internal.connector.{SupportsMetadata, SupportsPushDownCatalystFilters}
import org.apache.spark.sql.types.MetadataBuilder
import org.apache.spark.sql.util.CaseInsensitiveStringMap

/**
 * The version that added each row of a table. A table gives it as the metadata column `_version`, and may state the
 * greatest of them in the property `hypercube.newest`. A scan with the option `hypercube.describe` is never read. It gives
 * true bounds as its columns' statistics, and a digest of its files.
 */
private[spark] object RowOrigins {
  private val Column = "_version"
  private val Newest = "hypercube.newest"
  private val Files = "hypercube.files"
  private val Asked = "hypercube.since"
  private val AskForDescription = new CaseInsensitiveStringMap(java.util.Map.of("hypercube.describe", "true"))

  /** The same relation with the column in its output, and that column. None for a table that has no versions. */
  def exposedBy(relation: DataSourceV2Relation): Option[(DataSourceV2Relation, Attribute)] =
    columnOf(relation).map(relation -> _).orElse {
      relation.metadataOutput.find(isColumn).map(own => relation.copy(output = relation.output :+ own) -> own)
    }

  /** The column, if the relation already has it in its output. */
  def columnOf(relation: DataSourceV2Relation): Option[Attribute] = relation.output.find(isColumn)

  def newestIn(relation: DataSourceV2Relation): Option[Long] =
    Option(relation.table.properties.get(Newest)).map(_.toLong)

  /** By name, the bounds that the table knows for its columns in the rows whose version passes the test. */
  def extremes(relation: DataSourceV2Relation, test: Expression): Map[String, ValueRange] =
    describing(relation, test) match {
      case scan: SupportsReportStatistics if TableSnapshot.of(relation).isDefined =>
        scan.estimateStatistics.columnStats.asScala.toMap.flatMap { case (column, known) =>
          known.min.toScala.zip(known.max.toScala).collect { case (least: Long, greatest: Long) =>
            column.fieldNames.head -> ValueRange(least, greatest)
          }
        }
      case _ => Map.empty
    }

  /** A text that two snapshots of a table have in common only if their rows up to this version are the same. */
  def filesUpTo(relation: DataSourceV2Relation, version: Long): Option[String] =
    columnOf(relation).map(origin => describing(relation, LessThanOrEqual(origin, Literal(version)))).flatMap {
      case scan: SupportsMetadata => scan.getMetaData().get(Files)
      case _ => None
    }

  /** Marks the column as one that `since` tests. The mark outlasts the test, which the optimiser may replace. */
  def askedSince(column: Attribute): Attribute =
    column.withMetadata(new MetadataBuilder().withMetadata(column.metadata).putBoolean(Asked, true).build())

  def isAskedSince(column: Attribute): Boolean = column.metadata.contains(Asked)

  /** Spark renames it if the table has a column of that name, but keeps the first name in its metadata. */
  def isColumn(column: Attribute): Boolean = column match {
    case MetadataAttributeWithLogicalName(_, name) => name == Column
    case _ => false
  }

  private def describing(relation: DataSourceV2Relation, test: Expression): Scan = {
    val builder = relation.table.asInstanceOf[SupportsRead].newScanBuilder(AskForDescription)
    Some(builder).collect { case filtered: SupportsPushDownCatalystFilters => filtered.pushFilters(Seq(test)) }
    builder.build()
  }
}
