package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan, Project, ReplaceData, WriteDelta}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.FILTER
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelationWithTable}
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.execution.datasources.v2.jdbc.JDBCTable
import org.apache.spark.sql.types.{DoubleType, FloatType}

/**
 * Keeps filters on FLOAT and DOUBLE columns from the readers of files and of Spark's cache. In SQL -0.0 equals 0, and NaN is greater than any
 * number. Parquet and Iceberg tell the zeros apart, and their bounds may leave NaN out, so they would skip rows that pass.
 * Each such column gets a mark that changes no value, and that Spark cannot translate for a reader.
 */
private object KeepFloatingFiltersFromReaders extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformWithPruning(_.containsPattern(FILTER)) {
        case Filter(condition, input) if skipsByBounds(input) => Filter(marked(condition), input)
      }

  /**
   * A change gives its condition to the table itself, which may delete whole files by their bounds. That is the optimiser's
   * doing, and begins before the rule above runs.
   */
  object InChanges extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan =
      if (!SparkFixesExtension.appliesTo(plan)) plan
      else
        plan.transformDown {
          case change: ReplaceData if skipsByBounds(change.originalTable) =>
            change.copy(condition = marked(change.condition))
          case change: WriteDelta if skipsByBounds(change.originalTable) =>
            change.copy(condition = marked(change.condition))
        }
  }

  /** Our own tables give their readers no such filter. */
  private def skipsByBounds(input: LogicalPlan): Boolean = input match {
    case _: Project | _: Filter => skipsByBounds(input.children.head)
    case LogicalRelationWithTable(_: HadoopFsRelation, _) | _: InMemoryRelation => true
    case scan: DataSourceV2Relation =>
      !scan.table.isInstanceOf[JDBCTable] && !scan.table.properties.containsKey("hypercube.snapshot")
    case _ => false
  }

  private def marked(part: Expression): Expression = part match {
    case _: KnownFloatingPointNormalized | _: SubqueryExpression | IsNull(_: Attribute) | IsNotNull(_: Attribute) =>
      part
    case _: Attribute | _: GetStructField if part.dataType == DoubleType || part.dataType == FloatType =>
      KnownFloatingPointNormalized(part)
    case _ => part.mapChildren(marked)
  }
}
