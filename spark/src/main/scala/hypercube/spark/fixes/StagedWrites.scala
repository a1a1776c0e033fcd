package hypercube.spark.fixes

import java.io.{FileNotFoundException, IOException}
import java.util.Locale
import java.util.concurrent.TimeUnit.{MILLISECONDS, SECONDS}
import java.util.function.{Function => JavaFunction, Supplier}

import scala.collection.mutable
import scala.concurrent.duration.DurationLong
import scala.util.{Try, Using}

import hypercube.spark.fixes.OutputFiles.{checksumOf, child}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileSystem, Path}
import org.apache.hadoop.mapreduce.{JobContext, OutputCommitter, TaskAttemptContext}
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter
import org.apache.spark.SparkConf
import org.apache.spark.internal.io.FileCommitProtocol.TaskCommitMessage
import org.apache.spark.internal.io.{FileCommitProtocol, FileNameSpec, HadoopMapReduceCommitProtocol}
import org.apache.spark.sql.internal.SQLConf

/**
 * Has a DataFrame's `write` publish exactly the files that its tasks have reported, and all of them or none.
 *
 * Hadoop's committer publishes whatever lies in `_temporary/0`, which all writes to one path share, and Spark deletes what it
 * overwrites before the first task. Here the tasks write to a hidden folder of their own job, and nothing else changes until
 * [[WriteCommit]] runs.
 */
final class StagedWrites(jobId: String, path: String, replacesPartitions: Boolean)
    extends HadoopMapReduceCommitProtocol(jobId, path, replacesPartitions) {

  @transient private val statement = WriteStatement.running(path)

  @transient private val guard = StagedWrites.newGuard.get()

  /** What Spark would have deleted by now. */
  @transient private var overwritten = Set.empty[Path]

  /** It lies beside a path that is not a folder yet, where readers would take an empty one for the result. */
  private var ownFolder: Path = FileCommitProtocol.getStagingDir(path, jobId)

  @transient override protected lazy val stagingDir: Path = child(ownFolder, WriteLog.StagedFiles)

  /** The names that this task has given out in each folder. */
  @transient private lazy val named = mutable.Map.empty[(String, FileNameSpec), Int]

  /** It is given no file. */
  override protected def setupCommitter(task: TaskAttemptContext): OutputCommitter =
    new FileOutputCommitter(ownFolder, task)

  override def newTaskTempFile(task: TaskAttemptContext, partition: Option[String], name: FileNameSpec): String =
    newTaskTempFileAbsPath(task, partition.fold(path)(new Path(path, _).toString), name)

  /** Two partitions can have one folder, as the two hours from 01:00 do on the night that the clocks go back. */
  override def newTaskTempFileAbsPath(task: TaskAttemptContext, folder: String, name: FileNameSpec): String = {
    val place = (new Path(folder).toUri.getPath.toLowerCase(Locale.ROOT), name)
    val earlier = named.getOrElse(place, 0)
    named(place) = earlier + 1
    super.newTaskTempFileAbsPath(
      task,
      folder,
      if (earlier == 0) name else name.copy(suffix = s"-$earlier${name.suffix}"))
  }

  override def deleteWithJob(disk: FileSystem, target: Path, recursive: Boolean): Boolean = {
    overwritten += target
    true
  }

  override def setupJob(job: JobContext): Unit = {
    val (files, root) = (filesOf(job), qualified(job, new Path(path)))
    // Spark has found no path to overwrite if a crash had left it missing.
    if (new ReplacedFile(files, root).settle() && replacedFolders(job)(root)) overwritten += root
    if (replacedFolders(job)(root)) {
      // This frees the room of writes that have crashed. Those that are still running would be overwritten anyway.
      val earlier = WriteLog.within(files, root) ++ Try(WriteLog.beside(files, root)).getOrElse(Nil)
      earlier.filterNot(_.isPublishing).foreach(_.discardStaged())
    }
    if (files.isFile(root) && (overwritten.isEmpty || replacesPartitions || files.isLink(root)))
      throw new IOException(
        s"$root is a file or a link to one. Only a plain file can be replaced, by overwriting all of it.")
    if (!files.isFolder(root)) WriteLog.besideRoot(root, jobId).foreach(ownFolder = _)
    super.setupJob(job)
  }

  override def commitJob(job: JobContext, tasks: Seq[TaskCommitMessage]): Unit = {
    val (files, root, settings) = (filesOf(job), qualified(job, new Path(path)), job.getConfiguration)
    val staged = stagedFiles(job, tasks)
    val folders = staged.keySet.map(_.getParent)
    val replaced = replacedFolders(job) ++ (if (replacesPartitions || statement.exists(_.overwrites)) folders else Nil)
    val patience = settings.getTimeDuration(StagedWrites.Patience, 30, SECONDS, MILLISECONDS).millis
    val marksSuccess =
      !replacesPartitions && settings.getBoolean(FileOutputCommitter.SUCCESSFUL_JOB_OUTPUT_DIR_MARKER, true)
    if (!files.exists(root)) new ReplacedFile(files, root).settle()
    val draft = child(ownFolder, WriteLog.DraftFolder)
    val newFolder = new NewFolder(files, root, draft, staged)
    val isPublished = overwritten.isEmpty && !statement.exists(_.hasTable) && newFolder.isPossible &&
      Using.resource(StagedWrites.draftNotes.apply(qualified(job, draft))) { _ =>
        newFolder.publish(
          marksSuccess,
          patience,
          () => {
            guard.run()
            requireStarted(files)
          })
      }
    if (!isPublished) {
      if (replaced(root) && files.isFile(root)) new ReplacedFile(files, root).wrapInFolder(jobId)
      new WriteCommit(files, root, jobId, staged, replaced, patience).run(
        mustBeFirst = overwritten.isEmpty && !replacesPartitions && statement.exists(_.wantsWholeFolder),
        marksSuccess = marksSuccess,
        beforeCommit = () => {
          guard.run()
          statement.foreach(_.registerPartitions(root, folders))
        }
      )
    }
    tidy(new WriteLog(files, root, jobId).discardStaged())
  }

  override def abortJob(job: JobContext): Unit = tidy {
    val (files, root) = (filesOf(job), qualified(job, new Path(path)))
    val log = new WriteLog(files, root, jobId)
    log.discardStaged()
    if (!files.exists(log.folder)) new NewFolderMarker(files, root, jobId).removeOwn()
    if (WriteLog.besideRoot(root, jobId).contains(ownFolder)) files.deleteIfEmpty(root)
  }

  /** Spark asks to delete only what exists at the start, but another write may make a static partition after that. */
  private def replacedFolders(job: JobContext): Set[Path] =
    (overwritten ++ statement.filterNot(_ => replacesPartitions).flatMap(_.overwrittenFolder)).map(qualified(job, _))

  /** The staged file for each file of the result, local checksums among them. */
  private def stagedFiles(job: JobContext, tasks: Seq[TaskCommitMessage]): Map[Path, Path] = {
    val files = filesOf(job)
    val present = files.list(stagingDir).map(_.getPath.getName).toSet
    val reported = tasks.flatMap(_.obj.asInstanceOf[(Map[String, String], Set[String])]._1).map {
      case (source, target) => qualified(job, new Path(target)) -> new Path(source)
    }
    requireStarted(files)
    reported.map(_._2).find(file => !present(file.getName)).foreach(failAsDeleted)
    for (shared <- reported.groupBy(_._1).collectFirst { case (target, sources) if sources.size > 1 => target })
      throw new IOException(s"Several files of this write are named $shared, so it has published nothing.")
    val checksums = reported.map { case (target, source) => checksumOf(target) -> checksumOf(source) }
    (reported ++ checksums.filter(pair => present(pair._2.getName))).toMap
  }

  /** Tasks that run again make the staged files anew, but only the job's start makes this folder. It is discarded first. */
  private def requireStarted(files: OutputFiles): Unit =
    Some(child(ownFolder, FileOutputCommitter.PENDING_DIR_NAME)).filterNot(files.exists).foreach(failAsDeleted)

  private def failAsDeleted(lost: Path): Unit =
    throw new FileNotFoundException(s"$lost has been deleted, perhaps by another write to $path.")

  private def filesOf(job: JobContext): OutputFiles = new OutputFiles(
    new Path(path).getFileSystem(job.getConfiguration))

  /** One spelling for each place, since a catalog may give a partition's with or without a port. */
  private def qualified(job: JobContext, place: Path): Path = {
    val disk = new Path(path).getFileSystem(job.getConfiguration)
    val spelling = disk.makeQualified(new Path(path)).toUri
    new Path(spelling.getScheme, spelling.getAuthority, disk.makeQualified(place).toUri.getPath)
  }

  private def tidy(deletion: => Unit): Unit =
    Try(deletion).failed.foreach(logWarning(s"$ownFolder could not be deleted", _))
}

object StagedWrites {

  /** Begins the name of a file that fails a folder's readers until a write has made it whole. */
  val MarkerPrefix: String = WriteMarker.PREFIX

  private val CommitterSettings = Seq(
    SQLConf.FILE_COMMIT_PROTOCOL_CLASS.key,
    SQLConf.OUTPUT_COMMITTER_CLASS.key,
    SQLConf.PARQUET_OUTPUT_COMMITTER_CLASS.key,
    "spark.hadoop.fs.s3a.committer.name"
  )

  /** Makes this the committer of the sessions that start from now on, unless the settings choose one. */
  def makeDefaultIn(conf: SparkConf): Unit =
    if (!CommitterSettings.exists(conf.contains))
      conf.set(SQLConf.FILE_COMMIT_PROTOCOL_CLASS.key, classOf[StagedWrites].getName)

  @volatile private var newGuard: Supplier[Runnable] = () => () => ()

  /** Has every write of this process get a check as it begins, and run it just before it commits. One that throws undoes the write. */
  def guardCommits(checks: Supplier[Runnable]): Unit = newGuard = checks

  @volatile private var draftNotes: JavaFunction[Path, AutoCloseable] = _ => () => ()

  /**
   * A new folder appears by one rename, which may come long after the check. So the write first names the draft that it will
   * rename, and closes the note when it is done.
   */
  def noteDrafts(notes: JavaFunction[Path, AutoCloseable]): Unit = draftNotes = notes

  /** When this returns, a draft that was noted has either been published, or never will be. */
  def discardDraft(draft: Path, settings: Configuration): Unit = {
    val files = new OutputFiles(draft.getFileSystem(settings))
    WriteLog.discardDraft(files, draft.getParent)
  }

  /** A setting of Hadoop's, or an option of the write. */
  private val Patience = "hypercube.write.patience"
}
