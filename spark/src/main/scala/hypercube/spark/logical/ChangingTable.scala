package hypercube.spark.logical

import org.apache.spark.sql.connector.catalog.Table

/** A table with [[RowOrigins]] that tells of the changes which its rows' versions do not show. */
trait ChangingTable {

  /** The later version that replaced the rows which it had in that one, perhaps by the same again. Otherwise 0. */
  def replacedAfter(version: Long): Long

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
