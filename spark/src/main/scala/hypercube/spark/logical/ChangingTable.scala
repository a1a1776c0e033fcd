package hypercube.spark.logical

import org.apache.spark.sql.connector.catalog.Table

/** A table with [[RowOrigins]] that tells of the changes which its rows' versions do not show. */
trait ChangingTable {

  /** Whether it had rows in that version, and now has only later ones, which may be the same rows saved again. */
  def wasReplacedAfter(version: Long): Boolean

  /** The columns to which a statement has assigned after that version, if any rows are that old. */
  def updatedAfter(version: Long): java.util.Set[String]

  /** The table of this name in an earlier version. It fails if that version cannot be read. */
  def asOf(version: Long): Table
}

object ChangingTable {

  /** What a relation holds, which may be the table of an earlier version, or one that a statement is changing. */
  trait Source {

    /** The table in the version that a query would read now. */
    def current: ChangingTable
  }
}
