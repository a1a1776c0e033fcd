package hypercube.spark.exec.grid

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import hypercube.core.plan.{ClusterCapacity, GridPlan}
import hypercube.core.schedule.{GridTaskCount, JoinStageScheduler, RoundDemand, SchedulingOptions}
import hypercube.spark.layout.reduction.SurvivorRows
import hypercube.spark.runtime.{ClusterModel, DriverRuntime, HypercubeConf}

/**
 * How much of the cluster a round may reckon with, and how finely its work is dealt out there.
 *
 * @param executorLoad as in `ClusterModel`
 */
private[grid] final class Room(runtime: DriverRuntime, conf: HypercubeConf, executorLoad: Double) {
  def capacity: ClusterCapacity = {
    val machines = runtime.cluster.executors
    val cores = math.max(1, runtime.cluster.cores / machines)
    val queries = crowd.max(1).min(Room.LargestCrowd)
    val memory = runtime.memoryForCells.values.minOption.getOrElse(1L << 30)
    new ClusterCapacity(
      conf.workers.toJavaPrimitive,
      machines,
      cores,
      conf.cellBytes.getOrElse(memory),
      queries,
      executorLoad)
  }

  /** How many tasks the round could use. Little work gets few, since each has a price. */
  def tasks(plan: GridPlan, capacity: ClusterCapacity): Int = {
    val slots = capacity.machines * capacity.cores
    val count =
      new GridTaskCount(plan.workNanos, worthwhileTasks(plan, capacity), plan.grid.cells.size, capacity.machines, slots)
    if (conf.isInBatch && conf.workers.isEmpty)
      count.forThroughput(runtime.scheduling.scheduler.status.runningQueries.max(crowd))
    else count.forLatency
  }

  /** @param tiles bytes by executor */
  def demand(plan: GridPlan, capacity: ClusterCapacity, tiles: Map[String, Long], isForecast: Boolean): RoundDemand = {
    val scratch = (tiles.toSeq ++ spilled(plan, capacity, tiles)).groupMapReduce(_._1)(_._2)(_ + _)
    new RoundDemand(
      tasks(plan, capacity),
      plan.workNanos,
      plan.grid.cells.size,
      plan.cellBytes.min(runtime.memoryForCells.values.maxOption.getOrElse(0L)),
      Room.boxed(scratch),
      isForecast,
      conf.isInBatch
    )
  }

  /** Little work gets few slices, and much work gets enough to end evenly. */
  def place(
      plan: GridPlan,
      mapped: MapPassResult,
      capacity: ClusterCapacity,
      survivors: SurvivorRows,
      hasRunConcurrently: () => Boolean): JoinStageScheduler = {
    val cells = plan.grid.cells.size
    val slots = capacity.machines * capacity.cores
    val worthwhile = worthwhileTasks(plan, capacity)
    val partitionCount = tasks(plan, capacity)
    val slices =
      conf.slices.getOrElse(math.min(worthwhile, Room.SlicesPerPartition * math.max(partitionCount, cells)) / cells)
    val lingers = capacity.machines > 1 && worthwhile > 4 * slots
    val rows = mapped.totals.rows.values.sum
    val mappersShare = math.max(1.0 / capacity.machines, mapped.largestSplitRows.toDouble / rows.max(1))
    val mappersBytes = math.max(mappersShare * mapped.bytes, mapped.largestSplitBytes.toDouble)
    val hasLongFetches = mappersShare * rows > Room.AtOnceRows || mappersBytes > Room.AtOnceBytes
    val options = new SchedulingOptions(
      math.max(1, slices),
      math.max(partitionCount, conf.slices.fold(1)(math.min(slots, _))),
      capacity.machines,
      if (hasLongFetches) mappersShare else 0,
      conf.hasFullReserve,
      survivors.afterALoss(mappersShare.max(Room.UnevenShards / capacity.machines))
    )
    new JoinStageScheduler(plan, mapped.totals, options, new Room.Cluster(runtime, lingers, hasRunConcurrently))
  }

  /**
   * The rows of one mapper for whose broken fetches the estimate has a reserve. They do not depend on where the splits
   * were mapped, so that `explain` can give the estimate.
   */
  def breakableRows(mapped: MapPassResult, capacity: ClusterCapacity): Long =
    (mapped.totals.rows.values.sum / capacity.machines).max(mapped.largestSplitRows)

  /**
   * What cells may put on each executor's disk. On a cluster they are all kept there, in case an output is
   * lost. Otherwise each slot has one at a time, if they are too large for memory.
   */
  def spilled(plan: GridPlan, capacity: ClusterCapacity, tiles: Map[String, Long]): Map[String, Long] = {
    val cells = plan.grid.cells.size
    val areKept = runtime.cluster.canLoseExecutors || conf.isReadAsRdd
    val onDisk =
      if (areKept) cells else if (plan.outOfCoreSlices > 0) cells.min(capacity.machines * capacity.cores) else 0
    val executors = runtime.executorMemory.keySet
    executors.map(_ -> (tiles.values.sum * plan.copies * onDisk / cells / executors.size).toLong).toMap
  }

  /**
   * A batch's largest cells are held to their share for minutes, and the other queries' cells must not wait that long for
   * memory. On a cluster their tiles end on the disk in any case, and the round has been granted the space.
   */
  def keepsTilesOnDisk(plan: GridPlan): Boolean =
    conf.isInBatch && plan.isRegionByRegion && runtime.cluster.canLoseExecutors

  private def worthwhileTasks(plan: GridPlan, capacity: ClusterCapacity): Int =
    math.min(1e6, plan.workNanos / Room.TaskNanos / (if (capacity.queries > 1) 8 else 1)).toInt

  /** For given workers, the plan does not depend on what else happens to be running. */
  private def crowd: Int = if (conf.workers.isDefined) 1 else runtime.scheduling.scheduler.unfinishedRounds
}

private[grid] object Room {

  /** An executor may hold this many times the mean share of survivors, as when another has no shards yet. */
  private val UnevenShards = 1.5
  val TaskNanos = 15e6

  /** Reckoning with a larger one only makes the last query run long. */
  private val LargestCrowd = 8

  private val SlicesPerPartition = 6

  /** A mapper with less has one segment. Its loss wastes nothing, since a cell keeps each run of tiles that has come. */
  private val AtOnceRows = 1000000L
  private val AtOnceBytes = ShuffleBuffers.LeastBytes

  def boxed(bytes: Map[String, Long]): java.util.Map[String, java.lang.Long] =
    bytes.transform((_, count) => Long.box(count)).asJava

  private final class Cluster(runtime: DriverRuntime, lingers: Boolean, concurrent: () => Boolean)
      extends JoinStageScheduler.ClusterView {
    override def millis: Long = System.nanoTime / 1000000 + Cluster.Epoch
    override def executors: java.util.Set[String] = runtime.scheduler.executors.asJava
    override def outlivesAnExecutor: Boolean = runtime.cluster.canLoseExecutors
    override def isFull(executor: String): Boolean = runtime.scheduler.isFull(executor)
    override def hasSlotsToSpare: Boolean = lingers && runtime.scheduling.scheduler.unfinishedRounds == 1
    override def hasRunConcurrently: Boolean = concurrent()
    override def isSlow(executor: String): Boolean = runtime.slowExecutors.has(executor)
    override def ended(tasks: java.util.Collection[java.lang.Long]): java.util.Set[java.lang.Long] =
      runtime.scheduler.ended(tasks.asScala.map(Long.unbox)).map(Long.box).asJava
  }

  private object Cluster {

    /** Times are told by the calendar and kept by a clock that nobody sets. */
    private val Epoch = System.currentTimeMillis - System.nanoTime / 1000000
  }
}
