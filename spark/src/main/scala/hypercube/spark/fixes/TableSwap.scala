package hypercube.spark.fixes

import java.nio.charset.StandardCharsets.UTF_8
import java.util.{Locale, UUID}

import scala.util.Try

import org.apache.hadoop.fs.Path
import org.apache.spark.internal.Logging
import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.catalog.SessionCatalog

/**
 * Replaces a catalog's table by two renames, since no catalog of Spark's does it in one step. The names that the tables have
 * meanwhile tell a later statement how far a crashed replacement had come.
 */
private[fixes] final class TableSwap(catalog: SessionCatalog, table: TableIdentifier) extends Logging {
  import TableSwap._

  private val name = catalog.qualifyIdentifier(table)

  /** A metastore allows 128 characters. */
  private val stem = {
    val whole = name.table.toLowerCase(Locale.ROOT)
    val short =
      if (whole.length <= 96) whole else whole.take(88) + UUID.nameUUIDFromBytes(whole.getBytes(UTF_8)).toString.take(8)
    short + "_hypercube_"
  }

  /** @param write makes the new table under the given name */
  def replace(write: TableIdentifier => Unit): Unit = {
    val names = namesWith(newSuffix())
    try {
      write(names.draft)
      whileAside(names.previous)(rename(names.draft, name))
    } finally if (catalog.tableExists(name)) drop(names.draft)
  }

  /** For a new table in the old one's folder, whose files the old one's columns and partitions would not describe. */
  def replaceInPlace(write: TableIdentifier => Unit): Unit = {
    val names = namesWith(newSuffix())
    whileAside(names.unsettled)(create(names.draft, write))
  }

  /** For a name that is free. */
  def create(write: TableIdentifier => Unit): Unit = create(namesWith(newSuffix()).draft, write)

  def repeat(crashed: Names, write: TableIdentifier => Unit): Unit = {
    create(write)
    Seq(crashed.draft, crashed.unsettled).foreach(drop)
  }

  /**
   * Gives a missing name its old table back, if a replacement has stopped between its two renames.
   *
   * @return one in place that has stopped. Nothing tells whose files its folder has, so it can only be repeated
   */
  def recover(): Option[Names] =
    if (catalog.tableExists(name) || !name.database.forall(catalog.databaseExists)) None
    else {
      val pattern = stem.replaceAll("\\W", ".") + "*"
      val found = name.database.toSeq
        .flatMap(catalog.listTables(_, pattern, includeLocalTempViews = false))
        .map(_.table.toLowerCase(Locale.ROOT))
        .toSet
      val attempts = found.map(other => namesWith(other.takeRight(SuffixLength)))
      // Without its draft an old table has been replaced, and the name was dropped later.
      attempts.find(names => found(names.previous.table) && found(names.draft.table)) match {
        case Some(stopped) =>
          rename(stopped.previous, name)
          drop(stopped.draft)
          None
        case None => attempts.find(names => found(names.unsettled.table))
      }
    }

  private def create(draft: TableIdentifier, write: TableIdentifier => Unit): Unit =
    try {
      write(draft)
      rename(draft, name)
    } finally drop(draft)

  private def whileAside(aside: TableIdentifier)(fillName: => Unit): Unit = {
    rename(name, aside)
    try fillName
    catch {
      case failure: Throwable =>
        Try(rename(aside, name)).failed.foreach(failure.addSuppressed)
        throw failure
    }
    drop(aside)
  }

  private def namesWith(suffix: String): Names = {
    def called(role: String) = name.copy(table = s"$stem${role}_$suffix")
    Names(called("new"), called("old"), called("unsettled"))
  }

  private def drop(other: TableIdentifier): Unit =
    Try(catalog.dropTable(other, ignoreIfNotExists = true, purge = false)).failed
      .foreach(logWarning(s"$other could not be dropped", _))

  /** Spark's in-memory catalog moves a managed table's folder, but leaves its partitions at their former places. */
  private def rename(from: TableIdentifier, to: TableIdentifier): Unit = {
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
}

private[fixes] object TableSwap {
  private val SuffixLength = 8

  /** The old table is called `previous` if its files stay its own, and `unsettled` if they are being replaced. */
  final case class Names(draft: TableIdentifier, previous: TableIdentifier, unsettled: TableIdentifier)

  private def newSuffix(): String = UUID.randomUUID().toString.take(SuffixLength)
}
