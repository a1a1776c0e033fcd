package hypercube.spark.batch

import scala.collection.concurrent.TrieMap
import scala.jdk.CollectionConverters._

import hypercube.core.layout.TableSample
import hypercube.core.tile.ColumnarRows
import hypercube.spark.codegen.KeyWords
import hypercube.spark.driver.InputScans
import hypercube.spark.recognise.{TableKey, TableSnapshot}
import org.apache.spark.TaskContext
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.classic.SparkSession

/**
 * Answers the [[LayoutDesigner]]'s questions about tables by small Spark jobs, and remembers the answers. So a batch can
 * ask most of them while its later queries are still being checked. Any thread may ask, and none waits for another's job.
 */
private final class TableSampler {
  private val hasManyValues = TrieMap.empty[(TableSnapshot, TableKey), Boolean]
  private val samples = TrieMap.empty[TableCopies, TableSample]

  /** Those of the keys by which shards would be even. */
  def withManyValues(session: SparkSession, table: TableSnapshot, keys: Seq[TableKey]): Seq[TableKey] = {
    val unknown = keys.filterNot(key => hasManyValues.contains(table -> key))
    if (unknown.nonEmpty) {
      val even = KeyStatistics.withManyValues(session, table, unknown)
      unknown.foreach(key => hasManyValues(table -> key) = even.contains(key))
    }
    keys.filter(key => hasManyValues(table -> key))
  }

  /** The scan is planned anew, since its splits are cut for the cores that there are now. */
  def sampled(session: SparkSession, copies: TableCopies): LaidOutTable = {
    val scan = InputScans.rows(session, copies.table.relation.get, copies.columns.map(copies.table.columns), None)
    val sample = samples.getOrElseUpdate(
      copies.copy(orderColumn = None), {
        val count = scan.getNumPartitions
        val splits = (0 until TableSampler.Splits).map(_ * count / TableSampler.Splits).distinct.filter(_ < count)
        val keys = copies.keys.map(_.word(copies.columnOf(_).get))
        val parts = session.sparkContext.runJob(scan, TableSampler.ofFirstChunk(keys), splits)
        parts.flatten.foldLeft(TableSample.none(copies.columns.size))(_.and(_))
      }
    )
    LaidOutTable(copies, scan, sample)
  }
}

private object TableSampler {
  private val Splits = 4

  private def ofFirstChunk(keys: Seq[Expression]): (TaskContext, Iterator[ColumnarRows]) => Option[TableSample] =
    (_, chunks) => chunks.nextOption().map(rows => TableSample.of(rows, keys.map(KeyWords.of(_, rows)).asJava))
}
