package hypercube.spark.foreign

import java.io.FileNotFoundException

import org.apache.hadoop.conf.Configuration
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.datasources.PartitionedFile
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.sources.Filter
import org.apache.spark.sql.types.StructType
import org.apache.spark.util.SerializableConfiguration

/** Spark's Parquet reader, which here refuses a file that has been removed or written anew since it was listed. */
private final class UnchangedParquetFormat extends ParquetFileFormat {
  override def buildReaderWithPartitionValues(
      session: SparkSession,
      data: StructType,
      partition: StructType,
      required: StructType,
      filters: Seq[Filter],
      options: Map[String, String],
      hadoop: Configuration): PartitionedFile => Iterator[InternalRow] = {
    val open = super.buildReaderWithPartitionValues(session, data, partition, required, filters, options, hadoop)
    val settings = session.sparkContext.broadcast(new SerializableConfiguration(hadoop))
    // The look comes second, so that it also sees a change just before the opening, and explains a failure to open.
    file =>
      try open(file)
      finally UnchangedParquetFormat.requireUnchanged(file, settings.value.value)
  }
}

private object UnchangedParquetFormat {
  private def requireUnchanged(listed: PartitionedFile, hadoop: Configuration): Unit = {
    val path = listed.toPath
    def changed(how: String) = LostPin(s"$path has been $how since the night began.")
    val now =
      try path.getFileSystem(hadoop).getFileStatus(path)
      catch { case _: FileNotFoundException => throw changed("removed") }
    if (now.getLen != listed.fileSize || !isSameTime(now.getModificationTime, listed.modificationTime))
      throw changed("written anew")
  }

  /** An object store may list milliseconds, and tell only whole seconds of a single object. */
  private def isSameTime(toldMillis: Long, listedMillis: Long): Boolean =
    toldMillis == listedMillis || toldMillis == listedMillis / 1000 * 1000
}
