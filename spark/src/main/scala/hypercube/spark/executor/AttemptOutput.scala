package hypercube.spark.executor

import hypercube.core.schedule.slices.TaskAttempt
import org.apache.spark.sql.catalyst.InternalRow

/** The rows of one attempt at a partition of the join's output, wherever they are joined. */
private trait AttemptOutput extends Iterator[InternalRow] {
  def attempt: TaskAttempt

  /** Once there are no more rows: the executor to which the attempt was sent, if it was. It has then given no row. */
  def movedTo: Option[String]

  /** Whether it is joining a slice, so that an error now may be one of the join's own. */
  def isAtWork: Boolean

  /** Ends the attempt before its last row, because no more are wanted. */
  def stop(): Unit

  /** Ends the attempt before its last row, and keeps its tiles for whichever attempt redoes its slices. */
  def abandon(wasKilled: Boolean): Unit
}
