package hypercube.spark.rings

import org.apache.spark.sql.catalyst.analysis.{UnresolvedAttribute, UnresolvedFunction, UnresolvedStar}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.Inner
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, JoinHint, LogicalPlan, Project, SubqueryAlias, Union}
import org.apache.spark.sql.types.{DataType, DateType, DayTimeIntervalType, TimestampNTZType, TimestampType}
import org.apache.spark.unsafe.types.CalendarInterval

/**
 * A search for rings, and the plain plan that carries it out: one block of inner joins for each length.
 *
 * The plan is built from expressions and never from text, so that no argument can be taken for SQL.
 */
private[rings] final case class RingSearch(
    src: String,
    dst: String,
    lengths: Range,
    timing: Option[RingSearch.Timing],
    money: Option[RingSearch.Money]) {
  import RingSearch.Hop

  /** @param transfers makes a new reference to the table, for one hop */
  def plan(transfers: () => LogicalPlan): LogicalPlan = lengths.map(ringsOf(_, transfers)).reduce(Union(_, _))

  private def ringsOf(length: Int, transfers: () => LogicalPlan): LogicalPlan = {
    val hops = (1 to length).map(number => Hop("t" + number))
    val conditions = closed(hops) ++ distinctAccounts(hops) ++ oneRotation(hops) ++
      timing.toSeq.flatMap(_.conditions(hops)) ++ money.toSeq.flatMap(_.conditions(hops))
    val joined = hops
      .map[LogicalPlan](hop => SubqueryAlias(hop.alias, transfers()))
      .reduce(Join(_, _, Inner, None, JoinHint.NONE))
    val columns = Seq(
      Alias(Literal(length), "length")(),
      Alias(CreateArray(hops.map(_(src))), "accounts")(),
      Alias(CreateArray(hops.map(_.row)), "hops")())
    Project(columns, Filter(conditions.reduce(And), joined))
  }

  private def closed(hops: Seq[Hop]): Seq[Expression] =
    hops.zip(hops.tail :+ hops.head).map { case (hop, next) => EqualTo(next(src), hop(dst)) }

  /** Neighbours are told apart within one row, which filters before the shuffle. */
  private def distinctAccounts(hops: Seq[Hop]): Seq[Expression] = {
    val apart = for (i <- hops.indices; j <- i + 2 until hops.size if j - i < hops.size - 1) yield (hops(i), hops(j))
    hops.map(hop => Not(EqualTo(hop(src), hop(dst)))) ++
      apart.map { case (one, other) => Not(EqualTo(one(src), other(src))) }
  }

  /**
   * Times that rise admit only one rotation, and so do amounts that fall somewhere. Among rotations that nothing else
   * tells apart, the one that starts at the least account stands for all.
   */
  private def oneRotation(hops: Seq[Hop]): Seq[Expression] = {
    val startsAtLeast: Seq[Expression] = hops.tail.map(hop => LessThan(hops.head(src), hop(src)))
    if (timing.exists(_.ordered)) Nil
    else money.fold(startsAtLeast)(money => Seq(Or(money.fell(hops), startsAtLeast.reduce(And))))
  }
}

private[rings] object RingSearch {

  /** One transfer of a ring, by its alias in the join. */
  final case class Hop(alias: String) {
    def apply(column: String): Expression = UnresolvedAttribute(Seq(alias, column))

    def row: Expression = CreateStruct.create(Seq(UnresolvedStar(Some(Seq(alias)))))
  }

  /** Hops follow each other in time, or lie within a window of each other, or both. */
  final case class Timing(column: String, dataType: DataType, ordered: Boolean, window: Option[Literal]) {
    def conditions(hops: Seq[Hop]): Seq[Expression] = {
      val order =
        if (ordered) hops.zip(hops.tail).map { case (hop, next) => GreaterThan(next(column), hop(column)) }
        else Nil
      val spans = if (ordered) Seq((hops.head, hops.last)) else for (a <- hops; b <- hops if a != b) yield (a, b)
      order ++ (for (span <- window.toSeq; (first, last) <- spans)
        yield LessThanOrEqual(last(column), end(first(column), span)))
    }

    /** Spark would add each 24 hours as a day of the session's zone, which is longer or shorter when clocks change. */
    private def end(start: Expression, span: Literal): Expression =
      if (dataType == TimestampType && hasFixedLength(span)) TimestampAddInterval(start, span, Some("UTC"))
      else if (dataType == DateType && hasTimeOfDay(span)) Add(Cast(start, TimestampNTZType), span)
      else Add(start, span)

    private def hasFixedLength(span: Literal): Boolean = span.value match {
      case interval: CalendarInterval => interval.months == 0
      case _ => span.dataType.isInstanceOf[DayTimeIntervalType]
    }

    private def hasTimeOfDay(span: Literal): Boolean = PartialFunction.cond(span.dataType) {
      case interval: DayTimeIntervalType => interval.endField != DayTimeIntervalType.DAY
    }
  }

  /** Each hop passes on what the one before it brought, less at most the tolerated fraction. */
  final case class Money(column: String, tolerance: Literal) {
    def conditions(hops: Seq[Hop]): Seq[Expression] = hops.zip(hops.tail).map { case (hop, next) =>
      val least = Multiply(hop(column), Subtract(Literal(1), tolerance))
      UnresolvedFunction("between", Seq(next(column), least, hop(column)), isDistinct = false)
    }

    def fell(hops: Seq[Hop]): Expression = LessThan(hops.last(column), hops.head(column))
  }
}
