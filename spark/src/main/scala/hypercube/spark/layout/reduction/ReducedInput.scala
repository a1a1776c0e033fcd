package hypercube.spark.layout.reduction

import hypercube.core.tile.ColumnarRows
import hypercube.spark.layout.SurvivorSet
import org.apache.spark.rdd.RDD

/**
 * The survivors that a source reads instead of its table, with a split for each shard.
 *
 * @param rows gives them to a task on any executor, also after a loss
 * @param owners by shard, the executor that can read them where they lie
 * @param filteredRows about how many rows the atom had before
 */
final case class ReducedInput(rows: RDD[ColumnarRows], survivors: SurvivorSet, owners: Seq[String], filteredRows: Long)
