package hypercube.spark.layout

import java.nio.charset.StandardCharsets.UTF_8

import com.google.common.hash.Hashing
import hypercube.core.layout.TableSample
import hypercube.spark.logical.{DataFile, TableKey, TableSnapshot}

/**
 * What a later layout must know of a laid-out table in order to begin from its shards. It names no version and no plan, so it
 * can outlive its driver.
 *
 * @param keys by copy, the table's columns that make its key
 * @param unsurveyedRows how many have been added or removed since the sample was taken
 */
private[layout] final case class TableOutline(
    shape: String,
    columns: Vector[Int],
    keys: Vector[Vector[Int]],
    orderColumn: Option[Int],
    files: Vector[DataFile],
    sample: TableSample,
    census: TableCensus,
    unsurveyedRows: Long) {
  def rows: Long = files.iterator.map(_.rows).sum

  /** Two tables that have the same have equal shards, if they are cut into those alike. */
  lazy val id: String = TableOutline.digestOf(shape, columns, keys, orderColumn, files)

  /** The same copies of another version. None if that has other columns. */
  def copiesOf(table: TableSnapshot): Option[TableCopies] = Option.when(table.shape == shape) {
    val typed = keys.map(key => TableKey(key.map(column => column -> table.columns(column).dataType)))
    TableCopies(table, columns, typed, orderColumn)
  }
}

private[layout] object TableOutline {

  /** None for a table without files. */
  def of(table: LaidOutTable): Option[TableOutline] = table.files
    .map { files =>
      val copies = table.copies
      TableOutline(
        copies.table.shape,
        copies.columns.toVector,
        copies.keys.map(_.columns.map(_._1).toVector).toVector,
        copies.orderColumn,
        files.all,
        table.sample,
        table.census,
        table.unsurveyedRows
      )
    }
    .filter(_.copiesOf(table.copies.table).contains(table.copies))

  /** 32 hexadecimal digits for values whose texts tell them apart. */
  def digestOf(parts: Any*): String = Hashing.sha256.hashString(parts.mkString("\n"), UTF_8).toString.take(32)
}
