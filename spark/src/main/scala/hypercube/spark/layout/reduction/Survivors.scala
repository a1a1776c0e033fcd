package hypercube.spark.layout.reduction

import scala.jdk.CollectionConverters._

import hypercube.core.layout.KeySelection
import hypercube.core.reduce.ReductionResult
import hypercube.core.tile.ColumnarRows
import hypercube.spark.exec.cell.CellAccount
import hypercube.spark.layout.{KeyPlacement, LaidOutDegrees, ShardPartitioning}
import hypercube.spark.ledger.{GatheringHandler, JoinProgress, QueryListener}
import hypercube.spark.logical.MultiJoin
import hypercube.spark.logical.scans.NumberedScan
import hypercube.spark.runtime.{DriverRuntime, ExecutorCommand}
import hypercube.spark.runtime.scope.{QueryScope, ScratchLease}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.catalyst.plans.physical.{Partitioning, SinglePartition, UnknownPartitioning}

/** What a reduction has left of a query's scans, and the ways for tasks to read it. Atoms are numbered as in its plan. */
private[spark] final class Survivors private[spark] (
    private[spark] val runtime: DriverRuntime,
    planner: ReductionPlanner,
    reduction: Reduction,
    run: ReductionRun,
    stringBytes: Map[Int, Long],
    executorLoad: Double,
    onSent: Long => Unit) {
  private val handler = runtime.scheduler.newShuffleId()
  private val columns = planner.atoms.indices.map(planner.columns)
  private val assignment = run.assignment

  private[spark] val service = new SurvivorService(reduction, run, columns)

  private[spark] val counts: Seq[ReductionResult.Survivors] = run.result.atoms.asScala.toSeq

  /** Those that one task gathers for Spark's operators, and so are in no cell's estimate. */
  @volatile private var gatheredRows = 0L

  /** It is forgotten when the query ends, since it may refer to the plan that holds these survivors. */
  @volatile private var counting = Option(onSent)

  private val degrees = new SurvivorDegrees(planner, run, bytes => counting.foreach(_(bytes)))

  /** Frees the survivors. */
  private[spark] val lease = new ScratchLease

  lease.onRelease(service.release())
  lease.onRelease { counting = None }
  runtime.open(handler, service)

  /** Keeps them for as long as the query runs, and counts for it what tasks fetch outside any estimate. */
  def useFor(scope: QueryScope, listener: QueryListener): Unit = {
    scope.hold(lease)
    service.reportTo(listener)
    listener.ledger.holdToLimit(gatheredRows)
    probed.foreach(_.begin())
  }

  /** The blocks that run as probes. */
  @volatile private[spark] var probed = Vector.empty[ProbeAccount]

  /** Opens the account of a block of probes. The arguments are those of [[ProbeAccount.apply]]. */
  private[spark] def probeIn(
      block: MultiJoin,
      likelyRows: Seq[Long],
      lookedUpRows: Long,
      otherRows: Option[Double]): JoinProgress = {
    val account = ProbeAccount(block, assignment.members, likelyRows, lookedUpRows, otherRows, service.events)
    lease.onRelease(account.progress.enter("done"))
    probed :+= account
    account.progress
  }

  /** All in one partition. */
  private[spark] def gathered(scan: NumberedScan, atom: Int, cell: Option[CellAccount]): SurvivorScan = {
    if (cell.isEmpty) gatheredRows += counts(atom).rows
    val shards = if (counts(atom).rows == 0) Nil else planner.shardsOf(atom, counts(atom).copy)
    val lookup =
      Option.when(cell.isEmpty && shards.nonEmpty && runtime.cluster.canLoseExecutors)(openLookup(scan, atom))
    val reading = SurvivorReading.InOneTask(cell.orElse(lookup.map(_._1)))
    scanOf(scan, atom, rdd(atom, reading, Seq(ShardGroup(shards)), lookup.map(_._2)), SinglePartition)
  }

  private def openLookup(scan: NumberedScan, atom: Int): (CellAccount, GatheringHandler) = {
    val (id, granting) = (runtime.scheduler.newShuffleId(), service)
    val lookups =
      new GatheringHandler(mayBeLost = true, runtime.scheduler)((_, input, rows) => granting.grantLookup(input, rows))
    runtime.open(id, lookups)
    lease.onRelease {
      lookups.forgetReaders()
      runtime.tell(lookups.drop(), ExecutorCommand.Drop(id))
    }
    (CellAccount(id, None, mayBeLost = true, scan.number, counts(atom).rows), lookups)
  }

  /**
   * Where they lie. If a grouping above wants each key whole, a heavy key has a partition of its own, to which its rows
   * come from all shards.
   */
  private[spark] def inPlace(scan: NumberedScan, atom: Int): SurvivorScan = planner.groupedCopy(atom) match {
    case Some(_) =>
      val key = planner.keyOf(atom, counts(atom).copy).columns.map { case (ordinal, _) =>
        scan.output.find(scan.table.ordinalOf(_).contains(ordinal))
      }
      val partitioning =
        if (key.contains(None)) UnknownPartitioning(0) else ShardPartitioning(key.flatten, placement)
      scanOf(scan, atom, rdd(atom, SurvivorReading.InPlace, wholeKeys), partitioning)
    case None =>
      val possible = planner.shardsOf(atom, counts(atom).copy).toSet
      val groups = byOwner(counts(atom).rows).map(_.filter(possible)).filter(_.nonEmpty).map(ShardGroup(_))
      scanOf(scan, atom, rdd(atom, SurvivorReading.InPlace, groups), UnknownPartitioning(0))
  }

  /** For a scan that lies by a key: the most rows that one value of that key has in its whole table, if that is known. */
  private[spark] def largestDegree(scan: SurvivorScan): Option[Long] = {
    val key = planner.keyOf(scan.atom.atom, counts(scan.atom.atom).copy)
    LaidOutDegrees
      .of(SparkSession.active, scan.table)
      .filterNot(_ => scan.table.isComputed)
      .map(_.of(key).largest.toLong)
  }

  /**
   * Such a scan as two, whose rows all stay where they lie: that of the ordinary keys, which are whole, and that of the heavy ones.
   *
   * @param mostHeavyRows a ceiling on the second's rows
   */
  private[spark] def apart(scan: SurvivorScan, mostHeavyRows: Long): (SurvivorScan, SurvivorScan) = {
    def part(groups: Seq[ShardGroup], count: Long, stringBytes: Long, partitioning: Partitioning) =
      SurvivorScan(scan.output, rdd(scan.atom.atom, SurvivorReading.InPlace, groups), count, stringBytes, partitioning)(
        scan.table,
        scan.atom)
    val heavyKeys = planner.heavyKeys.length
    val byKey = ShardPartitioning
      .in(scan.partitioning)
      .head
      .copy(placement = KeyPlacement(Vector.empty, placement.partitionOfShard.map(_ - heavyKeys)))
    val heavyGroups = byOwner(mostHeavyRows * Survivors.GroupingCost).map(ShardGroup(_, KeySelection.HEAVY))
    val heavyBytes = (scan.stringBytes.toDouble * mostHeavyRows / scan.count.max(1)).toLong
    part(wholeKeys.drop(heavyKeys), scan.count, scan.stringBytes, byKey) ->
      part(heavyGroups, mostHeavyRows, heavyBytes, UnknownPartitioning(0))
  }

  /** The largest fraction of the shards that one executor holds. */
  private[spark] def mostShards: Double =
    (0 until assignment.members).map(assignment.count).max.toDouble / assignment.shards

  /** For a grid's passes, which read the shards without a copy. */
  private[spark] def byShard(atom: Int): ReducedInput = {
    val shards = 0 until assignment.shards
    ReducedInput(
      rdd(atom, SurvivorReading.InPlace, shards.map(shard => ShardGroup(Seq(shard)))),
      service.firstLocation(atom).survivors,
      shards.map(shard => run.generation.executors(assignment.owner(shard))),
      counts(atom).filteredRows
    )
  }

  /** The same for every atom, so that the branches of a union are placed alike. Heavy keys are first, as they take longest. */
  private lazy val wholeKeys: Seq[ShardGroup] = {
    val rows = counts.indices.filter(planner.groupedCopy(_).isDefined).map(counts(_).rows).max
    val heavy = planner.heavyKeys.indices.map(key => ShardGroup(0 until assignment.shards, new KeySelection(key)))
    heavy ++ byOwner(rows * Survivors.GroupingCost).map(ShardGroup(_, KeySelection.ORDINARY))
  }

  private lazy val placement: KeyPlacement = {
    val ordinary = wholeKeys.zipWithIndex.drop(planner.heavyKeys.length)
    val byShard = ordinary.flatMap { case (group, partition) => group.shards.map(_ -> partition) }.sorted
    KeyPlacement(planner.heavyKeys.toVector, byShard.map(_._2).toVector)
  }

  /** Each executor's shards, in as many groups as are worth a task. */
  private def byOwner(rows: Long): Seq[Seq[Int]] = {
    val tasks = 1 + (rows * executorLoad).toLong / assignment.members / Survivors.TaskRows
    (0 until assignment.shards)
      .groupBy(shard => assignment.owner(shard) -> assignment.place(shard) % tasks)
      .values
      .toSeq
      .sortBy(_.head)
  }

  private def scanOf(scan: NumberedScan, atom: Int, rows: RDD[ColumnarRows], partitioning: Partitioning) =
    SurvivorScan(scan.output, rows, counts(atom).rows, stringBytes(atom), partitioning)(
      scan.table,
      new SurvivingAtom(degrees, atom))

  private def rdd(
      atom: Int,
      reading: SurvivorReading,
      groups: Seq[ShardGroup],
      ledger: Option[GatheringHandler] = None): RDD[ColumnarRows] = {
    val located = groups.map { group =>
      group -> group.shards.headOption.filter(_ => reading == SurvivorReading.InPlace && group.keys.heavyKey < 0).map {
        shard =>
          val owner = run.generation.members(assignment.owner(shard))
          runtime.scheduler.locationOf(owner.host, owner.executor)
      }
    }
    new SurvivorRdd(
      runtime.context,
      handler,
      service.firstLocation(atom).survivors,
      reading,
      located,
      service,
      ledger,
      lease)
  }
}

private[spark] object Survivors {
  private val TaskRows = 500000L

  /** Grouping a row costs so many times what reading it does, and a small hash table stays in the cache. */
  private val GroupingCost = 4
}
