package hypercube.spark.fixes

import java.util.UUID

import scala.util.Try

import hypercube.core.error.{CodedException, ErrorCode}
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.{Row, SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.catalog.{CatalogTable, CatalogTableType, HiveTableRelation, SessionCatalog}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.command.{DDLUtils, LeafRunnableCommand}
import org.apache.spark.sql.execution.datasources.v2.FileDataSourceV2
import org.apache.spark.sql.execution.datasources.{
  CreateTable,
  DataSource,
  FileFormat,
  HadoopFsRelation,
  LogicalRelation
}
import org.apache.spark.sql.hypercube.SaveAsTable

/** Spark's `saveAsTable` drops the table that it overwrites, files and all, before it has computed a row. */
private[fixes] final class ReplaceTableLast(session: SparkSession) extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = plan match {
    case SaveAsTable(table, SaveMode.Overwrite, query)
        if SparkFixesExtension.appliesTo(plan) && isOfFiles(table) && isTable(table.identifier) =>
      ReplaceFileTableCommand(table, query)
    case _ => plan
  }

  private def isOfFiles(table: CatalogTable): Boolean = DDLUtils.isHiveTable(table) ||
    table.provider
      .map(DataSource.lookupDataSource(_, conf))
      .exists(source => Seq(classOf[FileFormat], classOf[FileDataSourceV2]).exists(_.isAssignableFrom(source)))

  private def isTable(name: TableIdentifier): Boolean = {
    val catalog = session.sessionState.catalog
    catalog.tableExists(name) && catalog.getTableMetadata(name).tableType != CatalogTableType.VIEW
  }
}

/**
 * Writes the new table under another name, renames the old one aside and the new one in, and drops the old one last. After
 * a crash the name has either table or none, and the old one is then called `NAME_old_...`.
 */
final case class ReplaceFileTableCommand(table: CatalogTable, query: LogicalPlan) extends LeafRunnableCommand {
  override def innerChildren: Seq[LogicalPlan] = Seq(query)

  override def run(session: SparkSession): Seq[Row] = {
    val catalog = session.sessionState.catalog
    val name = catalog.qualifyIdentifier(table.identifier)
    val suffix = UUID.randomUUID().toString.take(8)
    def called(role: String): TableIdentifier = name.copy(table = s"${name.table.take(100)}_${role}_$suffix")
    val (draft, previous) = (called("new"), called("old"))
    def write(): Unit = session.sessionState
      .executePlan(CreateTable(table.copy(identifier = draft), SaveMode.Overwrite, Some(query)))
      .assertCommandExecuted()
    def drop(other: TableIdentifier): Unit =
      Try(catalog.dropTable(other, ignoreIfNotExists = true, purge = false)).failed
        .foreach(logWarning(s"$other could not be dropped", _))

    refuseOverlap(session, catalog.getTableMetadata(name))
    // A given path may be the old table's, whose columns and partitions would not describe the new files.
    val hasPath = table.storage.locationUri.nonEmpty
    for (location <- table.storage.locationUri) refuseToRead(session, name, new Path(location))
    try {
      if (!hasPath) write()
      rename(catalog, name, previous)
      try {
        if (hasPath) write()
        rename(catalog, draft, name)
      } catch {
        case failure: Throwable =>
          Try(rename(catalog, previous, name)).failed.foreach(failure.addSuppressed)
          throw failure
      }
    } finally drop(draft)
    drop(previous)
    catalog.refreshTable(name)
    session.catalog.refreshByPath(new Path(catalog.getTableMetadata(name).location).toString)
    Nil
  }

  /** Spark's in-memory catalog moves a managed table's folder, but leaves its partitions at their former places. */
  private def rename(catalog: SessionCatalog, from: TableIdentifier, to: TableIdentifier): Unit = {
    val before = new Path(catalog.getTableMetadata(from).location).toString
    catalog.refreshTable(from)
    catalog.renameTable(from, to)
    val renamed = catalog.getTableMetadata(to)
    val after = new Path(renamed.location).toString
    if (after != before && renamed.partitionColumnNames.nonEmpty && renamed.tracksPartitionsInCatalog) {
      val moved = for {
        partition <- catalog.listPartitions(to)
        place = new Path(partition.location).toString if place.startsWith(before + "/")
      } yield partition.copy(storage =
        partition.storage.copy(locationUri = Some(new Path(after + place.stripPrefix(before)).toUri)))
      if (moved.nonEmpty) catalog.alterPartitions(to, moved)
    }
  }

  /** The table is renamed before its rows would be read, and Spark's own committer deletes the path's files first. */
  private def refuseToRead(session: SparkSession, name: TableIdentifier, location: Path): Unit = {
    val deletesFirst = session.sessionState.conf.fileCommitProtocolClass != classOf[StagedWrites].getName
    val folder = location.getFileSystem(session.sessionState.newHadoopConf()).makeQualified(location)
    def isInFolder(source: LogicalRelation): Boolean = PartialFunction.cond(source.relation) {
      case files: HadoopFsRelation => files.location.rootPaths.exists(OutputFiles.upwardsFrom(_).contains(folder))
    }
    val areOverwritten = query.collectWithSubqueries {
      case source: LogicalRelation =>
        source.catalogTable.exists(_.identifier == name) || deletesFirst && isInFolder(source)
      case hive: HiveTableRelation => hive.tableMeta.identifier == name
    }
    if (areOverwritten.contains(true)) throw SaveAsTable.overwritesItsSource(name)
  }

  /** A managed table's folder moves with its name, and is deleted with it. */
  private def refuseOverlap(session: SparkSession, old: CatalogTable): Unit =
    for (location <- table.storage.locationUri if old.tableType == CatalogTableType.MANAGED) {
      val settings = session.sessionState.newHadoopConf()
      def upwardsFrom(place: Path): Seq[Path] =
        OutputFiles.upwardsFrom(place.getFileSystem(settings).makeQualified(place))
      val (wanted, managed) = (upwardsFrom(new Path(location)), upwardsFrom(new Path(old.location)))
      if (wanted.contains(managed.head) || managed.contains(wanted.head))
        throw new CodedException(
          ErrorCode.BAD_OPTION,
          s"The path ${wanted.head} overlaps the folder of ${old.identifier}, which goes when that table does. " +
            "Give another path, or none."
        )
    }
}
