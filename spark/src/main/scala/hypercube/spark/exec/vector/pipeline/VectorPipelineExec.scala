package hypercube.spark.exec.vector.pipeline

import hypercube.spark.runtime.columnar.{BatchRowView, BatchRows}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, SortOrder}
import org.apache.spark.sql.catalyst.plans.physical.Partitioning
import org.apache.spark.sql.execution.{InputRDDCodegen, SparkPlan, UnaryExecNode}
import org.apache.spark.{InterruptibleIterator, TaskContext}

/** An end of a pipeline. It changes no row, so a plan with it is the same plan as one without. */
sealed trait PipelineEndExec extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override def outputPartitioning: Partitioning = child.outputPartitioning

  override def outputOrdering: Seq[SortOrder] = child.outputOrdering

  override protected def doCanonicalize(): SparkPlan = child.canonicalized
}

/**
 * Computes its child's rows with vector operators. Spark's operators stay in the plan below it, so that every rule and
 * every reader can still see what is computed, but down to the [[VectorInputExec]]s they are never run.
 *
 * @param feedsLoop whether a generated loop reads it. That loop then computes only the columns that it uses
 */
final case class VectorPipelineExec(child: SparkPlan, feedsLoop: Boolean) extends PipelineEndExec with InputRDDCodegen {
  @transient private lazy val batches = new PipelineAssembler(child).batches

  @transient override lazy val inputRDD: RDD[InternalRow] =
    batches.mapPartitions(some => new InterruptibleIterator(TaskContext.get(), some.flatMap(new BatchRowView(_).all)))

  override protected val createUnsafeProjection: Boolean = true

  override def needCopyResult: Boolean = false

  override protected def canCheckLimitNotReached: Boolean = true

  override def supportCodegen: Boolean = feedsLoop

  override protected def stringArgs: Iterator[Any] = Iterator.empty

  override protected def doExecute(): RDD[InternalRow] = new BatchRows(batches, output.map(_.dataType))

  override protected def withNewChildInternal(other: SparkPlan): SparkPlan = copy(child = other)
}

/** Spark computes these rows for a pipeline, for the given reason. */
final case class VectorInputExec(child: SparkPlan, reason: String) extends PipelineEndExec {
  override protected def doExecute(): RDD[InternalRow] = child.execute()

  override protected def withNewChildInternal(other: SparkPlan): SparkPlan = copy(child = other)
}

/** Says that only so many of each partition's first rows in this order are needed. A pipeline drops the others. */
private final case class PartitionTopExec(order: Seq[SortOrder], limit: Int, child: SparkPlan) extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override def outputPartitioning: Partitioning = child.outputPartitioning

  override protected def doExecute(): RDD[InternalRow] = child.execute()

  override protected def withNewChildInternal(other: SparkPlan): SparkPlan = copy(child = other)
}
