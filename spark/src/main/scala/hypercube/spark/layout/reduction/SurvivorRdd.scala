package hypercube.spark.layout.reduction

import hypercube.core.layout.KeySelection
import hypercube.core.tile.ColumnarRows
import hypercube.core.vector.RowBatch
import hypercube.spark.exec.cell.{CellAccount, SingleCellJoin}
import hypercube.spark.layout.SurvivorSet
import hypercube.spark.ledger.GatheringHandler
import hypercube.spark.runtime.UnorderedRdd
import hypercube.spark.runtime.columnar.Batches
import hypercube.spark.runtime.scope.{LeasedRdd, ScratchLease}
import hypercube.spark.runtime.wide.LayoutRows
import org.apache.spark.{OneToOneDependency, Partition, SparkContext, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.hypercube.{ReadsStoredRows, ReplicatedRdd}
import org.apache.spark.sql.types.DataType

/** How the tasks of a [[SurvivorRdd]] take their rows. */
private[reduction] sealed trait SurvivorReading extends Serializable

private[reduction] object SurvivorReading {

  /** A partition for each of some groups of shards, best read where they lie. */
  case object InPlace extends SurvivorReading

  /** One partition. Its rows are those of a cell, or else the right side of a semi, anti or outer join. */
  final case class InOneTask(account: Option[CellAccount]) extends SurvivorReading
}

/** What one partition of a [[SurvivorRdd]] reads. */
private[reduction] final case class ShardGroup(shards: Seq[Int], keys: KeySelection = KeySelection.ALL)

/**
 * One atom's survivors.
 *
 * @param handler the number under which the service answers tasks
 * @param groups the shards of each partition, and where it had best be computed
 * @param service lives as long as this does
 * @param ledger that of the reading's account if it is no cell's. It too lives as long as this does
 */
private[reduction] final class SurvivorRdd(
    owner: SparkContext,
    handler: Int,
    planned: SurvivorSet,
    reading: SurvivorReading,
    @transient private val groups: Seq[(ShardGroup, Option[String])],
    @transient val service: SurvivorService,
    @transient val ledger: Option[GatheringHandler],
    @transient val lease: ScratchLease)
    extends RDD[ColumnarRows](owner, Nil)
    with UnorderedRdd[ColumnarRows]
    with LeasedRdd
    with ReadsStoredRows
    with LayoutRows {

  override def mayRunInLanes: Boolean = reading == SurvivorReading.InPlace

  /** Where a group's shards have gone to several executors, the partitions take turns among them. */
  override def holderOf(partition: Int): Option[String] = {
    val shards = groups(partition)._1.shards
    service.locationOf(planned.atom).map(_.ownerOf(shards(partition % shards.size)).executor)
  }

  override def storedRows: Seq[ReplicatedRdd[_]] =
    service.reduction.temporary.map(_.rows).collect { case stored: ReplicatedRdd[_] => stored }

  override protected def getPartitions: Array[Partition] =
    groups.zipWithIndex.map { case ((group, _), index) => SurvivorRdd.Shards(index, group) }.toArray

  override protected def getPreferredLocations(partition: Partition): Seq[String] = groups(partition.index)._2.toSeq

  override def compute(partition: Partition, task: TaskContext): Iterator[ColumnarRows] = {
    val ShardGroup(shards, keys) = partition.asInstanceOf[SurvivorRdd.Shards].group
    lazy val fetcher = new SurvivorFetcher(handler, planned, keys, task)
    reading match {
      case SurvivorReading.InPlace if keys.heavyKey >= 0 && !fetcher.areHere(shards) => fetcher.inWaves(shards)
      case SurvivorReading.InPlace => shards.iterator.flatMap(shard => fetcher.chunks(shard))
      case SurvivorReading.InOneTask(account) => Iterator(fetcher.all(shards, account)).filter(_.size > 0)
    }
  }

  /** The same rows for vector operators. */
  def batches(types: Seq[DataType]): RDD[RowBatch] = new SurvivorRdd.AsBatches(this, types)

  private def batchesOf(partition: Partition, task: TaskContext, types: Seq[DataType]): Iterator[RowBatch] = {
    val ShardGroup(shards, keys) = partition.asInstanceOf[SurvivorRdd.Shards].group
    lazy val fetcher = new SurvivorFetcher(handler, planned, keys, task)
    val isShardByShard = reading match {
      case SurvivorReading.InPlace => keys.heavyKey < 0 || fetcher.areHere(shards)
      case SurvivorReading.InOneTask(account) =>
        !account.exists(_.isOfACell) && shards.nonEmpty && fetcher.areHere(shards)
    }
    if (isShardByShard) shards.iterator.flatMap(shard => fetcher.batches(shard, types))
    else compute(partition, task).flatMap(Batches.fromColumnar(_, types))
  }
}

private[reduction] object SurvivorRdd {
  private final case class Shards(index: Int, group: ShardGroup) extends Partition

  private final class AsBatches(rows: SurvivorRdd, types: Seq[DataType]) extends RDD[RowBatch](rows) {
    override protected def getPartitions: Array[Partition] = rows.partitions

    override def compute(partition: Partition, task: TaskContext): Iterator[RowBatch] =
      rows.batchesOf(partition, task, types)
  }
}

/**
 * The output of a join that is one cell.
 *
 * @param inputs by atom, each with one partition
 * @param unreduced for the rows of the small tables that the task reads whole
 * @param ledger lives as long as this does
 */
private[spark] final class SingleCellJoinRdd(
    inputs: Seq[RDD[ColumnarRows]],
    unreduced: CellAccount,
    join: SingleCellJoin,
    @transient val ledger: GatheringHandler)
    extends RDD[InternalRow](inputs.head.context, inputs.map(new OneToOneDependency(_)))
    with UnorderedRdd[InternalRow] {

  override protected def getPartitions: Array[Partition] = Array(SingleCellJoinRdd.Cell(inputs.map(_.partitions.head)))

  override def compute(partition: Partition, task: TaskContext): Iterator[InternalRow] = {
    unreduced.declineIfUnsafe(task)
    if (unreduced.rows > 0) unreduced.keptOr(task)(Nil)
    val partitions = partition.asInstanceOf[SingleCellJoinRdd.Cell].inputs
    join.run(inputs.zip(partitions).map { case (input, own) => input.iterator(own, task) }, task)
  }
}

private[spark] object SingleCellJoinRdd {
  private final case class Cell(inputs: Seq[Partition]) extends Partition {
    override def index: Int = 0
  }
}
