package hypercube.spark.logical

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.types.DateType

/**
 * What filters say about single columns. A column that has a range is not null.
 *
 * @param residual those of the filters that the ranges do not replace
 */
private[spark] final case class ColumnRanges(ranges: Seq[(Attribute, ValueRange)], residual: Seq[Expression]) {
  def apply(column: Attribute): ValueRange = rangeOf(column).getOrElse(ValueRange.Any)

  private def rangeOf(column: Attribute): Option[ValueRange] = ranges.find(_._1.exprId == column.exprId).map(_._2)
}

private[spark] object ColumnRanges extends PredicateHelper {

  def of(filters: Seq[Expression]): ColumnRanges = {
    val stated = all(filters.map(ofFilter))
    val calendar = all(stated.residual.map(filter => ofDays(filter, stated).getOrElse(loose(filter, Nil))))
    ColumnRanges(merged(stated.ranges ++ calendar.ranges), calendar.residual)
  }

  /** One range for each column. */
  def merged(limits: Seq[(Attribute, ValueRange)]): Seq[(Attribute, ValueRange)] =
    limits.map(_._1).distinctBy(_.exprId).map { column =>
      column -> limits.collect { case (other, range) if other.exprId == column.exprId => range }.reduce(_.and(_))
    }

  private def ofFilter(filter: Expression): ColumnRanges = {
    val usual = withConstantLast(filter)
    val exact = ValueRange.equalTo(usual).map(range => ColumnRanges(Seq(range), Nil))
    exact.orElse(ofRisingTime(usual)).getOrElse(loose(filter, implied(filter)))
  }

  private def withConstantLast(filter: Expression): Expression = filter match {
    case EqualTo(limit: Literal, value) => EqualTo(value, limit)
    case LessThan(limit: Literal, value) => GreaterThan(value, limit)
    case LessThanOrEqual(limit: Literal, value) => GreaterThanOrEqual(value, limit)
    case GreaterThan(limit: Literal, value) => LessThan(value, limit)
    case GreaterThanOrEqual(limit: Literal, value) => LessThanOrEqual(value, limit)
    case _ => filter
  }

  private def implied(filter: Expression): Seq[(Attribute, ValueRange)] = filter match {
    case _: Or => hull(splitDisjunctivePredicates(filter).map(branch => of(splitConjunctivePredicates(branch))))
    case In(value @ RisingTime(_), options) if !value.isInstanceOf[Attribute] && options.nonEmpty =>
      hull(options.map(option => ofFilter(EqualTo(value, option))))
    case _ => Inequality.of(filter).flatMap(_.limits)
  }

  private def ofRisingTime(filter: Expression): Option[ColumnRanges] = filter match {
    case BinaryComparison(RisingTime(time), limit: Literal) =>
      val range = filter match {
        case _: EqualTo => time.between(Some(limit), Some(limit), isStrict = false)
        case _: GreaterThan | _: GreaterThanOrEqual => time.between(Some(limit), None, filter.isInstanceOf[GreaterThan])
        case _: LessThan | _: LessThanOrEqual => time.between(None, Some(limit), filter.isInstanceOf[LessThan])
        case _ => None
      }
      range.map { case (words, isExact) => ColumnRanges(Seq(time.column -> words), if (isExact) Nil else Seq(filter)) }
    case _ => None
  }

  /** A filter on the fields of a date, such as its month, is tried on each day that the other filters allow. */
  private def ofDays(filter: Expression, known: ColumnRanges): Option[ColumnRanges] = for {
    date <- filter.collectFirst { case field: GetDateField => field.child }
    time <- RisingTime.unapply(date)
    test = filter.transformDown {
      case same if PlanEquivalence.holds(same, date) => BoundReference(0, DateType, nullable = false)
    }
    if test.references.isEmpty && FlattenedJoins.cannotFail(test)
    days <- time.daysIn(known(time.column))
    passing = days.filter(day => test.eval(InternalRow(day)) == true) if passing.nonEmpty
    ends = Seq(passing.head, passing.last).map(day => Some(Literal(day, DateType)))
    (words, isExact) <- time.between(ends.head, ends.last, isStrict = false)
    hasGaps = passing.size <= passing.last - passing.head
  } yield ColumnRanges(Seq(time.column -> words), if (isExact && !hasGaps) Nil else Seq(filter))

  private def loose(filter: Expression, ranges: Seq[(Attribute, ValueRange)]) = ColumnRanges(ranges, Seq(filter))

  private def all(each: Seq[ColumnRanges]) = ColumnRanges(merged(each.flatMap(_.ranges)), each.flatMap(_.residual))

  /** What holds wherever one of them does. */
  private def hull(branches: Seq[ColumnRanges]): Seq[(Attribute, ValueRange)] = for {
    (column, _) <- branches.head.ranges if branches.forall(_.rangeOf(column).isDefined)
  } yield column -> ValueRange(branches.map(_(column).low).min, branches.map(_(column).high).max)
}
