package hypercube.spark.planner.rules

import hypercube.spark.logical.FlattenedJoins
import org.apache.spark.sql.catalyst.expressions.{And, CreateNamedStruct, EqualNullSafe, EqualTo, Expression}
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.catalyst.trees.TreePattern.{CREATE_NAMED_STRUCT, JOIN}

/** Joins on `(a, b) = (x, y)` field by field, since a struct is no key of a layout. Spark takes null fields for equal. */
private object TupleEqualities {
  def appliedTo(plan: LogicalPlan): LogicalPlan =
    plan.transformWithPruning(_.containsAllPatterns(JOIN, CREATE_NAMED_STRUCT)) {
      case join: Join if join.condition.exists(FlattenedJoins.isPlain) =>
        join.transformExpressions {
          case EqualTo(one: CreateNamedStruct, other: CreateNamedStruct) if one.valExprs.nonEmpty =>
            one.valExprs.zip(other.valExprs).map[Expression](EqualNullSafe.tupled).reduce(And)
        }
    }
}
