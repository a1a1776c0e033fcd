package hypercube.spark.codegen

import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.SparkThrowable

/**
 * A key or a filter has raised an error on a row of a block's input.
 *
 * The cube computes these for every row before it joins any. Spark might never have computed them for that row, because
 * an earlier join removes it, so this alone does not mean that the query fails. It happens before any row has moved.
 */
final class InputEvaluationException(error: Exception) extends RuntimeException(error.toString)

object InputEvaluationException {

  /** The classes of SQLSTATE for bad data, for a map's repeated key, and for `raise_error`. */
  private val ClassesOfErrorsInRows = Seq("22", "23", "P0")

  /** Matches a failure that this has caused, or an error on a row in what Spark computes of an input. */
  def unapply(failure: Throwable): Boolean = ExceptionUtils.getThrowables(failure).exists {
    case spark: SparkThrowable => ClassesOfErrorsInRows.exists(String.valueOf(spark.getSqlState).startsWith)
    case other => other.isInstanceOf[InputEvaluationException]
  }

  private[codegen] def marking[T](evaluate: => T): T =
    try evaluate
    catch { case error: Exception => throw new InputEvaluationException(error) }
}
