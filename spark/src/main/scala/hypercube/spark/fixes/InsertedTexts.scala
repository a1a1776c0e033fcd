package hypercube.spark.fixes

import hypercube.spark.logical.TableSnapshot
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.analysis.{UnresolvedAttribute, UnresolvedInlineTable}
import org.apache.spark.sql.catalyst.expressions.{Cast, Expression}
import org.apache.spark.sql.catalyst.plans.logical.{InsertIntoStatement, LogicalPlan}
import org.apache.spark.sql.types.StringType

/**
 * Has `INSERT ... VALUES` give a stored table's text column what each row would give it alone. Spark first widens a list's
 * column to one type, so 17 becomes '17.0' beside 2.5. These are two steps of [[MendValuesLists]].
 */
private object InsertedTexts extends SQLConfHelper {

  /** Keeps Spark from computing the list before the table is known. A bare name may be DEFAULT, which Spark must find. */
  def deferred(plan: LogicalPlan): LogicalPlan = plan.resolveOperatorsUp {
    case insert @ InsertIntoStatement(_, _, _, list: UnresolvedInlineTable, _, _, false) if list.rows.size > 1 =>
      insert.withNewChildren(Seq(list.mapExpressions {
        case cell @ (_: UnresolvedAttribute | _: UnmendedCell) => cell
        case cell => UnmendedCell(cell)
      }))
  }

  def cast(plan: LogicalPlan): LogicalPlan = plan.resolveOperatorsUp {
    case insert @ InsertIntoStatement(table, _, names, list: UnresolvedInlineTable, _, _, false)
        if TableSnapshot.statedRows(table).isDefined =>
      val texts = table.output.filter(_.dataType == StringType).map(_.name)
      val isText = (if (names.isEmpty) table.output.map(_.name) else names).map { name =>
        texts.exists(conf.resolver(_, name))
      }
      val rows = list.rows.map(_.zipWithIndex.map { case (cell, at) =>
        if (isText.lift(at).contains(true)) asText(cell) else cell
      })
      val cast = list.copy(rows = rows)
      cast.copyTagsFrom(list)
      insert.withNewChildren(Seq(cast))
  }

  private def asText(cell: Expression): Expression = cell match {
    case UnmendedCell(value)
        if value.resolved && value.dataType != StringType && Cast.canANSIStoreAssign(value.dataType, StringType) =>
      UnmendedCell(Cast(value, StringType, Some(conf.sessionLocalTimeZone)))
    case _ => cell
  }
}
