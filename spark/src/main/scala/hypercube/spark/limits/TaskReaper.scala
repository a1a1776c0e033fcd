package hypercube.spark.limits

import hypercube.spark.runtime.scope.ThreadStopper
import java.lang.management.ManagementFactory
import java.util.concurrent.ConcurrentHashMap

import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.util.Using

/**
 * Takes its core from work that has been cancelled and does not look at its flag, as within one regular expression.
 *
 * It goes by the processor time that a thread has had since, so a thread that waits or is starved is never touched. One
 * that is only evaluating an expression has no shared state in hand, and is stopped by an error, as if the expression had
 * raised it. Any other costs the executor its life, much later.
 */
private[spark] object TaskReaper {
  private val Grace = 2.seconds
  private val clock = ManagementFactory.getThreadMXBean
  private val watched = ConcurrentHashMap.newKeySet[Watch]().asScala

  private val Expressions = "org.apache.spark.sql.catalyst.expressions."
  private val Computations = Seq(
    "java.util.regex.",
    "java.math.",
    "java.text.",
    "java.lang.String",
    "java.lang.AbstractStringBuilder",
    "java.lang.Character",
    "java.util.Arrays",
    "scala.runtime.",
    "org.apache.spark.unsafe.types.",
    "org.apache.spark.unsafe.array.",
    "org.apache.spark.unsafe.Platform",
    "org.apache.spark.sql.catalyst.util."
  )

  def watching[T](isCancelled: => Boolean)(work: => T): T = Using.resource(watch(() => isCancelled))(_ => work)

  /** Watches this thread until the result is closed. */
  private[limits] def watch(isCancelled: () => Boolean): AutoCloseable = {
    val watch = new Watch(Thread.currentThread, isCancelled)
    watched += watch
    watch
  }

  /** Stops what can be stopped. Returns the most processor time that any thread has had since it was cancelled. */
  def reap(): FiniteDuration = watched.toSeq.map(_.review()).maxOption.getOrElse(Duration.Zero)

  private final class Watch(thread: Thread, isCancelled: () => Boolean) extends AutoCloseable {
    private var cancelledAtNanos: Option[Long] = None

    def review(): FiniteDuration = synchronized {
      if (!watched(this) || !isCancelled()) Duration.Zero
      else {
        val now = clock.getThreadCpuTime(thread.getId)
        cancelledAtNanos = cancelledAtNanos.orElse(Some(now))
        val used = (now - cancelledAtNanos.get).nanos
        val hasStopped = used > Grace && ThreadStopper.stopIf(thread)(isEvaluating)
        if (hasStopped) Duration.Zero else used
      }
    }

    override def close(): Unit = synchronized(watched -= this)

    private def isEvaluating: Boolean = {
      val frames = thread.getStackTrace
      val caller = frames.map(_.getClassName).find(name => !Computations.exists(name.startsWith))
      val isLoading = frames.exists(frame => frame.getMethodName == "<clinit>" || frame.getMethodName == "loadClass")
      !isLoading && caller.exists(name => name.startsWith(Expressions) && !name.contains(".codegen.Code"))
    }
  }
}
