package hypercube.spark.logical

import scala.jdk.CollectionConverters._

import hypercube.core.query.{ImpliedBounds, InequalityBound, Measure}
import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions._

/** What conditions that all hold of every tuple say about the sizes of its values. Equalities count as two bounds. */
private[spark] object ValueBounds extends PredicateHelper {

  /** The alternatives of an OR multiply its bounds, so only so many are kept. */
  private val MostOfOneCondition = 16

  /** The bounds between two atoms: those that are stated, and those that follow by chains. */
  def of(conditions: Seq[Expression], atomOf: Attribute => Int): Seq[ValueBound] = {
    val bounds = conditions.flatMap(stated(_, atomOf))
    val sides = bounds.flatMap(bound => Seq(bound.low, bound.high)).distinctBy(PlanEquivalence.key).toVector
    def measure(side: Expression) =
      new Measure("", atomOf(side.references.head), sides.indexWhere(PlanEquivalence.holds(_, side)), false, false)
    val numbered = bounds.map(bound => bound.between(measure(bound.low), measure(bound.high)))
    ImpliedBounds
      .closure(numbered.asJava, inner => isCertain(sides(inner.column)))
      .asScala
      .toSeq
      .map(bound => ValueBound(sides(bound.low.column), sides(bound.high.column), bound))
  }

  /**
   * The limits that carry from atom to atom, where they say more than a column's own filters: `t8 >= 0.95^7 * t1` and
   * `t1 >= 10000` filter `t8`.
   */
  def ranges(conditions: Seq[Expression], atomOf: Attribute => Int): Seq[(Attribute, ValueRange)] = {
    val own = ColumnRanges.of(conditions.flatMap(splitConjunctivePredicates))
    val carried = of(conditions, atomOf).flatMap {
      case bound @ ValueBound(low: Attribute, high: Attribute, _, _, _) if isCertain(low) && isCertain(high) =>
        Seq(low, high).zip(carriedBy(bound.between(null, null), own(low), own(high)))
      case _ => Nil
    }
    ColumnRanges.merged(carried).filter { case (column, range) => own(column).and(range) != own(column) }
  }

  /** What the bound leaves of its low side given the range of the high one, and the other way round. */
  private[logical] def carriedBy(bound: InequalityBound, low: ValueRange, high: ValueRange): Seq[ValueRange] = Seq(
    if (high.high < Long.MaxValue) ValueRange.atMost(bound.ceiling(high.high.toDouble)) else ValueRange.Any,
    if (low.low > Long.MinValue) ValueRange.atLeast(bound.floor(low.low.toDouble)) else ValueRange.Any
  )

  /** What one condition implies by itself. Both sides of a bound may be of one atom. */
  private[spark] def stated(condition: Expression, atomOf: Attribute => Int): Seq[ValueBound] = condition match {
    case And(left, right) => stated(left, atomOf) ++ stated(right, atomOf)
    case _: Or =>
      val (tests, others) = splitDisjunctivePredicates(condition).partition(_.isInstanceOf[IsNull])
      val common = others.map(stated(_, atomOf)).reduceOption(either(_, _, atomOf)).getOrElse(Nil)
      val absent = tests.flatMap(_.children)
      common.flatMap { bound =>
        val allowing = absent.map(bound.orNull)
        if (absent.isEmpty) Some(bound) else allowing.head.filter(_ => allowing.forall(_.isDefined))
      }
    case _ => Inequality.of(condition).flatMap(ValueBound.of(_, atomOf))
  }

  private def either(some: Seq[ValueBound], others: Seq[ValueBound], atomOf: Attribute => Int): Seq[ValueBound] = {
    def atoms(bound: ValueBound) = Seq(bound.low, bound.high).map(side => atomOf(side.references.head))
    val both = for (one <- some; other <- others if atoms(one) == atoms(other); loose <- one.or(other)) yield loose
    both.distinct.take(MostOfOneCondition)
  }

  /** Whether bounds hold for all its values, so that nobody has to look at them. */
  private def isCertain(side: Expression): Boolean =
    WordTypes.areExact(side.dataType) && !side.isInstanceOf[Divisor]
}
