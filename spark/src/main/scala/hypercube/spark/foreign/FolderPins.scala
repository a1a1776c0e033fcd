package hypercube.spark.foreign

import com.fasterxml.jackson.databind.node.ObjectNode
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.datasources.{InMemoryFileIndex, PartitioningAwareFileIndex}

/**
 * Pins one reading of Parquet files. A catalog's name, a path, a wildcard, a partition and a view can all read one
 * [[TableFolder]], so the folder has the pin. A reading gets those of its own files that the folder had then, and fails if
 * one of them may have gone.
 */
private final class FolderPins(table: ParquetFolder, pins: StoredPins, session: SparkSession) {
  private val roots = table.roots

  /** A file that is named by itself is a table of its own. */
  private val folders: Seq[TableFolder] = {
    val files = table.listing match {
      case listing: PartitioningAwareFileIndex => listing.allFiles().map(_.getPath).toSet
      case _ => Set.empty[Path]
    }
    val named = roots
      .filterNot(root => files(root) && table.isAllOfItsRoot)
      .map(root => if (files(root)) root.getParent else root)
    (named ++ (if (table.isRecursive) files.map(_.getParent) else Nil))
      .map(TableFolder.around)
      .distinct
      .map(new TableFolder(_, table.hadoopOptions, session))
  }

  /** Whether the reading's files are by definition the folder's. Those of a view may be older, and a metastore may lack some. */
  private val isWholeFolder = table.isAllOfItsRoot && table.view.isEmpty && folders.map(_.path) == roots &&
    table.listing.isInstanceOf[InMemoryFileIndex]

  def folderIdentities: Set[String] = folders.map(_.identity).toSet

  /** @param otherNames readings with the same files. If one of them has a pin, this one begins with a copy */
  def pin(otherNames: Seq[String]): ObjectNode = {
    val stored = pins.find(table.name).orElse(otherNames.iterator.flatMap(pins.find).nextOption())
    val state = pins.first(table.name)(stored.getOrElse(narrowed()))
    if (stored.nonEmpty) requireOneState(FileStamp.of(ParquetFolder.filesIn(state)))
    state
  }

  private def narrowed(): ObjectNode = {
    val first = FileStamp.of(table.listing)
    val pinned = folders.map(folder => folder -> pinnedIn(folder, first))
    // A catalog caches its listing, and another query may have pinned the folder since this one was analysed.
    val trees = folders.filter(top => table.isRecursive && roots.contains(top.path)).map(top => top -> top.tree(pins))
    val missed = (pinned ++ trees).flatMap(_._2.keys).filterNot(first.contains).flatMap(withFoldersAbove).toSet
    val isBehind = table.view.isEmpty && roots.exists(missed)
    if (missed.nonEmpty) lateMatches.find(missed).foreach(late => throw changed(late, "added to"))
    if (isBehind) table.listing.refresh()
    val listed = if (isBehind) FileStamp.of(table.listing) else first
    val added = pinned.flatMap { case (folder, files) => addedTo(folder, files, listed) }.toSet ++
      trees.flatMap { case (top, files) => inLaterSubfolders(top, files.keySet, listed.keySet) }
    requireOlderFiles(listed.keySet, added)
    table.stateWithout(file => added(file) || !listed.contains(file))
  }

  private def pinnedIn(folder: TableFolder, listed: Map[Path, FileStamp]): Map[Path, FileStamp] =
    folder.pinned(pins)(if (isWholeFolder) listed.filter(file => folder.holds(file._1)) else asWhenMatched(folder))

  private def asWhenMatched(folder: TableFolder): Map[Path, FileStamp] =
    folder.present.filterNot { case (file, _) => withFoldersAbove(file).exists(lateMatches) }

  /** Those that came after Spark had matched the wildcard. Nothing may ask for them before a folder has been listed. */
  private lazy val lateMatches: Set[Path] = table.presentMatches.toSet -- roots

  private def inLaterSubfolders(top: TableFolder, pinned: Set[Path], listed: Set[Path]): Set[Path] = {
    val subfolders = pinned.map(_.getParent)
    listed.filter(file => !subfolders(file.getParent) && withFoldersAbove(file).contains(top.path))
  }

  /** The listed files that came after the folder's pin. Any other difference fails. */
  private def addedTo(folder: TableFolder, pinned: Map[Path, FileStamp], listed: Map[Path, FileStamp]): Set[Path] = {
    val added = listed.keySet.filter(file => folder.holds(file) && !pinned.contains(file))
    val unlisted = pinned.keySet.filter(file => !listed.contains(file) && mayBeAskedFor(file))
    for (file <- (added ++ unlisted).find(!folder.present.contains(_))) throw changed(file, "removed from")
    for ((file, stamp) <- pinned if listed.get(file).exists(_ != stamp)) throw changed(file, "written anew in")
    added
  }

  private def mayBeAskedFor(file: Path): Boolean = !table.isAllOfItsRoot || withFoldersAbove(file).contains(roots.head)

  /** A path that has only new files is not read as empty. Of a wildcard's matches, some may be new. */
  private def requireOlderFiles(listed: Set[Path], added: Set[Path]): Unit = if (added.nonEmpty) {
    val older = (listed -- added).flatMap(withFoldersAbove)
    val wholly = roots.filter(added.flatMap(withFoldersAbove)).filterNot(older)
    if (wholly.nonEmpty && (older.isEmpty || !table.hasWildcard)) throw changed(wholly.head, "added to")
  }

  /** Earlier builds pinned each name by itself. The first such pin that is met becomes the folder's. */
  private def requireOneState(stored: Map[Path, FileStamp]): Unit =
    if (isWholeFolder)
      for (folder <- folders) {
        val (pinned, own) = (pinnedIn(folder, stored), stored.filter(file => folder.holds(file._1)))
        for (file <- (pinned.keySet ++ own.keySet).find(file => pinned.get(file) != own.get(file)))
          throw LostPin(
            s"$file has been removed from the ${table.name} or added to it, and the night has read both states.")
      }

  private def withFoldersAbove(file: Path): Iterator[Path] = Iterator.iterate(file)(_.getParent).takeWhile(_ != null)

  private def changed(file: Path, how: String) =
    LostPin(s"$file has been $how the ${table.name} since the night began.")
}
