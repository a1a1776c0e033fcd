package hypercube.spark.fixes

import java.io.IOException
import java.nio.charset.StandardCharsets.UTF_8
import java.util.UUID

import scala.util.Try

import hypercube.spark.fixes.OutputFiles.{checksumOf, child}
import org.apache.hadoop.fs.Path

/**
 * Turns a file that a write replaces into a folder that reads the same. No file system does that in one step, so the file
 * waits beside its path, under a name that follows from that path. Any later write finds it there and finishes the move.
 */
private[fixes] final class ReplacedFile(files: OutputFiles, file: Path) {

  /** It has a folder for each write that is at work here, or has crashed. The root of a file system has none. */
  private val waiting: Option[Path] =
    Option(file.getParent).map(child(_, s".replaced-${UUID.nameUUIDFromBytes(file.getName.getBytes(UTF_8))}"))

  /** Where the file waits, if its path is missing for that reason. */
  def waitingPlace: Option[Path] = waiting.filter(folder => files.list(folder).nonEmpty && !files.exists(file))

  def wrapInFolder(writeId: String): Unit = for (own <- waiting.map(child(_, writeId))) {
    try {
      files.createFolder(wrapperIn(own))
      markersOf(own).foreach(files.write(_)(_.write(WriteLog.MarkerText.getBytes(UTF_8))))
      moveToFreePath(file, child(wrapperIn(own), file.getName))
    } catch {
      case failure: Throwable =>
        Try(OutputFiles.despiteInterrupt(settle())).failed.foreach(failure.addSuppressed)
        throw failure
    }
    OutputFiles.despiteInterrupt(settle())
  }

  /**
   * Any number of callers may do this at once, and any may crash.
   *
   * @return whether it has made the path exist again
   */
  def settle(): Boolean = waiting.exists { folder =>
    val writes = files.list(folder).map(entry => child(folder, entry.getPath.getName))
    val wasMissing = writes.nonEmpty && !files.exists(file)
    writes.foreach(settle)
    if (writes.nonEmpty) files.deleteIfEmpty(folder)
    wasMissing && files.exists(file)
  }

  private def settle(write: Path): Unit = {
    val wrapper = wrapperIn(write)
    val wrapped = child(wrapper, file.getName)
    try
      if (files.exists(wrapped)) {
        if (!files.exists(file)) {
          files.delete(checksumOf(file))
          // Another overwrite may have been quicker, and then this is its result.
          moveToFreePath(if (files.isFolder(wrapped)) wrapped else wrapper, file)
          files.sync(file.getParent)
        } else if (files.isFolder(file)) {
          // Either a move by copying has stopped before its deletion, or another program has written there since.
          if (files.isFile(child(file, file.getName))) files.deleteTree(wrapper)
          else moveToFreePath(wrapper, child(file.getParent, s".replaced-${write.getName}"))
        }
      }
    catch { case _: IOException if !files.exists(wrapped) => }
    for (marker <- markersOf(write).reverse) {
      files.delete(marker)
      if (marker.getParent != file.getParent) files.deleteIfEmpty(marker.getParent)
    }
    Seq(wrapper, write).foreach(files.deleteIfEmpty)
  }

  private def wrapperIn(write: Path): Path = child(write, WriteLog.StagedFiles)

  /** Without them, a wildcard over the file and its neighbours would just miss it. */
  private def markersOf(write: Path): Seq[Path] =
    FolderChange(file.getParent, Nil, Seq(file.getName)).markers(write.getName)

  private def moveToFreePath(source: Path, target: Path): Unit =
    if (files.movesFoldersAtOnce) files.moveToFreePath(source, target) else files.move(source, target)
}
