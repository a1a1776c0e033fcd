package hypercube.spark.fixes

import hypercube.spark.logical.TableSnapshot
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.analysis.{UnresolvedAttribute, UnresolvedInlineTable}
import org.apache.spark.sql.catalyst.expressions.{Cast, Expression}
import org.apache.spark.sql.catalyst.plans.logical.{InsertIntoStatement, LogicalPlan, SubqueryAlias, WithCTE}
import org.apache.spark.sql.types.StringType

/**
 * Has `INSERT ... VALUES` give a stored table's text column what each row would give it alone. Spark first widens a list's
 * column to one type, so 17 becomes '17.0' beside 2.5. These are two steps of [[MendValuesLists]].
 */
private object InsertedTexts extends SQLConfHelper {

  /** Keeps Spark from computing the list before the table is known. A bare name may be DEFAULT, which Spark must find. */
  def deferred(plan: LogicalPlan): LogicalPlan = plan.resolveOperatorsUp { case insert: InsertIntoStatement =>
    withList(insert)(_.mapExpressions {
      case cell @ (_: UnresolvedAttribute | _: UnmendedCell) => cell
      case cell => UnmendedCell(cell)
    })
  }

  def cast(plan: LogicalPlan): LogicalPlan = plan.resolveOperatorsUp {
    case insert: InsertIntoStatement if TableSnapshot.statedRows(insert.table).isDefined =>
      val texts = insert.table.output.filter(_.dataType == StringType).map(_.name)
      withList(insert) { list =>
        val targets =
          if (insert.byName) list.names
          else if (insert.userSpecifiedCols.nonEmpty) insert.userSpecifiedCols
          else insert.table.output.map(_.name)
        val isText = targets.map(name => texts.exists(conf.resolver(_, name))).toVector
        val cast = list.copy(rows = list.rows.map(_.zipWithIndex.map { case (cell, at) =>
          if (isText.lift(at).contains(true)) asText(cell) else cell
        }))
        cast.copyTagsFrom(list)
        cast
      }
  }

  /** Changes the list of several rows that is all of the statement's query. */
  private def withList(plan: LogicalPlan)(change: UnresolvedInlineTable => LogicalPlan): LogicalPlan = plan match {
    case list: UnresolvedInlineTable if list.rows.size > 1 => change(list)
    case _: InsertIntoStatement | _: SubqueryAlias => plan.mapChildren(withList(_)(change))
    case named: WithCTE => named.withNewPlan(withList(named.plan)(change))
    case _ => plan
  }

  private def asText(cell: Expression): Expression = cell match {
    case UnmendedCell(value)
        if value.resolved && value.dataType != StringType && Cast.canANSIStoreAssign(value.dataType, StringType) =>
      UnmendedCell(Cast(value, StringType, Some(conf.sessionLocalTimeZone)))
    case _ => cell
  }
}
