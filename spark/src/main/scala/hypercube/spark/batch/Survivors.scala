package hypercube.spark.batch

import scala.jdk.CollectionConverters._

import hypercube.core.reduce.ReductionResult
import hypercube.core.tile.ColumnarRows
import hypercube.spark.driver.{DriverRuntime, QueryListener, ReducedInput}
import hypercube.spark.executor.CellAccount
import hypercube.spark.recognise.scans.NumberedScan
import hypercube.spark.scope.{QueryScope, ScratchLease}
import org.apache.spark.rdd.RDD

/** What a reduction has left of a query's scans, and the ways for tasks to read it. Atoms are numbered as in its plan. */
private[spark] final class Survivors private[batch] (
    private[batch] val runtime: DriverRuntime,
    planner: ReductionPlanner,
    reduction: Reduction,
    run: ReductionRun) {
  private val handler = runtime.scheduler.newShuffleId()
  private val columns = planner.atoms.indices.map(planner.columns)
  private val assignment = run.generation.assignment

  private[batch] val service = new SurvivorService(reduction, run, columns)

  private[batch] val counts: Seq[ReductionResult.Survivors] = run.result.atoms.asScala.toSeq

  /** Frees the survivors. */
  private[batch] val lease = new ScratchLease

  lease.onRelease(service.release())
  runtime.open(handler, service)

  def rows: Long = run.result.rows

  /** Keeps them for as long as the query runs, and counts for it what tasks fetch outside any estimate. */
  def useFor(scope: QueryScope, listener: QueryListener): Unit = {
    scope.hold(lease)
    service.reportTo(listener)
  }

  /** All in one partition. */
  private[batch] def gathered(scan: NumberedScan, atom: Int, cell: Option[CellAccount]): SurvivorScan = {
    val shards = if (counts(atom).rows == 0) Nil else 0 until assignment.shards
    SurvivorScan(scan.output, rdd(atom, SurvivorReading.InOneTask(cell), Seq(shards)), counts(atom).rows, true)
  }

  /** Each executor's shards, in as many partitions as are worth a task. */
  private[batch] def inPlace(scan: NumberedScan, atom: Int): SurvivorScan = {
    val tasks = 1 + counts(atom).rows / assignment.members / Survivors.TaskRows
    val groups =
      (0 until assignment.shards).groupBy(shard => assignment.owner(shard) -> assignment.place(shard) % tasks)
    SurvivorScan(scan.output, rdd(atom, SurvivorReading.InPlace, groups.values.toSeq), counts(atom).rows, false)
  }

  /** For a grid's passes, which read the shards without a copy. */
  private[batch] def byShard(atom: Int): ReducedInput = {
    val shards = 0 until assignment.shards
    ReducedInput(
      rdd(atom, SurvivorReading.InPlace, shards.map(Seq(_))),
      service.firstLocation(atom).survivors,
      shards.map(shard => run.generation.executors(assignment.owner(shard))),
      counts(atom).filteredRows
    )
  }

  private def rdd(atom: Int, reading: SurvivorReading, groups: Seq[Seq[Int]]): RDD[ColumnarRows] = {
    val located = groups.map { shards =>
      shards -> shards.headOption.filter(_ => reading == SurvivorReading.InPlace).map { shard =>
        val owner = run.generation.members(assignment.owner(shard))
        runtime.scheduler.locationOf(owner.host, owner.executor)
      }
    }
    new SurvivorRdd(runtime.context, handler, atom, columns(atom).length, reading, located, service, lease)
  }
}

private object Survivors {
  private val TaskRows = 500000L
}
