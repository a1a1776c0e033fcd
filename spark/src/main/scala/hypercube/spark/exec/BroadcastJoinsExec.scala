package hypercube.spark.exec

import hypercube.spark.logical.BroadcastBlock
import hypercube.spark.query.{PreparedJoins, QueryStatsRegistry}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}

/** Gives the rows of a block's broadcast joins as they are, in the same generated loop, and charges their executors. */
final case class BroadcastJoinsExec(child: SparkPlan)(@transient private val block: BroadcastBlock)
    extends PassThroughExec {
  @transient private lazy val execution = PreparedJoins.broadcast(session, block, None)

  override protected def reading(input: RDD[InternalRow]): RDD[InternalRow] = execution.charged(input)

  override protected def withNewChildInternal(other: SparkPlan): SparkPlan = copy(child = other)(block)

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(block)
}

/** Gives a small input to Spark's broadcast once the block has its estimate, and counts its rows. */
final case class BroadcastInputExec(child: SparkPlan)(@transient private val block: BroadcastBlock, index: Int)
    extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override protected def doExecute(): RDD[InternalRow] =
    PreparedJoins
      .broadcast(session, block, Some(index))
      .counted(child.execute(), QueryStatsRegistry.listener(session).ledger)

  override protected def withNewChildInternal(other: SparkPlan): SparkPlan = copy(child = other)(block, index)

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(block, Int.box(index))
}
