package hypercube.spark.logical

import java.util.Optional
import java.util.function.{Function => JavaFunction}

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import org.apache.spark.sql.catalyst.AliasIdentifier
import org.apache.spark.sql.catalyst.plans.logical.{AnalysisHelper, LogicalPlan, SubqueryAlias, View}
import org.apache.spark.sql.catalyst.trees.TreeNodeTag

/**
 * The rows of a call that reads stored results. An analysed plan has them under an alias that holds the other fields, since
 * every rule and every digest looks through an alias.
 *
 * @param call is for whoever must ask it again
 * @param version the rows were made from this version of the tables, or from earlier ones
 * @param since present if each row stands for tuples that are new after this version
 * @param partial the places of the columns that hold aggregates over only those tuples
 * @param isSettled whether the query has begun to run, and so keeps these rows
 * @param readSince the version of the `since` that has rewritten the query for the age of these rows
 */
final case class ResultMark(
    rows: LogicalPlan,
    call: String,
    version: Long,
    since: Option[Long],
    partial: Seq[Int],
    isSettled: Boolean,
    readSince: Option[Long]) {

  def plan: LogicalPlan = {
    val fields = Seq[Any](call, version, since.getOrElse(""), isSettled, readSince.getOrElse("")) ++ partial
    SubqueryAlias(AliasIdentifier(ResultMark.Name, fields.map(_.toString)), rows)
  }

  /** If so, no other rows can stand in for these. */
  def isUnderSince: Boolean = readSince.isDefined

  /** Whether these are only new tuples, and the query has not asked for those that are new since the same version. */
  def lacksWantedRows: Boolean = since.isDefined && since != readSince

  def settled(value: Boolean): ResultMark = copy(isSettled = value)

  def withRows(other: LogicalPlan): ResultMark = copy(rows = other)
}

object ResultMark {
  private val Name = "__stored_result"
  private val IsAsked = TreeNodeTag[Unit]("hypercube.results_asked")

  private val markAt: PartialFunction[LogicalPlan, ResultMark] = {
    case SubqueryAlias(AliasIdentifier(Name, Seq(call, version, since, settled, readSince, places @ _*)), rows) =>
      val partial = places.map(_.toInt)
      ResultMark(rows, call, version.toLong, since.toLongOption, partial, settled.toBoolean, readSince.toLongOption)
  }

  def of(
      rows: LogicalPlan,
      call: String,
      version: Long,
      since: Optional[java.lang.Long],
      partialColumns: java.util.List[String]): ResultMark = {
    val partial = rows.output.zipWithIndex.collect {
      case (column, place) if partialColumns.contains(column.name) => place
    }
    ResultMark(rows, call, version, since.toScala.map(_.longValue), partial, isSettled = false, readSince = None)
  }

  /** Replaces each mark, also in subqueries. */
  def replaced(plan: LogicalPlan, change: JavaFunction[ResultMark, LogicalPlan]): LogicalPlan =
    plan.transformUpWithSubqueries(markAt.andThen(change(_)))

  def allIn(plan: LogicalPlan): java.util.List[ResultMark] = plan.collectWithSubqueries(markAt).asJava

  /** For a resolution rule. Replaces, once, the marks in each view of a DataFrame that this analysis has looked up. */
  def inNewViews(plan: LogicalPlan, change: JavaFunction[ResultMark, LogicalPlan]): LogicalPlan =
    plan.resolveOperatorsDown {
      case view: View if view.isTempViewStoringAnalyzedPlan && view.getTagValue(IsAsked).isEmpty =>
        view.setTagValue(IsAsked, ())
        view.withNewChildren(Seq(AnalysisHelper.allowInvokingTransformsInAnalyzer(replaced(view.child, change))))
    }
}
