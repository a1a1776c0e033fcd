package hypercube.conformance

import java.nio.file.{Files, Path}
import java.util.concurrent.{CompletableFuture, Executors, TimeUnit}
import java.util.stream.Stream

import scala.jdk.StreamConverters._
import scala.util.Try

import hypercube.spark.HypercubeExtension
import hypercube.spark.fixes.SparkFixesExtension
import org.apache.spark.{SparkConf, SparkContext}
import org.apache.spark.sql.SparkSessionExtensions
import org.junit.jupiter.api.DynamicTest

/** The JVM's Spark, and the threads that send it queries side by side. */
private final class TestCluster private (master: String, settings: SparkConf) extends AutoCloseable {
  import TestCluster._

  private val clients = Executors.newFixedThreadPool(Cores)

  private val context = new SparkContext(
    settings.clone
      .setMaster(master)
      .setAppName("conformance")
      .set("spark.locality.wait", "0")
      .set("spark.driver.host", "127.0.0.1")
      .set("spark.ui.enabled", "false")
      .set("spark.ui.retainedJobs", "50")
      .set("spark.ui.retainedStages", "50")
      .set("spark.sql.ui.retainedExecutions", "50")
      .set("spark.sql.ui.explainMode", "simple")
      .set("spark.sql.codegen.cache.maxEntries", "5000"))

  /** Starts the checks, several at a time and in their order, and gives a test for each that waits for its outcome. */
  def tests(checks: Seq[(String, () => Unit)]): Stream[DynamicTest] = checks.map { case (name, check) =>
    val outcome = CompletableFuture.supplyAsync(() => Try(check()), clients)
    // Maven reports only at the end, which may be half an hour away.
    outcome.thenAccept(_.failed.foreach(failure => println(s"FAILED $name\n$failure")))
    DynamicTest.dynamicTest(name, () => outcome.get(PatienceMinutes, TimeUnit.MINUTES).get)
  }.asJavaSeqStream

  override def close(): Unit = {
    clients.shutdownNow()
    context.stop()
  }
}

private object TestCluster {
  private val ExecutorCount = 3
  private val CoresPerExecutor = Integer.getInteger("cores", Runtime.getRuntime.availableProcessors / 8).toInt.max(2)
  private val Cores = ExecutorCount * CoresPerExecutor
  private val HeapMib = 2048
  private val PatienceMinutes = 15

  /** Each query runs new generated code, and only briefly, so the optimising compiler would never pay for itself. */
  private val JvmOptions =
    s"-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=512m -XX:+UseParallelGC -XX:ParallelGCThreads=$CoresPerExecutor"

  /** Where the build unpacks the files of Spark's test jar. */
  val SparkResources: Path = Path.of(sys.props("spark.test.home"), "sql/core/src/test/resources")

  /** In the order in which a gateway installs them. */
  def installJoinAndFixes(extensions: SparkSessionExtensions): Unit =
    Seq(new HypercubeExtension, new SparkFixesExtension).foreach(_(extensions))

  def inThisProcess(settings: SparkConf): TestCluster = new TestCluster(s"local[$Cores]", settings)

  /** Three executors in processes of their own, with several cores each. */
  def withExecutors(settings: SparkConf): TestCluster = {
    Files.createDirectories(Path.of(sys.props("spark.test.home"), "jars"))
    new TestCluster(
      s"local-cluster[$ExecutorCount,$CoresPerExecutor,$HeapMib]",
      settings.clone
        .set("spark.executor.memory", s"${HeapMib}m")
        .set("spark.executor.extraClassPath", sys.props("java.class.path"))
        .set("spark.executor.extraJavaOptions", JvmOptions)
        .set("spark.cores.max", Cores.toString)
        .set("spark.scheduler.minRegisteredResourcesRatio", "1")
    )
  }
}
