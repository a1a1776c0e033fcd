package hypercube.spark.exec.vector.joining

import hypercube.spark.ledger.{ChargedRdd, QueryListener}
import hypercube.spark.runtime.{ClusterModel, DriverRuntime}
import hypercube.spark.runtime.columnar.{BatchRows, BatchSourceExec}
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}

/**
 * The side of a join that every executor gets whole. Its rows travel as packed columns, and the driver only hands them on.
 *
 * @param query gives the listener of the query that the calling thread works for
 */
final case class CopiedRowsExec(child: SparkPlan)(@transient private val query: () => QueryListener)
    extends UnaryExecNode
    with BatchSourceExec {
  override def output: Seq[Attribute] = child.output

  /** Runs a job, once the query has told its estimate. */
  @transient private[joining] lazy val blocks: Broadcast[Array[Array[Byte]]] = {
    val (listener, cluster) = (query(), ClusterModel.of(sparkContext))
    listener.awaitEstimate(session)
    val (types, copies) = (output.map(_.dataType), cluster.movesToAll)
    val batches = ChargedRdd.of(listener.ledger, BatchRows.batchesOf(execute(), types), copies)(_.size)
    val packed = PackedBatches.collect(batches, types)
    listener.copied(
      id,
      packed.count * cluster.executors,
      if (cluster.sharesDriversProcess) 0 else packed.bytes * copies)
    DriverRuntime.of(sparkContext).broadcasts.of(packed.blocks.toArray, packed.bytes)
  }

  override protected def doExecute(): RDD[InternalRow] = child.execute()

  override protected def withNewChildInternal(other: SparkPlan): SparkPlan = copy(child = other)(query)

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(query)
}
