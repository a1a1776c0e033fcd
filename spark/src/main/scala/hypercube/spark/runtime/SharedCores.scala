package hypercube.spark.runtime

import java.util.concurrent.{ExecutorService, Executors}
import java.util.concurrent.atomic.AtomicInteger

import hypercube.core.vector.IdleCores
import org.apache.spark.{SparkEnv, TaskContext}
import org.apache.spark.sql.internal.SQLConf

/** Lends a task the cores of its executor on which nothing is joining. Only the task's own thread may ask for one. */
private[spark] final class SharedCores(task: TaskContext) extends IdleCores {
  import SharedCores._

  override val cores: Int = SparkEnv.get.conf.getInt("spark.executor.cores", Runtime.getRuntime.availableProcessors)

  override def tryStart(work: Runnable, whenFree: Runnable): Boolean = {
    val (settings, loader) = (SQLConf.get, Thread.currentThread.getContextClassLoader)
    val assist: Runnable = () =>
      try {
        Thread.currentThread.setContextClassLoader(loader)
        ExecutorRuntime.actingFor(task, isGivenUp = false)(SQLConf.withExistingConf(settings)(work.run()))
      } finally {
        joiningThreads.decrementAndGet()
        whenFree.run()
      }
    var hasStarted = false
    try
      if (joiningThreads.incrementAndGet() <= cores) {
        threads.execute(assist)
        hasStarted = true
      }
    finally if (!hasStarted) joiningThreads.decrementAndGet(): Unit
    hasStarted
  }
}

private[spark] object SharedCores {

  /** A grid's tasks that are at work in a fetch group, and the extra threads that join for any task. */
  val joiningThreads: AtomicInteger = new AtomicInteger

  private val threads: ExecutorService = Executors.newCachedThreadPool { (work: Runnable) =>
    val thread = new Thread(null, work, "hypercube-probe", 0, false)
    thread.setDaemon(true)
    thread
  }
}
