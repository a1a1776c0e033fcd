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

  /** Whether its first rows have so many values that shards by this key would be even. */
  def hasManyValues(session: SparkSession, table: TableSnapshot, key: TableKey): Boolean =
    words(session, table, key).take(1).exists(first => first.distinct.length >= ManyValues.min(first.length / 16))

  /** A ceiling on the rows that have any one value, NULL aside. It is 1 for a unique key, and never 0. */
  def mostRowsOfAValue(session: SparkSession, table: TableSnapshot, key: TableKey): Int = {
    val all = words(session, table, key).collect().flatten
    Arrays.sort(all)
    var most = 1
    for (row <- all.indices) if (row >= most && all(row - most) == all(row)) most += 1
    most
  }

  private def words(session: SparkSession, table: TableSnapshot, key: TableKey): RDD[Array[Long]] = {
    val columns = key.columns.map(_._1)
    val word = key.word(columns.indexOf)
    InputScans.rows(session, table.relation.get, columns.map(table.columns), None).map { (rows: ColumnarRows) =>
      val all = KeyWords.of(word, rows)
      Array.range(0, rows.size).filterNot(row => rows.columns.exists(_.isNull(row))).map(all)
    }
  }
}
