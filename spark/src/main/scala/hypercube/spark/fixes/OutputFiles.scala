package hypercube.spark.fixes

import java.io.{DataInput, DataOutput, File, FileNotFoundException, IOException}
import java.nio.channels.FileChannel
import java.nio.file.{Files, NoSuchFileException, StandardCopyOption}

import scala.util.{Try, Using}

import org.apache.hadoop.fs.{ChecksumFileSystem, FileStatus, FileSystem, FileUtil, Options, Path}
import org.apache.hadoop.fs.{RawLocalFileSystem, StreamCapabilities}

/**
 * The operations that a write's commit is made of, with one meaning on a local disk, HDFS and an object store.
 *
 * It works below Hadoop's local checksums, which hide the `.crc` files and cannot handle a name with a colon.
 */
private[fixes] final class OutputFiles(disk: FileSystem) {
  private val raw = disk match {
    case checked: ChecksumFileSystem => checked.getRawFileSystem
    case _ => disk
  }

  def exists(path: Path): Boolean = raw.exists(path)

  def status(path: Path): Option[FileStatus] = unlessGone(Seq(raw.getFileStatus(path))).headOption

  def isFolder(path: Path): Boolean = status(path).exists(_.isDirectory)

  def isFile(path: Path): Boolean = status(path).exists(!_.isDirectory)

  /** Only a local disk has links, and Hadoop does not report them for a path with a scheme. */
  def isLink(path: Path): Boolean = local(path).exists(file => Files.isSymbolicLink(file.toPath))

  /** Empty if the folder is gone. */
  def list(folder: Path): Seq[FileStatus] = unlessGone(raw.listStatus(folder).toSeq)

  def read[T](file: Path)(parse: DataInput => T): Option[T] =
    unlessGone(Seq(Using.resource(raw.open(file))(parse))).headOption

  def touch(file: Path): Unit = raw.create(file).close()

  /** Its bytes outlast a power cut. */
  def write(file: Path)(content: DataOutput => Unit): Unit = Using.resource(raw.create(file)) { out =>
    content(out)
    if (out.hasCapability(StreamCapabilities.HSYNC)) out.hsync()
  }

  /** Makes a local file or folder outlast a power cut. Other file systems keep several copies. */
  def sync(path: Path): Unit =
    unlessGone(local(path).toSeq.map(file => Using.resource(FileChannel.open(file.toPath))(_.force(true))))

  def createFolder(folder: Path): Unit = if (!raw.mkdirs(folder)) throw new IOException(s"$folder cannot be created.")

  /** Fails if the source is gone. */
  def move(source: Path, target: Path): Unit =
    if (!raw.rename(source, target)) throw new IOException(s"$source cannot be moved to $target.")

  def movesFoldersAtOnce: Boolean = Set("file", "hdfs")(raw.getUri.getScheme)

  /** Fails if the target holds anything, where [[move]] would move or copy the source into it. */
  def moveToFreePath(source: Path, target: Path): Unit = local(source).zip(local(target)) match {
    case Some((from, to)) => Files.move(from.toPath, to.toPath, StandardCopyOption.ATOMIC_MOVE)
    case None => FileUtil.rename(raw, source, target, Options.Rename.NONE)
  }

  /** Deletes a file or a link, and never what a folder holds. */
  def delete(file: Path): Unit =
    requireGone(file, if (isLink(file)) local(file).exists(_.delete()) else raw.delete(file, false))

  def deleteTree(folder: Path): Unit = if (exists(folder)) requireGone(folder, raw.delete(folder, true))

  /** On a local disk, Hadoop would look first, and then delete even what has arrived since. */
  def deleteIfEmpty(folder: Path): Unit =
    if (isFolder(folder) && !isLink(folder)) local(folder).fold(Try(raw.delete(folder, false)))(f => Try(f.delete()))

  private def requireGone(path: Path, isDeleted: Boolean): Unit =
    if (!isDeleted && exists(path)) throw new IOException(s"$path cannot be deleted.")

  private def local(path: Path): Option[File] =
    Option.when(raw.isInstanceOf[RawLocalFileSystem] || raw.getUri.getScheme == "file")(new File(path.toUri.getPath))

  private def unlessGone[T](found: => Seq[T]): Seq[T] =
    try found
    catch { case _: FileNotFoundException | _: NoSuchFileException => Nil }
}

private[fixes] object OutputFiles {

  /** Unlike `new Path(folder, name)`, it takes no colon for the end of a scheme. */
  def child(folder: Path, name: String): Path = new Path(folder, new Path(null, null, name))

  def checksumOf(file: Path): Path = child(file.getParent, s".${file.getName}.crc")

  /** A cancelled write must still leave the folder whole. */
  def despiteInterrupt[T](work: => T): T = {
    val wasInterrupted = Thread.interrupted()
    try work
    finally if (wasInterrupted) Thread.currentThread.interrupt()
  }

  /** The path itself, and then each folder above it. */
  def upwardsFrom(path: Path): Seq[Path] = Iterator.iterate(path)(_.getParent).takeWhile(_ != null).toSeq
}
