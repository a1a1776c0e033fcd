package hypercube.spark.exec

import hypercube.spark.layout.ShardPartitioning
import hypercube.spark.logical.{CubeJoin, GroupedOutput, Materialized, MultiJoin, SharedSubplan}
import hypercube.spark.planner.rules.RowsOfRandomSplit
import hypercube.spark.query.{PreparedJoins, QueryStatsRegistry}
import hypercube.spark.runtime.columnar.{BatchRows, BatchSourceExec, Batches}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.physical.{Partitioning, PartitioningCollection, SinglePartition}
import org.apache.spark.sql.execution.LeafExecNode

/** Runs a [[CubeJoin]]. */
final case class CubeJoinExec(
    output: Seq[Attribute],
    @transient block: MultiJoin,
    totals: Option[GroupedOutput],
    isSingleCell: Boolean)(@transient private val logical: CubeJoin)
    extends LeafExecNode
    with BlockExec {
  @transient private lazy val joined = RowsOfRandomSplit.sortedIfSplit(PreparedJoins.output(session, logical), output)

  override def outputPartitioning: Partitioning = if (isSingleCell) SinglePartition else super.outputPartitioning

  override protected def doExecute(): RDD[InternalRow] = joined

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(logical)
}

/** Reads what is [[Materialized]]. */
final case class MaterializedExec(
    output: Seq[Attribute],
    @transient shared: SharedSubplan,
    keys: Seq[ShardPartitioning])
    extends LeafExecNode
    with EngineExec
    with BatchSourceExec {
  override def outputPartitioning: Partitioning =
    if (keys.isEmpty) super.outputPartitioning else PartitioningCollection(keys)

  override protected def doExecute(): RDD[InternalRow] = {
    val chunks = shared.rows(QueryStatsRegistry.listener(session))
    val types = output.map(_.dataType)
    new BatchRows(chunks.flatMap(Batches.fromColumnar(_, types)), types)
  }
}
