package hypercube.spark.rings

import org.apache.spark.sql.catalyst.analysis.{UnresolvedAttribute, UnresolvedFunction, UnresolvedStar}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.Inner
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, JoinHint, LogicalPlan, Project, SubqueryAlias}
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.types.CalendarInterval

/**
 * How one hop follows another, in a ring or a path, and the block of inner joins that finds such hops.
 *
 * The plan is built from expressions and never from text, so that no argument can be taken for SQL.
 *
 * @param transfers makes a new reference to the table, for one hop
 */
private[rings] final case class HopRules(
    transfers: () => LogicalPlan,
    src: String,
    dst: String,
    timing: Option[HopRules.Timing],
    money: Option[HopRules.Money]) {
  import HopRules.Hop

  def hops(length: Int): Seq[Hop] = (1 to length).map(number => Hop("t" + number))

  /** Each hop leaves the account that the one before it reached. */
  def linked(hops: Seq[Hop]): Seq[Expression] =
    hops.zip(hops.tail).map { case (hop, next) => EqualTo(next(src), hop(dst)) }

  /** The result's columns, for the hops that meet these conditions and the bounds on time and money. */
  def block(hops: Seq[Hop], accounts: Seq[Expression], conditions: Seq[Expression]): LogicalPlan = {
    val all = conditions ++ timing.toSeq.flatMap(_.conditions(hops)) ++ money.toSeq.flatMap(_.conditions(hops))
    found(hops, accounts, all, CreateArray(_))
  }

  /** The same with no other conditions. `listed` makes an array of the accounts, or of the hops. */
  def found(
      hops: Seq[Hop],
      accounts: Seq[Expression],
      all: Seq[Expression],
      listed: Seq[Expression] => Expression): LogicalPlan = {
    val joined = hops
      .map[LogicalPlan](hop => AccountList.narrowed(SubqueryAlias(hop.alias, transfers()), all))
      .reduce(Join(_, _, Inner, None, JoinHint.NONE))
    val columns = Seq(
      Alias(Literal(hops.size), "length")(),
      Alias(listed(accounts), "accounts")(),
      Alias(listed(hops.map(_.row)), "hops")(explicitMetadata = Some(roles))
    )
    Project(columns, Filter(all.filterNot(AccountList.isMetByAJoin).reduce(And), joined))
  }

  /** Tells a drawing which fields of a hop are its time and its amount. */
  private def roles: Metadata = {
    val roles = new MetadataBuilder
    timing.foreach(time => roles.putString("time", time.column))
    money.foreach(amount => roles.putString("amount", amount.column))
    roles.build()
  }
}

private[rings] object HopRules {

  /** One transfer of a ring or path, by its alias in the join. */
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
      order ++ spans.flatMap((isWithinWindow _).tupled)
    }

    /** None if there is no window. */
    def isWithinWindow(first: Hop, last: Hop): Option[Expression] =
      window.map(span => LessThanOrEqual(last(column), end(first(column), span)))

    /** Whether a window that holds two hops also holds any two between them. One of months may not, at a month's end. */
    def hasEvenWindow: Boolean =
      window.forall(span => hasFixedLength(span) || Seq(dataType, span.dataType).forall(_.isInstanceOf[NumericType]))

    /** Spark would add each 24 hours as a day of the session's zone, which is longer or shorter when clocks change. */
    private def end(start: Expression, span: Literal): Expression =
      if (dataType == TimestampType && hasFixedLength(span)) TimestampAddInterval(start, span, Some("UTC"))
      else if (dataType == DateType && hasTimeOfDay(span)) Add(Cast(start, TimestampNTZType), span)
      else ExactBounds.latestTime(start, dataType, span).getOrElse(Add(start, span))

    private def hasFixedLength(span: Literal): Boolean = span.value match {
      case interval: CalendarInterval => interval.months == 0
      case _ => span.dataType.isInstanceOf[DayTimeIntervalType]
    }

    private def hasTimeOfDay(span: Literal): Boolean = PartialFunction.cond(span.dataType) {
      case interval: DayTimeIntervalType => interval.endField != DayTimeIntervalType.DAY
    }
  }

  /** Each hop passes on what the one before it brought, less at most the tolerated fraction. */
  final case class Money(column: String, dataType: DataType, tolerance: Literal) {
    def conditions(hops: Seq[Hop]): Seq[Expression] = hops.zip(hops.tail).map { case (hop, next) =>
      UnresolvedFunction("between", Seq(next(column), least(hop), hop(column)), isDistinct = false)
    }

    /** This also holds from a ring's last hop to its first. */
    def keepsEnough(hop: Hop, next: Hop): Expression = GreaterThanOrEqual(next(column), least(hop))

    private def least(hop: Hop): Expression = ExactBounds
      .leastAmount(hop(column), dataType, tolerance)
      .getOrElse(Multiply(hop(column), Subtract(Literal(1), tolerance)))

    def fell(hops: Seq[Hop]): Expression = LessThan(hops.last(column), hops.head(column))
  }
}
