package hypercube.spark.fixes

import java.io.FileNotFoundException

import org.apache.hadoop.fs.Path
import org.apache.hadoop.mapreduce.{JobContext, OutputCommitter, TaskAttemptContext}
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter
import org.apache.spark.internal.io.FileCommitProtocol.TaskCommitMessage
import org.apache.spark.internal.io.{FileNameSpec, HadoopMapReduceCommitProtocol}

/**
 * Has a DataFrame's `write` publish exactly the files that its tasks have reported, from a folder of its own.
 *
 * Hadoop's committer publishes whatever lies in `_temporary/0`, which all writes to one path share. There it finds the
 * files of a write that has crashed, and misses its own if another write has tidied up.
 */
final class StagedWrites(jobId: String, path: String, replacesPartitions: Boolean)
    extends HadoopMapReduceCommitProtocol(jobId, path, replacesPartitions) {

  /** It is given no file. */
  override protected def setupCommitter(task: TaskAttemptContext): OutputCommitter =
    new FileOutputCommitter(stagingDir, task)

  override def newTaskTempFile(task: TaskAttemptContext, partition: Option[String], name: FileNameSpec): String =
    newTaskTempFileAbsPath(task, partition.fold(path)(new Path(path, _).toString), name)

  override def commitJob(job: JobContext, tasks: Seq[TaskCommitMessage]): Unit = {
    val files = stagingDir.getFileSystem(job.getConfiguration)
    val present = files.listStatus(stagingDir).map(_.getPath.getName).toSet
    val reported = tasks.flatMap(_.obj.asInstanceOf[(Map[String, String], Set[String])]._1.keys)
    for (lost <- reported.find(file => !present(new Path(file).getName)))
      throw new FileNotFoundException(s"$lost has been deleted, perhaps by another write to $path.")
    super.commitJob(job, tasks)
    val marksSuccess = job.getConfiguration.getBoolean(FileOutputCommitter.SUCCESSFUL_JOB_OUTPUT_DIR_MARKER, true)
    if (marksSuccess && !replacesPartitions)
      files.create(new Path(path, FileOutputCommitter.SUCCEEDED_FILE_NAME)).close()
  }
}
