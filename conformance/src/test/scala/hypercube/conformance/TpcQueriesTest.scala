package hypercube.conformance

import java.math.{BigDecimal, RoundingMode}
import java.nio.file.{Files, Path}
import java.util.concurrent.atomic.AtomicInteger
import java.util.stream.Stream

import scala.util.{Failure, Try, Using}

import org.apache.spark.SparkConf
import org.apache.spark.sql.{Row, SparkSession, SparkSessionExtensions}
import org.apache.spark.sql.types.{DecimalType, StructType}
import org.junit.jupiter.api._
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows, assertTrue}
import org.junit.jupiter.api.DynamicTest.dynamicTest
import org.junit.jupiter.api.io.TempDir

/**
 * Runs Spark's texts of the TPC-DS and TPC-H queries on generated data, with the extension and without, and compares the
 * answers row by row. `-Dqueries=REGEX` chooses among names such as `tpcds/q72`, and `-Dscale` sets the scale factor.
 */
@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TpcQueriesTest {
  private val chosen = sys.props.getOrElse("queries", "").r.unanchored
  private val scaleFactor = sys.props.getOrElse("scale", "0.1")

  /** Stock Spark drops places of these columns, which the fixes keep. See docs/reference/spark-fixes.md, 19. */
  private val keptPlaces = Map(
    "tpcds/q58" -> (DecimalType(38, 17), DecimalType(38, 21)),
    "tpcds/q61" -> (DecimalType(38, 19), DecimalType(38, 20)),
    "tpcds-v2.7.0/q36a" -> (DecimalType(38, 11), DecimalType(38, 20))
  )

  private val python = new PythonEnvironment(
    "duckdb-venv",
    Seq("duckdb", "duckdb-extension-tpcds", "duckdb-extension-tpch").map(_ + "==1.5.5"): _*)
  private val cluster = TestCluster.withExecutors(
    new SparkConf()
      .set("spark.sql.shuffle.partitions", "6")
      .set("spark.hypercube.yieldBytes", sys.props.getOrElse("spark.hypercube.yieldBytes", "0")))

  @AfterAll
  def stop(): Unit = cluster.close()

  @TestFactory
  def tpcds(@TempDir data: Path): Stream[DynamicTest] = tests("tpcds", data)

  @TestFactory
  def tpch(@TempDir data: Path): Stream[DynamicTest] = tests("tpch", data)

  private def tests(benchmark: String, data: Path): Stream[DynamicTest] = {
    python.run("src/test/python/tpc_data.py", benchmark, scaleFactor, data.toString)
    val (plain, extended) = (session(data, _ => ()), session(data, TestCluster.installJoinAndFixes))
    // With this rule, stock Spark averages short decimals in doubles, and may round their last digit wrongly.
    plain.conf.set("spark.sql.optimizer.excludedRules", "org.apache.spark.sql.catalyst.optimizer.DecimalAggregates")
    val (counts, withRows) = (new JoinCounts, new AtomicInteger)
    val queries = TpcQuery.all(benchmark).filter(query => chosen.matches(query.name))

    def check(query: TpcQuery): Unit = {
      val sql = query.withTiesBroken(plain.sql(query.text).schema.size)
      val (expected, actual) = (plain.sql(sql), extended.sql(sql))
      def actualRows = counts.during(extended)(actual.collect().toSeq)
      assertEquals(withKeptPlaces(query, expected.schema), actual.schema, query.name)
      Try(expected.collect().toSeq) match {
        // At a small scale, q90 divides by a count of zero.
        case Failure(error: ArithmeticException) =>
          assertEquals(error.getMessage, assertThrows(classOf[ArithmeticException], () => actualRows).getMessage)
        case answer =>
          assertSameRows(query, answer.get, actualRows)
          if (answer.get.exists(_.toSeq.exists(value => value != null && value != 0))) withRows.incrementAndGet()
      }
    }

    def summarise(): Unit = {
      val summary = s"$withRows of ${queries.size} queries of $benchmark agreed on an answer that is not empty. $counts"
      println(summary)
      assertTrue(withRows.get >= queries.size / 2 && (counts.isEmpty || counts.fractionInCube >= 0.9), summary)
    }

    Stream.concat(
      cluster.tests(queries.map(query => query.name -> (() => check(query)))),
      Stream.of(dynamicTest("most answers had rows, and came from the cube", () => summarise()))
    )
  }

  private def withKeptPlaces(query: TpcQuery, stock: StructType): StructType =
    keptPlaces.get(query.name).fold(stock) { case (rounded, kept) =>
      StructType(stock.map(column => if (column.dataType == rounded) column.copy(dataType = kept) else column))
    }

  private def session(data: Path, extension: SparkSessionExtensions => Unit): SparkSession = {
    val session = SparkSession.builder().withExtensions(extension).create()
    Using.resource(Files.list(data))(_.forEach { table =>
      session.read.parquet(table.toString).createTempView(table.getFileName.toString)
    })
    session
  }

  private def assertSameRows(query: TpcQuery, expected: Seq[Row], actual: Seq[Row]): Unit = {
    assertEquals(expected.size, actual.size, s"The number of rows of ${query.name}")
    def ordered(rows: Seq[Row]) = if (query.isOrdered) rows else rows.sortBy(_.toString)
    for ((wanted, got) <- ordered(expected).zip(ordered(actual))) {
      assertTrue(wanted.toSeq.corresponds(got.toSeq)(isSame), () => s"${query.name} gave $got in place of $wanted")
    }
  }

  /** A sum of doubles depends a little on the order of its terms. A decimal with more places must round to Spark's. */
  private def isSame(expected: Any, actual: Any): Boolean = (expected, actual) match {
    case (x: Double, y: Double) => x.equals(y) || (x - y).abs <= 1e-9 * x.abs
    case (x: BigDecimal, y: BigDecimal) => x == y.setScale(x.scale, RoundingMode.HALF_UP)
    case _ => expected == actual
  }
}
