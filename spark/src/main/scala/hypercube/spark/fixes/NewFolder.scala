package hypercube.spark.fixes

import scala.concurrent.duration.FiniteDuration
import scala.util.Try

import hypercube.spark.fixes.OutputFiles.{child, upwardsFrom}
import org.apache.hadoop.fs.Path
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter.SUCCEEDED_FILE_NAME

/**
 * Publishes a result whose path does not exist yet by one rename, so that no reader finds it empty or in part.
 *
 * @param draft the hidden folder in which it is put together
 * @param staged the staged file for each file of the result
 */
private[fixes] final class NewFolder(files: OutputFiles, root: Path, draft: Path, staged: Map[Path, Path]) {

  def isPossible: Boolean =
    files.movesFoldersAtOnce && !files.exists(root) && staged.nonEmpty && staged.keys.forall(
      upwardsFrom(_).contains(root))

  /**
   * @param requireWhole is called once the draft is complete, and fails if another write has begun to discard it
   * @return false if another write has made the folder first. The files are then staged as they were.
   */
  def publish(marksSuccess: Boolean, patience: FiniteDuration, requireWhole: () => Unit): Boolean = {
    val drafted = staged.toSeq.map { case (target, source) => source -> inDraft(target) }
    val folders = drafted.map(_._2.getParent).distinct
    folders.foreach(files.createFolder)
    for ((source, target) <- drafted) {
      files.move(source, target)
      files.sync(target)
    }
    if (marksSuccess) files.touch(child(draft, SUCCEEDED_FILE_NAME))
    folders.flatMap(upwardsFrom(_).takeWhile(_ != draft.getParent)).distinct.foreach(files.sync)
    requireWhole()
    val renamed = Try(inTurn(patience)(files.moveToFreePath(draft, root)))
    OutputFiles.despiteInterrupt {
      // A rename may take effect and fail all the same, if its answer is lost.
      val isPublished = renamed.isSuccess ||
        Try(files.exists(staged.keys.head)).getOrElse(throw WriteCommit.inDoubt(root, renamed.failed.get))
      if (isPublished) Try(files.sync(root.getParent))
      else if (files.exists(root)) drafted.foreach { case (source, target) => files.move(target, source) }
      else renamed.get
      isPublished
    }
  }

  /** A partition's path takes turns with the writes to its table, within whose folder it is staged. */
  private def inTurn(patience: FiniteDuration)(rename: => Unit): Unit =
    if (!WriteCommit.isPartition(root)) rename
    else
      new WriteCommit(files, root.getParent, WriteLog.idOf(draft.getParent), Map.empty, Set.empty, patience)
        .inTurn(rename)

  private def inDraft(target: Path): Path =
    upwardsFrom(target).takeWhile(_ != root).map(_.getName).foldRight(draft)((name, folder) => child(folder, name))
}
