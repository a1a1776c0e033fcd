package hypercube.spark.recognise

import hypercube.core.query.{InequalityBound, Measure}
import hypercube.spark.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.types.{DecimalType, DoubleType}

/**
 * What a condition implies: that `excess` is at most 0.
 *
 * @param divisor a column that must be positive for it to follow
 * @param isPlainLess whether the condition is just `x < y` of two exact columns
 */
private final case class Inequality(excess: LinearForm, divisor: Option[Attribute], isPlainLess: Boolean = false) {
  private val (rising, falling) = excess.terms.toSeq.partition(_._2.coefficient > 0)
  private val isSharp = excess.terms.values.forall(term => term.error < 1e-3 * term.coefficient.abs)
  private val room = excess.error - excess.constant

  /** The two columns, if this bounds the first by the second. */
  def columns: Option[(Attribute, Attribute)] = PartialFunction.condOpt((rising, falling)) {
    case (Seq((low, _)), Seq((high, _))) if isSharp => (low, high)
  }

  def bound(low: Measure, high: Measure): InequalityBound = if (isPlainLess) InequalityBound.below(low, high)
  else {
    val (x, y) = (rising.head._2, falling.head._2)
    // The low column's own error is a little slack between it and itself.
    val itself = new InequalityBound(low, low, 1, 0, 2 * x.error / x.coefficient)
    itself.through(
      new InequalityBound(low, high, -y.coefficient / x.coefficient, room / x.coefficient, y.error / -y.coefficient))
  }

  /**
   * What holds wherever this or the other does, if both bound the same column by the same other. Which of two factors
   * is the looser depends on the sign of what they multiply, so then that must be positive.
   */
  private def or(other: Inequality): Option[Inequality] = for {
    (low, high) <- columns if other.columns == columns && (divisor ++ other.divisor).toSet.size <= 1
  } yield {
    val free = divisor.orElse(other.divisor).getOrElse(high)
    val fixed = if (free == high) low else high
    val both = Seq(excess, other.excess).map(any => any * (1 / any.terms(fixed).coefficient.abs)).map(_.rounded)
    def term(column: Attribute) =
      LinearTerm(both.map(_.terms(column).coefficient).min, both.map(_.terms(column).error).max)
    val isSameFactor = both.map(_.terms(free).coefficient).distinct.size == 1
    Inequality(
      LinearForm(Map(low -> term(low), high -> term(high)), both.map(_.constant).min, both.map(_.error).max).rounded,
      if (isSameFactor) divisor.orElse(other.divisor) else Some(free)
    )
  }

  /** The column and the range of its words, if this bounds one exact column by a constant. */
  def limits: Option[(Attribute, ValueRange)] = PartialFunction.condOpt(excess.terms.toSeq) {
    case Seq((column, term)) if isSharp && divisor.isEmpty && WordTypes.areExact(column.dataType) =>
      val edge = room / term.coefficient
      val blur = 4 * edge.abs * term.error / term.coefficient.abs
      column -> (if (term.coefficient > 0) ValueRange.atMost(edge + blur) else ValueRange.atLeast(edge - blur))
  }
}

private object Inequality {

  /** Nothing, unless the condition is a comparison of sums. None of its columns is then null in any row that passes. */
  def of(condition: Expression): Seq[Inequality] = condition match {
    case LessThan(left, right) => less(left, right)
    case LessThanOrEqual(left, right) => atMost(left, right)
    case GreaterThan(left, right) => less(right, left)
    case GreaterThanOrEqual(left, right) => atMost(right, left)
    case EqualTo(left, right) => atMost(left, right) ++ atMost(right, left)
    case _ => Nil
  }

  /** What follows from each of the conditions. */
  def ofAny(conditions: Seq[Expression]): Seq[Inequality] =
    conditions.map(of).reduce((some, others) => some.flatMap(one => others.flatMap(one.or).headOption))

  private def less(left: Expression, right: Expression): Seq[Inequality] = {
    val isPlain = Seq(left, right).forall(side => side.isInstanceOf[Attribute] && WordTypes.areExact(side.dataType))
    atMost(left, right).map(_.copy(isPlainLess = isPlain && left.dataType == right.dataType))
  }

  private def atMost(left: Expression, right: Expression): Seq[Inequality] = (unwrapped(left), unwrapped(right)) match {
    case (Abs(inner, checked), _) if checked || !WordTypes.areIntegers(inner.dataType) =>
      for (value <- LinearForm.of(inner).toSeq; limit <- LinearForm.of(right).toSeq; sign <- Seq(1.0, -1.0))
        yield Inequality(value * sign - limit, None)
    case (ratio: Divide, _) if LinearForm.constant(ratio.right).isEmpty => quotient(ratio, right, 1).toSeq
    case (_, ratio: Divide) if LinearForm.constant(ratio.right).isEmpty => quotient(ratio, left, -1).toSeq
    case _ =>
      LinearForm.of(left).zip(LinearForm.of(right)).map { case (low, high) => Inequality(low - high, None) }.toSeq
  }

  /** From `sign * x / y <= sign * limit`. */
  private def quotient(ratio: Divide, limit: Expression, sign: Double): Option[Inequality] = for {
    x <- LinearForm.of(ratio.left)
    y <- LinearForm.of(ratio.right)
    (divisor, term) <- y.terms.headOption
    if y.terms.size == 1 && y.constant == 0 && term.coefficient > 0 && isExactCopy(ratio.right)
    edge <- LinearForm.constant(limit) if edge.abs < 1e9
  } yield {
    val quantum = ratio.dataType match {
      case decimal: DecimalType => math.pow(10, -decimal.scale.toDouble)
      case _ => 1e-12
    }
    Inequality(x * sign - y * (sign * edge + quantum * (1 + edge.abs)), Some(divisor))
  }

  /** A positive column stays positive through these. */
  private def isExactCopy(expression: Expression): Boolean = unwrapped(expression) match {
    case cast: Cast => cast.dataType == DoubleType && cast.child.isInstanceOf[Attribute]
    case other => other.isInstanceOf[Attribute]
  }

  /** Spark widens both sides of a comparison to one type, which changes no order. */
  private def unwrapped(expression: Expression): Expression = expression match {
    case cast: Cast if isWidening(cast) => unwrapped(cast.child)
    case other => other
  }

  private def isWidening(cast: Cast): Boolean = (cast.child.dataType, cast.dataType) match {
    case (from: DecimalType, to: DecimalType) => to.scale >= from.scale
    case (from, to) if WordTypes.areIntegers(from) =>
      !WordTypes.areFloating(to) && Cast.canUpCast(from, to) && LinearForm.of(cast).isDefined
    case _ => false
  }
}
