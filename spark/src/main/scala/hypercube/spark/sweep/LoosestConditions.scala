package hypercube.spark.sweep

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.InnerLike
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, LateralJoin, LogicalPlan}
import org.apache.spark.sql.catalyst.trees.TreePattern.OUTER_REFERENCE
import org.apache.spark.sql.types.{DayTimeIntervalType, DoubleType, FloatType, TimestampNTZType}

/**
 * Puts beside each comparison with a swept parameter the same with its loosest value. That drops no answer, and has no
 * parameter, so scans, reductions and grids can use it before the rows meet the table of parameters.
 */
private[sweep] final class LoosestConditions(rows: Seq[InternalRow], parameters: Seq[Attribute])
    extends PredicateHelper {

  /** @param sweep the analysed join of the parameters with the query */
  def addedTo(sweep: LogicalPlan): LogicalPlan = sweep match {
    case join: LateralJoin if join.left.outputSet == AttributeSet(parameters) =>
      join.copy(right = join.right.withNewPlan(inQuery(join.right.plan)))
    case _: Join => sweep
    case _ => sweep.mapChildren(addedTo)
  }

  private def inQuery(plan: LogicalPlan): LogicalPlan = plan.mapChildren(inQuery) match {
    case filter: Filter => filter.copy(condition = withLoosest(filter.condition))
    case join @ Join(_, _, _: InnerLike, Some(condition), _) => join.copy(condition = Some(withLoosest(condition)))
    case other => other
  }

  private def withLoosest(condition: Expression): Expression =
    (condition +: comparisonsIn(condition).flatMap(loosened)).reduce(And)

  private def comparisonsIn(condition: Expression): Seq[Expression] = splitConjunctivePredicates(condition)
    .filter(own => isSwept(own) && own.deterministic && !SubqueryExpression.hasSubquery(own))
    .flatMap {
      case between: Between => comparisonsIn(between.replacement)
      case With(body, Seq(shared)) =>
        comparisonsIn(body.transformUp { case CommonExpressionRef(shared.id, _, _) => shared.child })
      case other => Seq(other)
    }

  private def loosened(comparison: Expression): Option[Expression] = comparison match {
    case EqualTo(value, swept) if !isSwept(value) && swept.references.isEmpty => Some(In(value, valuesOf(swept)))
    case EqualTo(swept, value) if !isSwept(value) && swept.references.isEmpty => Some(In(value, valuesOf(swept)))
    case _: LessThan | _: LessThanOrEqual | _: GreaterThan | _: GreaterThanOrEqual =>
      val isLeftGreater = comparison.isInstanceOf[GreaterThan] || comparison.isInstanceOf[GreaterThanOrEqual]
      extreme(comparison.children.head, isLeftGreater)
        .zip(extreme(comparison.children.last, !isLeftGreater))
        .map { case (left, right) => comparison.withNewChildren(Seq(left, right)) }
    case _ => None
  }

  /** The greatest or least that a value can be over the sweep. None unless it is known to rise or fall with a parameter. */
  private def extreme(value: Expression, isGreatest: Boolean): Option[Expression] = {
    def ofParts(isSecondGreatest: Boolean) = extreme(value.children.head, isGreatest)
      .zip(extreme(value.children.last, isSecondGreatest))
      .map { case (first, second) => value.withNewChildren(Seq(first, second)) }
    value match {
      case _ if !isSwept(value) => Some(value)
      case _ if value.references.isEmpty =>
        Some(valuesOf(value)).map(all => if (all.size == 1) all.head else if (isGreatest) Greatest(all) else Least(all))
      // A sum of two extremes might overflow where no row's does, and a floating one may be NaN.
      case _ if value.children.count(isSwept) > 1 || Seq(FloatType, DoubleType).contains(value.dataType) => None
      case _: Add => ofParts(isGreatest)
      case _: Subtract => ofParts(!isGreatest)
      case Cast(child, dataType, _, _) if child.dataType == dataType => extreme(child, isGreatest)
      // A zone's day may be shorter than 23 hours and a half.
      case sum: TimestampAddInterval
          if sum.dataType == TimestampNTZType && sum.interval.dataType.isInstanceOf[DayTimeIntervalType] =>
        ofParts(isGreatest)
      case _ => None
    }
  }

  private def isSwept(value: Expression): Boolean = value.containsPattern(OUTER_REFERENCE)

  /** For a value that reads nothing but parameters. */
  private def valuesOf(value: Expression): Seq[Expression] = {
    val read = parameters.zipWithIndex.filter { case (own, _) =>
      value.exists { case OuterReference(column) => column.exprId == own.exprId; case _ => false }
    }
    rows
      .map(row => read.map { case (own, at) => own.exprId -> Literal(row.get(at, own.dataType), own.dataType) }.toMap)
      .distinct
      .map(constants => value.transformUp { case OuterReference(column) => constants(column.exprId) })
  }
}
