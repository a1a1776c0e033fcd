package hypercube.spark.foreign

import hypercube.spark.logical.FlattenedJoins
import java.util.OptionalLong

import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression, UnsafeRow}
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.connector.expressions.filter.Predicate
import org.apache.spark.sql.connector.read.{Scan, Statistics, SupportsPushDownRequiredColumns, SupportsReportStatistics}
import org.apache.spark.sql.execution.datasources.LogicalRelation
import org.apache.spark.sql.internal.connector.SupportsPushDownCatalystFilters
import org.apache.spark.sql.types.StructType

/**
 * A scan of a [[PinnedTable]], which [[PlanPinnedScans]] hands to the table's format.
 *
 * @param columns some of the source's
 * @param hints filters by which the format may skip files and rows; Spark tests the rows again
 */
private final case class PinnedScan(table: PinnedTable, columns: Seq[Attribute], hints: Seq[Expression])
    extends SupportsReportStatistics {
  override def readSchema: StructType = DataTypeUtils.fromAttributes(columns)

  override def description: String = s"${table.name} ${hints.mkString("[", ", ", "]")}"

  override def estimateStatistics: Statistics = new Statistics {
    override def numRows: OptionalLong = OptionalLong.of(table.rows)

    override def sizeInBytes: OptionalLong =
      OptionalLong.of((table.rows * readSchema.defaultSize.max(1)).max(wideBytes))
  }

  /** Spark would guess 20 bytes for a string, and broadcast files that it takes for too large when it reads them itself. */
  private def wideBytes: Long = table.source match {
    case files: LogicalRelation if !columns.forall(column => UnsafeRow.isMutable(column.dataType)) =>
      files.relation.sizeInBytes / files.schema.defaultSize * readSchema.defaultSize
    case _ => 0
  }
}

private object PinnedScan {
  final class Builder(table: PinnedTable) extends SupportsPushDownRequiredColumns with SupportsPushDownCatalystFilters {
    private val named = table.source.output.map(column => column.name -> column).toMap
    private var scan = PinnedScan(table, table.source.output, Nil)

    override def pruneColumns(required: StructType): Unit =
      scan = scan.copy(columns = required.map(field => named(field.name)))

    /** A format may test its filters in any order, so it gets none that another may guard. */
    override def pushFilters(conditions: Seq[Expression]): Seq[Expression] = {
      val harmless = conditions.filter(FlattenedJoins.cannotFail)
      scan = scan.copy(hints = harmless.map(_.transformUp { case column: Attribute => named(column.name) }))
      conditions
    }

    override def pushedFilters: Array[Predicate] = Array.empty

    override def build(): Scan = scan
  }
}
