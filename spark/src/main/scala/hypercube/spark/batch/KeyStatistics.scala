package hypercube.spark.batch

import java.util.Arrays

import hypercube.core.tile.ColumnarRows
import hypercube.spark.codegen.KeyWords
import hypercube.spark.driver.InputScans
import hypercube.spark.recognise.{TableKey, TableSnapshot}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.classic.SparkSession

/** Learns by a small Spark job how a table's rows are spread over the values of a key. */
private object KeyStatistics {

  /** The driver holds a word for each. */
  val MostCountedRows = 8000000L

  private val ManyValues = 1000

  /** Those that have so many values in the table's first rows that shards by them would be even. */
  def withManyValues(session: SparkSession, table: TableSnapshot, keys: Seq[TableKey]): Seq[TableKey] = for {
    first <- words(session, table, keys).take(1).toSeq
    (key, own) <- keys.zip(first) if own.distinct.length >= ManyValues.min(own.length / 16)
  } yield key

  /** A ceiling on the rows that have any one value, NULL aside. It is 1 for a unique key, and never 0. */
  def mostRowsOfAValue(session: SparkSession, table: TableSnapshot, key: TableKey): Int = {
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
