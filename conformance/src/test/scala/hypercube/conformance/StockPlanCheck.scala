package hypercube.conformance

import java.util.concurrent.ConcurrentLinkedQueue
import java.util.concurrent.atomic.AtomicInteger

import scala.jdk.CollectionConverters._
import scala.util.Try

import hypercube.spark.logical.{CubeJoin, Materialized}
import org.apache.spark.sql.catalyst.analysis.UnresolvedExecuteImmediate
import org.apache.spark.sql.catalyst.plans.logical.{Command, LogicalPlan}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.{CommandExecutionMode, QueryExecution}

/**
 * Holds that a query with no block of inner joins has the plan that stock Spark gives it, and that every query has while
 * the extension is disabled. A query is analysed once, and then optimised and planned by each session, but not run.
 */
private final class StockPlanCheck {
  private val compared = new AtomicInteger
  private val differences = new ConcurrentLinkedQueue[String]

  /** @param stock a session with the fixes for Spark and without the join, for this thread alone */
  def check(extended: SparkSession, stock: SparkSession, sql: String): Unit = for (query <- analysed(extended, sql)) {
    stock.sessionState.conf.clear()
    for ((name, value) <- extended.sessionState.conf.getAllConfs) stock.sessionState.conf.setConfString(name, value)
    val ours = planned(extended, query)
    val actual =
      if (Try(holdsABlock(ours.optimizedPlan)).getOrElse(false)) whileDisabled(extended)(text(planned(extended, query)))
      else {
        compared.incrementAndGet()
        text(ours)
      }
    val expected = text(planned(stock, query))
    if (expected != actual) differences.add(s"$sql\nSpark's plan:\n$expected\nOurs:\n$actual")
  }

  def failures: Seq[String] = differences.asScala.toSeq

  /** How many queries without a block have been compared. */
  def count: Int = compared.get

  /** Nothing for a command, for EXECUTE IMMEDIATE, which runs as it is analysed, or for a statement that Spark refuses. */
  private def analysed(session: SparkSession, sql: String): Option[LogicalPlan] =
    Try(session.sessionState.sqlParser.parsePlan(sql)).toOption
      .filterNot(parsed => parsed.isInstanceOf[Command] || parsed.isInstanceOf[UnresolvedExecuteImmediate])
      .flatMap(parsed => Try(planned(session, parsed).analyzed).toOption)
      .filterNot(_.exists(_.isInstanceOf[Command]))

  private def planned(session: SparkSession, query: LogicalPlan) =
    new QueryExecution(session, query, mode = CommandExecutionMode.SKIP)

  private def holdsABlock(plan: LogicalPlan): Boolean = plan
    .collectWithSubqueries {
      case _: CubeJoin => true
      case Materialized(_, shared) => holdsABlock(shared.optimised)
    }
    .contains(true)

  /** The optimised and the physical plan, or the class of the error. Ids and addresses differ each time, and are left out. */
  private def text(query: QueryExecution): String =
    Try(query.sparkSession.withActive(s"${query.optimizedPlan}${query.executedPlan}"))
      .fold(_.getClass.getName, _.replaceAll("(#|id=|_expr_|\\[B@)\\p{XDigit}+", "$1"))

  private def whileDisabled[T](session: SparkSession)(work: => T): T = {
    session.conf.set("spark.hypercube.enabled", false)
    try work
    finally session.conf.unset("spark.hypercube.enabled")
  }
}
