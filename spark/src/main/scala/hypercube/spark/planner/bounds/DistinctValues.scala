package hypercube.spark.planner.bounds

import hypercube.core.layout.ColumnExtremes
import hypercube.spark.layout.LaidOutDegrees
import hypercube.spark.logical.{CubeJoin, OptimizerBarrier, TableSnapshot}
import hypercube.spark.planner.bounds.OutputBound.Unbounded
import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.util.DateTimeConstants.MICROS_PER_DAY
import org.apache.spark.sql.types.{BooleanType, DateType, StringType}

/** Bounds the distinct values of columns and of the days that are computed from them, null included. */
private[bounds] final class DistinctValues(laidOut: TableSnapshot => Option[LaidOutDegrees], countsStrings: Boolean) {

  def inScan(scan: LogicalPlan, column: Attribute): Double = columnOf(scan, column).fold(Unbounded) {
    case (table, ordinal) if column.dataType == StringType && countsStrings => table.fewValues(ordinal)
    case _ => extremes(scan, column).fold(Unbounded)(span(_) + 2)
  }

  /** Infinite unless the value is known to be much coarser than what it is computed from. A time zone adds a day at each end. */
  def ofComputed(plan: LogicalPlan, value: Expression): Double = value match {
    case _: Attribute => Unbounded
    case _ if value.dataType == BooleanType => 3
    case _: Month | _: Quarter | _: DayOfWeek | _: WeekDay => 13
    case _: Hour | _: Minute | _: DayOfMonth | _: WeekOfYear => 61
    case Cast(time: Attribute, DateType, _, _) if WordTypes.areTimes(time.dataType) && time.dataType != DateType =>
      extremes(plan, time).fold(Unbounded)(own => (span(own) / MICROS_PER_DAY).ceil + 4)
    case _ => Unbounded
  }

  private def span(words: ColumnExtremes): Double = (BigInt(words.greatest) - words.least).max(0).toDouble

  private def extremes(plan: LogicalPlan, column: Attribute): Option[ColumnExtremes] = {
    def among(inputs: Seq[LogicalPlan]) = inputs.filter(_.outputSet.contains(column)) match {
      case Seq(only) => extremes(only, column)
      case _ => None
    }
    plan match {
      case Project(columns, _) if columns.exists(as => as.isInstanceOf[Alias] && as.exprId == column.exprId) => None
      case _: Project | _: Filter | _: Join | _: Window | _: OptimizerBarrier => among(plan.children)
      case cube: CubeJoin => among(cube.block.joins.inputs)
      case _ if !WordTypes.areExact(column.dataType) => None
      case _ => columnOf(plan, column).flatMap { case (table, ordinal) => table.extremes(ordinal) }
    }
  }

  private def columnOf(scan: LogicalPlan, column: Attribute): Option[(LaidOutDegrees, Int)] = for {
    table <- ScanDegrees.tableOf(scan) if !table.isComputed
    ordinal <- scan.output.find(_.exprId == column.exprId).flatMap(table.ordinalOf)
    known <- laidOut(table)
  } yield known -> ordinal
}
