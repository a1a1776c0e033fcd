package hypercube.spark.since

import hypercube.spark.logical.FlattenedJoins
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, AggregateFunction, Count, CountIf, Max}
import org.apache.spark.sql.catalyst.plans.{FullOuter, LeftAnti, LeftOuter, RightOuter}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.types.{DoubleType, NumericType}

/**
 * Refuses a query in which a condition tests an aggregate. Under `since` an aggregate
 * covers only the new tuples, so `HAVING count(*) >= 5` would miss the account whose fifth transfer has just arrived.
 *
 * It follows each aggregate through the plan. A value that depends on one may be shown, sorted by, aggregated again,
 * and used in the four basic operations. Every other use is refused, also by a step or a function that is not known here.
 *
 * @param readsWholeTables whether the plan joins a result's new rows with all rows of its tables
 */
private final class AggregateTests(version: Long, readsWholeTables: Boolean = false) {
  import AggregateTests._

  /** @param query with its WITH clauses inlined, and its own uses of `since` not yet expanded */
  def requireNoneIn(query: LogicalPlan): Unit = {
    val _ = follow(query, isExclusion = false)
  }

  /** @param isExclusion whether the plan reads all rows, and gives those that NOT IN or NOT EXISTS rules out */
  private def follow(step: LogicalPlan, isExclusion: Boolean): Aggregates = step match {
    case _ if !isNarrowed(step) => Aggregates()
    case known: KnownRows if known.partial.nonEmpty => storedIn(known)
    case known: KnownRows => new AggregateTests(version, readsWholeTables = true).follow(known.rows, isExclusion)
    case _ =>
      val inputs = step match {
        case Join(left, right, LeftAnti, _, _) => Seq(follow(left, isExclusion = false), follow(right, !isExclusion))
        // These can lose a row when an input gains one.
        case _: Except | Join(_, _, LeftOuter | RightOuter | FullOuter, _, _) =>
          step.children.map(follow(_, isExclusion = false))
        case _ => step.children.map(follow(_, isExclusion))
      }
      val below = inputs.foldLeft(Aggregates())(_ ++ _)
      step.expressions.foreach(followSubqueries(_, isExclusion))
      step match {
        case Filter(condition, _) if isExclusion && below.meetOnlyThresholdsIn(condition) => below
        case Join(_, _, LeftAnti, Some(condition), _) if !isExclusion && below.meetOnlyThresholdsIn(condition) => below
        case _: SetOperation if step.children.exists(_.output.exists(below.feed)) => refuse()
        case _: Union =>
          val branches = step.children.zip(inputs).map { case (branch, own) => branch.output.map(own.feed) }
          below.inPlaces(step.output, branches)
        case expand: Expand => below.inPlaces(expand.output, expand.projections.map(_.map(below.feed)))
        case _: Project | _: Aggregate | _: Window | _: Sort | _: Distinct | _: Deduplicate | _: RepartitionOperation |
            _: RebalancePartitions =>
          if (!step.expressions.forall(below.areOnlyShownBy)) refuse()
          below.after(step)
        case _ => if (step.expressions.exists(below.feed)) refuse() else below
      }
  }

  /** [[TuplesByAge]] refuses the subqueries that give a value. */
  private def followSubqueries(value: Expression, isExclusion: Boolean): Unit = value match {
    case Not(test) => followSubqueries(test, !isExclusion)
    case exists: Exists => val _ = follow(exists.plan, isExclusion)
    case list: ListQuery => if (list.plan.output.exists(follow(list.plan, isExclusion).feed)) refuse()
    case _ => value.children.foreach(followSubqueries(_, isExclusion))
  }

  /** Whether the plan reads a table whose old rows the query has not already left out with a `since` of its own. */
  private def isNarrowed(plan: LogicalPlan): Boolean = plan match {
    case _ if readsWholeTables => ResultsByAge.holdsPartial(plan)
    case Since(own, _) if own >= version => false
    case _: LeafNode => TuplesByAge.readsVersions(plan)
    case _ => (plan.children ++ plan.subqueries).exists(isNarrowed)
  }

  private def refuse(): Nothing = Since.refuse(
    "it tests an aggregate or a window function, or passes one to a function, and a group can have both old and new rows. " +
      "To test each whole group, run it without --since or SINCE VERSION; " +
      s"`HAVING count(*) >= 5 AND count_if(_version <= $version) < 5` then gives the groups that have newly passed, " +
      s"and `AND max(_version) > $version` those that have a new row. " +
      s"To test only the new rows, say so with `FROM since(TABLE(name), $version)` below the GROUP BY")
}

private object AggregateTests {

  /** The columns that depend on an aggregate, in a plan whose stored results are [[KnownRows]]. */
  def aggregatedIn(plan: LogicalPlan): Seq[Attribute] = plan.output.filter(carriedBy(plan).feed)

  private def carriedBy(step: LogicalPlan): Aggregates = {
    val below = (step.children ++ step.subqueries).map(carriedBy).foldLeft(Aggregates())(_ ++ _)
    step match {
      case known: KnownRows => storedIn(known)
      case _: Union => below.inPlaces(step.output, step.children.map(_.output.map(below.feed)))
      case expand: Expand => below.inPlaces(expand.output, expand.projections.map(_.map(below.feed)))
      case _ => below.after(step)
    }
  }

  private def storedIn(result: KnownRows): Aggregates = {
    val columns = result.partial.map(result.output(_).exprId).toSet
    Aggregates(columns, bare = columns)
  }

  private def widens(cast: Cast): Boolean =
    Cast.canUpCast(cast.child.dataType, cast.dataType) || cast.dataType == DoubleType

  /** `nullif(divisor, 0)`, which only keeps a division from failing. */
  private object NonZero {
    def unapply(divisor: Expression): Option[Expression] = divisor match {
      case cast: Cast if widens(cast) => unapply(cast.child)
      case NullIf(value, zero @ Literal(_, _: NumericType), _) if Cast(zero, DoubleType).eval() == 0.0 => Some(value)
      case _ => None
    }
  }

  /** What Spark makes of `+`, `-`, `*` and `/` when an operand is a time or an interval. */
  private def isArithmeticOfTimes(value: Expression): Boolean = value match {
    case _: SubtractTimestamps | _: SubtractDates | _: DatetimeSub | _: DateAdd | _: DateSub => true
    case _: TimestampAddInterval | _: TimestampAddYMInterval | _: DateAddInterval | _: DateAddYMInterval => true
    case _: MultiplyDTInterval | _: MultiplyYMInterval | _: DivideDTInterval | _: DivideYMInterval => true
    case _ => false
  }

  /**
   * What is known of the aggregates below a step.
   *
   * @param columns those whose values depend on an aggregate
   * @param rising those of them that a new row can only make greater
   * @param bare those of them that are an aggregate itself, and no calculation with one
   * @param areKeys whether rows were grouped by one of them, so that a new row can merge two groups or shrink one
   */
  private final case class Aggregates(
      columns: Set[ExprId] = Set.empty,
      rising: Set[ExprId] = Set.empty,
      bare: Set[ExprId] = Set.empty,
      areKeys: Boolean = false) {
    def ++(other: Aggregates): Aggregates =
      Aggregates(columns ++ other.columns, rising ++ other.rising, bare ++ other.bare, areKeys || other.areKeys)

    def feed(value: Expression): Boolean = value.exists {
      case column: Attribute => columns(column.exprId)
      case _: AggregateExpression | _: WindowExpression => true
      case _ => false
    }

    /** Whether the value only passes aggregates on. Any function with a step in it, such as `sign`, is a threshold. */
    def areOnlyShownBy(value: Expression): Boolean = value match {
      case _ if !value.children.exists(feed) => true
      case Divide(dividend, NonZero(divisor), _) =>
        areOnlyShownBy(dividend) && areOnlyShownBy(divisor) && hasNoOffset(divisor)
      case ratio: Divide if ratio.evalMode == EvalMode.TRY && !hasNoOffset(ratio.right) => false
      case _ => keepsMagnitude(value) && value.children.forall(areOnlyShownBy)
    }

    /** A division that gives NULL for 0 would turn `count(*) - 5` into a test for 5. */
    private def hasNoOffset(divisor: Expression): Boolean = divisor match {
      case _ if !feed(divisor) || isBare(divisor) => true
      case _: Add | _: Subtract => divisor.children.forall(term => feed(term) && hasNoOffset(term))
      case _ => divisor.children.nonEmpty && divisor.children.forall(hasNoOffset)
    }

    private def keepsMagnitude(value: Expression): Boolean = value match {
      case _: CountIf => false
      case total: AggregateExpression => !total.filter.exists(feed)
      case cast: Cast => widens(cast)
      case Round(total, IntegerLiteral(places), _) => isBare(total) && places >= 0
      case part: ExtractValue => !part.children.tail.exists(feed)
      case _: Add | _: Subtract | _: Multiply | _: Divide | _: TryDivide | _: UnaryMinus | _: UnaryPositive => true
      case _: Coalesce | _: Nvl => true
      case _: AggregateFunction | _: WindowExpression | _: WindowFunction | _: WindowSpecDefinition => true
      case _: Alias | _: SortOrder | _: CreateNamedStruct | _: CreateArray => true
      case _ => isArithmeticOfTimes(value)
    }

    private def isBare(value: Expression): Boolean = value match {
      case Alias(named, _) => isBare(named)
      case column: Attribute => bare(column.exprId)
      case _ => value.isInstanceOf[AggregateExpression]
    }

    private def areKeysOf(step: LogicalPlan): Boolean = step match {
      case groups: Aggregate => groups.groupingExpressions.exists(feed)
      case _: Distinct | _: Deduplicate => step.output.exists(feed)
      case _ => false
    }

    def after(step: LogicalPlan): Aggregates = {
      val named = step.expressions.collect { case value: NamedExpression => value }
      // A session's bounds are aggregates too, though they are written as a key.
      def isSession(value: Expression) =
        step.isInstanceOf[Aggregate] && value.references.exists(_.metadata.contains(SessionWindow.marker))
      val grouped = copy(areKeys = areKeys || areKeysOf(step))
      grouped.copy(
        columns = columns ++ named.filter(value => feed(value) || isSession(value)).map(_.exprId),
        rising = rising ++ named.filter(grouped.rises).map(_.exprId),
        bare = bare ++ named.filter(isBare).map(_.exprId)
      )
    }

    /** For a step whose columns take their values, by position, from any of several branches. */
    def inPlaces(output: Seq[Attribute], branches: Seq[Seq[Boolean]]): Aggregates = {
      val fed = output.indices.filter(place => branches.exists(_(place))).map(output(_).exprId)
      copy(columns = columns ++ fed, rising = rising -- fed, bare = bare -- fed)
    }

    /** A group that is ruled out for having passed a threshold stays so, and so lets no old tuple through. */
    def meetOnlyThresholdsIn(condition: Expression): Boolean = FlattenedJoins.conjuncts(condition).forall {
      case GreaterThan(total, least) if rises(total) => !feed(least)
      case GreaterThanOrEqual(total, least) if rises(total) => !feed(least)
      case test => !feed(test)
    }

    private def rises(value: Expression): Boolean = value match {
      case Alias(named, _) => rises(named)
      case cast @ Cast(number, _: NumericType, _, _) if number.dataType.isInstanceOf[NumericType] =>
        widens(cast) && rises(number)
      case column: Attribute => rising(column.exprId)
      case total: AggregateExpression =>
        total.aggregateFunction match {
          case _: Count | _: Max => !areKeys && !total.children.exists(feed)
          case _ => false
        }
      case _ => false
    }
  }
}
