package hypercube.conformance

import scala.jdk.CollectionConverters._
import scala.util.Using

import hypercube.spark.Hypercube
import org.apache.spark.sql.SparkSession

/** Counts where the joins of many queries ran, which shows that the right answers were really the cube's. */
private final class JoinCounts {
  private var statements = 0
  private var statementsInCube = 0
  private var statementsOnVectors = 0
  private var statementsWithRowOperators = 0
  private var blocks = 0
  private var leftToSpark = Vector.empty[String]

  def during[T](session: SparkSession)(statement: => T): T = Using.resource(Hypercube.watch(session, _ => ())) {
    watch =>
      try statement
      finally {
        val report = watch.report()
        synchronized {
          statements += 1
          statementsInCube += report.blocks.size.min(1)
          statementsOnVectors += report.operators.vectorOperators.min(1)
          statementsWithRowOperators += report.operators.rowOperators.size.min(1)
          blocks += report.blocks.size
          leftToSpark ++= report.estimate.fallbacks.asScala
        }
      }
  }

  /** The blocks of inner joins that ran in the cube, as a fraction of those and the inner joins that Spark ran. */
  def fractionInCube: Double = synchronized(blocks.toDouble / (blocks + innerJoinsLeft.size))

  def isEmpty: Boolean = synchronized(blocks == 0 && innerJoinsLeft.isEmpty)

  override def toString: String = synchronized {
    val reasons = innerJoinsLeft.groupBy(join => join.substring(join.lastIndexOf(": ") + 2))
    s"$statementsOnVectors statements used vector operators, and $statementsWithRowOperators had an operator that lacks one. " +
      s"$statementsInCube of $statements statements ran $blocks blocks in the cube. Spark ran ${innerJoinsLeft.size} inner " +
      s"joins and ${leftToSpark.size - innerJoinsLeft.size} others." +
      reasons.map { case (reason, joins) => s"\n  ${joins.size}: $reason" }.mkString
  }

  private def innerJoinsLeft = leftToSpark.filter(join => join.startsWith("INNER") || join.startsWith("CROSS"))
}
