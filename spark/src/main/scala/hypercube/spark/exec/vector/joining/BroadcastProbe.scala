package hypercube.spark.exec.vector.joining

import org.apache.spark.sql.hypercube.{BroadcastBlocks, TaskResources}
import org.apache.spark.{SparkContext, SparkEnv, TaskContext}
import scala.jdk.CollectionConverters._
import scala.util.Using

import hypercube.core.vector.exchange.BatchCodec
import hypercube.core.vector.join.JoinTable
import hypercube.core.vector.stream.ScanOperator
import hypercube.core.vector.{Operator, OperatorContext, RowBatch}
import hypercube.spark.runtime.{ClusterModel, DriverRuntime, HypercubeSettings}
import hypercube.spark.runtime.columnar.{Batches, ValueKinds}
import hypercube.spark.runtime.scope.{QueryScopes, ScratchLease}
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.JoinedRow
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.joins.hypercube.BroadcastContents
import org.apache.spark.sql.types.LongType

/**
 * Opens a join with rows that every executor has. The first task on an executor makes a table of them for all the
 * others, which lies in Spark's memory pool. If there is no room for it, each task joins by itself, and spills.
 *
 * @param vectorMemory the session's limit for a task's operators, if it has one
 */
private final class BroadcastProbe(
    join: VectorJoin,
    batches: () => java.util.Iterator[RowBatch],
    shared: Broadcast[BroadcastProbe.SharedTable],
    vectorMemory: Option[Long])
    extends ((Seq[Operator], Int, OperatorContext) => Operator)
    with Serializable {

  override def apply(inputs: Seq[Operator], partition: Int, context: OperatorContext): Operator = {
    val condition = join.pairCondition(partition, context)
    sharedTable(partition, context).fold(join.open(inputs.head, scan(context), partition, context)) { table =>
      val probe = join.probe.projection.open(inputs.head, partition, context)
      join.toOutput.open(join.hashJoin.probe(probe, table, condition, context), partition, context)
    }
  }

  /**
   * The table's limit does not depend on what Spark would grant one task. That falls as more tasks run, and a refusal would
   * have every one of them spill all the rows.
   */
  private def sharedTable(partition: Int, context: OperatorContext): Option[JoinTable] = {
    val mostBytes =
      vectorMemory.getOrElse(context.memory.limit.max(Runtime.getRuntime.maxMemory / BroadcastProbe.TablesInAHeap))
    shared.value.getOrMake(shared.id, mostBytes) {
      Using.resource(new JoinTable(join.hashJoin, TaskResources.storageMemory(SparkEnv.get).capped(mostBytes))) {
        table =>
          val (build, condition) =
            (join.build.projection.open(scan(context), partition, context), join.pairCondition(partition, context))
          val fits = table.fill(build, condition, context.checkCancelled)
          if (fits) table.index(condition, context.checkCancelled)
          Either.cond(fits, table, table.bytes)
      }
    }
  }

  /**
   * Makes the table in a job of one task, so that the other cores work for other queries meanwhile, instead of each holding
   * a task that waits.
   */
  private def makeTableAhead(spark: SparkContext): Unit =
    spark.parallelize(Seq(0), 1).foreach(sharedTable(_, TaskResources.of(TaskContext.get(), vectorMemory)))

  private def scan(context: OperatorContext): Operator = new ScanOperator(() => batches(), context)
}

private object BroadcastProbe {

  /** A table of so many batches takes about as long to make as a job takes to start. */
  private val BlocksWorthAJob = 100

  /** The planner copies rows that it expects to take a hundredth of the heap at most. Indexes of alternatives take more. */
  private val TablesInAHeap = 25

  /** With rows that Spark broadcasts. */
  def ofRows(join: VectorJoin, build: SparkPlan): BroadcastProbe = {
    val (rows, types) = (build.executeBroadcast[Any](), build.output.map(_.dataType))
    val batches = () => Batches.fromRows(BroadcastContents.rows(rows.value, types.size), types).asJava
    of(join, batches, build)
  }

  /** The same, with each row's number in a last column. */
  def ofNumberedRows(join: VectorJoin, build: SparkPlan): BroadcastProbe = {
    val (rows, types) = (build.executeBroadcast[Array[InternalRow]](), build.output.map(_.dataType) :+ LongType)
    val batches = () => {
      val numbered = rows.value.iterator.zipWithIndex.map { case (row, at) =>
        new JoinedRow(row, InternalRow(at.toLong))
      }
      Batches.fromRows(numbered, types).asJava
    }
    of(join, batches, build)
  }

  def ofBlocks(join: VectorJoin, build: CopiedRowsExec): BroadcastProbe = {
    val (blocks, kinds) = (build.blocks, ValueKinds.ofAll(build.output.map(_.dataType)))
    val probe = of(join, () => new BatchCodec(kinds).decode(blocks.value.iterator.asJava), build)
    val spark = build.session.sparkContext
    if (ClusterModel.of(spark).sharesDriversProcess && blocks.value.length >= BlocksWorthAJob)
      probe.makeTableAhead(spark)
    probe
  }

  /** The table is dropped when the query ends, and made again if its plan is run again. */
  private def of(join: VectorJoin, batches: () => java.util.Iterator[RowBatch], build: SparkPlan): BroadcastProbe = {
    val (context, lease) = (build.session.sparkContext, new ScratchLease)
    val (broadcasts, blocks) = (DriverRuntime.of(context).broadcasts, new BroadcastBlocks(SparkEnv.get))
    val shared = broadcasts.of(new SharedTable, bytes = 0)
    lease.onRelease {
      if (ClusterModel.of(context).sharesDriversProcess) blocks.removeDerived(shared.id)
      else broadcasts.unpersist(shared.id)
    }
    QueryScopes.of(context).inQuery(_.root.hold(lease))
    new BroadcastProbe(join, batches, shared, HypercubeSettings.vectorMemory(build.conf))
  }

  /** It is broadcast, so that the tasks of each executor have one at which to wait for the table. */
  final class SharedTable extends Serializable {
    @transient private var isTooLarge = false

    /**
     * The table stays in the pool until the calling task ends. Spark may evict it between tasks, and it is then made again.
     *
     * @param make gives the table, or the bytes that it was refused
     */
    def getOrMake(broadcast: Long, mostBytes: Long)(make: => Either[Long, JoinTable]): Option[JoinTable] =
      synchronized {
        val blocks = new BroadcastBlocks(SparkEnv.get)
        def kept = blocks.useDerived(broadcast).map(_.asInstanceOf[JoinTable])
        if (isTooLarge) None
        else
          kept.orElse {
            make.fold(
              bytes => isTooLarge = bytes > mostBytes,
              table => blocks.keepDerived(broadcast, table, table.bytes))
            kept
          }
      }
  }
}
