package hypercube.spark.planner.rules

import org.apache.spark.sql.catalyst.expressions.{Ascending, RowOrdering, SortOrder}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Sample, Sort}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{INNER_LIKE_JOIN, LATERAL_JOIN}

/**
 * `randomSplit` sorts by the columns that have an order. Spark would prune the others, such as maps, from a split whose
 * reader does not want them, and [[HashBeforeRandomSplit]] would then break that split's ties in another way. So above a
 * join they become part of the order before anything is pruned. The [[ChangingColumns]] are marked now too, while the
 * plan still shows them.
 */
private[spark] object KeepColumnsOfRandomSplit extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!RecogniseMultiJoins.appliesTo(plan)) plan
    else
      plan.transformUpWithSubqueries {
        case sample @ Sample(_, _, _, _, sort: Sort)
            if !sort.global && sort.containsAnyPattern(INNER_LIKE_JOIN, LATERAL_JOIN) =>
          val (ordered, others) = sort.output.partition(column => RowOrdering.isOrderable(column.dataType))
          if (sort.order != ordered.map(SortOrder(_, Ascending))) sample
          else {
            val changing = ChangingColumns.of(sort.child)
            val keys = ordered.map(column => if (changing.contains(column)) ChangingKey(column) else column) ++
              Option.when(others.nonEmpty)(RowBytes(others))
            sample.copy(child = sort.copy(order = keys.map(SortOrder(_, Ascending))))
          }
      }
}
