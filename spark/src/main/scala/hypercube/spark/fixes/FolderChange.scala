package hypercube.spark.fixes

import java.io.{DataInput, DataOutput, IOException}

import hypercube.spark.fixes.OutputFiles.child
import org.apache.hadoop.fs.Path
import org.apache.hadoop.io.WritableUtils

/** The files that a write adds to one folder and removes from it, by their names. */
private[fixes] final case class FolderChange(folder: Path, added: Seq[String], removed: Seq[String]) {

  /**
   * Files that fail whoever reads the folder while it changes. Each is text under a name that promises another format. They
   * are named like the folder's own files, so that a wildcard for their prefix or extension finds one too.
   */
  def markers(writeId: String): Seq[Path] = {
    val visible = (added ++ removed).filterNot(name => name.startsWith(".") || name.startsWith("_"))
    val extensions = visible.map(FolderChange.Extension.findFirstIn(_).getOrElse(".gz")).distinct
    val stem = StagedWrites.MarkerPrefix + writeId
    val names = extensions.flatMap {
      case checked if FolderChange.CheckedFormats.exists(checked.endsWith) => Seq(stem + checked)
      // Any file is valid text, so the wildcard has to find a folder.
      case text => Seq(s"$stem$text.gz", s"$stem$text/$stem.gz")
    }
    if (names.isEmpty && (added ++ removed).nonEmpty) Seq(child(folder, s"$stem.gz"))
    else names.distinct.map(child(folder, _))
  }
}

/** Changes are stored relative to the write's own folder where they can be, so that a copy of it is repaired by itself. */
private[fixes] object FolderChange {
  private val Extension = """(\.[a-z]+\d?){1,2}$""".r
  private val CheckedFormats = Seq(".parquet", ".orc", ".avro", ".gz")

  def write(changes: Seq[FolderChange], root: Path, out: DataOutput): Unit = {
    out.writeInt(changes.size)
    for (change <- changes) {
      val absolute = change.folder.toUri.getPath
      val isBelow = OutputFiles.upwardsFrom(change.folder).contains(root)
      WritableUtils.writeString(
        out,
        if (isBelow) absolute.stripPrefix(root.toUri.getPath).stripPrefix("/") else absolute)
      Seq(change.added, change.removed).foreach(names => WritableUtils.writeStringArray(out, names.toArray))
    }
  }

  def read(root: Path, in: DataInput): Seq[FolderChange] = Seq.fill(in.readInt()) {
    val place = WritableUtils.readString(in)
    val folder = if (place.isEmpty) root else child(root, place)
    val (added, removed) = (WritableUtils.readStringArray(in).toSeq, WritableUtils.readStringArray(in).toSeq)
    for (path <- (added ++ removed).find(_.contains('/')))
      throw new IOException(s"The record of an unfinished write to $root is damaged: $path is not a file's name.")
    FolderChange(folder, added, removed)
  }
}
