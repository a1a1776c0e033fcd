package hypercube.spark.driver

import hypercube.core.tile.ColumnarRows
import hypercube.spark.executor.SurvivorSet
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

/** What a source reads instead of its table, after a reduction. */
sealed trait ReducedInput

object ReducedInput {

  /**
   * The survivors themselves, with a split for each shard.
   *
   * @param rows gives them to a task on any executor, also after a loss
   * @param owners by shard, the executor that can read them where they lie
   * @param filteredRows about how many rows the atom had before
   */
  final case class InLayout(rows: RDD[ColumnarRows], survivors: SurvivorSet, owners: Seq[String], filteredRows: Long)
      extends ReducedInput

  /** The source's own plan, over the survivors. */
  final case class Computed(plan: LogicalPlan) extends ReducedInput
}
