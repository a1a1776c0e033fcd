package hypercube.spark.exec.vector.joining

import hypercube.core.shuffle.MemoryBudget
import org.apache.spark.sql.hypercube.TaskResources
import org.apache.spark.{SparkContext, TaskContext}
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
 * others. If that does not fit in the task's memory, each task joins by itself, and spills.
 */
private final class BroadcastProbe(
    join: VectorJoin,
    batches: () => java.util.Iterator[RowBatch],
    shared: Broadcast[BroadcastProbe.SharedTable])
    extends ((Seq[Operator], Int, OperatorContext) => Operator)
    with Serializable {

  override def apply(inputs: Seq[Operator], partition: Int, context: OperatorContext): Operator = {
    val condition = join.pairCondition(partition, context)
    sharedTable(partition, context).fold(join.open(inputs.head, scan(context), partition, context)) { table =>
      val probe = join.probe.projection.open(inputs.head, partition, context)
      join.toOutput.open(join.hashJoin.probe(probe, table, condition, context), partition, context)
    }
  }

  private def sharedTable(partition: Int, context: OperatorContext): Option[JoinTable] = shared.value.getOrMake {
    Using.resource(new JoinTable(join.hashJoin, context.memory)) { table =>
      val (build, condition) =
        (join.build.projection.open(scan(context), partition, context), join.pairCondition(partition, context))
      Option.when(table.fill(build, condition, context.checkCancelled)) {
        table.index(condition, context.checkCancelled)
        table
      }
    }
  }

  /**
   * Makes the table in a job of one task, so that the other cores work for other queries meanwhile, instead of each holding
   * a task that waits. The table's limit does not depend on what Spark would grant one task. That falls as more tasks
   * run, and a refusal would have every one of them spill all the rows.
   */
  private def makeTableAhead(spark: SparkContext, mostBytes: Long): Unit =
    spark.parallelize(Seq(0), 1).foreach { partition =>
      val task = TaskResources.of(TaskContext.get(), None)
      val memory = BroadcastProbe.Unreserved.capped(mostBytes)
      sharedTable(partition, new OperatorContext(memory, task.scratchFiles, task.checkCancelled))
    }

  private def scan(context: OperatorContext): Operator = new ScanOperator(() => batches(), context)
}

private object BroadcastProbe {

  /** A table of so many batches takes about as long to make as a job takes to start. */
  private val BlocksWorthAJob = 100

  /** The planner copies rows that it expects to take a hundredth of the heap at most. Indexes of alternatives take more. */
  private val TablesInAHeap = 25

  private object Unreserved extends MemoryBudget {
    override def tryReserve(bytes: Long): Boolean = true

    override def release(bytes: Long): Unit = ()
  }

  /** With rows that Spark broadcasts. */
  def ofRows(join: VectorJoin, build: SparkPlan): BroadcastProbe = {
    val (rows, types) = (build.executeBroadcast[Any](), build.output.map(_.dataType))
    val batches = () => Batches.fromRows(BroadcastContents.rows(rows.value, types.size), types).asJava
    new BroadcastProbe(join, batches, sharedTable(build))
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
    new BroadcastProbe(join, batches, sharedTable(build))
  }

  def ofBlocks(join: VectorJoin, build: CopiedRowsExec): BroadcastProbe = {
    val (blocks, kinds) = (build.blocks, ValueKinds.ofAll(build.output.map(_.dataType)))
    val probe =
      new BroadcastProbe(join, () => new BatchCodec(kinds).decode(blocks.value.iterator.asJava), sharedTable(build))
    val spark = build.session.sparkContext
    val cluster = ClusterModel.of(spark)
    def mostBytes = HypercubeSettings.vectorMemory(build.conf).getOrElse(cluster.executorHeapBytes / TablesInAHeap)
    if (cluster.sharesDriversProcess && blocks.value.length >= BlocksWorthAJob) probe.makeTableAhead(spark, mostBytes)
    probe
  }

  /** The table is dropped when the query ends, and made again if its plan is run again. */
  private def sharedTable(build: SparkPlan): Broadcast[SharedTable] = {
    val (context, own, lease) = (build.session.sparkContext, new SharedTable, new ScratchLease)
    val broadcasts = DriverRuntime.of(context).broadcasts
    val shared = broadcasts.of(own, bytes = 0)
    lease.onRelease(if (ClusterModel.of(context).sharesDriversProcess) own.drop() else broadcasts.unpersist(shared.id))
    QueryScopes.of(context).inQuery(_.root.hold(lease))
    shared
  }

  /** It is broadcast empty, so that each executor has one. The table's memory is reserved only while it is made. */
  final class SharedTable extends Serializable {
    @transient @volatile private var table: Option[JoinTable] = _

    def getOrMake(make: => Option[JoinTable]): Option[JoinTable] = synchronized {
      Option(table).getOrElse {
        val made = make
        table = made
        made
      }
    }

    def drop(): Unit = table = null
  }
}
