package hypercube.spark.fixes

import java.util.function.{Predicate => Condition}

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule

/**
 * Has a MERGE with WHEN NOT MATCHED BY SOURCE, and no WHEN MATCHED, keep each matched row once. Where a table rewrites its
 * files, Spark writes the row once for each of its partners in the source. It does not matter which pair stays, since no
 * clause reads its source's half.
 */
final class KeepUnchangedMatchesOnce(appliesTo: Condition[LogicalPlan]) extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!appliesTo.test(plan)) plan
    else
      plan.resolveOperatorsUp { case statement: ReplaceData =>
        statement.mapChildren {
          // The one instruction is Spark's own, which copies the row.
          case merge @ MergeRows(_, _, Seq(_), _, _, false, _, pairs @ Join(target: Project, _, _, _, _)) =>
            merge.copy(checkCardinality = true, child = onePairForEachRow(pairs, target))
          case other => other
        }
      }

  /** The rows are numbered as for Spark's own check, which then fails if one would still be written twice. */
  private def onePairForEachRow(pairs: Join, target: Project): LogicalPlan = {
    val numbered = pairs.copy(
      left = target.copy(projectList = target.projectList :+ Alias(MonotonicallyIncreasingID(), MergeRows.ROW_ID)()),
      hint = pairs.hint.copy(leftHint = Some(HintInfo(Some(NO_BROADCAST_AND_REPLICATION))))
    )
    val row = numbered.output(target.output.size)
    val order = Seq(SortOrder(row, Ascending))
    val pair = Alias(WindowExpression(RowNumber(), WindowSpecDefinition(Seq(row), order, RowNumber().frame)), "pair")()
    Filter(Or(IsNull(row), EqualTo(pair.toAttribute, Literal(1))), Window(Seq(pair), Seq(row), order, numbered))
  }
}
