package hypercube.spark.layout.reduction

import hypercube.core.tile.ColumnarRows
import hypercube.spark.exec.cell.SingleCellBlock
import hypercube.spark.logical.{CountedScan, CubeJoin, TableSnapshot}
import hypercube.spark.logical.scans.ScanOfTable
import hypercube.spark.runtime.columnar.{BatchRows, BatchSourceExec, Batches}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.statsEstimation.EstimationUtils
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Statistics}
import org.apache.spark.sql.catalyst.plans.physical.{Partitioning, SinglePartition}
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage
import org.apache.spark.sql.execution.LeafExecNode

/** Stands for a scan of a table, and gives only the rows that a reduction has kept. */
final case class SurvivorScan(
    output: Seq[Attribute],
    rows: RDD[ColumnarRows],
    count: Long,
    stringBytes: Long,
    partitioning: Partitioning)(val table: TableSnapshot, private[spark] val atom: SurvivingAtom)
    extends CountedScan
    with ScanOfTable {
  override protected def otherCopyArgs: Seq[AnyRef] = Seq(table, atom)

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

/** A column is read from its shard only when an expression asks for it. */
final case class SurvivorScanExec(
    output: Seq[Attribute],
    @transient rows: RDD[ColumnarRows],
    override val outputPartitioning: Partitioning)
    extends LeafExecNode
    with BatchSourceExec {
  override def hasShardsOrder: Boolean = true

  override protected def stringArgs: Iterator[Any] = Iterator(output)

  override protected def doExecute(): RDD[InternalRow] = {
    val types = output.map(_.dataType)
    val batches = rows match {
      case survivors: SurvivorRdd => survivors.batches(types)
      case chunks => chunks.flatMap(Batches.fromColumnar(_, types))
    }
    new BatchRows(batches, types)
  }
}
