package hypercube.spark.fixes

import scala.util.Try

import hypercube.core.error.{CodedException, ErrorCode}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.execution.datasources.InMemoryFileIndex

/** Finds an unfinished write for a reader that might skip its markers. */
private object SkippedMarkers {
  private val Filters = Seq("pathGlobFilter", "modifiedBefore", "modifiedAfter")

  /** No task need open it, as under a limit. A listing that these options filter does not even have it, and is made anew. */
  def inListing(session: SparkSession, listing: InMemoryFileIndex, options: Map[String, String]): Option[Path] = {
    val (filters, others) = options.toSeq.partition(option => Filters.exists(_.equalsIgnoreCase(option._1)))
    val whole =
      if (filters.isEmpty) listing
      else new InMemoryFileIndex(session, listing.rootPaths, others.toMap.updated("recursiveFileLookup", "true"), None)
    whole.allFiles().map(_.getPath).find(isMarker)
  }

  /** One beside the files that a wildcard or a list of names has chosen. A folder that may not be listed shows none. */
  def besideChosenFiles(listing: InMemoryFileIndex, settings: => Configuration): Option[Path] = {
    lazy val hadoop = settings
    val listed = listing.allFiles().map(_.getPath).toSet
    val folders = listing.rootPaths.filter(listed).map(_.getParent).toSet
    folders.iterator
      .flatMap(folder => Try(filesAt(folder, hadoop).list(folder)).getOrElse(Nil))
      .map(_.getPath)
      .find(isMarker)
  }

  /** Spark reads a table whose path is missing as empty. */
  def forMissingFile(listing: InMemoryFileIndex, settings: => Configuration): Option[Path] =
    listing.rootPaths match {
      case Seq(root) if listing.allFiles().isEmpty =>
        Try(new ReplacedFile(filesAt(root, settings), root).waitingPlace).getOrElse(None)
      case _ => None
    }

  def refusal(marker: Path): CodedException = new CodedException(
    ErrorCode.TABLE_CHANGED,
    s"$marker shows that a write is changing these files, or crashed while it did. " +
      "Read again once a write there has succeeded."
  )

  private def isMarker(file: Path): Boolean = file.getName.startsWith(StagedWrites.MarkerPrefix)

  private def filesAt(path: Path, settings: Configuration) = new OutputFiles(path.getFileSystem(settings))
}
