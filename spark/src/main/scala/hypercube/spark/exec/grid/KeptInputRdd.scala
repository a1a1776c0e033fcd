package hypercube.spark.exec.grid

import hypercube.core.tile.ColumnarRows
import hypercube.spark.runtime.wide.KeptRows
import org.apache.spark.{InterruptibleIterator, Partition, SparkException, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.hypercube.SparkSchedulerState
import org.apache.spark.storage.RDDBlockId
import org.apache.spark.storage.hypercube.{StoredBlock, UnlistedBlocks}

/**
 * A grid's input that would move rows if it were computed again. It is cached as by `persist`, but in [[UnlistedBlocks]].
 * The passes' results tell who has each partition, and every later job takes that along.
 */
private[grid] final class KeptInputRdd(rows: RDD[ColumnarRows], @transient private val blocks: UnlistedBlocks)
    extends RDD[ColumnarRows](rows)
    with KeptRows {

  /** Null where a partition has yet to be computed. */
  private val keepers: Array[String] = new Array(rows.getNumPartitions)

  @volatile private var isReleased: Boolean = false

  def blockOf(partition: Int): RDDBlockId = UnlistedBlocks.name(id, partition.toLong, isUnlisted = true)

  /** Equal names are one object, which is serialised once. */
  def keptBy(partition: Int, executor: String): Unit = keepers(partition) = executor.intern

  /** Later jobs compute the rows again, and keep none. */
  def release(): Unit = {
    isReleased = true
    blocks.remove(id)
  }

  override def keeperOf(partition: Int): Option[String] = Option(keepers(partition)).filterNot(_ => isReleased)

  override protected def getPartitions: Array[Partition] = firstParent[ColumnarRows].partitions

  override protected def getPreferredLocations(partition: Partition): Seq[String] =
    keeperOf(partition.index).map(new SparkSchedulerState(context).locationOf("unknown", _)).toSeq

  override def compute(partition: Partition, task: TaskContext): Iterator[ColumnarRows] = {
    val block = StoredBlock(blockOf(partition.index), keeperOf(partition.index).toSeq, Long.MaxValue)
    def computed = firstParent[ColumnarRows].iterator(partition, task)
    def stored = Option.when(StoredBlock.put(block.name, computed))(block).flatMap(_.read[ColumnarRows]())
    if (isReleased) computed
    else {
      val kept = block.read[ColumnarRows]().orElse(stored)
      new InterruptibleIterator(task, kept.getOrElse(throw new SparkException(s"${block.name} could not be stored")))
    }
  }
}
