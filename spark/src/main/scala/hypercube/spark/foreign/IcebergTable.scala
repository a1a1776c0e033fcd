package hypercube.spark.foreign

import java.util.Locale

import scala.jdk.CollectionConverters._

import com.fasterxml.jackson.databind.JsonNode
import com.fasterxml.jackson.databind.node.ObjectNode
import org.apache.commons.lang3.StringUtils
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.connector.catalog.{Identifier, Table, TableCatalog}
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.util.CaseInsensitiveStringMap

/**
 * A table of Apache Iceberg. Its state is a snapshot. Renaming or adding a column makes no snapshot, and a new table has
 * none, so the state of such a table is its metadata file, which a busy table keeps for less long. So is that of an
 * incremental read, which Iceberg refuses to make as of a snapshot.
 */
private final class IcebergTable private (relation: DataSourceV2Relation) extends VersionedTable {
  private val loaded = Reflected(relation.table)
  private val table = loaded("table")

  /** Empty unless the read is incremental. */
  private val increment: Seq[String] =
    Seq("start-snapshot-id", "end-snapshot-id").flatMap(end => Option(relation.options.get(end)).map(id => s"$end $id"))

  override lazy val name: String = {
    val spelled = (relation.catalog.map(_.name) ++ relation.identifier.map(IcebergTable.textOf)).mkString(".")
    val folded = Some(spelled.toLowerCase(Locale.ROOT)).filter(_ == spelled || goesByLowerCaseToo).getOrElse(spelled)
    (Seq("Iceberg table", folded) ++ branch ++ relation.timeTravelSpec.map(_.toString) ++ increment).mkString(" ")
  }

  override protected def identity: String = {
    val part = branch ++ loaded.field("timeTravel").toOption ++ increment
    (Seq("Iceberg UUID", relation.table.id, "in", table("location")) ++ part).mkString(" ")
  }

  private def branch: Option[String] = loaded("branch").toOption.map(_.toString).filter(_ != "main")

  override def reading: String = relation.options.asScala.toSeq.sorted.mkString

  override protected def presentState: ObjectNode = {
    val snapshot = loaded("snapshotId").toOption
    // A branch has the table's present columns, however it is named. A tag or a snapshot has those of its own time.
    val isHead = latest(table) == relation.table
    val state = StoredPins.newState().put("table", relation.table.id)
    snapshot.foreach(id => state.put("snapshot", id.as[java.lang.Long]))
    if (increment.nonEmpty || snapshot.forall(id => isHead && isAlteredSince(id)))
      state.put("metadata", latestMetadataFile)
    state
  }

  override def open(state: JsonNode, session: SparkSession): LogicalPlan = {
    if (state.get("table").textValue != relation.table.id)
      throw LostPin(s"The $name has been dropped and created again since the night began.")
    val pinned =
      if (state.has("metadata")) describedBy(state.get("metadata").asText) else at(state.get("snapshot").asLong)
    DataSourceV2Relation.create(pinned, relation.catalog, relation.identifier, relation.options)
  }

  /** For time travel outside a night. See [[heldAt]]. */
  private def withColumnsOfItsTime: Option[DataSourceV2Relation] = for {
    _ <- loaded.field("timeTravel").toOption
    snapshot <- loaded("snapshotId").toOption
    if branch.isEmpty && isAlteredSince(snapshot)
    // Iceberg calls the copy equal to the table, and Spark replaces no relation by an equal one.
    options = relation.options.asCaseSensitiveMap.asScala.toMap.updated("hypercube.held", "true")
  } yield relation.copy(table = at(snapshot.as[java.lang.Long]), options = new CaseInsensitiveStringMap(options.asJava))

  private def isAlteredSince(snapshot: Reflected): Boolean =
    table("snapshot", snapshot.value)("schemaId") != table("schema")("schemaId")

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
    loaded.callStatic(IcebergTable.SparkTable, "create", heldAt(snapshot).value, travel.value).as[Table]
  }

  /**
   * A copy of the table that no later change reaches. While a snapshot is the newest, Iceberg chooses its files by the
   * table's present columns, even in time travel. So the copy then has the snapshot's columns.
   */
  private def heldAt(snapshot: Long): Reflected = {
    val present = table("operations")("current")
    val isNewest = present("currentSnapshot").toOption.exists(_("snapshotId").value == Long.box(snapshot))
    val columns = present("snapshot", Long.box(snapshot))("schemaId").toOption
    val held = columns.filter(own => isNewest && own != present("currentSchemaId")).fold(present) { own =>
      // Only writers use the default partitioning and order, and those may name newer columns.
      val unpartitioned = loaded.callStatic("org.apache.iceberg.PartitionSpec", "unpartitioned")
      val unsorted = loaded.callStatic("org.apache.iceberg.SortOrder", "unsorted")
      val builder = loaded.callStatic("org.apache.iceberg.TableMetadata", "buildFrom", present.value)
      builder("setCurrentSchema", own.value)
      builder("setDefaultPartitionSpec", unpartitioned.value)("setDefaultSortOrder", unsorted.value)
      builder("withMetadataLocation", present("metadataFileLocation").value)("discardChanges")("build")
    }
    val answers = Map("current" -> held.value, "refresh" -> held.value)
    tableOver(table("operations").answering("org.apache.iceberg.TableOperations", answers))
  }

  private def tableOver(operations: Reflected): Reflected =
    loaded.construct("org.apache.iceberg.BaseTable", operations.value, table("name").value)

  private def latestMetadataFile: String = table("operations")("current")("metadataFileLocation").toString

  /** Only the file's name counts. The table's names may spell its folder differently, and a night's owner can write its pins. */
  private def describedBy(metadataFile: String): Table = {
    val own =
      StringUtils.substringBeforeLast(latestMetadataFile, "/") + "/" + StringUtils.substringAfterLast(metadataFile, "/")
    if (!table("io")("newInputFile", own)("exists").as[Boolean])
      throw LostPin(s"The night reads the $name as of $metadataFile, which the table no longer has.")
    latest(tableOver(loaded.construct("org.apache.iceberg.StaticTableOperations", own, table("io").value)))
  }

  private def latest(of: Reflected): Table = {
    val main = loaded.construct(IcebergTable.SparkTable, of.value)
    loaded("branch").toOption.fold(main)(branch => main("copyWithBranch", branch.value)).as[Table]
  }
}

private object IcebergTable {
  private val SparkTable = "org.apache.iceberg.spark.source.SparkTable"

  def of(plan: LogicalPlan): Option[IcebergTable] = PartialFunction.condOpt(plan) {
    case relation: DataSourceV2Relation if relation.identifier.nonEmpty && holdsRows(Reflected(relation.table)) =>
      new IcebergTable(relation)
  }

  def mendTimeTravel(plan: LogicalPlan): LogicalPlan = plan.transformUpWithSubqueries {
    case relation: DataSourceV2Relation if !PinnedRelations.isPinned(relation) =>
      of(relation).flatMap(_.withColumnsOfItsTime).getOrElse(relation)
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
