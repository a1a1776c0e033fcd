package hypercube.spark.exec.cell

import java.util.function.BooleanSupplier

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import hypercube.core.join.{AtomCursor, LocalJoin}
import hypercube.core.query.JoinQuery
import hypercube.core.shuffle.InMemoryCell
import hypercube.core.tile.ColumnarRows
import hypercube.spark.exec.grid.{KernelCondition, OutputProjector, SelectionEvaluator}
import hypercube.spark.logical.{GroupedOutput, TupleExpressions}
import hypercube.spark.runtime.codegen.{SessionSettings, SourceSelection}
import org.apache.spark.TaskContext
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.hypercube.SparkSchedulerState

/**
 * A join so small that one task takes all of its rows.
 *
 * @param selections by atom, each of which has a source of its own
 */
final case class SingleCellJoin(
    query: JoinQuery,
    selections: Seq[SourceSelection],
    tuples: TupleExpressions,
    totals: Option[GroupedOutput],
    batchRows: Int,
    settings: SessionSettings) {

  /** @param inputs by atom */
  def run(inputs: Seq[Iterator[ColumnarRows]], task: TaskContext): Iterator[InternalRow] = {
    val host = new LocalJoin.Host {
      override def condition(condition: Int, cursors: Array[AtomCursor]): BooleanSupplier =
        OutputProjector.condition(tuples, condition, cursors, settings, this)
      override def batchCondition(condition: Int, cursors: Array[AtomCursor]): LocalJoin.BatchTest =
        new KernelCondition(tuples, condition, cursors, settings, this)

      override def yieldToOthers(): Unit = ()
      override def stopIfCancelled(): Unit = SparkSchedulerState.stopIfKilled(task)
    }
    val chunks = inputs.zip(selections).map { case (rows, selection) =>
      rows.flatMap(new SelectionEvaluator(selection, host.stopIfCancelled _).apply).toSeq.asJava
    }
    new InMemoryCell(query, chunks.asJava).start(host, batchRows).toScala.iterator.flatMap { join =>
      OutputProjector(tuples, totals, batchRows, join).rows { () =>
        host.stopIfCancelled()
        join.next()
      }
    }
  }
}
