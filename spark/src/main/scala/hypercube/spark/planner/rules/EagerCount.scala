package hypercube.spark.planner.rules

import hypercube.spark.logical.{FlattenedJoins, GroupedOutput, PlanEquivalence, TableKey, TableSnapshot}
import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.plans.{LeftExistence, LeftOuter, RightOuter}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.types.{DecimalType, LongType}

/**
 * Counts a chain's equal tuples right above its block, where the aggregate that reads them is further up. The operators in
 * between then see each tuple once, and the block need not list the paths through a busy key, which may be billions.
 * See journal/decisions/eager-counts.md.
 *
 * @param givesGroups whether a block can give groups of tuples
 */
private final class EagerCount(givesGroups: FlattenedJoins => Boolean) {

  /** Any count fits it, and its product with a decimal of up to 18 digits is exact. */
  private val CountAsDecimal = DecimalType(19, 0)

  /** None unless the aggregate can take counts, and a chain below it gives equal tuples. */
  def of(aggregate: Aggregate): Option[Aggregate] = {
    val calls = aggregate.aggregateExpressions.flatMap(_.collect {
      case call: AggregateExpression if !call.isDistinct => call.aggregateFunction
    })
    val weighed = calls.filterNot(ignoresRepeats)
    for {
      _ <- Option.when(aggregate.expressions.forall(_.deterministic) && weighed.forall(canWeigh))(())
      rows <- counted(aggregate.child, aggregate.references, isCounted = weighed.nonEmpty)
    } yield aggregate.copy(
      aggregateExpressions = aggregate.aggregateExpressions.map(weigh(_, rows.output.last)),
      child = rows)
  }

  private def ignoresRepeats(function: AggregateFunction): Boolean =
    PartialFunction.cond(function) { case _: Min | _: Max => true }

  /** A floating sum depends on how its terms are added, and `try_sum` must see every overflow itself. */
  private def canWeigh(function: AggregateFunction): Boolean = PartialFunction.cond(function) {
    case _: Count => true
    case Sum(term, context) => context.evalMode != EvalMode.TRY && GroupedOutput.canSum(term.dataType)
  }

  private def weigh(value: NamedExpression, count: Attribute): NamedExpression = value
    .transformUp {
      case call @ AggregateExpression(_: Count, _, false, _, _) => PartialAggregatePushdown.ofGroups(call, count)
      case call @ AggregateExpression(sum @ Sum(term, context), _, false, _, _) =>
        val product =
          if (WordTypes.areIntegers(term.dataType)) Multiply(Cast(term, LongType), count, context)
          else Multiply(term, Cast(count, CountAsDecimal), context)
        val whole = call.copy(aggregateFunction = sum.copy(child = product))
        if (whole.dataType == sum.dataType) whole else Cast(whole, sum.dataType, None, context.evalMode)
    }
    .asInstanceOf[NamedExpression]

  /**
   * The plan with at least the `needed` columns, and last the number of rows that each stands for. Every operator on the way
   * down gives equal rows the same results, each by itself.
   *
   * @param isCounted if not, nothing reads that number
   */
  private def counted(plan: LogicalPlan, needed: AttributeSet, isCounted: Boolean): Option[LogicalPlan] = {
    def below(child: LogicalPlan) = counted(child, needed ++ plan.references, isCounted)
    def withCountLast(rows: LogicalPlan, count: Attribute) =
      Project(rows.output.filterNot(_.exprId == count.exprId) :+ count, rows)
    plan match {
      case _ if FlattenedJoins.startAt(plan) =>
        FlattenedJoins
          .blockAt(plan)
          .flatMap(grouped(plan, _, plan.output.filter(needed.contains).distinctBy(_.exprId), isCounted))
      case _ if !plan.expressions.forall(_.deterministic) => None
      case Project(columns, child) => below(child).map(rows => Project(columns :+ rows.output.last, rows))
      case Filter(condition, child) => below(child).map(Filter(condition, _))
      case Expand(projections, output, child) =>
        below(child).map { rows =>
          Expand(projections.map(_ :+ rows.output.last), output :+ rows.output.last.newInstance(), rows)
        }
      case join @ Join(left, _, LeftOuter | LeftExistence(_), _, _) =>
        below(left).map(rows => withCountLast(join.copy(left = rows), rows.output.last))
      case join @ Join(_, right, RightOuter, _, _) => below(right).map(rows => join.copy(right = rows))
      case union: Union =>
        val branches = union.children.map(branch => counted(branch, branch.outputSet, isCounted))
        Option.when(branches.exists(_.isDefined))(union.withNewChildren(union.children.zip(branches).map {
          case (branch, Some(rows)) => Project(branch.output :+ rows.output.last, rows)
          case (branch, None) => Project(branch.output :+ Alias(Literal(1L), "count")(), branch)
        }))
      case _ => None
    }
  }

  /** A column that may fail is left to be computed for just the rows that need it. */
  private def grouped(
      block: LogicalPlan,
      joins: FlattenedJoins,
      keys: Seq[Attribute],
      isCounted: Boolean): Option[LogicalPlan] = {
    val values = keys.map(joins.expand)
    val canGroup =
      keys.nonEmpty && keys.forall(key => TableKey.hasOneForm(key.dataType)) && values.forall(FlattenedJoins.cannotFail)
    val read = AttributeSet((values ++ joins.afterwards.map(joins.expand)).flatMap(_.references))
    Option.when(canGroup && joins.inputs.exists(input =>
      input.outputSet.intersect(read).isEmpty && endsAChain(input, joins)) && givesGroups(joins)) {
      val count = if (isCounted) Count(Literal(1)).toAggregateExpression() else Literal(1L)
      Aggregate(keys, keys :+ Alias(count, "count")(), Project(keys, block))
    }
  }

  /** Whether the input is equated with only one other, and that reads the same table. A row may then have many partners. */
  private def endsAChain(input: LogicalPlan, joins: FlattenedJoins): Boolean = {
    def tablesOf(plan: LogicalPlan) =
      plan.collectLeaves().map(leaf => TableSnapshot.of(leaf).getOrElse[Any](PlanEquivalence.key(leaf))).toSet
    val equated = AttributeSet(joins.conditions.collect {
      case equal @ Equality(_, _) if equal.references.exists(input.outputSet.contains) => equal
    })
    joins.inputs.filter(other => (other ne input) && other.output.exists(equated.contains)) match {
      case Seq(neighbour) => tablesOf(input).exists(tablesOf(neighbour))
      case _ => false
    }
  }
}
