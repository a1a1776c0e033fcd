package hypercube.spark.fixes

import hypercube.spark.logical.TableSnapshot
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.analysis.{UnresolvedAttribute, UnresolvedInlineTable}
import org.apache.spark.sql.catalyst.expressions.{Attribute, Cast, EvalMode, Expression, Literal}
import org.apache.spark.sql.catalyst.plans.logical.{InsertIntoStatement, LogicalPlan, SubqueryAlias, WithCTE}
import org.apache.spark.sql.types.{ArrayType, DataType, MapType, NullType, StructType}

/**
 * Has `INSERT ... VALUES` give a stored table what each row would give it alone. Spark first widens a list's
 * column to one type, so a text column gets '17.0' for 17 beside 2.5. These are two steps of [[MendValuesLists]].
 */
private object InsertedCells extends SQLConfHelper {

  /** Keeps Spark from computing the list before the table is known. A bare name may be DEFAULT, which Spark must find. */
  def deferred(plan: LogicalPlan): LogicalPlan = plan.resolveOperatorsUp { case insert: InsertIntoStatement =>
    withList(insert)(_.mapExpressions {
      case cell @ (_: UnresolvedAttribute | _: UnmendedCell) => cell
      case cell => UnmendedCell(cell)
    })
  }

  def cast(plan: LogicalPlan): LogicalPlan = plan.resolveOperatorsUp {
    case insert: InsertIntoStatement if TableSnapshot.statedRows(insert.table).isDefined =>
      withList(insert) { list =>
        val names =
          if (insert.byName) list.names
          else if (insert.userSpecifiedCols.nonEmpty) insert.userSpecifiedCols
          else insert.table.output.map(_.name)
        val targets = names.map(name => insert.table.output.find(own => conf.resolver(own.name, name)))
        if (!list.rows.forall(row => row.size == names.size && row.forall(valueOf(_).resolved))) list
        else {
          val cast = list.copy(rows = list.rows.transpose.lazyZip(targets).map(assigned).transpose)
          cast.copyTagsFrom(list)
          cast
        }
      }
  }

  /** Changes the list of several rows that is all of the statement's query. */
  private def withList(plan: LogicalPlan)(change: UnresolvedInlineTable => LogicalPlan): LogicalPlan = plan match {
    case list: UnresolvedInlineTable if list.rows.size > 1 => change(list)
    case _: InsertIntoStatement | _: SubqueryAlias => plan.mapChildren(withList(_)(change))
    case named: WithCTE => named.withNewPlan(withList(named.plan)(change))
    case _ => plan
  }

  /** Cells of one type are left to Spark, and so are those that it refuses or matches by their fields. */
  private def assigned(cells: Seq[Expression], column: Option[Attribute]): Seq[Expression] = {
    val types = cells.map(valueOf(_).dataType).distinct.filter(_ != NullType)
    column
      .map(_.dataType)
      .filter(target => types.size > 1 && types.forall(Cast.canANSIStoreAssign(_, target)))
      .filterNot(hasStruct)
      .fold(cells) { target =>
        cells.map { cell =>
          val cast = Cast(valueOf(cell), target, Some(conf.sessionLocalTimeZone), EvalMode.ANSI)
          val checked = Unrounded.below(cast, CastLoss.FractionOnly)
          // A constant is cast here, since Spark would hide why a cell of a list cannot be computed.
          UnmendedCell(if (cast.child.isInstanceOf[Literal]) Literal(checked.eval(), target) else checked)
        }
      }
  }

  private def hasStruct(dataType: DataType): Boolean = dataType match {
    case array: ArrayType => hasStruct(array.elementType)
    case map: MapType => hasStruct(map.keyType) || hasStruct(map.valueType)
    case other => other.isInstanceOf[StructType]
  }

  private def valueOf(cell: Expression): Expression = cell match {
    case UnmendedCell(value) => value
    case _ => cell
  }
}
