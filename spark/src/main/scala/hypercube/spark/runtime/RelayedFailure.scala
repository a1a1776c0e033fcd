package hypercube.spark.runtime

import scala.jdk.CollectionConverters._

import org.apache.commons.lang3.exception.ExceptionUtils

/**
 * Is attached, as a suppressed exception, to a failure that a task got from the driver. The driver may repeat the failure
 * of an earlier task, so it says nothing about this task's executor.
 */
final class RelayedFailure private () extends Exception("This failure came from the driver", null, false, false)

object RelayedFailure {
  def isIn(failure: Throwable): Boolean =
    ExceptionUtils.getThrowableList(failure).asScala.exists(_.getSuppressed.exists(_.isInstanceOf[RelayedFailure]))

  private[runtime] def mark(failure: Throwable): Throwable = {
    failure.addSuppressed(new RelayedFailure)
    failure
  }
}
