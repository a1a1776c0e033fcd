package hypercube.spark.fixes

import hypercube.spark.logical.{OptimizerBarrier, Repeatability}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.Literal.{FalseLiteral, TrueLiteral}
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, Max}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{AGGREGATE_EXPRESSION, IN_SUBQUERY, PYTHON_UDF}
import org.apache.spark.sql.types.BooleanType

/**
 * Makes `IN (subquery)` NULL where no row equals the value and some comparison is NULL.
 *
 * Spark's join tells only whether an IN, or a NOT IN, is true. That is enough for a filter, which this rule leaves
 * alone. It runs after Spark's simplifications, since those turn values into conditions and conditions into values.
 */
private object KeepNullOfInSubquery extends Rule[LogicalPlan] {
  private val Unknown = Literal(null, BooleanType)

  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformUpWithPruning(_.containsPattern(IN_SUBQUERY)) {
        case filter: Filter => filter.mapExpressions(asCondition)
        case write: RowLevelWrite => write.mapExpressions(asCondition)
        case join: Join => join.mapExpressions(asJoinCondition)
        case node: UnaryNode => node.mapExpressions(asValue)
      }

  private def asJoinCondition(condition: Expression): Expression = asCondition(condition).transformUp {
    // Spark looks this one up in a set, and mistakes the set's NULLs.
    case in: InSubquery if in.nullable && isConstant(in) => computedOnce(in)
    // Here Spark overlooks the NOT, and so negates the false that it has made of NULL.
    case Not(in: InSubquery) if in.nullable => Not(threeValued(in))
  }

  /** Mends an expression whose NULL has the effect of false. */
  private def asCondition(condition: Expression): Expression = condition match {
    case _: And | _: Or | Not(_: InSubquery) => condition.mapChildren(asCondition)
    case in: InSubquery => in.mapChildren(asValue)
    case _ => asValue(condition)
  }

  private def asValue(value: Expression): Expression = value match {
    case _ if !value.containsPattern(IN_SUBQUERY) => value
    case in: InSubquery if in.nullable => threeValued(in.copy(values = in.values.map(asValue)))
    case If(condition, yes, no) => If(asCondition(condition), asValue(yes), asValue(no))
    case CaseWhen(branches, otherwise) =>
      CaseWhen(branches.map { case (when, result) => asCondition(when) -> asValue(result) }, otherwise.map(asValue))
    case EqualNullSafe(_, TrueLiteral) | Coalesce(Seq(_, FalseLiteral)) => value.mapChildren(asCondition)
    case subquery: SubqueryExpression =>
      val (outerValues, conditions) = subquery.children.splitAt(subquery.getOuterAttrs.size)
      subquery.withNewChildren(outerValues ++ conditions.map(asJoinCondition))
    case call: AggregateExpression =>
      call.withNewChildren(asValue(call.aggregateFunction) +: call.filter.map(asCondition).toSeq)
    case _ => value.mapChildren(asValue)
  }

  private def threeValued(in: InSubquery): Expression =
    if (isConstant(in)) computedOnce(in)
    else {
      val repeated = in.copy(query = in.query.withNewPlan(rereadable(in.query.plan)))
      CaseWhen(Seq(repeated -> TrueLiteral, mayMatch(repeated) -> Unknown), FalseLiteral)
    }

  /** Two readings of a list such as a LIMIT's might differ, so both read one shuffle, which Spark computes once. */
  private def rereadable(list: LogicalPlan): LogicalPlan =
    if (Repeatability.makesAChoice(list)) OptimizerBarrier(RepartitionByExpression(list.output, list, None)) else list

  private def isConstant(in: InSubquery): Boolean = in.query.children.isEmpty && in.values.forall { value =>
    value.references.isEmpty && value.deterministic && !value.containsAnyPattern(AGGREGATE_EXPRESSION, PYTHON_UDF)
  }

  /** The best outcome of any row's comparison, in the order false, NULL, true. */
  private def computedOnce(in: InSubquery): Expression = {
    val isEqual = comparisons(in, in.query.childOutputs).reduce(And)
    val outcome = CaseWhen(Seq(isEqual -> Literal(2), IsNull(isEqual) -> Literal(1)), Literal(0))
    val best = Coalesce(Seq(greatest(outcome, in.query), Literal(0)))
    GetArrayItem(CreateArray(Seq(FalseLiteral, Unknown, TrueLiteral)), best)
  }

  /** Whether some comparison is NULL, given that none is true. */
  private def mayMatch(in: InSubquery): Expression = in.values match {
    // The list has a NULL, or else the value is NULL and the list has a row.
    case Seq(value) if in.query.children.isEmpty =>
      GreaterThanOrEqual(greatest(IsNull(in.query.childOutputs.head), in.query), IsNotNull(value))
    case _ => mayMatchByJoins(in)
  }

  /**
   * One join compares every value with the list's rows that have a NULL, and one the values that have a NULL with the
   * whole list. The second has a key that is 0 for those and a hash for the rest, so it needs no loop over all pairs.
   */
  private def mayMatchByJoins(in: InSubquery): Expression = {
    val list = in.query
    val named = list.childOutputs.map(column => Alias(column, column.name)())
    val columns = named.map(_.toAttribute)
    val zero = Alias(Literal(0L), "zero")()
    val correlated = list.plan.output.filter(AttributeSet(list.joinCond).contains)
    val rows = Project(correlated ++ named :+ zero, list.plan)
    // Spark prunes an EXISTS to the columns that its conditions have, and overlooks one that has another qualifier there.
    val asInRows = AttributeMap(correlated.zip(correlated))
    val conditions = list.joinCond.map(_.transform { case column: Attribute => asInRows.getOrElse(column, column) })
    val noneDiffers = comparisons(in, columns).map(isEqual => Or(isEqual, IsNull(isEqual)))
    def hasNull(values: Seq[Expression]) = values.map(IsNull).reduce(Or)
    def isAmong(candidates: LogicalPlan, keys: Expression*): Expression =
      Exists(candidates, list.outerAttrs ++ in.values, joinCond = conditions ++ keys ++ noneDiffers)

    val key = If(hasNull(in.values), zero.child, new XxHash64(in.values))
    Seq(
      Option.when(columns.exists(_.nullable))(isAmong(Filter(hasNull(columns), rows))),
      Option.when(in.values.exists(_.nullable))(isAmong(rows, EqualTo(key, zero.toAttribute)))
    ).flatten.reduce(Or)
  }

  private def comparisons(in: InSubquery, columns: Seq[Attribute]): Seq[Expression] =
    in.values.lazyZip(columns).map(EqualTo)

  private def greatest(value: Expression, list: ListQuery): Expression =
    ScalarSubquery(Aggregate(Nil, Seq(Alias(Max(value).toAggregateExpression(), "greatest")()), list.plan))
}
