package hypercube.spark.codegen

import java.time.DateTimeException

import org.apache.spark.SparkThrowable

/** Tells the errors that evaluating an expression on a row can raise from those of a machine, a disk or the engine. */
object EvaluationError {

  /** The SQLSTATE classes of cardinality, data, constraints, user functions, size limits and `raise_error`. */
  private val States = Seq("21", "22", "23", "38", "39", "54", "P0")

  /** Its causes are not looked at. */
  def is(error: Throwable): Boolean = error match {
    case _: InputEvaluationException | _: ArithmeticException | _: DateTimeException | _: IllegalArgumentException =>
      true
    case spark: SparkThrowable => States.exists(String.valueOf(spark.getSqlState).startsWith)
    case _ => false
  }
}
