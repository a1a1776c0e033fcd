package hypercube.spark.runtime.codegen

import java.time.DateTimeException

import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.SparkThrowable
import org.apache.spark.sql.catalyst.expressions.Expression

/**
 * A key or a filter has raised an error on a row of a block's input.
 *
 * The cube computes these for every row before it joins any. Spark might never have computed them for that row, because
 * an earlier join removes it, so this alone does not mean that the query fails. It happens before any row has moved.
 */
final class InputEvaluationException(error: Exception) extends RuntimeException(error.toString)

object InputEvaluationException {

  /** The classes of SQLSTATE for bad data, for a map's repeated key, for a user's function, and for `raise_error`. */
  private val ClassesOfErrorsInRows = Seq("22", "23", "39", "P0")

  /** Matches a failure that this has caused, or an error on a row in what Spark computes of an input. */
  def unapply(failure: Throwable): Boolean = ExceptionUtils.getThrowables(failure).exists {
    case _: InputEvaluationException => true
    case spark: SparkThrowable if ClassesOfErrorsInRows.exists(String.valueOf(spark.getSqlState).startsWith) => true
    // Many of Spark's functions throw these with no such class.
    case error @ (_: ArithmeticException | _: DateTimeException | _: IllegalArgumentException) =>
      error.getStackTrace.exists(_.getClassName.startsWith(classOf[Expression].getPackageName))
    case _ => false
  }

  private[spark] def marking[T](evaluate: => T): T =
    try evaluate
    catch { case error: Exception => throw new InputEvaluationException(error) }
}
