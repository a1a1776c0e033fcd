package hypercube.spark.foreign

import java.io.{File, FileNotFoundException}

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path

/** One text for all spellings of a place: with or without a scheme or a port, relative, or through a link or a mount. */
private object CanonicalPath {
  def apply(path: Path, settings: Configuration): String = {
    val system = path.getFileSystem(settings)
    val resolved =
      try system.resolvePath(system.makeQualified(path))
      catch { case _: FileNotFoundException => system.makeQualified(path) }
    val uri = resolved.toUri
    if (uri.getScheme == "file") new File(uri.getPath).getCanonicalPath
    else {
      val service = Option(resolved.getFileSystem(settings).getCanonicalServiceName).getOrElse(uri.getAuthority)
      s"${uri.getScheme.replaceFirst("^s3[an]$", "s3")}://$service${uri.getPath}"
    }
  }
}
