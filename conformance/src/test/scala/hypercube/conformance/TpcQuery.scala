package hypercube.conformance

import java.nio.file.Files

import scala.jdk.StreamConverters._
import scala.util.Using

/** The text of a benchmark's query, without comments. */
private final case class TpcQuery(name: String, text: String) {

  /** Whether the query itself has an ORDER BY, and not only a window or a subquery in it. */
  def isOrdered: Boolean = "(?i)order\\s+by".r.findAllMatchIn(text).exists { clause =>
    val rest = text.substring(clause.end)
    rest.count(_ == '(') == rest.count(_ == ')')
  }

  /**
   * Many of the queries order by only some of their columns, and then cut through ties with LIMIT. With every column
   * added to the end of the ORDER BY, there is only one right answer.
   */
  def withTiesBroken(columns: Int): String =
    if (isOrdered) text.replaceFirst("(?i)(\\s+limit\\s+\\d+)?$", (1 to columns).mkString(", ", ", ", "$0")) else text
}

private object TpcQuery {

  /** Spark has three editions of TPC-DS, in folders whose names all begin with the benchmark's. */
  def all(benchmark: String): Seq[TpcQuery] = Using.resource(Files.walk(TestCluster.SparkResources, 2)) { files =>
    for {
      file <- files.toScala(Seq).sorted
      name = TestCluster.SparkResources.relativize(file).toString if name.startsWith(benchmark) && name.endsWith(".sql")
    } yield TpcQuery(name.stripSuffix(".sql"), Files.readString(file).replaceAll("--.*|;", "").trim)
  }
}
