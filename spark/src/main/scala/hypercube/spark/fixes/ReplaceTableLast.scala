package hypercube.spark.fixes

import hypercube.core.error.{CodedException, ErrorCode}
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.{Row, SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation
import org.apache.spark.sql.catalyst.catalog.{CatalogTable, CatalogTableType, HiveTableRelation}
import org.apache.spark.sql.catalyst.plans.logical.{InsertIntoStatement, LocalRelation, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.command.{
  CreateDataSourceTableAsSelectCommand,
  CreateDataSourceTableCommand,
  DDLUtils,
  LeafRunnableCommand
}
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
    case _ if !SparkFixesExtension.appliesTo(plan) => plan
    case SaveAsTable(table, SaveMode.Overwrite, query) if isOfFiles(table) =>
      val isUnsettled = swapOf(table).recover().nonEmpty
      val isFree = !session.sessionState.catalog.tableExists(table.identifier)
      if (isUnsettled || isTable(table.identifier) || isFree && ReplaceFileTableCommand.keepsOldFiles(table))
        ReplaceFileTableCommand(table, query)
      else plan
    case SaveAsTable(table, _, _) => afterRecovery(table, plan)
    case create: CreateDataSourceTableAsSelectCommand => afterRecovery(create.table, plan)
    case create: CreateDataSourceTableCommand => afterRecovery(create.table, plan)
    case _ => plan
  }

  /** Otherwise a new table would take the name of one that a crash has left aside. */
  private def afterRecovery(table: CatalogTable, plan: LogicalPlan): LogicalPlan = {
    for (crashed <- swapOf(table).recover())
      throw new CodedException(
        ErrorCode.TABLE_CHANGED,
        s"An overwrite of ${table.identifier} is running, or has crashed, and its path may hold the old rows or the new. " +
          s"Repeat that overwrite, or drop ${crashed.unsettled} to free the name."
      )
    plan
  }

  private def swapOf(table: CatalogTable) = new TableSwap(session.sessionState.catalog, table.identifier)

  private def isOfFiles(table: CatalogTable): Boolean = DDLUtils.isHiveTable(table) ||
    table.provider
      .map(DataSource.lookupDataSource(_, conf))
      .exists(source => Seq(classOf[FileFormat], classOf[FileDataSourceV2]).exists(_.isAssignableFrom(source)))

  private def isTable(name: TableIdentifier): Boolean = {
    val catalog = session.sessionState.catalog
    catalog.tableExists(name) && catalog.getTableMetadata(name).tableType != CatalogTableType.VIEW
  }
}

/** Writes the new table under another name, and has a [[TableSwap]] put it in the old one's place. */
final case class ReplaceFileTableCommand(table: CatalogTable, query: LogicalPlan) extends LeafRunnableCommand {
  override def innerChildren: Seq[LogicalPlan] = Seq(query)

  override def run(session: SparkSession): Seq[Row] = {
    val catalog = session.sessionState.catalog
    val name = catalog.qualifyIdentifier(table.identifier)
    val swap = new TableSwap(catalog, name)
    def carryOut(plan: LogicalPlan): Unit = session.sessionState.executePlan(plan).assertCommandExecuted()
    def write(draft: TableIdentifier): Unit = {
      def creation(rows: LogicalPlan) = CreateTable(table.copy(identifier = draft), SaveMode.Overwrite, Some(rows))
      if (!ReplaceFileTableCommand.keepsOldFiles(table)) carryOut(creation(query))
      else {
        carryOut(creation(LocalRelation(query.output)))
        val target = UnresolvedRelation(draft.nameParts)
        carryOut(
          InsertIntoStatement(
            target,
            Map.empty,
            Nil,
            query,
            overwrite = true,
            ifPartitionNotExists = false,
            byName = true))
      }
    }

    for (location <- table.storage.locationUri) refuseToRead(session, name, new Path(location))
    swap.recover() match {
      case Some(crashed) => swap.repeat(crashed, write)
      case None if !catalog.tableExists(name) => swap.create(write)
      case None if mayShareFolder(session, catalog.getTableMetadata(name)) => swap.replaceInPlace(write)
      case None => swap.replace(write)
    }
    catalog.refreshTable(name)
    session.catalog.refreshByPath(new Path(catalog.getTableMetadata(name).location).toString)
    Nil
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

  /** That is refused for a managed table, whose folder moves with its name, and is deleted with it. */
  private def mayShareFolder(session: SparkSession, old: CatalogTable): Boolean =
    table.storage.locationUri.exists { location =>
      val settings = session.sessionState.newHadoopConf()
      def upwardsFrom(place: Path): Seq[Path] =
        OutputFiles.upwardsFrom(place.getFileSystem(settings).makeQualified(place))
      val (wanted, present) = (upwardsFrom(new Path(location)), upwardsFrom(new Path(old.location)))
      val overlaps = wanted.contains(present.head) || present.contains(wanted.head)
      if (overlaps && old.tableType == CatalogTableType.MANAGED)
        throw new CodedException(
          ErrorCode.BAD_OPTION,
          s"The path ${wanted.head} overlaps the folder of ${old.identifier}, which goes when that table does. " +
            "Give another path, or none."
        )
      // An external table's folder may have another spelling, or a partition elsewhere.
      old.tableType != CatalogTableType.MANAGED
    }
}

private[fixes] object ReplaceFileTableCommand {

  /** Spark fills a new table of Hive's format by an append, whatever its folder holds. */
  def keepsOldFiles(table: CatalogTable): Boolean = DDLUtils.isHiveTable(table) && table.storage.locationUri.nonEmpty
}
