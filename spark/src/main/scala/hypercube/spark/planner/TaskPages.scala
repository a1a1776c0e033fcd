package hypercube.spark.planner

import hypercube.spark.runtime.DriverRuntime
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.unsafe.array.ByteArrayMethods

/**
 * Tells whether one task has the memory for all of a plan's operators. Each of Spark's hash tables and sorters takes a whole
 * page for its first row, and may keep it until the task ends. By default a core has no more than 16 pages, so a plan with
 * many joins can run out of memory on a handful of rows.
 */
private[planner] object TaskPages {
  private val DefaultPagesPerCore = 16
  private val SmallestPageBytes = 1L << 20
  private val LargestPageBytes = 64L << 20

  def suffice(plan: LogicalPlan, runtime: DriverRuntime): Boolean = {
    val memory = runtime.executorMemory.values
    val perCore = memory.minOption.getOrElse(0L) * memory.size / runtime.scheduler.slots
    val byDefault =
      ByteArrayMethods.nextPowerOf2(perCore / DefaultPagesPerCore).max(SmallestPageBytes).min(LargestPageBytes)
    val pageBytes = runtime.context.getConf.getSizeAsBytes("spark.buffer.pageSize", byDefault)
    plan.collect { case _: Join | _: Aggregate | _: Window | _: Sort => pageBytes }.sum <= perCore
  }
}
