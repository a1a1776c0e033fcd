package hypercube.spark.fixes

import java.io.{FileNotFoundException, IOException}
import java.nio.file.{Files, Paths}

import scala.util.Try

import org.apache.hadoop.fs.{ChecksumFileSystem, FileStatus, FileSystem, Path}
import org.apache.hadoop.mapreduce.{JobContext, OutputCommitter, TaskAttemptContext}
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter.SUCCEEDED_FILE_NAME
import org.apache.spark.internal.io.FileCommitProtocol.TaskCommitMessage
import org.apache.spark.internal.io.{FileCommitProtocol, FileNameSpec, HadoopMapReduceCommitProtocol}
import org.apache.spark.sql.{SaveMode, SparkSession}
import org.apache.spark.sql.execution.SQLExecution
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand

/**
 * Has a DataFrame's `write` publish exactly the files that its tasks have reported, from a folder of its own.
 *
 * Hadoop's committer publishes whatever lies in `_temporary/0`, which all writes to one path share. There it finds the
 * files of a write that has crashed, and misses its own if another write has tidied up.
 *
 * A write that creates or replaces a whole folder fails rather than publish beside another. Each write announces its commit
 * before it looks for others, so of two at least one sees the other. No write waits, so a crashed one holds up none.
 */
final class StagedWrites(jobId: String, path: String, replacesPartitions: Boolean)
    extends HadoopMapReduceCommitProtocol(jobId, path, replacesPartitions) {

  private var replacesAll = false
  @transient private var replacedPartitions = List.empty[Path]
  private val wantsWholeFolder = !replacesPartitions && StagedWrites.createsOrOverwrites(path)

  private def ownFolder: Path = FileCommitProtocol.getStagingDir(path, jobId)

  /** A reader's wildcard matches even a hidden folder, and skips only what is hidden within it. */
  @transient override protected lazy val stagingDir: Path = new Path(ownFolder, "_files")

  /** It is given no file, and only makes the mark of success. */
  override protected def setupCommitter(task: TaskAttemptContext): OutputCommitter =
    new FileOutputCommitter(ownFolder, task)

  override def newTaskTempFile(task: TaskAttemptContext, partition: Option[String], name: FileNameSpec): String =
    newTaskTempFileAbsPath(task, partition.fold(path)(new Path(path, _).toString), name)

  /** An overwrite stops earlier writes at once, but keeps the previous result until its own files are complete. */
  override def deleteWithJob(files: FileSystem, target: Path, recursive: Boolean): Boolean =
    if (target == files.makeQualified(new Path(path)) && files.getFileStatus(target).isDirectory) {
      replacesAll = true
      delete(files, children(files).filter(isStaging))
      true
    } else if (isBelow(files.makeQualified(new Path(path)), target)) {
      replacedPartitions ::= target
      true
    } else super.deleteWithJob(files, target, recursive)

  override def commitJob(job: JobContext, tasks: Seq[TaskCommitMessage]): Unit = {
    val files = ownFolder.getFileSystem(job.getConfiguration)
    failIfStopped(files)
    lazy val present = files.listStatus(stagingDir).map(_.getPath.getName).toSet
    val reported = tasks.flatMap(_.obj.asInstanceOf[(Map[String, String], Set[String])]._1.keys)
    for (lost <- reported.find(file => !present(new Path(file).getName)))
      throw new FileNotFoundException(s"$lost has been deleted, perhaps by another write to $path.")
    val announcement = new Path(ownFolder, StagedWrites.Committing)
    if (!files.mkdirs(announcement)) throw new IOException(s"$announcement cannot be created.")
    if (replacesAll || wantsWholeFolder) makeWay(withoutChecksums(files))
    delete(files, replacedPartitions)
    super.commitJob(job, tasks)
    val mark = new Path(ownFolder, SUCCEEDED_FILE_NAME)
    // The rows are published, so nothing may fail the write now. Another write's mark serves as well.
    if (!replacesPartitions) Try(files.rename(mark, new Path(path, mark.getName)))
    tidy(job)
  }

  override def abortJob(job: JobContext): Unit = tidy(job)

  /** Tasks that run again make the staged files anew, but only the job's start makes this folder. */
  private def failIfStopped(files: FileSystem): Unit =
    if (!files.exists(new Path(ownFolder, FileOutputCommitter.PENDING_DIR_NAME)))
      throw new FileNotFoundException(s"$ownFolder has been deleted, perhaps by another write to $path.")

  /** Leaves the folder without a result, or else fails before it has deleted anything. */
  private def makeWay(files: FileSystem): Unit = {
    val published = contents(files)
    val others = children(files).filter(child => isStaging(child) && child.getName != ownFolder.getName)
    // The second listing shows a write that has finished, and withdrawn its announcement, since the first. What has merely
    // gone was deleted by an overwrite that this one has stopped.
    val meetsAnother = others.exists(other => files.exists(new Path(other, StagedWrites.Committing))) ||
      !contents(files).map(_.getPath).forall(published.map(_.getPath).toSet)
    if (meetsAnother || !replacesAll && published.nonEmpty)
      throw new IOException(
        s"Another job has written to $path at the same time, so this one has published nothing. Run it again.")
    failIfStopped(files)
    // A later write may be publishing into the same partitions, so only what was listed goes, and a folder only if empty.
    val (folders, plain) = published.partition(_.isDirectory)
    delete(files, plain.map(_.getPath))
    folders.foreach(folder => Try(files.delete(folder.getPath, false)))
  }

  /** Hadoop's local file system hides its `.crc` files, and cannot delete a single file whose name has a colon. */
  private def withoutChecksums(files: FileSystem): FileSystem = files match {
    case checked: ChecksumFileSystem => checked.getRawFileSystem
    case _ => files
  }

  /** All that is not staged, with each folder after what it holds. A link counts as a file, and is not followed. */
  private def contents(files: FileSystem, folder: Path = new Path(path)): Seq[FileStatus] =
    unlessGone(files.listStatus(folder).toSeq).filterNot(entry => isStaging(entry.getPath)).flatMap { listed =>
      unlessGone {
        if (!listed.isDirectory) Seq(listed)
        else if (isLink(listed.getPath))
          Seq(new FileStatus(0, false, 0, 0, 0, listed.getPath))
        else contents(files, listed.getPath) :+ listed
      }
    }

  /** Only a local disk has links, and Hadoop does not report them for a path with a scheme. */
  private def isLink(entry: Path): Boolean =
    entry.toUri.getScheme == "file" && Files.isSymbolicLink(Paths.get(entry.toUri.getPath))

  private def unlessGone(entries: => Seq[FileStatus]): Seq[FileStatus] =
    try entries
    catch { case _: FileNotFoundException => Nil }

  private def children(files: FileSystem): Seq[Path] = files.listStatus(new Path(path)).map(_.getPath).toSeq

  private def isBelow(folder: Path, target: Path): Boolean =
    Option(target.getParent).exists(parent => parent == folder || isBelow(folder, parent))

  private def isStaging(child: Path): Boolean =
    child.getName.startsWith(FileCommitProtocol.getStagingDir(path, "").getName)

  /** The mark of success goes first, so that it never stands beside part of a result. */
  private def delete(files: FileSystem, chosen: Seq[Path]): Unit =
    for (child <- chosen.sortBy(_.getName != SUCCEEDED_FILE_NAME))
      if (!files.delete(child, true) && files.exists(child)) throw new IOException(s"$child cannot be deleted.")

  private def tidy(job: JobContext): Unit =
    Try(ownFolder.getFileSystem(job.getConfiguration).delete(ownFolder, true)).failed
      .foreach(logWarning(s"$ownFolder could not be deleted", _))
}

private object StagedWrites {
  private val Committing = "_committing"

  /** Spark tells a commit protocol neither the mode of its write nor its partitions, but this thread's statement has both. */
  private def createsOrOverwrites(path: String): Boolean = SparkSession.getActiveSession
    .flatMap(session => Option(session.sparkContext.getLocalProperty(SQLExecution.EXECUTION_ID_KEY)))
    .flatMap(id => Option(SQLExecution.getQueryExecution(id.toLong)))
    .exists(_.logical match {
      case write: InsertIntoHadoopFsRelationCommand =>
        write.outputPath.toString == path && write.mode != SaveMode.Append && write.staticPartitions.isEmpty
      case _ => false
    })
}
