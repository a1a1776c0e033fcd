package hypercube.spark.query

import scala.annotation.tailrec

import hypercube.spark.ledger.{RereadHandler, RowLedger}
import hypercube.spark.planner.rules.RowsOfRandomSplit
import hypercube.spark.runtime.{DriverRequest, DriverRuntime, ExecutorRuntime, TaskPlace, UnorderedRdd}
import hypercube.spark.runtime.scope.{LeasedRdd, ScratchLease}
import org.apache.spark.{NarrowDependency, Partition, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, SortOrder, UnsafeProjection}
import org.apache.spark.sql.catalyst.plans.physical.Partitioning
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}
import org.apache.spark.sql.hypercube.{Lineage, SparkSchedulerState, StoredPartitions}
import org.apache.spark.sql.types.ObjectType
import org.apache.spark.storage.RDDBlockId

/**
 * Holds a watched query to its estimate, however often a program reads its RDD. The last rows before the program's objects
 * are stored when they are read for a second time, so a single reading still streams and needs no space.
 */
private[spark] final class KeepRereadResult(session: SparkSession) extends Rule[SparkPlan] {
  override def apply(plan: SparkPlan): SparkPlan =
    if (givesObjects(plan) && QueryOwner.isReadAsRdd(session) && isWatched) belowObjects(plan) else plan

  private def isWatched: Boolean = QueryStatsRegistry.current(session).exists(_.ledger.isWatched)

  private def givesObjects(plan: SparkPlan): Boolean = plan.output.exists(_.dataType.isInstanceOf[ObjectType])

  private def belowObjects(plan: SparkPlan): SparkPlan =
    if (givesObjects(plan)) plan.mapChildren(belowObjects) else KeptResultExec(plan)
}

/** Gives its child's rows. See [[KeepRereadResult]]. */
private[query] final case class KeptResultExec(child: SparkPlan) extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override def outputPartitioning: Partitioning = child.outputPartitioning

  override def outputOrdering: Seq[SortOrder] = child.outputOrdering

  override protected def doExecute(): RDD[InternalRow] = {
    val (rows, runtime) = (child.execute(), DriverRuntime.of(sparkContext))
    val lineage = Lineage.of(rows)
    val readsAShuffle = lineage.exists(_.dependencies.exists(!_.isInstanceOf[NarrowDependency[_]]))
    val mayFetchAgain =
      readsAShuffle || runtime.cluster.canLoseExecutors && lineage.exists(_.isInstanceOf[UnorderedRdd[_]])
    QueryStatsRegistry.current(session).filter(_.listener.hasEstimate && mayFetchAgain).fold(rows) { watch =>
      val kept = new KeptResultRdd(rows, output, !readsAShuffle, watch.ledger, runtime)
      watch.listener.holdWhileWatched(kept.lease)
      kept
    }
  }

  override protected def withNewChildInternal(other: SparkPlan): SparkPlan = copy(child = other)
}

/** @param keepsInputs as in [[RereadHandler]] */
private final class KeptResultRdd(
    result: RDD[InternalRow],
    columns: Seq[Attribute],
    keepsInputs: Boolean,
    ledger: RowLedger,
    runtime: DriverRuntime)
    extends RDD[InternalRow](result)
    with LeasedRdd {
  private val account: Int = runtime.scheduler.newShuffleId()

  /** It is held here because the driver refers to it only weakly. */
  @transient private val handler: RereadHandler = new RereadHandler(id, keepsInputs, ledger, runtime.scheduler)
  runtime.open(account, handler)

  @transient override val lease: ScratchLease = new ScratchLease
  lease.onRelease(if (handler.reset()) StoredPartitions.removeAll(context, id))

  override protected def getPartitions: Array[Partition] = firstParent[InternalRow].partitions

  override def compute(partition: Partition, task: TaskContext): Iterator[InternalRow] = read(partition, task, None)

  @tailrec private def read(
      partition: Partition,
      task: TaskContext,
      missed: Option[RDDBlockId]): Iterator[InternalRow] = {
    SparkSchedulerState.stopIfKilled(task)
    val request = DriverRequest.ReadResult(TaskPlace.of(task), partition.index, missed)
    ExecutorRuntime.here.ask[RereadHandler.Way](account, request) match {
      case RereadHandler.Compute => firstParent[InternalRow].iterator(partition, task)
      case RereadHandler.AskAgain => read(partition, task, None)
      case RereadHandler.Store(block) =>
        store(partition, task, block)
        read(partition, task, None)
      case RereadHandler.Read(block) =>
        StoredPartitions.get(block, task) match {
          case Some(rows) => rows
          case None => read(partition, task, Some(block))
        }
    }
  }

  /** The ledger hears from Spark what a task's further attempt has fetched. */
  private def store(partition: Partition, task: TaskContext, block: RDDBlockId): Unit = {
    val asBytes = UnsafeProjection.create(columns, columns)
    val fetchedRows = RowsOfRandomSplit.asIfSplit(task) {
      StoredPartitions.put(block, task)(firstParent[InternalRow].iterator(partition, task).map(asBytes(_).copy()))
    }
    val uncounted = if (task.attemptNumber() == 0) fetchedRows else 0
    ExecutorRuntime.here.ask[Any](account, DriverRequest.ResultStored(partition.index, block, uncounted))
  }
}
