package hypercube.spark

import scala.util.control.NonFatal

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.spark.codegen.EvaluationError
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow

/**
 * A plan is optimistic if it evaluates expressions on rows that the query as written would not: on a group that a reduction
 * has left in part, on the inputs of a single cell, or on the groups of a stage that no reader wants. Such rows never
 * reach the answer, but they may raise an error that is not the query's.
 *
 * The query then fails with `OPTIMISTIC_PLAN_FAILED`. It never starts again by itself, since a second run would shuffle
 * rows that its estimate has not counted. Only a caller that has undertaken to run it again gets such a plan.
 */
private object OptimisticPlan {

  /** Gives the code to an error of evaluation, whether it is raised while the RDD is made or while it is read. */
  def rows(execute: => RDD[InternalRow]): RDD[InternalRow] = new Rows(marking(execute))

  def marking[T](work: => T): T =
    try work
    catch { case NonFatal(error) => throw marked(error) }

  /** A lost machine, a full disk and the engine's own refusals pass as they are. */
  private def marked(error: Throwable): Throwable = {
    val causes = ExceptionUtils.getThrowables(error)
    causes.findLast(EvaluationError.is).filterNot(_ => causes.exists(_.isInstanceOf[CodedException])).fold(error) {
      cause =>
        new CodedException(
          ErrorCode.OPTIMISTIC_PLAN_FAILED,
          "The query's reduced plan raised an error, perhaps on a row that the query does not need. Run it again with " +
            s"optimistic => false. The error was: ${String.valueOf(cause.getMessage).takeWhile(_ != '\n')}",
          error
        )
    }
  }

  private final class Rows(parent: RDD[InternalRow]) extends RDD[InternalRow](parent) {
    override protected def getPartitions: Array[Partition] = parent.partitions

    override def compute(split: Partition, task: TaskContext): Iterator[InternalRow] = new Iterator[InternalRow] {
      private val rows = marking(parent.iterator(split, task))

      override def hasNext: Boolean = marking(rows.hasNext)

      override def next(): InternalRow = marking(rows.next())
    }
  }
}
