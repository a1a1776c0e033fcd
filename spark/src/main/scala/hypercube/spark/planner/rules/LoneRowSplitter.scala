package hypercube.spark.planner.rules

import hypercube.spark.ledger.QueryListener
import hypercube.spark.logical.{Repeatability, TableSnapshot}
import hypercube.spark.logical.scans.OpenedPlan
import hypercube.spark.planner.RepeatedKeyFinder
import hypercube.spark.planner.RepeatedKeyFinder.Source
import hypercube.spark.runtime.HypercubeSettings
import hypercube.spark.runtime.codegen.{MayRepeat, RepeatedKeys}
import org.apache.spark.sql.catalyst.trees.TreePattern.WINDOW
import scala.collection.mutable

import org.apache.spark.sql.catalyst.analysis.DeduplicateRelations
import org.apache.spark.sql.catalyst.expressions.{
  Alias,
  Attribute,
  Cast,
  DenseRank,
  Expression,
  Literal,
  NamedExpression,
  Not,
  Rank,
  RowNumber,
  WindowExpression
}
import org.apache.spark.sql.catalyst.plans.Inner
import org.apache.spark.sql.catalyst.plans.logical.{
  Filter,
  Join,
  JoinHint,
  LogicalPlan,
  Project,
  SubqueryAlias,
  Union,
  UnionLoop,
  View,
  Window
}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * A ranking within a nearly unique key, as when the latest version of each row is chosen, gives 1 to nearly all rows. So
 * only the rows whose keys repeat in their tables go through the window. The others are a plain scan, which filters and
 * semi-joins thin like any other (journal/decisions/repeated-keys.md).
 *
 * @param query is analysed, and has its WITHs inlined
 */
private final class LoneRowSplitter(session: SparkSession, query: LogicalPlan, listener: () => QueryListener) {

  /** The copies of one window must be split alike, or they could not be shared. */
  private val answers: mutable.Map[Seq[Source], Option[RepeatedKeys]] = mutable.Map.empty

  def result: LogicalPlan = rewritten(query)

  private def rewritten(step: LogicalPlan): LogicalPlan = step match {
    case _: UnionLoop => step
    case window: Window => repeatedKeysOf(window).fold(window.mapChildren(rewritten))(split(window, _))
    case _ => step.mapChildren(rewritten)
  }

  /** A dimension keeps its window, from which a join can tell that each key has one row. */
  private def isLarge(rows: LogicalPlan): Boolean =
    StageChoice.isLarge(rows, HypercubeSettings.tuning(session.sessionState.conf)) &&
      OpenedPlan.tablesOf(query).forall(_.rows <= 2 * OpenedPlan.tablesOf(rows).map(_.rows).sum)

  private def repeatedKeysOf(window: Window): Option[RepeatedKeys] = {
    val (rows, key) = (window.child, window.partitionSpec)
    def canBeReadTwice =
      Repeatability.isRepeatable(rows) && !Repeatability.runsUsersCode(rows) && PlanInternals.isSelfContained(rows)
    val isEligible = window.windowExpressions.forall(ofALoneRow.isDefinedAt) && key.nonEmpty &&
      key.forall(part => MayRepeat.canHash(part.dataType)) && sourcesOf(rows, window.orderSpec.map(_.child)).nonEmpty
    sourcesOf(rows, key)
      .filter(_ => isEligible && isLarge(rows) && canBeReadTwice)
      .flatMap(sources => answers.getOrElseUpdate(sources, RepeatedKeyFinder.of(session, sources, listener)))
  }

  private def ofALoneRow: PartialFunction[NamedExpression, NamedExpression] = {
    case column @ Alias(WindowExpression(_: RowNumber | _: Rank | _: DenseRank, _), _) =>
      column.withNewChild(Literal(1))
  }

  /** A source for each scan, if each row is a row of one of them and the values are its columns. */
  private def sourcesOf(rows: LogicalPlan, values: Seq[Expression]): Option[Seq[Source]] = {
    def placeOf(value: Expression): Int = value match {
      case column: Attribute => rows.output.indexWhere(_.exprId == column.exprId)
      case Cast(column, same, _, _) if column.dataType == same => placeOf(column)
      case _ => -1
    }
    val places = values.map(placeOf)
    def below(child: LogicalPlan) = sourcesOf(child, places.map(child.output))
    def all[T](parts: Seq[Option[T]]) = Option.unless(parts.contains(None))(parts.flatten)
    rows match {
      case _ if places.contains(-1) => None
      case Filter(_: MayRepeat, _) => None
      case _: Filter | _: SubqueryAlias | _: View | _: Union => all(rows.children.map(below)).map(_.flatten)
      case Project(columns, child) =>
        val inputs = places.map(columns).map {
          case Alias(value, _) => value
          case column => column
        }
        sourcesOf(child, inputs)
      case _: DataSourceV2Relation =>
        for {
          table <- TableSnapshot.of(rows)
          ordinals <- all(places.map(place => table.ordinalOf(rows.output(place))))
        } yield Seq(table -> ordinals.toList)
      case _ => None
    }
  }

  /** The union keeps the window's columns. Its second branch gets new ones, as the right side of a self-join does. */
  private def split(window: Window, keys: RepeatedKeys): LogicalPlan = {
    val (rows, mayRepeat) = (window.child, MayRepeat(MayRepeat.hashOf(window.partitionSpec), keys))
    val lone = Project(rows.output ++ window.windowExpressions.map(ofALoneRow), Filter(Not(mayRepeat), rows))
    val ranked = window.copy(child = Filter(mayRepeat, rows))
    Union(lone, DeduplicateRelations(Join(ranked, ranked, Inner, None, JoinHint.NONE)).children.last)
  }
}

private object LoneRowSplitter {

  /** For weighing a step. The two branches of a split are one reading of their tables. */
  def withoutRepeatedRows(step: LogicalPlan): LogicalPlan = step match {
    case Union(Seq(lone, ranked: Window), _, _) if ranked.child.expressions.exists(_.isInstanceOf[MayRepeat]) => lone
    case _ => if (step.containsPattern(WINDOW)) step.mapChildren(withoutRepeatedRows) else step
  }
}
