package hypercube.spark.logical

import hypercube.core.query.{InequalityBound, Measure}
import org.apache.spark.sql.catalyst.expressions._

/**
 * An `InequalityBound` between the words of two expressions, each over one atom. Neither is null in any tuple. Like
 * every bound, it is sure to hold only for values that are `Measure.TAME`.
 */
final case class ValueBound(low: Expression, high: Expression, factor: Double, offset: Double, slack: Double) {

  /** The same bound between measures that have these values. */
  def between(lowMeasure: Measure, highMeasure: Measure): InequalityBound =
    new InequalityBound(lowMeasure, highMeasure, factor, offset, slack)

  private[logical] def isSound: Boolean = line.isSound

  /**
   * What holds wherever this or the other does, if they have a side in common. Between the same two sides that is the
   * mean of the factors, with their difference as slack, which is right for values of either sign. Otherwise each row
   * takes the looser of the two limits.
   */
  private[logical] def or(other: ValueBound): Option[ValueBound] = {
    val (hasSameLow, hasSameHigh) = (PlanEquivalence.holds(low, other.low), PlanEquivalence.holds(high, other.high))
    val mean = (factor + other.factor) / 2
    val spread = Seq(this, other).map(one => ((one.factor - mean).abs + one.slack * one.factor) / mean).max
    Some(ValueBound(low, high, mean, offset.max(other.offset), spread + ValueBound.Rounding))
      .filter(envelope => hasSameLow && hasSameHigh && envelope.isSound)
      .orElse(Option.when(hasSameHigh)(ValueBound(Least(Seq(floor, other.floor)), high, 1, 0, ValueBound.Rounding)))
      .orElse(
        Option.when(hasSameLow)(ValueBound(low, Greatest(Seq(ceiling, other.ceiling)), 1, 0, ValueBound.Rounding)))
  }

  /** What holds wherever this does or the value is null, if that makes a side null. */
  private[logical] def orNull(value: Expression): Option[ValueBound] = {
    def isNullWith(side: Expression): Boolean = side match {
      case _: WeightedSum | _: Divisor => side.children.exists(isNullWith)
      case term => PlanEquivalence.holds(term, value)
    }
    def filled(side: Expression, constant: Double) =
      Coalesce(Seq(LinearForm.term(side), LinearForm(Map.empty, constant, 0)).map(WeightedSum.of))
    Option.when(isNullWith(low) || isNullWith(high)) {
      copy(low = filled(low, -ValueBound.Beyond), high = filled(high, ValueBound.Beyond))
    }
  }

  private def floor: WeightedSum = WeightedSum.of(
    ((LinearForm.term(low) - LinearForm.number(offset)) * (1 / factor)).blurred(slack * (1 + 2 * slack), 0).rounded)

  private def ceiling: WeightedSum =
    WeightedSum.of(((LinearForm.term(high) * factor).blurred(slack, 0) + LinearForm.number(offset)).rounded)

  private def line: InequalityBound = between(null, null)
}

private[spark] object ValueBound {
  private val Rounding = 1e-15

  /** More than either side of a sound bound can be, when multiplied by its factor. */
  private val Beyond = 1e200

  /** Errors in a sum are raised to this, so that a sum is the same expression in every condition that has it. */
  private val SumError = 1e-13

  def apply(low: Expression, high: Expression, line: InequalityBound): ValueBound =
    ValueBound(low, high, line.factor, line.offset, line.slack)

  /** Nothing, unless the inequality has two sides: two terms, or the terms of two atoms. */
  def of(inequality: Inequality, atomOf: Attribute => Int): Option[ValueBound] = {
    val terms = inequality.excess.terms.toSeq.map { case (term, weight) =>
      (if (inequality.divisor.contains(term)) Divisor(term) else term) -> weight
    }
    def atomsOf(term: Expression) = term.references.map(atomOf).toSet
    val sides = if (terms.size == 2) terms.map(Seq(_)) else terms.groupBy(term => atomsOf(term._1)).values.toSeq
    Option
      .when(inequality.isSharp && sides.size == 2 && terms.forall(term => atomsOf(term._1).size == 1)) {
        val ordered = sides.sortBy(side => (-leaning(side), atomsOf(side.head._1).head))
        val ((low, x), (high, y)) = (sideOf(ordered.head, 1), sideOf(ordered.last, -1))
        // The low side's own error is a little slack between it and itself.
        val itself = new InequalityBound(null, null, 1, 0, 2 * x.error / x.coefficient)
        val (factor, offset) = (y.coefficient / x.coefficient, inequality.room / x.coefficient)
        val line = itself.through(new InequalityBound(null, null, factor, offset, y.error / y.coefficient))
        ValueBound(low, high, if (inequality.isPlainLess) InequalityBound.below(null, null) else line)
      }
      .filter(_.isSound)
  }

  /** Either side could be the low one. This prefers the one with which the columns keep the signs that they are written with. */
  private def leaning(side: Seq[(Expression, LinearTerm)]): Double =
    side.map { case (term, weight) => weight.coefficient.sign * (if (term.children.isEmpty) 2 else 1) }.sum

  /** An expression and a positive weight, whose product is `sign` times the sum of the terms. */
  private def sideOf(terms: Seq[(Expression, LinearTerm)], sign: Double): (Expression, LinearTerm) = terms match {
    case Seq((term, weight)) if weight.coefficient * sign > 0 => term -> weight.copy(weight.coefficient.abs)
    case _ =>
      val scale = terms.map(_._2.coefficient.abs).max
      val scaled = terms.map { case (term, weight) =>
        term -> LinearTerm(sign * weight.coefficient / scale, (2 * weight.error / scale).max(SumError))
      }
      WeightedSum.of(LinearForm(scaled.toMap, 0, 0)) -> LinearTerm(scale, 0)
  }
}
