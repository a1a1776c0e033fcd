package hypercube.spark.batch

import hypercube.core.tile.ColumnarRows
import hypercube.spark.codegen.ColumnarRowView
import hypercube.spark.recognise.{CountedScan, CubeJoin}
import org.apache.spark.{InterruptibleIterator, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.statsEstimation.EstimationUtils
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Statistics}
import org.apache.spark.sql.catalyst.plans.physical.{Partitioning, SinglePartition}
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage
import org.apache.spark.sql.execution.{InputRDDCodegen, LeafExecNode}

/** Stands for a scan of a table, and gives only the rows that a reduction has kept. */
final case class SurvivorScan(
    output: Seq[Attribute],
    rows: RDD[ColumnarRows],
    count: Long,
    stringBytes: Long,
    partitioning: Partitioning)
    extends CountedScan {
  def isOneTask: Boolean = partitioning == SinglePartition

  override def computeStats(): Statistics = Statistics(
    EstimationUtils.getOutputSize(output, count.max(1)) + stringBytes)

  override protected def stringArgs: Iterator[Any] = Iterator(output, count)
}

object SurvivorScan {

  /** Whether all that the plan reads is gathered in one task. */
  def isOneTask(plan: LogicalPlan): Boolean = plan match {
    case scan: SurvivorScan => scan.isOneTask
    case cube: CubeJoin => cube.block.isInstanceOf[SingleCellBlock]
    case stage: LogicalQueryStage => isOneTask(stage.logicalPlan)
    case _ => plan.children.nonEmpty && plan.children.forall(isOneTask)
  }
}

/** In a generated loop, a column is read from its chunk only when an expression asks for it. */
final case class SurvivorScanExec(
    output: Seq[Attribute],
    @transient rows: RDD[ColumnarRows],
    override val outputPartitioning: Partitioning)
    extends LeafExecNode
    with InputRDDCodegen {
  @transient override lazy val inputRDD: RDD[InternalRow] = interruptible(rows.flatMap(new ColumnarRowView(_).all))

  override protected val createUnsafeProjection = true

  override protected def stringArgs: Iterator[Any] = Iterator(output)

  override protected def doExecute(): RDD[InternalRow] = interruptible(ColumnarRowView.unpacked(rows, output))

  /** Spark's operators leave it to their scans to notice that the task has been killed. */
  private def interruptible(scan: RDD[InternalRow]): RDD[InternalRow] =
    scan.mapPartitions(new InterruptibleIterator(TaskContext.get(), _))
}
