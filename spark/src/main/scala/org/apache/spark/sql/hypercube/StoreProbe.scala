package org.apache.spark.sql.hypercube

import java.io.{FileNotFoundException, IOException}
import java.nio.file.AccessDeniedException
import java.util.concurrent.{CompletableFuture, TimeUnit}

import scala.concurrent.duration._

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.hadoop.security.AccessControlException

/** Finds out whether the store's file system answers this process. Callers share the request that is under way. */
private[hypercube] final class StoreProbe(store: String, settings: => Configuration) {
  private lazy val configuration: Configuration = settings
  private var latest: CompletableFuture[Boolean] = CompletableFuture.completedFuture(true)

  def isAnswered(): CompletableFuture[Boolean] = synchronized {
    if (latest.isDone) {
      latest = CompletableFuture
        .supplyAsync(() => request(), StoreProbe.inBackground(_))
        .completeOnTimeout(false, StoreProbe.Patience.toMillis, TimeUnit.MILLISECONDS)
    }
    latest
  }

  /** A refusal is an answer too. */
  private def request(): Boolean =
    try {
      val path = new Path(store)
      path.getFileSystem(configuration).getFileStatus(path)
      true
    } catch {
      case _: FileNotFoundException | _: AccessControlException | _: AccessDeniedException | _: RuntimeException => true
      case _: IOException => false
    }
}

private[hypercube] object StoreProbe {

  /** Long enough to give up a silent NameNode and ask the other. */
  private val Patience: FiniteDuration = 15.seconds

  /** A new thread has the Hadoop user and the class loader of this one. */
  def inBackground(work: Runnable): Unit = {
    val thread = new Thread(work, "hypercube-store-probe")
    thread.setDaemon(true)
    thread.start()
  }
}
