package hypercube.spark.fixes

import java.io.{FileNotFoundException, IOException}

import scala.util.Try

import org.apache.hadoop.fs.{FileSystem, Path}
import org.apache.hadoop.mapreduce.{JobContext, OutputCommitter, TaskAttemptContext}
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter.SUCCEEDED_FILE_NAME
import org.apache.spark.internal.io.FileCommitProtocol.TaskCommitMessage
import org.apache.spark.internal.io.{FileCommitProtocol, FileNameSpec, HadoopMapReduceCommitProtocol}

/**
 * Has a DataFrame's `write` publish exactly the files that its tasks have reported, from a folder of its own.
 *
 * Hadoop's committer publishes whatever lies in `_temporary/0`, which all writes to one path share. There it finds the
 * files of a write that has crashed, and misses its own if another write has tidied up.
 */
final class StagedWrites(jobId: String, path: String, replacesPartitions: Boolean)
    extends HadoopMapReduceCommitProtocol(jobId, path, replacesPartitions) {

  private var replacesAll = false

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
      deleteChildren(files, isStaging)
      true
    } else super.deleteWithJob(files, target, recursive)

  override def commitJob(job: JobContext, tasks: Seq[TaskCommitMessage]): Unit = {
    val files = ownFolder.getFileSystem(job.getConfiguration)
    // Tasks that run again make the staged files anew, but only the job's start makes this folder.
    if (!files.exists(new Path(ownFolder, FileOutputCommitter.PENDING_DIR_NAME)))
      throw new FileNotFoundException(s"$ownFolder has been deleted, perhaps by another write to $path.")
    lazy val present = files.listStatus(stagingDir).map(_.getPath.getName).toSet
    val reported = tasks.flatMap(_.obj.asInstanceOf[(Map[String, String], Set[String])]._1.keys)
    for (lost <- reported.find(file => !present(new Path(file).getName)))
      throw new FileNotFoundException(s"$lost has been deleted, perhaps by another write to $path.")
    // Two overwrites that deleted each other's staged files here would leave no result at all.
    if (replacesAll) deleteChildren(files, !isStaging(_))
    super.commitJob(job, tasks)
    val mark = new Path(ownFolder, SUCCEEDED_FILE_NAME)
    // The rows are published, so nothing may fail the write now. Another write's mark serves as well.
    if (!replacesPartitions) Try(files.rename(mark, new Path(path, mark.getName)))
    tidy(job)
  }

  override def abortJob(job: JobContext): Unit = tidy(job)

  private def isStaging(name: String): Boolean = name.startsWith(FileCommitProtocol.getStagingDir(path, "").getName)

  /** The mark of success goes first, so that it never stands beside part of a result. */
  private def deleteChildren(files: FileSystem, isChosen: String => Boolean): Unit =
    for {
      child <- files.listStatus(new Path(path)).map(_.getPath).sortBy(_.getName != SUCCEEDED_FILE_NAME)
      if isChosen(child.getName)
    } if (!files.delete(child, true) && files.exists(child)) throw new IOException(s"$child cannot be deleted.")

  private def tidy(job: JobContext): Unit =
    Try(ownFolder.getFileSystem(job.getConfiguration).delete(ownFolder, true)).failed
      .foreach(logWarning(s"$ownFolder could not be deleted", _))
}
