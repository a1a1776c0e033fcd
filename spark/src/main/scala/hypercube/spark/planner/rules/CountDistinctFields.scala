package hypercube.spark.planner.rules

import hypercube.spark.logical.FlattenedJoins
import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, Count}
import org.apache.spark.sql.catalyst.expressions.{Coalesce, CreateNamedStruct, Expression, IsNull, Literal}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{COUNT, CREATE_NAMED_STRUCT}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.types.StringType

/**
 * In a batch, turns `count(DISTINCT (a, b))` into a count of several values, which vector operators can hash. Such a count
 * skips a row with a NULL, so each field becomes a value that is never NULL, and whether it was.
 */
private[spark] object CountDistinctFields extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    plan.transformAllExpressionsWithPruning(_.containsAllPatterns(COUNT, CREATE_NAMED_STRUCT)) {
      case call @ AggregateExpression(Count(Seq(row: CreateNamedStruct)), _, true, _, _)
          if !row.foldable && row.valExprs.forall(isPlain) && SparkSession.getActiveSession.exists(StageChoice.isOn) =>
        call.copy(aggregateFunction = Count(row.valExprs.flatMap(withoutNull)))
    }

  private def isPlain(field: Expression): Boolean =
    FlattenedJoins.isPlain(field) && (WordTypes.hold(field.dataType) || field.dataType == StringType)

  private def withoutNull(field: Expression): Seq[Expression] =
    if (field.nullable) Seq(Coalesce(Seq(field, Literal.default(field.dataType))), IsNull(field)) else Seq(field)
}
