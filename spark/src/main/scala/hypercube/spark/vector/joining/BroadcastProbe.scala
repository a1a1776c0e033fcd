package hypercube.spark.vector.joining

import scala.jdk.CollectionConverters._
import scala.util.Using

import hypercube.core.vector.join.JoinTable
import hypercube.core.vector.stream.ScanOperator
import hypercube.core.vector.{Operator, OperatorContext}
import hypercube.spark.vector.Batches
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.joins.hypercube.BroadcastContents

/**
 * Opens a join with rows that Spark has broadcast. The first task on an executor makes a table of them for all the
 * others. If that does not fit in the task's memory, each task joins by itself, and spills.
 */
private final class BroadcastProbe(
    join: VectorJoin,
    rows: Broadcast[Any],
    shared: Broadcast[BroadcastProbe.SharedTable])
    extends ((Seq[Operator], Int, OperatorContext) => Operator)
    with Serializable {

  override def apply(inputs: Seq[Operator], partition: Int, context: OperatorContext): Operator = {
    val condition = join.pairCondition(partition, context)
    def tableIfFitting = Using.resource(new JoinTable(join.hashJoin, context.memory)) { table =>
      val build = join.build.projection.open(scan(context), partition, context)
      Option.when(table.fill(build, condition, context.checkCancelled)) {
        table.index(condition, context.checkCancelled)
        table
      }
    }
    shared.value.getOrMake(tableIfFitting).fold(join.open(inputs.head, scan(context), partition, context)) { table =>
      val probe = join.probe.projection.open(inputs.head, partition, context)
      join.toOutput.open(join.hashJoin.probe(probe, table, condition, context), partition, context)
    }
  }

  private def scan(context: OperatorContext): Operator = {
    val types = join.build.own.map(_.dataType)
    new ScanOperator(() => Batches.fromRows(BroadcastContents.rows(rows.value, types.size), types).asJava, context)
  }
}

private object BroadcastProbe {
  def apply(join: VectorJoin, build: SparkPlan): BroadcastProbe =
    new BroadcastProbe(join, build.executeBroadcast[Any](), build.session.sparkContext.broadcast(new SharedTable))

  /**
   * It is broadcast empty, so that each executor has one, which lives as long as the broadcast rows do. The table's memory
   * is reserved only while it is made.
   */
  final class SharedTable extends Serializable {
    @transient private var table: Option[JoinTable] = _

    def getOrMake(make: => Option[JoinTable]): Option[JoinTable] = synchronized {
      if (table eq null) table = make
      table
    }
  }
}
