package hypercube.spark.fixes

import hypercube.core.error.{CodedException, ErrorCode}
import org.apache.spark.sql.catalyst.expressions.{AliasHelper, Cast, CreateNamedStruct, Expression}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Pivot}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.types.{DataType, StructType}

/**
 * Spark casts a PIVOT's values to the type of its column, so the cell of 1.4 would get the rows of 1.
 *
 * [[Defer]] keeps the values unresolved, and this rule checks and releases them once their types are known.
 */
private object RefuseRoundedPivotValues extends Rule[LogicalPlan] with AliasHelper {
  object Defer extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan =
      if (!SparkFixesExtension.appliesTo(plan)) plan
      else
        plan.resolveOperatorsUp {
          case pivot: Pivot if !pivot.pivotValues.exists(_.isInstanceOf[UnmendedCell]) =>
            pivot.copy(pivotValues = pivot.pivotValues.map(UnmendedCell))
        }
  }

  override def apply(plan: LogicalPlan): LogicalPlan = plan.resolveOperatorsUp {
    case pivot: Pivot if pivot.pivotColumn.resolved =>
      pivot.copy(pivotValues = pivot.pivotValues.map {
        case UnmendedCell(value) if value.resolved =>
          check(trimAliases(value), pivot.pivotColumn.dataType)
          value
        case other => other
      })
  }

  private def check(value: Expression, column: DataType): Unit = (value, column) match {
    case (row: CreateNamedStruct, StructType(fields)) => row.valExprs.lazyZip(fields.map(_.dataType)).foreach(check)
    case _ =>
      val cast = Cast(value, column, Some(conf.sessionLocalTimeZone))
      if (value.foldable && CastLoss.of(cast).in(value.eval()).isDefined) {
        throw new CodedException(
          ErrorCode.BAD_SQL,
          s"The PIVOT's value ${value.sql} would be rounded to its column's type, ${column.sql}. Leave it out, or cast the column.")
      }
  }
}
