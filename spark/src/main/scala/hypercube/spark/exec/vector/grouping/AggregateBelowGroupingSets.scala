package hypercube.spark.exec.vector.grouping

import hypercube.spark.logical.Repeatability
import hypercube.spark.runtime.HypercubeSettings
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, Partial, PartialMerge}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.aggregate.{BaseAggregateExec, HashAggregateExec, ObjectHashAggregateExec}
import org.apache.spark.sql.execution.{ExpandExec, ProjectExec, SparkPlan, UnionExec}
import org.apache.spark.sql.hypercube.PlanInternals.asColumns

/**
 * Spark aggregates a copy of each row for each set of a ROLLUP, a CUBE or GROUPING SETS. This rule first aggregates the
 * rows by the keys of all sets together, so that only those groups are copied and merged.
 *
 * @param appliesTo whether a pipeline may read this plan of Spark's
 */
final class AggregateBelowGroupingSets(appliesTo: SparkPlan => Boolean) extends Rule[SparkPlan] with AliasHelper {

  /** The other branches of a union are the placeholders that keep a grand total over no rows. */
  override def apply(plan: SparkPlan): SparkPlan = plan.transformUp {
    case partial: BaseAggregateExec if mayGroupBySets(partial) =>
      val branches = if (partial.child.isInstanceOf[UnionExec]) partial.child.children else Seq(partial.child)
      def others = branches.tail.map { rows =>
        val renamed = ProjectExec(asColumns(rows.output, partial.child.output), rows)
        phase(partial, partial.groupingExpressions, partial.aggregateExpressions, renamed)
      }
      expansion(branches.head).flatMap(expandedGroups(partial, _)).fold[SparkPlan](partial) { groups =>
        phase(
          partial,
          partial.groupingExpressions.map(_.toAttribute),
          partial.aggregateExpressions.map(_.copy(mode = PartialMerge, filter = None)),
          if (branches.size == 1) groups else UnionExec(groups +: others)
        )
      }
  }

  private def mayGroupBySets(plan: BaseAggregateExec): Boolean =
    plan.child.output.exists(_.name == VirtualColumn.groupingIdName) && HypercubeSettings.areVectorsEnabled(conf) &&
      (plan.isInstanceOf[HashAggregateExec] || plan.isInstanceOf[ObjectHashAggregateExec]) &&
      plan.requiredChildDistributionExpressions.isEmpty && plan.expressions.forall(isPlain) &&
      plan.aggregateExpressions.forall(call => call.mode == Partial && Repeatability.ignoresOrder(call)) &&
      plan.resultExpressions == plan.groupingExpressions.map(_.toAttribute) ++ buffers(plan) &&
      AggregateTranslator.obstacle(plan).isEmpty && appliesTo(plan)

  /** The plan as one expansion, if it is one below projections. */
  private def expansion(plan: SparkPlan): Option[ExpandExec] = plan match {
    case _ if !plan.expressions.forall(value => trimAliases(value).children.isEmpty && isPlain(value)) => None
    case expand: ExpandExec => Some(expand).filter(_.projections.size > 1)
    case ProjectExec(columns, child) =>
      expansion(child).map(below => ExpandExec(inEachCopy(columns, below.output, below), plan.output, below.child))
    case _ => None
  }

  /** None if an aggregate's arguments differ between the copies of a row. */
  private def expandedGroups(partial: BaseAggregateExec, expand: ExpandExec): Option[SparkPlan] = {
    val input = partial.child.output
    val read = input.filter(column => partial.aggregateExpressions.exists(_.references.contains(column)))
    val arguments = inEachCopy(read, input, expand).distinct
    val keysOfSets = inEachCopy(partial.groupingExpressions, input, expand)
    val keys = keysOfSets.flatten.filter(_.references.nonEmpty).distinct.map(Alias(_, "key")())
    Option.when(arguments.size == 1 && keys.nonEmpty) {
      val rows = ProjectExec(keys ++ asColumns(arguments.head, read), expand.child)
      val copies = keysOfSets.map(_.map(value => keys.find(_.child == value).fold(value)(_.toAttribute)))
      val groups = phase(partial, keys.map(_.toAttribute), partial.aggregateExpressions, rows)
      ExpandExec(copies.map(_ ++ buffers(partial)), partial.output, groups)
    }
  }

  /** @param columns what the values call the expansion's columns */
  private def inEachCopy(values: Seq[Expression], columns: Seq[Attribute], expand: ExpandExec): Seq[Seq[Expression]] =
    expand.projections.map { copy =>
      val definitions = AttributeMap(columns.zip(copy))
      values.map(trimAliases(_).transformUp { case column: Attribute => definitions(column) })
    }

  private def phase(
      like: BaseAggregateExec,
      keys: Seq[NamedExpression],
      calls: Seq[AggregateExpression],
      rows: SparkPlan): SparkPlan = {
    val results = keys.map(_.toAttribute) ++ buffers(like)
    val offset = if (calls.exists(_.mode == PartialMerge)) keys.size else 0
    if (like.isInstanceOf[HashAggregateExec])
      HashAggregateExec(None, false, None, keys, calls, like.aggregateAttributes, offset, results, rows)
    else ObjectHashAggregateExec(None, false, None, keys, calls, like.aggregateAttributes, offset, results, rows)
  }

  private def buffers(plan: BaseAggregateExec): Seq[Attribute] =
    plan.aggregateExpressions.flatMap(_.aggregateFunction.inputAggBufferAttributes)

  private def isPlain(value: Expression): Boolean = value.deterministic &&
    !value.exists(part => part.isInstanceOf[UserDefinedExpression] || part.isInstanceOf[PlanExpression[_]])
}
