package hypercube.spark.limits

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.spark.exec.BroadcastInputExec
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, UnsafeRow}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.exchange.BroadcastExchangeExec
import org.apache.spark.sql.hypercube.CheckedCollectExec

/**
 * Refuses a broadcast whose table would fill the driver's heap. Spark builds it outside its memory pool, and for a `NOT IN`, a
 * join without a key or a hint it does so whatever the size.
 */
private final case class BoundedBroadcastExec(child: SparkPlan) extends CheckedCollectExec {
  override def output: Seq[Attribute] = child.output

  override protected def doExecute(): RDD[InternalRow] = child.execute()

  /** Spark makes the table's index for all the rows at once. */
  override protected def checked(count: Long, rows: Iterator[InternalRow]): Iterator[InternalRow] = {
    var bytes = count * BoundBroadcasts.IndexBytes
    BoundBroadcasts.requireRoomFor(count, bytes)
    rows.tapEach { row =>
      bytes += BoundBroadcasts.CopiesWhileGrowing * row.asInstanceOf[UnsafeRow].getSizeInBytes
      BoundBroadcasts.requireRoomFor(count, bytes)
    }
  }

  /** Spark must still find the broadcast when it wants the same one again. */
  override protected def doCanonicalize(): SparkPlan = child.canonicalized

  override protected def withNewChildInternal(other: SparkPlan): SparkPlan = copy(child = other)
}

private object BoundBroadcasts extends Rule[SparkPlan] {
  private[limits] val IndexBytes = 48L

  /** The rows are one array, which is copied to another of twice its size. */
  private[limits] val CopiesWhileGrowing = 3L

  private val MostBytes = Runtime.getRuntime.maxMemory / 2

  /** A block has measured its own copies. */
  override def apply(plan: SparkPlan): SparkPlan = plan.transformUp {
    case broadcast @ BroadcastExchangeExec(_, rows)
        if !rows.isInstanceOf[BoundedBroadcastExec] && !rows.exists(_.isInstanceOf[BroadcastInputExec]) =>
      broadcast.withNewChildren(Seq(BoundedBroadcastExec(rows)))
  }

  private[limits] def requireRoomFor(rows: Long, bytes: Long): Unit = if (bytes > MostBytes) {
    throw new CodedException(
      ErrorCode.OUT_OF_MEMORY,
      f"A join would copy $rows%,d rows to every executor, and their table would take over $MostBytes%,d bytes. " +
        "Write NOT EXISTS for a NOT IN, give the join an equality, or leave out its BROADCAST hint."
    )
  }
}
