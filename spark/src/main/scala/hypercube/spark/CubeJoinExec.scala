package hypercube.spark

import hypercube.spark.codegen.ColumnarRowView
import hypercube.spark.recognise.{CubeJoin, GroupedOutput, Materialized, MultiJoin, SharedSubplan}
import hypercube.spark.rules.{BlockExec, EngineExec}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.physical.{Partitioning, SinglePartition}
import org.apache.spark.sql.execution.LeafExecNode

/** Runs a [[CubeJoin]]. */
final case class CubeJoinExec(
    output: Seq[Attribute],
    @transient block: MultiJoin,
    totals: Option[GroupedOutput],
    isSingleCell: Boolean)(@transient private val logical: CubeJoin)
    extends LeafExecNode
    with BlockExec {
  @transient private lazy val joined = PreparedJoins.output(session, logical)

  override def outputPartitioning: Partitioning = if (isSingleCell) SinglePartition else super.outputPartitioning

  override protected def doExecute(): RDD[InternalRow] = joined

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(logical)
}

/** Reads what is [[Materialized]]. */
final case class MaterializedExec(output: Seq[Attribute], @transient shared: SharedSubplan)
    extends LeafExecNode
    with EngineExec {
  override protected def doExecute(): RDD[InternalRow] = {
    val chunks = shared.rows(QueryStatsRegistry.listener(session))
    ColumnarRowView.unpacked(chunks, output)
  }
}
