package hypercube.spark.fixes

import java.io.IOException
import java.nio.charset.StandardCharsets.UTF_8
import java.util.UUID

import hypercube.spark.fixes.OutputFiles.child
import org.apache.hadoop.fs.Path
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter.{PENDING_DIR_NAME, SUCCEEDED_FILE_NAME}

/**
 * What one write has stored about itself, in a hidden folder within `root`. From it, any other write can undo or finish that
 * write, even if it was only paused and goes on.
 *
 * The writer makes a claim, stores its plan, moves its markers and files into place, and commits by renaming the claim.
 * Deleting the claim therefore keeps it from committing, and deleting its staged files keeps it from moving any more. It
 * deletes old files only once it has committed. All that is left to do, either way, is to delete files that the plan names.
 */
private[fixes] final class WriteLog(files: OutputFiles, root: Path, id: String) {
  import WriteLog._

  val folder: Path = child(root, Prefix + id)

  private val claim = child(folder, "_claim")
  private val commit = child(folder, "_commit")
  private val plan = child(folder, "_plan")
  private val heartbeat = child(folder, "_heartbeat")
  private val previousSuccess = child(folder, SUCCEEDED_FILE_NAME)
  private val success = child(root, SUCCEEDED_FILE_NAME)

  /** Where the write's own records are drafted. */
  private val drafts = child(folder, StagedFiles)

  /** The rows are staged in one of these, depending on whether `root` was a folder when the write began. */
  private val stagingFolders = folder +: besideRoot(root, id).toSeq

  /** The plan is stored while the claim stands, so looking in this order misses neither. */
  def isPublishing: Boolean = files.exists(claim) || files.exists(plan)

  /** By the file system's clock. An object store has no time for a folder. */
  def lastSignOfLifeMillis: Long =
    files.list(folder).filterNot(_.isDirectory).map(_.getModificationTime).maxOption.getOrElse(0L)

  def showSignOfLife(): Unit = files.touch(heartbeat)

  /** Never after [[storePlan]], so that a plan without a claim stays so. */
  def makeClaim(): Unit = files.touch(claim)

  def withdrawClaim(): Unit = files.delete(claim)

  def hasClaim: Boolean = files.exists(claim)

  /**
   * Whoever deletes the claim looks for the plan afterwards, so either they find it or this call finds the claim gone.
   *
   * @return the staged file for each marker
   */
  def storePlan(changes: Seq[FolderChange], marksSuccess: Boolean): Map[Path, Path] = {
    val markers = changes.flatMap(_.markers(id)).zipWithIndex.toMap.map { case (marker, number) =>
      marker -> child(drafts, s"marker-$number")
    }
    markers.values.foreach(files.write(_)(_.write(MarkerText.getBytes(UTF_8))))
    if (marksSuccess) files.touch(child(drafts, SUCCEEDED_FILE_NAME))
    val draft = child(drafts, plan.getName)
    files.write(draft)(FolderChange.write(changes, root, _))
    files.move(draft, plan)
    files.sync(folder)
    if (!hasClaim) throw new IOException(s"$claim has been deleted.")
    if (files.isFile(success)) files.move(success, previousSuccess)
    markers
  }

  def commitPlan(): Unit = files.move(claim, commit)

  /**
   * Finishes the write if it has committed, and otherwise undoes it. Any number of callers may do so at once, and any may crash.
   *
   * @param afterStep is called between operations, of which there may be many
   * @return whether this call has found it committed
   */
  def settle(afterStep: () => Unit): Boolean = {
    discardDraft(files, folder)
    withdrawClaim()
    // Without a plan the writer has changed nothing, and may have made a new claim by now.
    files.read(plan)(FolderChange.read(root, _)).filterNot(_ => hasClaim).exists { changes =>
      val isCommitted = files.exists(commit)
      if (isCommitted) files.sync(folder)
      else stagingFolders.foreach(staging => files.deleteTree(child(staging, StagedFiles)))
      clear(changes, if (isCommitted) _.removed else _.added, afterStep)
      if (isCommitted) markSuccess(child(drafts, SUCCEEDED_FILE_NAME))
      restoreSuccess()
      val vacated = changes.filter(isCommitted || _.added.nonEmpty).map(_.folder).filter(_ != root)
      for (each <- vacated.sortBy(-_.depth)) {
        files.deleteIfEmpty(each)
        afterStep()
      }
      // The plan goes last, since it alone brings a later write here.
      files.delete(commit)
      discardStaged()
      files.delete(plan)
      files.deleteIfEmpty(folder)
      isCommitted
    }
  }

  /** A folder's first marker is the first to come and the last to go, so a folder without it has nothing left to clear. */
  private def clear(changes: Seq[FolderChange], names: FolderChange => Seq[String], afterStep: () => Unit): Unit = {
    val marked = changes.filter { change =>
      afterStep()
      change.markers(id).headOption.exists(files.exists)
    }
    for (change <- marked; name <- names(change)) {
      files.delete(child(change.folder, name))
      afterStep()
    }
    // After a power cut, no deleted file may be back without its marker, and no marker without the plan.
    def syncMarked(): Unit = for (change <- marked) {
      files.sync(change.folder)
      afterStep()
    }
    syncMarked()
    for (change <- marked; marker <- change.markers(id).reverse) {
      files.delete(marker)
      if (marker.getParent != change.folder) files.deleteIfEmpty(marker.getParent)
      afterStep()
    }
    syncMarked()
  }

  /** Puts back the mark that [[storePlan]] has taken away, unless there is a newer one. */
  def restoreSuccess(): Unit = {
    markSuccess(previousSuccess)
    files.delete(previousSuccess)
  }

  /** Another caller of [[settle]] may be doing the same. */
  private def markSuccess(mark: Path): Unit = {
    def isDue: Boolean = files.exists(mark) && !files.exists(success)
    try if (isDue) files.move(mark, success)
    catch { case _: IOException if !isDue => }
  }

  /** Safe at any moment, since it leaves all that [[settle]] needs. The write fails unless it has moved all its files. */
  def discardStaged(): Unit = for (staging <- stagingFolders if files.isFolder(staging)) {
    files.deleteTree(child(staging, PENDING_DIR_NAME))
    discardDraft(files, staging)
    Seq(StagedFiles, heartbeat.getName).foreach(name => files.deleteTree(child(staging, name)))
    files.deleteIfEmpty(staging)
  }
}

private[fixes] object WriteLog {
  private val Prefix = ".spark-staging-"

  /** A reader's wildcard matches even a hidden folder, and skips only what is hidden within it. */
  val StagedFiles: String = "_files"

  /** Where a [[NewFolder]] is put together. */
  val DraftFolder: String = "_draft"

  val MarkerText: String =
    """A write is changing this folder, or has crashed while it did. This file is here to fail readers until the folder is whole.
      |The next write to the same path with hypercube's StagedWrites repairs it, even if that appends no rows.
      |""".stripMargin

  def isLog(entry: Path): Boolean = entry.getName.startsWith(Prefix)

  def idOf(log: Path): String = log.getName.stripPrefix(Prefix)

  /** The logs of writes to just this path. */
  def within(files: OutputFiles, root: Path): Seq[WriteLog] = withPrefix(files, root, Prefix, root)

  /** Those of writes that began before the path was a folder. */
  def beside(files: OutputFiles, root: Path): Seq[WriteLog] =
    besideRoot(root, "").toSeq.flatMap(stem => withPrefix(files, stem.getParent, stem.getName, root))

  def besideRoot(root: Path, id: String): Option[Path] =
    Option(root.getParent).map(child(_, s"$Prefix${UUID.nameUUIDFromBytes(root.getName.getBytes(UTF_8))}-$id"))

  /** A draft goes by one rename, since its writer may be about to publish it. */
  def discardDraft(files: OutputFiles, staging: Path): Unit = {
    val (draft, bin) = (child(staging, DraftFolder), child(staging, StagedFiles))
    if (files.exists(draft)) {
      val discarded = child(bin, s"discarded-${UUID.randomUUID()}")
      files.createFolder(bin)
      try files.moveToFreePath(draft, discarded)
      catch { case _: IOException if !files.exists(draft) => }
      files.deleteTree(discarded)
    }
  }

  private def withPrefix(files: OutputFiles, folder: Path, prefix: String, root: Path): Seq[WriteLog] =
    files.list(folder).filter(_.isDirectory).map(_.getPath.getName).collect {
      case name if name.startsWith(prefix) => new WriteLog(files, root, name.stripPrefix(prefix))
    }
}
