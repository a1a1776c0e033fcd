package hypercube.spark.exec

import hypercube.spark.layout.ShardPartitioning
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, AttributeSet, SortOrder}
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.sql.catalyst.plans.physical.{Partitioning, SinglePartition}
import org.apache.spark.sql.execution.{CodegenSupport, SparkPlan, UnaryExecNode}

/** Gives its child's rows as they are, and leaves no trace in the generated loop. */
private[spark] trait PassThroughExec extends UnaryExecNode with CodegenSupport {

  /** What becomes of each RDD that the rows are computed from. */
  protected def reading(input: RDD[InternalRow]): RDD[InternalRow] = input

  override def output: Seq[Attribute] = child.output

  override def outputPartitioning: Partitioning = child.outputPartitioning

  override def outputOrdering: Seq[SortOrder] = child.outputOrdering

  override protected def doExecute(): RDD[InternalRow] = reading(child.execute())

  override def inputRDDs(): Seq[RDD[InternalRow]] = generator.inputRDDs().map(reading)

  override def usedInputs: AttributeSet = AttributeSet.empty

  override protected def doProduce(context: CodegenContext): String = generator.produce(context, this)

  override def doConsume(context: CodegenContext, input: Seq[ExprCode], row: ExprCode): String = consume(context, input)

  private def generator = child.asInstanceOf[CodegenSupport]
}

/** Says how its child's rows are partitioned, where Spark has lost track of it. */
final case class KnownPartitioningExec(child: SparkPlan, key: Option[ShardPartitioning.Places])
    extends PassThroughExec {
  override def outputPartitioning: Partitioning = key.fold[Partitioning](SinglePartition)(_.in(output))

  override protected def withNewChildInternal(other: SparkPlan): SparkPlan = copy(child = other)
}
