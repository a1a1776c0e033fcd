package hypercube.spark.logical

import org.apache.spark.sql.connector.catalog.Table

/** A [[TableSnapshot]] that lies in files which never change, so that a layout can follow it a file at a time. */
trait FiledTable {

  /** In the order in which a scan reads them. Empty if it cannot number their rows. */
  def dataFiles: java.util.Optional[java.util.List[DataFile]]

  /** Whether everybody may read it. Only then are its rows kept in files that outlive an executor. */
  def isPublic: Boolean

  /**
   * The rows of some of those files, which are given by their places in ascending order. It has the columns of the
   * [[TableSnapshot]], then the place of each row's file, and last the row's number in that file.
   */
  def rowsIn(files: Array[Int]): Table
}

/** @param name one that no file with other rows has, in any table or version */
final case class DataFile(name: String, rows: Long)
