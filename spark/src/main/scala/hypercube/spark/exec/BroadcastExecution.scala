package hypercube.spark.exec

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.plan.EstimateBuilder
import hypercube.core.report.JoinEstimate
import hypercube.spark.ledger.{BroadcastHandler, ChargedRdd, FetchReason, JoinProgress, QueryListener, RowLedger, Work}
import hypercube.spark.logical.{BroadcastBlock, CountedScan, Repeatability, RowBound}
import hypercube.spark.planner.{BroadcastPlanner, MeasuredSizes}
import hypercube.spark.runtime.{ClusterModel, DriverRequest, DriverRuntime, ExecutorRuntime, HypercubeConf, TaskPlace}
import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.{PlanInternals, SparkSchedulerState}
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.util.LongAccumulator

/**
 * Accounts for one run of a [[BroadcastBlock]]. Making it counts the small inputs where they lie, and so gives the
 * estimate. The large input is not looked at.
 */
private[spark] final class BroadcastExecution(session: SparkSession, block: BroadcastBlock) {
  private val runtime = DriverRuntime.of(session.sparkContext)
  private val progress = new JoinProgress(block.round)
  private val gatherings = runtime.cluster.movesToDriver
  private val id = runtime.scheduler.newShuffleId()
  private val rows, bytes = session.sparkContext.longAccumulator
  private val gathered = mutable.Set.empty[Int]
  private val isExact = block.copied.forall(Repeatability.isPlain)

  val estimate: JoinEstimate = EstimateBuilder.ofBroadcast(
    block.names.asJava,
    block.keys.asJava,
    (block.streamedRows +: copiedRows(session, block.copied)).toArray,
    runtime.cluster.executors,
    gatherings
  )

  @volatile private var handler: Option[BroadcastHandler] = None

  /**
   * The driver has gathered all small inputs before a task asks for a copy, so the first grant is for both. The block lends
   * nothing of its budget.
   */
  def announce(listener: QueryListener): Unit = {
    // The report outlives the plan, so its functions refer to these values and not to this run.
    val (ledger, own, copyRows, copyBytes, onDriver) = (listener.ledger, progress, rows, bytes, gatherings)
    val placing = new BroadcastHandler(runtime.scheduler)(earlier => {
      val copies = if (earlier == 0) onDriver + 1 else 1
      ledger.grant(Work.Block(own, reader = 0), Seq(earlier), copies * copyRows.sum, FetchReason.Planned)
    })
    handler = Some(placing)
    ledger.open(progress, estimate.rows, keptRows = Long.MaxValue, isEnforced = true)
    runtime.open(id, placing)
    if (!isExact) progress.chargesByTasks()
    progress.countedBy { () =>
      val (cells, moved) = (placing.copies, ledger.rowsOf(own).max(onDriver * copyRows.sum))
      JoinProgress.Counts(moved, (onDriver + cells) * copyBytes.sum, cells, copyRows.sum)
    }
    progress.estimated(estimate, None)
    listener.follow(progress)
    listener.announce()
  }

  /** The query's estimate has been told, and Spark is about to gather or to join. */
  def begin(): Unit = synchronized(if (progress.phase != "joining") progress.enter("join"))

  /** Whether the input has yet to be gathered in this run. It is true only once. */
  def claim(input: Int): Boolean = synchronized(gathered.add(input))

  /** A small input, counted on its way to the driver. */
  def counted(input: RDD[InternalRow], ledger: RowLedger): RDD[InternalRow] = {
    val charged = if (isExact) input else ChargedRdd.of(ledger, input, runtime.cluster.movesToAll)(_ => 1)
    BroadcastExecution.counted(charged, rows, bytes)
  }

  /** The same rows, each of whose tasks first asks leave for its executor to hold the copies. */
  def charged(streamed: RDD[InternalRow]): RDD[InternalRow] = new BroadcastExecution.PlacedRdd(streamed, id, handler)

  /** Exact for an input that is only scanned and filtered, and otherwise a ceiling. One job counts them all. */
  private def copiedRows(session: SparkSession, copied: Seq[LogicalPlan]): Seq[Long] = {
    val scanned = mutable.Buffer.empty[LogicalPlan]
    def bound(count: LogicalPlan => Long)(input: LogicalPlan) = RowBound.of(input) {
      case scan: CountedScan => Some(scan.count)
      case part => Option.when(Repeatability.isPlain(part) && !part.exists(_.isInstanceOf[CountedScan]))(count(part))
    }
    copied.foreach(bound { part => scanned += part; 0 })
    val scans = scanned.toSeq.map(part => PlanInternals.resume(session, Project(Nil, part)).executedPlan.execute())
    val counts = if (scans.isEmpty) Nil else BroadcastExecution.count(runtime, scans)
    copied.map(bound(part => counts(scanned.indexWhere(_ eq part)))(_).get)
  }
}

private[spark] object BroadcastExecution {

  /** A session that forbids Spark's broadcasts gets none of ours. */
  def planner(cluster: ClusterModel, conf: HypercubeConf, sql: SQLConf): Option[BroadcastPlanner] = conf.stayRows
    .filter(_ => conf.workers.isEmpty && sql.autoBroadcastJoinThreshold >= 0)
    .map(new BroadcastPlanner(_, cluster, sql.autoBroadcastJoinThreshold, MeasuredSizes.of(SparkSession.active)(_, _)))

  private def count(runtime: DriverRuntime, scans: Seq[RDD[InternalRow]]): Seq[Long] = {
    val bySplit = runtime.context.union(scans.zipWithIndex.map { case (scan, index) =>
      scan.mapPartitions(rows => Iterator(index -> rows.foldLeft(0L)((count, _) => count + 1)))
    })
    val counts = bySplit.collect().toSeq.groupMapReduce(_._1)(_._2)(_ + _)
    scans.indices.map(counts.getOrElse(_, 0L))
  }

  private def counted(input: RDD[InternalRow], rows: LongAccumulator, bytes: LongAccumulator) = input.map { row =>
    rows.add(1)
    bytes.add(row.asInstanceOf[UnsafeRow].getSizeInBytes.toLong)
    row
  }

  /** @param handler lives as long as this does */
  private final class PlacedRdd(
      streamed: RDD[InternalRow],
      account: Int,
      @transient val handler: Option[BroadcastHandler])
      extends RDD[InternalRow](streamed) {
    override protected def getPartitions: Array[Partition] = firstParent[InternalRow].partitions

    override def compute(partition: Partition, task: TaskContext): Iterator[InternalRow] = {
      val request = DriverRequest.ChargeBroadcast(TaskPlace.of(task))
      if (!ExecutorRuntime.here.ask[Boolean](account, request)) SparkSchedulerState.decline(task)
      firstParent[InternalRow].iterator(partition, task)
    }
  }
}
