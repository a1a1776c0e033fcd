package hypercube.spark.executor

import java.util.concurrent.CopyOnWriteArrayList
import java.util.function.Consumer

import scala.jdk.CollectionConverters._

import org.apache.commons.lang3.exception.ExceptionUtils

/**
 * Is attached to a task's error, as a suppressed one, if the error arose elsewhere: on an executor that joined for the task,
 * or at the driver, which may also repeat the error of an earlier task.
 */
final class RemoteFailure private (source: String) extends Exception(s"This came from $source", null, false, false)

/** For whoever judges an executor by its failures, such as a full disk. Spark tells only the task's executor of them. */
object RemoteFailure {
  private val listeners = new CopyOnWriteArrayList[Consumer[Throwable]]

  /** The listener hears of each remote attempt that fails on this executor, before the attempt's task does. */
  def listen(listener: Consumer[Throwable]): Unit = listeners.add(listener)

  /** Whether a task's error arose elsewhere than on its executor. */
  def isIn(failure: Throwable): Boolean = ExceptionUtils
    .getThrowableList(failure)
    .asScala
    .exists(_.getSuppressed.exists(_.isInstanceOf[RemoteFailure]))

  private[executor] def announce(failure: Throwable): Unit = if (!isIn(failure)) listeners.forEach(_.accept(failure))

  private[executor] def mark(failure: Throwable, source: String): Throwable = {
    failure.addSuppressed(new RemoteFailure(source))
    failure
  }
}
