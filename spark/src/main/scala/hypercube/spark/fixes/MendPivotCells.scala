package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{
  AggregateExpression,
  AggregateFunction,
  AnyValue,
  PivotFirst
}
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, LogicalPlan, Project}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.util.TypeUtils
import org.apache.spark.sql.types._

/**
 * Makes each cell of a PIVOT the aggregate of the rows that equal its value, even if there are none.
 *
 * For numeric aggregates Spark first computes a row for each cell. `PivotFirst` then gathers a group's cells in an
 * array, from which a projection takes the columns. It finds a cell's position by Java's equality and not by SQL's,
 * and leaves NULL where a cell has no row.
 */
private object MendPivotCells extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.resolveOperatorsUp {
        case pivot @ Project(_, arrays @ Aggregate(_, _, cells: Aggregate, _)) if pivot.resolved =>
          arrays.aggregateExpressions.lastOption match {
            // Once mended, the last array no longer has two bare columns as its arguments.
            case Some(Gathered(gather @ PivotFirst(_: Attribute, _: Attribute, _, _, _))) =>
              withSqlEquality(withEmptyCells(pivot, arrays, cells, gather), gather)
            case _ => pivot
          }
        case aggregate: Aggregate if aggregate.resolved => skippingOtherCells(aggregate)
      }

  /**
   * For other aggregates Spark turns the other cells' rows into NULL, which `any_value` would then pick. If a user has
   * written the same expression, the value that it picks instead is as right.
   */
  private def skippingOtherCells(aggregate: Aggregate): LogicalPlan = aggregate.transformExpressionsUp {
    case AnyValue(cell @ If(_: EqualNullSafe, _, otherwise), false) if otherwise.foldable && otherwise.nullable =>
      AnyValue(cell, ignoreNulls = true)
  }

  private object Gathered {
    def unapply(column: Expression): Option[PivotFirst] = column match {
      case Alias(AggregateExpression(gather: PivotFirst, _, _, _, _), _) => Some(gather)
      case _ => None
    }
  }

  /** One more array tells an empty cell from one whose aggregate is NULL. An empty cell's 0 / 0 is NULL, not an error. */
  private def withEmptyCells(pivot: Project, arrays: Aggregate, cells: Aggregate, gather: PivotFirst): Project = {
    val aggregates = AttributeMap(cells.aggregateExpressions.collect { case cell: Alias =>
      cell.toAttribute -> cell.child
    })
    val defaults = AttributeMap(arrays.aggregateExpressions.flatMap {
      case array @ Gathered(PivotFirst(_, cell: Attribute, _, _, _)) =>
        aggregates.get(cell).map(overNoRows).filter(_ != Literal(null, cell.dataType)).map(array.toAttribute -> _)
      case _ => None
    })
    if (defaults.isEmpty) pivot
    else {
      val hasRows = Alias(gather.copy(valueColumn = Literal.TrueLiteral).toAggregateExpression(), "has_rows")()
      pivot
        .copy(child = arrays.copy(aggregateExpressions = arrays.aggregateExpressions :+ hasRows))
        .transformExpressionsUp {
          case cell @ GetArrayItem(array: Attribute, _, _) if defaults.contains(array) =>
            If(IsNull(cell.copy(child = hasRows.toAttribute)), TryEval(defaults(array)), cell)
        }
    }
  }

  private def overNoRows(value: Expression): Expression = value match {
    case call: AggregateExpression => overNoRows(call.aggregateFunction)
    case function: RuntimeReplaceableAggregate => overNoRows(function.replacement)
    case function: AggregateFunction => function.defaultResult.getOrElse(Literal(null, function.dataType))
    case _ => value.mapChildren(overNoRows)
  }

  /** Gathers by the position of the first value that equals the cell's. Values that equal each other share it. */
  private def withSqlEquality(pivot: Project, gather: PivotFirst): LogicalPlan = {
    val (column, values) = (gather.pivotColumn, gather.pivotColumnValues)
    if (values.isEmpty || hasJavasEquality(column.dataType) && values.distinct.size == values.size) pivot
    else {
      val order = TypeUtils.getInterpretedOrdering(column.dataType)
      def isSame(one: Any, other: Any) = if (one == null || other == null) one == other else order.equiv(one, other)
      val branches = values.zipWithIndex.map { case (value, position) =>
        EqualNullSafe(column, Literal(value, column.dataType)) -> Literal(position)
      }
      val arrays = pivot.child.transformExpressionsUp { case each: PivotFirst =>
        each.copy(pivotColumn = CaseWhen(branches, Literal(-1)), pivotColumnValues = values.indices.toList)
      }
      pivot.copy(child = arrays).transformExpressionsUp {
        case cell @ GetArrayItem(_: Attribute, IntegerLiteral(position), _) =>
          cell.copy(ordinal = Literal(values.indexWhere(isSame(_, values(position)))))
      }
    }
  }

  private def hasJavasEquality(dataType: DataType): Boolean = dataType match {
    case StringType | BooleanType | ByteType | ShortType | IntegerType | LongType | DateType | TimestampType => true
    case _ => false
  }
}
