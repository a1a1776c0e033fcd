package hypercube.spark.foreign

import java.io.FileNotFoundException

import scala.jdk.CollectionConverters._

import com.fasterxml.jackson.databind.node.ObjectNode
import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.core.files.PartlyListedWrites
import org.apache.hadoop.fs.{FileStatus, Path}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.datasources.InMemoryFileIndex

/** The folder of a table of files. Its files are those in it and in its partitions, such as `day=1`. */
private final class TableFolder(val path: Path, options: Map[String, String], session: SparkSession) {
  private val settings = session.sessionState.newHadoopConfWithOptions(options)

  /** The same by whichever path the folder is named. */
  lazy val identity: String = CanonicalPath(path, settings)

  def holds(file: Path): Boolean = TableFolder.around(file.getParent) == path

  /** The files that it has now. They are found once, and only if they are asked for. */
  lazy val present: Map[Path, FileStamp] = withWholeWrites {
    val children =
      try path.getFileSystem(settings).listStatus(path).toSeq
      catch { case _: FileNotFoundException => Seq.empty[FileStatus] }
    val (files, folders) = children.filterNot(child => TableFolder.isHidden(child.getPath)).partition(_.isFile)
    val partitions = folders.map(_.getPath).filter(TableFolder.isPartition)
    FileStamp.of((files ++ allBelow(partitions)).filter(file => file.getLen > 0 && holds(file.getPath)))
  }

  /** A listing that a write has overtaken is made anew, since a night would keep a part of that write for good. */
  private def withWholeWrites(listing: => Map[Path, FileStamp]): Map[Path, FileStamp] = {
    def paths(files: Map[Path, FileStamp]) = files.keys.map(_.toString).asJavaCollection
    Iterator
      .fill(TableFolder.MostListings)(listing)
      .find(files => PartlyListedWrites.missingFile(paths(files), () => paths(listing)).isEmpty)
      .getOrElse(
        throw new CodedException(
          ErrorCode.TABLE_CHANGED,
          s"A write to $path was published each time that it was listed. Run the query again."))
  }

  private def allBelow(folders: Seq[Path]): Seq[FileStatus] =
    new InMemoryFileIndex(session, folders, options.updated("recursiveFileLookup", "true"), None).allFiles()

  /** The files that the night first found here, by whichever path. They are stored by their names within the folder. */
  def pinned(pins: StoredPins)(proposal: => Map[Path, FileStamp]): Map[Path, FileStamp] =
    filesIn(pins.first(s"Folder $identity")(stateOf(proposal)))

  /** The same for a recursive lookup, with the files of all subfolders. */
  def tree(pins: StoredPins): Map[Path, FileStamp] =
    filesIn(
      pins.first(s"Tree $identity")(stateOf(withWholeWrites(FileStamp.of(allBelow(Seq(path)).filter(_.getLen > 0))))))

  private def filesIn(state: ObjectNode): Map[Path, FileStamp] =
    state
      .get("files")
      .properties
      .asScala
      .map { file =>
        val stamp = FileStamp(file.getValue.get("bytes").asLong, file.getValue.get("modified").asLong)
        new Path(path, new Path(null, null, "./" + file.getKey)) -> stamp
      }
      .toMap

  private def stateOf(files: Map[Path, FileStamp]): ObjectNode = {
    val state = StoredPins.newState()
    val listed = state.putObject("files")
    for ((file, stamp) <- files) {
      val name = file.toUri.getPath.stripPrefix(path.toUri.getPath).stripPrefix("/")
      listed.putObject(name).put("bytes", stamp.bytes).put("modified", stamp.modifiedMillis)
    }
    state
  }
}

private object TableFolder {
  private val MostListings = 5

  /** The folder of the table that this one is, or is a partition of. */
  def around(folder: Path): Path = if (isPartition(folder)) around(folder.getParent) else new Path(folder.toString)

  private def isPartition(folder: Path): Boolean = folder.getName.contains("=")

  /** Spark reads none of these. */
  private def isHidden(child: Path): Boolean =
    child.getName.startsWith(".") || child.getName.startsWith("_") && !isPartition(child) ||
      child.getName.endsWith("._COPYING_")
}
