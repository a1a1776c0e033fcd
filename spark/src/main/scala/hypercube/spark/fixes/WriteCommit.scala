package hypercube.spark.fixes

import java.io.IOException
import java.nio.file.AccessDeniedException
import java.util.concurrent.ThreadLocalRandom

import scala.concurrent.duration.{Deadline, DurationInt, FiniteDuration}
import scala.util.Try

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.spark.fixes.OutputFiles.{child, despiteInterrupt, upwardsFrom}
import org.apache.hadoop.fs.Path
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter.SUCCEEDED_FILE_NAME

/**
 * Publishes all of a write's files or none. The writes to one path take turns at this. See [[WriteLog]] for the steps.
 *
 * @param staged the staged file for each file of the result
 * @param replaced the folders whose present contents are to go
 * @param patience how long another write may give no sign of life before this one undoes it. No result depends on it.
 */
private[fixes] final class WriteCommit(
    files: OutputFiles,
    root: Path,
    id: String,
    staged: Map[Path, Path],
    replaced: Set[Path],
    patience: FiniteDuration) {
  private val log = new WriteLog(files, root, id)
  private val newFolderMarker = new NewFolderMarker(files, root, id)
  private val added = staged.keys.toSeq.groupMap(_.getParent)(_.getName)
  private var nextSignOfLife = Deadline.now + patience / 10

  /**
   * @param mustBeFirst whether it fails if `root` holds anything
   * @param beforeCommit is called while all new files are in place, and no reader can use them
   */
  def run(mustBeFirst: Boolean, marksSuccess: Boolean, beforeCommit: () => Unit): Unit = {
    var hasTurn, mayBeCommitted, isCommitted = false
    try {
      newFolderMarker.placeIfNew()
      awaitTurn()
      hasTurn = true
      if (mustBeFirst && files
          .list(root)
          .map(_.getPath)
          .exists(entry => !WriteLog.isLog(entry) && !NewFolderMarker.isOne(entry)))
        throw new IOException(
          s"Another job has written to $root at the same time, so this one has published nothing. Run it again.")
      val changes = plan()
      val markers = log.storePlan(changes, marksSuccess)
      changes.filter(_.markers(id).nonEmpty).foreach(moveIn(_, markers))
      syncWaysToNewFiles()
      beforeCommit()
      if (!log.hasClaim) throw new IOException(s"The claim in ${log.folder} has been deleted.")
      mayBeCommitted = true
      log.commitPlan()
      isCommitted = true
      log.settle(() => step())
    } catch {
      case failure: Throwable =>
        val wasUndone = hasTurn && !mayBeCommitted && Try(!log.hasClaim).getOrElse(false)
        val settled = Try(despiteInterrupt {
          // A copy between two disks, or within an object store, may have ended after another write undid this one.
          if (wasUndone) staged.keys.foreach(files.delete)
          // Another write may have finished this one, and deleted its log.
          val hasCommitted = log.settle(() => step()) || mayBeCommitted && staged.keys.headOption.exists(files.exists)
          log.restoreSuccess()
          hasCommitted
        })
        settled.failed.foreach(failure.addSuppressed)
        if (settled.isFailure && mayBeCommitted && !isCommitted) throw WriteCommit.inDoubt(root, failure)
        if (!settled.toOption.exists(_ || isCommitted)) throw explained(failure, wasUndone, isCommitted)
    }
  }

  /** For a change of one step, which needs no plan. */
  def inTurn(change: => Unit): Unit =
    try {
      awaitTurn()
      change
    } finally Try(despiteInterrupt(log.withdrawClaim()))

  private def explained(failure: Throwable, wasUndone: Boolean, isCommitted: Boolean): Throwable =
    if (isCommitted)
      new IOException(
        s"The write to $root is saved, but what it replaces is still there, so readers fail. " +
          s"Remove the cause, and append no rows to finish it: ${failure.getMessage}",
        failure
      )
    else if (wasUndone)
      new IOException(
        s"Another job has taken over $root while this one stalled, so this one has published nothing. Run it again.",
        failure)
    else failure

  /** Each write claims before it looks for others, so of two at least one sees the other. */
  private def awaitTurn(): Unit = {
    val deadline = WriteCommit.LongestWait.fromNow
    var pauseMillis = 20L
    log.makeClaim()
    var rivals = publishers()
    while (rivals.nonEmpty) {
      log.showSignOfLife()
      val nowMillis = log.lastSignOfLifeMillis
      val (live, silent) = rivals.partition(nowMillis - _.lastSignOfLifeMillis < patience.toMillis)
      if (live.isEmpty) silent.foreach(_.settle(() => step()))
      else log.withdrawClaim()
      if (deadline.isOverdue())
        throw new IOException(
          s"Other jobs have kept $root busy for ${WriteCommit.LongestWait}, so this one has published nothing. Run it again.")
      if (live.nonEmpty) {
        Thread.sleep(ThreadLocalRandom.current.nextLong(pauseMillis))
        pauseMillis = math.min(2 * pauseMillis, WriteCommit.LongestPauseMillis)
        log.makeClaim()
      }
      rivals = publishers()
    }
  }

  /** A job may also be given the path of a partition, and another that of its table. */
  private def publishers(): Seq[WriteLog] = {
    val tables = upwardsFrom(root).takeWhile(WriteCommit.isPartition).map(_.getParent)
    val above = (added.keySet ++ replaced).map(upwardsFrom).flatMap(way => way.take(math.max(1, way.indexOf(root))))
    val below = replaced.flatMap(contents).map(_.folder)
    (above ++ below ++ tables + root).toSeq.flatMap { folder =>
      step()
      WriteLog.within(files, folder).filter(other => other.folder != log.folder && other.isPublishing)
    }
  }

  private def plan(): Seq[FolderChange] = {
    val removed =
      (replaced ++ newFolderMarker.present).toSeq.flatMap(contents).groupMapReduce(_.folder)(_.removed.toSet)(_ ++ _)
    for (needed <- added.keys.flatMap(upwardsFrom) if removed.get(needed.getParent).exists(_(needed.getName)))
      throw new IOException(
        s"$needed is a link or a file, and cannot be replaced by a folder in one step. Remove it, or write to another path.")
    (removed.keySet ++ added.keySet).toSeq.sortBy(_.toString).map { folder =>
      val old = removed.getOrElse(folder, Set.empty[String]).filter(folder != root || _ != SUCCEEDED_FILE_NAME)
      FolderChange(folder, added.getOrElse(folder, Nil), old.toSeq.sorted)
    }
  }

  /** The removal of all that is not staged. A link counts as a file, and is not followed. */
  private def contents(top: Path): Seq[FolderChange] = {
    def below(folder: Path): Seq[FolderChange] = {
      step()
      val entries = files.list(folder).filterNot(entry => WriteLog.isLog(entry.getPath))
      val (folders, plain) = entries.partition(entry => entry.isDirectory && !files.isLink(entry.getPath))
      FolderChange(folder, Nil, plain.map(_.getPath.getName)) +:
        folders.flatMap(entry => below(child(folder, entry.getPath.getName)))
    }
    if (top != root && (files.isLink(top) || files.isFile(top))) Seq(FolderChange(top.getParent, Nil, Seq(top.getName)))
    else below(top)
  }

  private def moveIn(change: FolderChange, markers: Map[Path, Path]): Unit = {
    for (marker <- change.markers(id)) {
      files.createFolder(marker.getParent)
      files.move(markers(marker), marker)
      files.sync(marker.getParent)
    }
    for (file <- change.added.map(child(change.folder, _))) {
      files.move(staged(file), file)
      files.sync(file)
      step()
    }
    files.sync(change.folder)
    step()
  }

  /** Any folder above a new file may be new too, and outlasts a power cut only once its parent is synced. */
  private def syncWaysToNewFiles(): Unit = for (folder <- added.keySet.flatMap(upwardsFrom(_).tail)) {
    // A folder that may not be read is not one that this write has made.
    try files.sync(folder)
    catch { case _: AccessDeniedException => }
    step()
  }

  private def step(): Unit = if (nextSignOfLife.isOverdue()) {
    log.showSignOfLife()
    nextSignOfLife = Deadline.now + patience / 10
  }
}

private object WriteCommit {
  private val LongestWait = 1.hour
  private val LongestPauseMillis = 2000L

  /** The step that commits may take effect and fail all the same, if its answer is lost. */
  def inDoubt(root: Path, failure: Throwable): CodedException = new CodedException(
    ErrorCode.OUTCOME_UNKNOWN,
    s"The write to $root may be saved, since its disk failed just as it committed: ${failure.getMessage}. " +
      "Append no rows there to settle it, and look before you repeat it.",
    failure
  )

  def isPartition(folder: Path): Boolean = folder.getName.contains('=')
}
