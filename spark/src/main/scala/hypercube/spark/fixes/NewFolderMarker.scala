package hypercube.spark.fixes

import java.nio.charset.StandardCharsets.UTF_8

import hypercube.spark.fixes.OutputFiles.child
import org.apache.hadoop.fs.Path

/**
 * The first file in a folder that a write creates without one rename, as on an object store. Without it, the write's hidden
 * log would make the folder exist, and read as empty. Each write has its own, until some write has committed there.
 */
private[fixes] final class NewFolderMarker(files: OutputFiles, root: Path, id: String) {
  import NewFolderMarker._

  private val own = child(root, s"$Prefix$id.gz")

  def placeIfNew(): Unit =
    if (!files.exists(root))
      WriteLog.besideRoot(root, id).foreach(staging => files.move(draft(staging).getParent, root))
    else if (present.nonEmpty) files.move(draft(new WriteLog(files, root, id).folder), own)

  def removeOwn(): Unit = files.deleteTree(own)

  /** Those of all writes. A write removes them as it commits, since the folder is then a whole result. */
  def present: Seq[Path] = files.list(root).map(_.getPath).filter(isOne)

  /** Its folder has its name, since a move puts that folder within `root` if another write has just made `root`. */
  private def draft(staging: Path): Path = {
    val file = child(child(child(staging, WriteLog.StagedFiles), own.getName), own.getName)
    files.write(file)(_.write(WriteLog.MarkerText.getBytes(UTF_8)))
    file
  }
}

private[fixes] object NewFolderMarker {
  private val Prefix = StagedWrites.MarkerPrefix + "new-"

  def isOne(entry: Path): Boolean = entry.getName.startsWith(Prefix)
}
