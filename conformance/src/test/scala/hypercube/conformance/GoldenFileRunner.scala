package hypercube.conformance

import java.nio.file.{Files, Path}

import hypercube.spark.fixes.SparkFixesExtension
import org.apache.spark.sql.{classic, SQLQueryTestSuite, SparkSession, SparkSessionExtensions}

/** One run of a file: with one kind of UDF if it uses UDFs, and with one of the combinations of settings that it lists. */
private final case class FileVariant(file: String, testCase: String, settings: Seq[(String, String)]) {
  override def toString: String = (testCase +: settings.map { case (name, value) => s"$name=$value" }).mkString(" ")
}

/**
 * Spark's own harness for its SQL test files, which knows their tables, imports, settings and UDFs. Only the comparison
 * with the golden results is ours. A runner serves one thread, and has a catalog of its own, so several can share a cluster.
 */
private final class GoldenFileRunner(folder: Path, withExtension: Boolean, counts: JoinCounts, plans: StockPlanCheck)
    extends SQLQueryTestSuite {
  private var results = Seq.empty[StatementResult]

  override protected implicit lazy val spark: classic.SparkSession =
    session(if (withExtension) TestCluster.installJoinAndFixes else _ => ())

  private lazy val stock = session(new SparkFixesExtension)

  private def session(extension: SparkSessionExtensions => Unit): classic.SparkSession = {
    // The harness masks a warehouse's path only as far as a folder that has the harness's name.
    val warehouse = Files.createTempDirectory(folder, "warehouse")
    classic.SparkSession
      .builder()
      .config(sparkConf.getAll.filter { case (name, _) => name.matches("spark.(sql|test)\\..*") }.toMap[String, Any])
      .config("spark.sql.warehouse.dir", warehouse.resolve(getClass.getCanonicalName).toString)
      .withExtensions(extension)
      .create()
  }

  private lazy val tables: Unit = {
    classic.SparkSession.setActiveSession(spark)
    createTestTables(spark)
  }

  /** The cases that only analyse a query are left out, since they hold the text of plans. */
  def variants: Seq[FileVariant] = for {
    testCase <- listTestCases if !testCase.isInstanceOf[AnalyzerTest] && !ignoreList.contains(testCase.name)
    settings <- getSparkConfigDimensions(commentsAndCode(testCase)._1)
  } yield FileVariant(testCase.inputFile.stripPrefix(inputFilePath + "/"), testCase.name, settings)

  def run(variant: FileVariant): Seq[StatementResult] = {
    tables
    val testCase = listTestCases.find(_.name == variant.testCase).get
    val (comments, code) = commentsAndCode(testCase)
    runQueries(
      getQueries(code, comments, listTestCases),
      testCase,
      getSparkSettings(comments).toSeq ++ variant.settings)
    results
  }

  override def readGoldenFileAndCompareResults(
      resultFile: String,
      outputs: Seq[QueryTestOutput],
      makeOutput: (String, Option[String], String) => QueryTestOutput): Unit = {
    val golden = Files.readString(Path.of(resultFile)).split("-- !query.*\n").toSeq.tail.grouped(3).toSeq
    require(golden.map(_.head.trim) == outputs.map(_.sql), s"$resultFile has other statements than were run")
    results = outputs.zip(golden).zipWithIndex.map { case ((output, segments), number) =>
      val expected = StatementOutput(segments(1).trim, normalizeTestResults(segments(2)))
      StatementResult(number, output.sql, expected, StatementOutput(output.schema.get, output.output))
    }
  }

  override protected def getNormalizedQueryExecutionResult(
      session: SparkSession,
      sql: String): (String, Seq[String]) = {
    if (withExtension) plans.check(session.asInstanceOf[classic.SparkSession], stock, sql)
    counts.during(session)(super.getNormalizedQueryExecutionResult(session, sql))
  }

  override protected def testFile(name: String): String = TestCluster.SparkResources.resolve(name).toString

  private def commentsAndCode(testCase: TestCase) = splitCommentsAndCodes(Files.readString(Path.of(testCase.inputFile)))
}
