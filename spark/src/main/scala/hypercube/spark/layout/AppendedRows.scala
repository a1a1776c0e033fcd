package hypercube.spark.layout

import scala.util.Try

import hypercube.core.tile.ColumnarRows
import hypercube.spark.logical.{RowOrigins, TableSnapshot}
import hypercube.spark.logical.scans.{NumberedScan, OpenedPlan}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan, Project, Union}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * The rows by which a table has grown since a layout took it in. The table is exactly the laid-out rows and these.
 *
 * @param version the newest of the laid-out rows
 */
private[spark] final class AppendedRows private (val laidOut: TableCopies, grown: TableSnapshot, version: Long) {

  /** They have the same copies as the laid-out rows, and also their versions. */
  val copies: TableCopies = laidOut.copy(
    table = part(s"${grown.id} after $version", grown.rows - laidOut.table.rows),
    columns = (laidOut.columns :+ grown.columns.indices.last).distinct)

  def rows(session: SparkSession): RDD[ColumnarRows] =
    InputScans.rows(session, where(GreaterThan), copies.columns.map(grown.columns), None)

  /** The same rows as a scan of the whole table gives. The scan of the appended ones gets this number. */
  def split(session: SparkSession, whole: NumberedScan, number: Int): LogicalPlan = {
    val own = whole.output.map(column => grown.columns(whole.table.ordinalOf(column).get))
    def scan(number: Int, output: Seq[Attribute], table: TableSnapshot, rows: LogicalPlan) = {
      val written = OpenedPlan.finished(session, Project(PlanInternals.asColumns(own, output), rows))
      NumberedScan(number, output)(table, written, None)
    }
    Union(
      scan(whole.number, whole.output, part(laidOut.table.id, laidOut.table.rows), where(LessThanOrEqual)),
      scan(number, whole.output.map(_.newInstance()), copies.table, where(GreaterThan))
    )
  }

  /** Its relation is the whole table's, since the earlier version may have expired. That is only read for upper bounds. */
  private def part(id: String, rows: Long) = TableSnapshot(id, rows)(grown.columns, grown.relation)

  private def where(compare: (Expression, Expression) => Expression): LogicalPlan =
    Filter(compare(grown.columns.last, Literal(version)), grown.relation.get)
}

private[spark] object AppendedRows {

  /** Every query pays for reading two parts, so a layout is built again once its table has grown by a quarter. */
  private val MostOfTheTable = 4

  /** None if a laid-out row has been changed or deleted, or if a column has. */
  def between(laidOut: TableCopies, grown: TableSnapshot): Option[AppendedRows] = {
    val added = grown.rows - laidOut.table.rows
    val isSmall = added >= 0 && added <= laidOut.table.rows / MostOfTheTable
    for {
      (before, now) <- laidOut.table.relation.zip(grown.relation) if isSmall && laidOut.table.shape == grown.shape
      // The earlier version cannot be read if it has expired.
      (version, files) <- Try(
        RowOrigins
          .newestIn(before)
          .flatMap(newest => RowOrigins.filesUpTo(before, newest).map(newest -> _))).toOption.flatten
      if RowOrigins.filesUpTo(now, version).contains(files)
    } yield new AppendedRows(laidOut, grown, version)
  }
}
