package hypercube.conformance

import java.nio.file.{Files, Path}
import java.util.concurrent.ConcurrentLinkedQueue
import java.util.stream.Stream

import scala.jdk.CollectionConverters._

import org.apache.spark.SparkConf
import org.junit.jupiter.api._
import org.junit.jupiter.api.Assertions.assertTrue
import org.junit.jupiter.api.DynamicTest.dynamicTest
import org.junit.jupiter.api.condition.EnabledIfSystemProperty
import org.junit.jupiter.api.io.TempDir

/**
 * Runs the files of Spark's own SQL tests, and compares each statement's output with the golden one. By default these
 * are the files on joins, subqueries and CTEs. `-Dfiles=REGEX` chooses others, and runs them without the extension too.
 */
@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SparkSqlFilesTest {
  private val chosen = sys.props.getOrElse("files", "join|subquer|cte").r.unanchored

  /** The other right answer, by a statement's file and number. */
  private val exceptions: Map[(String, Int), Seq[String]] =
    Files
      .readAllLines(Path.of("src/test/resources/exceptions.txt"))
      .asScala
      .collect {
        case line @ s"$file $number:$rows" if !line.startsWith("#") =>
          (file, number.toInt) -> rows.split(";").toSeq.map(_.trim.replace(" | ", "\t")).sorted
      }
      .toMap

  new PythonEnvironment(
    "pyspark-venv",
    s"pyspark==${org.apache.spark.SPARK_VERSION}",
    "pandas==2.3.3",
    "pyarrow==21.0.0")

  // Many golden results hold only for two partitions, and for the fixed order in which local mode reads a shuffle.
  private val cluster = TestCluster.inThisProcess(new SparkConf().set("spark.default.parallelism", "2"))

  @AfterAll
  def stop(): Unit = cluster.close()

  @TestFactory
  def withTheExtension(@TempDir folder: Path): Stream[DynamicTest] = tests(folder, withExtension = true)

  @TestFactory
  @EnabledIfSystemProperty(named = "files", matches = ".*")
  def withoutTheExtension(@TempDir folder: Path): Stream[DynamicTest] = tests(folder, withExtension = false)

  private def tests(folder: Path, withExtension: Boolean): Stream[DynamicTest] = {
    val (counts, plans) = (new JoinCounts, new StockPlanCheck)
    val runner = ThreadLocal.withInitial(() => new GoldenFileRunner(folder, withExtension, counts, plans))
    val variants = runner.get.variants.filter(variant => chosen.matches(variant.file))
    val passed = new ConcurrentLinkedQueue[FileVariant]

    def check(variant: FileVariant): Unit = {
      val wrong = runner.get.run(variant).filterNot(result => result.agrees || isExcused(variant, result))
      assertTrue(wrong.isEmpty, () => wrong.mkString(s"In ${variant.file}:\n", "\n", ""))
      passed.add(variant)
    }

    def summarise(): Unit = {
      val files = variants.map(_.file).distinct.size
      val failed = variants.diff(passed.asScala.toSeq).map(_.file).distinct.size
      println(
        s"${files - failed} of $files files passed ${if (withExtension) "with" else "without"} the extension. $counts")
      if (withExtension) assertTrue(counts.isEmpty || counts.fractionInCube >= 0.5, counts.toString)
    }

    def comparePlans(): Unit = if (withExtension) {
      println(s"${plans.count} queries without a block were planned with the extension and without.")
      assertTrue(plans.count > 0)
      assertTrue(
        plans.failures.isEmpty,
        () => plans.failures.mkString(s"${plans.failures.size} plans differ:\n", "\n", ""))
    }

    Stream.concat(
      cluster.tests(variants.map(variant => variant.toString -> (() => check(variant)))),
      Stream.of(
        dynamicTest("most inner joins ran in the cube", () => summarise()),
        dynamicTest("every other query has Spark's own plan", () => comparePlans()))
    )
  }

  private def isExcused(variant: FileVariant, result: StatementResult) =
    exceptions.get((variant.file, result.number)).contains(result.actual.lines.sorted)
}
