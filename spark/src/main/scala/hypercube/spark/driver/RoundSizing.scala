package hypercube.spark.driver

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import hypercube.core.cost.UnitCosts
import hypercube.core.plan.{ClusterCapacity, GridPlan}
import hypercube.core.schedule.{RoundDemand, RoundLease}
import hypercube.core.schedule.slices.{JoinStageScheduler, SchedulingOptions}
import hypercube.core.shuffle.TileTotals

/** Works out what a planned round asks of the scheduler, and how finely its work is dealt out. */
private final class RoundSizing(
    runtime: DriverRuntime,
    conf: HypercubeConf,
    plan: GridPlan,
    capacity: ClusterCapacity) {
  private val cells = plan.grid.cells.size
  private val slots = capacity.machines * capacity.cores

  /** Little work gets few tasks and slices, since each has a price; much work gets enough to end evenly. */
  private val worthwhileTasks =
    math.min(1e6, plan.workNanos / UnitCosts.TASK_NANOS / (if (capacity.queries > 1) 8 else 1)).toInt

  private val tasksForWork = slots.min(worthwhileTasks.max(cells.min(3).min(capacity.machines)))

  /** How many tasks the round could use. */
  val tasks: Int = tasksForWork.max(conf.slices.fold(1)(slots.min))

  /** @param tiles bytes by executor */
  def demand(tiles: Map[String, Long], isForecast: Boolean): RoundDemand = {
    val scratch = (tiles.toSeq ++ spilled(tiles)).groupMapReduce(_._1)(_._2)(_ + _)
    val cellBytes = plan.cellBytes.min(runtime.memoryForCells.values.maxOption.getOrElse(0L))
    new RoundDemand(tasks, plan.workNanos, cells, cellBytes, RoundSizing.boxed(scratch), isForecast)
  }

  /**
   * What cells may put on each executor's disk. Few cells are all kept there, in case an output is lost. Of many that are
   * too large for memory, each slot has one at a time.
   */
  def spilled(tiles: Map[String, Long]): Map[String, Long] = {
    val areKept = !runtime.context.isLocal && cells <= JoinStageScheduler.MOST_KEPT_CELLS
    val onDisk = if (areKept) cells else if (plan.outOfCoreSlices > 0) cells.min(slots) else 0
    val executors = runtime.executorMemory.keySet
    executors.map(_ -> (tiles.values.sum * plan.copies * onDisk / cells / executors.size).toLong).toMap
  }

  /** @param lease None for a dry run */
  def joinScheduler(totals: TileTotals, grantedTasks: Int, lease: Option[RoundLease]): JoinStageScheduler = {
    val slices =
      conf.slices.getOrElse(worthwhileTasks.min(RoundSizing.SlicesPerTask * tasksForWork.max(cells)) / cells)
    val breakable = totals.rows.values.sum > RoundSizing.AtOnceRows * capacity.machines
    val options =
      new SchedulingOptions(
        slices.max(1),
        grantedTasks,
        capacity.machines,
        if (breakable) 1.0 / capacity.machines else 0)
    val lingers = capacity.machines > 1 && worthwhileTasks > 4 * slots
    new JoinStageScheduler(plan, totals, options, new RoundClusterView(runtime, lease, lingers))
  }
}

private object RoundSizing {
  private val SlicesPerTask = 6

  /** A mapper with fewer rows has one segment, which is asked for all at once. */
  private val AtOnceRows = 1000000L

  /** Reckoning with more only makes the last query run long. */
  private val MostRoundsBeside = 8

  /** How much of the cluster a round may be planned for. With `--workers`, that does not depend on what else is running. */
  def capacity(runtime: DriverRuntime, conf: HypercubeConf): ClusterCapacity = {
    val machines = math.max(1, runtime.membership.executors.size)
    val cores = math.max(1, runtime.sparkScheduler.slots / machines)
    val rounds =
      if (conf.workers.isDefined) 1 else runtime.scheduling.scheduler.status.rounds.max(1).min(MostRoundsBeside)
    val memory = runtime.memoryForCells.values.minOption.getOrElse(1L << 30) / Seq(cores, rounds, 2).min
    new ClusterCapacity(conf.workers.toJavaPrimitive, machines, cores, conf.cellBytes.getOrElse(memory), rounds)
  }

  def boxed(bytes: Map[String, Long]): java.util.Map[String, java.lang.Long] =
    bytes.transform((_, n) => Long.box(n)).asJava
}
