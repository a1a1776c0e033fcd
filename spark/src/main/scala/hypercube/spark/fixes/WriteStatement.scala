package hypercube.spark.fixes

import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.getPartitionPathString
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.SQLExecution
import org.apache.spark.sql.execution.command.AlterTableAddPartitionCommand
import org.apache.spark.sql.execution.datasources.{InsertIntoHadoopFsRelationCommand, PartitioningUtils}

/** What Spark does not tell a commit protocol about its write: the mode, the static partitions and the table. */
private[fixes] final class WriteStatement private (session: SparkSession, insert: InsertIntoHadoopFsRelationCommand) {
  def overwrites: Boolean = insert.mode == SaveMode.Overwrite

  def hasTable: Boolean = insert.catalogTable.nonEmpty

  /** A new table is written as an overwrite too, and must no more replace another's files than a new folder may. */
  def wantsWholeFolder: Boolean = insert.mode != SaveMode.Append && insert.staticPartitions.isEmpty

  /** What it replaces, unless its partitions are replaced dynamically. */
  def overwrittenFolder: Option[Path] = Option.when(overwrites) {
    insert.partitionColumns
      .flatMap(column => insert.staticPartitions.get(column.name).map(getPartitionPathString(column.name, _)))
      .foldLeft(insert.outputPath)(OutputFiles.child)
  }

  /** Spark does so only after the commit, so a crash would leave the table with the rows of its older partitions alone. */
  def registerPartitions(root: Path, folders: Set[Path]): Unit =
    for (table <- insert.catalogTable
      if table.partitionColumnNames.nonEmpty && table.tracksPartitionsInCatalog && session.sessionState.conf.manageFilesourcePartitions) {
      val partitions = folders.toSeq
        .map(folder => OutputFiles.upwardsFrom(folder).splitAt(table.partitionColumnNames.size))
        .collect { case (steps, `root` +: _) => steps.reverse.map(_.getName) }
        .filter(_.corresponds(table.partitionColumnNames)((step, column) =>
          step.startsWith(getPartitionPathString(column, "v").dropRight(1))))
        .map(steps => PartitioningUtils.parsePathFragment(steps.mkString("/")))
      if (partitions.nonEmpty)
        AlterTableAddPartitionCommand(table.identifier, partitions.map(_ -> None), ifNotExists = true).run(session)
    }
}

private[fixes] object WriteStatement {

  /** This thread's statement, if it writes to the path. */
  def running(path: String): Option[WriteStatement] = for {
    session <- SparkSession.getActiveSession
    id <- Option(session.sparkContext.getLocalProperty(SQLExecution.EXECUTION_ID_KEY))
    query <- Option(SQLExecution.getQueryExecution(id.toLong))
    insert <- Some(query.logical).collect {
      case write: InsertIntoHadoopFsRelationCommand if write.outputPath.toString == path => write
    }
  } yield new WriteStatement(session, insert)
}
