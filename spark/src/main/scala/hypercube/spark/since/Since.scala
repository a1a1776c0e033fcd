package hypercube.spark.since

import hypercube.spark.logical.TableFunction
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.AnalysisException
import org.apache.spark.sql.types.{ByteType, IntegerType, LongType, ShortType}

/**
 * A query over only those of its tuples that use a row added after a version (docs/guide/since.md). It lasts
 * until the end of analysis, when [[ExpandSince]] replaces it.
 */
final case class Since(version: Long, child: LogicalPlan) extends UnaryNode {
  override def output: Seq[Attribute] = child.output

  override protected def withNewChildInternal(other: LogicalPlan): LogicalPlan = copy(child = other)
}

object Since {
  private val Name = "since"

  /** The table function, for `SparkSessionExtensions.injectTableFunction`. */
  val function: TableFunction.Description = TableFunction.describe(
    Name,
    Seq("query", "version"),
    Nil,
    "Runs the query over the tuples that use a row added after the version.") { byName =>
    byName("query") match {
      case query: FunctionTableSubqueryArgumentExpression if !query.hasRepartitioning =>
        Since(numberIn(byName("version")), query.plan)
      case _ => badArgument("query", "write TABLE(name) or TABLE(SELECT ...)")
    }
  }

  private def numberIn(version: Expression): Long = {
    val isWhole = version.foldable && Seq(ByteType, ShortType, IntegerType, LongType).contains(version.dataType)
    Option
      .when(isWhole)(version.eval())
      .collect { case number: Number if number.longValue >= 0 => number.longValue }
      .getOrElse(badArgument("version", s"give a version's number, not ${version.sql}"))
  }

  private def badArgument(parameter: String, advice: String): Nothing =
    throw new AnalysisException(s"[BAD_ARGUMENT] $Name cannot use its argument `$parameter`: $advice.", line = None) {}

  private[since] def refuse(reason: String): Nothing =
    throw new AnalysisException(
      s"[UNCLEAR_SINCE] It is not clear what is new in this query: $reason. For any query at all, " +
        "run it whole in a night with --name, and read what is new with result_changes('folder/query').",
      line = None
    ) {}
}
