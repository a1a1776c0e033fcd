package hypercube.spark.foreign

import org.apache.hadoop.fs.{FileStatus, Path}
import org.apache.spark.sql.execution.datasources.FileIndex

/** What tells a file from a later one of the same name. */
private final case class FileStamp(bytes: Long, modifiedMillis: Long)

private object FileStamp {
  def of(files: Seq[FileStatus]): Map[Path, FileStamp] =
    files.map(file => file.getPath -> FileStamp(file.getLen, file.getModificationTime)).toMap

  def of(listing: FileIndex): Map[Path, FileStamp] = of(listing.listFiles(Nil, Nil).flatMap(_.files).map(_.fileStatus))
}
