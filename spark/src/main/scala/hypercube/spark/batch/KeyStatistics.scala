package hypercube.spark.batch

import java.util.Arrays

import hypercube.core.tile.ColumnarRows
import hypercube.spark.codegen.KeyWords
import hypercube.spark.driver.InputScans
import hypercube.spark.recognise.scans.TableProbe
import hypercube.spark.recognise.{TableKey, TableSnapshot}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.classic.SparkSession

/** Learns by a small Spark job how a table's rows are spread over the values of a key. */
private object KeyStatistics {

  /** The driver holds a word for each, or a few objects if it has a period. */
  private val MostCountedRows = 8000000L
  private val MostCountedPeriods = 200000L

  private val ManyValues = 1000

  /** Those that have so many values in the table's first rows that shards by them would be even. */
  def withManyValues(session: SparkSession, table: TableSnapshot, keys: Seq[TableKey]): Seq[TableKey] = for {
    first <- words(session, table, keys).take(1).toSeq
    (key, own) <- keys.zip(first) if own.distinct.length >= ManyValues.min(own.length / 16)
  } yield key

  def canCount(probe: TableProbe): Boolean = !probe.table.isComputed && probe.table.rows <= MostCountedRows

  /** A ceiling on the rows that the probe finds for any one row. It is 1 for a unique key, and never 0. */
  def mostPartners(session: SparkSession, probe: TableProbe): Int = probe.period
    .filter(_ => probe.table.rows <= MostCountedPeriods)
    .fold(mostRowsOfAValue(session, probe.table, probe.key))(mostOverlapping(session, probe, _))

  /** Sweeps over each key's periods. One that ends at a word overlaps one that begins there. */
  private def mostOverlapping(session: SparkSession, probe: TableProbe, period: TableProbe.Period): Int = {
    val columns = (probe.key.columns.map(_._1) :+ period.first :+ period.last).distinct
    val (word, first, last) =
      (probe.key.word(columns.indexOf), columns.indexOf(period.first), columns.indexOf(period.last))
    val scan = InputScans.rows(session, probe.table.relation.get, columns.map(probe.table.columns), None)
    val events = scan.flatMap { (rows: ColumnarRows) =>
      def end(column: Int, row: Int) = Option.unless(rows.columns()(column).isNull(row))(rows.words(column)(row))
      val keys = KeyWords.of(word, rows)
      for {
        row <- 0 until rows.size
        from = end(first, row).getOrElse(Long.MinValue)
        to = end(last, row).fold(Long.MaxValue)(_ - (if (period.excludesLast) 1 else 0)) if from <= to
        event <- Seq((keys(row), from, false), (keys(row), to, true))
      } yield event
    }
    events.collect().sorted.scanLeft(0) { case (open, (_, _, isEnd)) => if (isEnd) open - 1 else open + 1 }.max.max(1)
  }

  private def mostRowsOfAValue(session: SparkSession, table: TableSnapshot, key: TableKey): Int = {
    val all = words(session, table, Seq(key)).collect().flatMap(_.head)
    Arrays.sort(all)
    var most = 1
    for (row <- all.indices) if (row >= most && all(row - most) == all(row)) most += 1
    most
  }

  /** For each chunk and key, the words of the rows in which no part of the key is null. */
  private def words(session: SparkSession, table: TableSnapshot, keys: Seq[TableKey]): RDD[Seq[Array[Long]]] = {
    val columns = keys.flatMap(_.columns.map(_._1)).distinct
    val parts = keys.map(key => key.word(columns.indexOf) -> key.columns.map(part => columns.indexOf(part._1)))
    InputScans.rows(session, table.relation.get, columns.map(table.columns), None).map { (rows: ColumnarRows) =>
      parts.map { case (word, own) =>
        val all = KeyWords.of(word, rows)
        Array.range(0, rows.size).filterNot(row => own.exists(rows.columns()(_).isNull(row))).map(all)
      }
    }
  }
}
