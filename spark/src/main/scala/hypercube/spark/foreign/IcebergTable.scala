package hypercube.spark.foreign

import java.util.Locale

import scala.jdk.CollectionConverters._

import com.fasterxml.jackson.databind.JsonNode
import com.fasterxml.jackson.databind.node.ObjectNode
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.connector.catalog.{Identifier, Table, TableCatalog}
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation

/**
 * A table of Apache Iceberg. Its state is a snapshot. Renaming or adding a column makes no snapshot, and a new table has
 * none, so the state of such a table is its metadata file, which a busy table keeps for less long. So is that of an
 * incremental read, which Iceberg refuses to make as of a snapshot.
 */
private final class IcebergTable private (relation: DataSourceV2Relation) extends ForeignTable {
  private val loaded = Reflected(relation.table)
  private val table = loaded("table")

  /** Empty unless the read is incremental. */
  private val increment: Seq[String] =
    Seq("start-snapshot-id", "end-snapshot-id").flatMap(end => Option(relation.options.get(end)).map(id => s"$end $id"))

  override lazy val name: String = {
    val spelled = (relation.catalog.map(_.name) ++ relation.identifier.map(IcebergTable.textOf)).mkString(".")
    val folded = Some(spelled.toLowerCase(Locale.ROOT)).filter(_ == spelled || goesByLowerCaseToo).getOrElse(spelled)
    val branch = loaded("branch").toOption.map(_.toString).filter(_ != "main")
    (Seq("Iceberg table", folded) ++ branch ++ relation.timeTravelSpec.map(_.toString) ++ increment).mkString(" ")
  }

  override def reading: String = relation.options.asScala.toSeq.sorted.mkString

  override def describe(state: ObjectNode): Unit = {
    val snapshot = loaded("snapshotId").toOption
    // A branch has the table's present columns, however it is named. A tag or a snapshot has those of its own time.
    val isHead = latest(table) == relation.table
    def isAlteredSince(id: Reflected) = table("snapshot", id.value)("schemaId") != table("schema")("schemaId")
    state.put("table", relation.table.id)
    snapshot.foreach(id => state.put("snapshot", id.as[java.lang.Long]))
    if (increment.nonEmpty || snapshot.forall(id => isHead && isAlteredSince(id)))
      state.put("metadata", latestMetadataFile)
  }

  override def open(state: JsonNode, session: SparkSession): LogicalPlan = {
    if (state.get("table").textValue != relation.table.id)
      throw LostPin(s"The $name has been dropped and created again since the night began.")
    val pinned =
      if (state.has("metadata")) describedBy(state.get("metadata").asText) else at(state.get("snapshot").asLong)
    DataSourceV2Relation.create(pinned, relation.catalog, relation.identifier, relation.options)
  }

  /** The catalog decides whether case matters, whatever Spark's setting is. */
  private def goesByLowerCaseToo: Boolean = relation.catalog.zip(relation.identifier).exists { case (catalog, own) =>
    val lower = Identifier.of(own.namespace.map(_.toLowerCase(Locale.ROOT)), own.name.toLowerCase(Locale.ROOT))
    val (tables, isAPath) = (catalog.asInstanceOf[TableCatalog], own.getClass != lower.getClass)
    !isAPath && tables.tableExists(lower) && tables.loadTable(lower).id == relation.table.id
  }

  private def at(snapshot: Long): Table = {
    if (table("snapshot", Long.box(snapshot)).toOption.isEmpty) table("refresh")
    if (table("snapshot", Long.box(snapshot)).toOption.isEmpty)
      throw LostPin(s"The night reads snapshot $snapshot of the $name, which has expired.")
    val travel = loaded.callStatic("org.apache.iceberg.spark.TimeTravel", "version", snapshot.toString)
    loaded.callStatic(IcebergTable.SparkTable, "create", table.value, travel.value).as[Table]
  }

  private def latestMetadataFile: String = table("operations")("current")("metadataFileLocation").toString

  /** A night's owner can write its pins, and must not reach another table by them. */
  private def describedBy(metadataFile: String): Table = {
    val isItsOwn = new Path(metadataFile).getParent == new Path(latestMetadataFile).getParent
    if (!isItsOwn || !table("io")("newInputFile", metadataFile)("exists").as[Boolean])
      throw LostPin(s"The night reads the $name as of $metadataFile, which the table no longer has.")
    val operations = loaded.construct("org.apache.iceberg.StaticTableOperations", metadataFile, table("io").value)
    latest(loaded.construct("org.apache.iceberg.BaseTable", operations.value, table("name").value))
  }

  private def latest(of: Reflected): Table = {
    val main = loaded.construct(IcebergTable.SparkTable, of.value)
    loaded("branch").toOption.fold(main)(branch => main("copyWithBranch", branch.value)).as[Table]
  }
}

private object IcebergTable {
  private val SparkTable = "org.apache.iceberg.spark.source.SparkTable"

  def of(plan: LogicalPlan): Option[ForeignTable] = PartialFunction.condOpt(plan) {
    case relation: DataSourceV2Relation if relation.identifier.nonEmpty && holdsRows(Reflected(relation.table)) =>
      new IcebergTable(relation)
  }

  /** The identifier of a path prints only its address in memory. */
  private def textOf(identifier: Identifier): String = {
    val own = Reflected(identifier)
    if (own.is("org.apache.iceberg.spark.PathIdentifier")) own("location").toString else identifier.toString
  }

  /** Its lists of files and of snapshots are tables too. */
  private def holdsRows(loaded: Reflected): Boolean =
    loaded.is(SparkTable) && loaded("table").isA("org.apache.iceberg.BaseTable")
}
