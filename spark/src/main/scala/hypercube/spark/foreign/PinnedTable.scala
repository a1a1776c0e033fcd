package hypercube.spark.foreign

import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.connector.catalog.{Column, SupportsRead, TableCapability}
import org.apache.spark.sql.connector.read.ScanBuilder
import org.apache.spark.sql.util.CaseInsensitiveStringMap

/**
 * One state of a [[ForeignTable]], in the form that [[hypercube.spark.logical.TableSnapshot]] asks for. The format's own
 * relation would not do, since it takes filters and aggregates out of the plan and a layout's rows would then escape them.
 *
 * @param source the format's relation for that state
 */
private final case class PinnedTable(override val id: String, rows: Long)(
    override val name: String,
    val source: LogicalPlan,
    val reader: StockSession)
    extends SupportsRead {
  override def columns: Array[Column] =
    source.output.map(column => Column.create(column.name, column.dataType, column.nullable)).toArray

  override def capabilities: java.util.Set[TableCapability] = java.util.Set.of(TableCapability.BATCH_READ)

  override val properties: java.util.Map[String, String] =
    java.util.Map.of("hypercube.snapshot", id, "hypercube.rows", rows.toString)

  override def newScanBuilder(options: CaseInsensitiveStringMap): ScanBuilder = new PinnedScan.Builder(this)
}
