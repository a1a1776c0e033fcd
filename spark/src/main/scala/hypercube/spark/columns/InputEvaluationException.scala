package hypercube.spark.columns

import org.apache.commons.lang3.exception.ExceptionUtils

/**
 * A key or a filter has raised an error on a row of a block's input.
 *
 * The cube computes these for every row before it joins any. Spark might never have computed them for that row, because
 * an earlier join removes it, so this alone does not mean that the query fails. It happens before any row has moved.
 */
final class InputEvaluationException(error: Exception) extends RuntimeException(error.toString)

object InputEvaluationException {

  /** Matches a failure that this has caused. */
  def unapply(failure: Throwable): Boolean = ExceptionUtils.indexOfType(failure, classOf[InputEvaluationException]) >= 0

  private[columns] def marking[T](evaluate: => T): T =
    try evaluate
    catch { case error: Exception => throw new InputEvaluationException(error) }
}
