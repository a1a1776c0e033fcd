package hypercube.spark.logical

import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.types.{DecimalType, DoubleType}

/**
 * What a condition implies: that `excess` is at most 0.
 *
 * @param divisor a term that must be positive for it to follow
 * @param isPlainLess whether the condition is just `x < y` of two exact terms
 */
private final case class Inequality(excess: LinearForm, divisor: Option[Expression], isPlainLess: Boolean = false) {
  val isSharp: Boolean = excess.terms.values.forall(term => term.error < 1e-3 * term.coefficient.abs)

  /** The most that the sum of the terms can be. */
  val room: Double = excess.error - excess.constant

  /** The column and the range of its words, if this bounds one exact column by a constant. */
  def limits: Option[(Attribute, ValueRange)] = PartialFunction.condOpt(excess.terms.toSeq) {
    case Seq((column: Attribute, term)) if isSharp && divisor.isEmpty && WordTypes.areExact(column.dataType) =>
      val edge = room / term.coefficient
      val blur = 4 * edge.abs * term.error / term.coefficient.abs
      column -> (if (term.coefficient > 0) ValueRange.atMost(edge + blur) else ValueRange.atLeast(edge - blur))
  }
}

private object Inequality {

  /** Nothing, unless the condition is a comparison of sums. None of its terms is then null in any row that passes. */
  def of(condition: Expression): Seq[Inequality] = condition match {
    case LessThan(left, right) => less(left, right)
    case LessThanOrEqual(left, right) => atMost(left, right)
    case GreaterThan(left, right) => less(right, left)
    case GreaterThanOrEqual(left, right) => atMost(right, left)
    case EqualTo(left, right) => atMost(left, right) ++ atMost(right, left)
    case _ => Nil
  }

  private def less(left: Expression, right: Expression): Seq[Inequality] = {
    val isPlain = Seq(left, right).forall(side => LinearForm.isTerm(side) && WordTypes.areExact(side.dataType))
    atMost(left, right).map(_.copy(isPlainLess = isPlain && left.dataType == right.dataType))
  }

  private def atMost(left: Expression, right: Expression): Seq[Inequality] = (unwrapped(left), unwrapped(right)) match {
    case (Abs(ratio: Divide, _), _) if LinearForm.constant(ratio.right).isEmpty =>
      Seq(1.0, -1.0).flatMap(sign => quotient(ratio, sign, LinearForm.constant(right)))
    case (ratio: Divide, _) if LinearForm.constant(ratio.right).isEmpty =>
      quotient(ratio, 1, LinearForm.constant(right))
    case (_, ratio: Divide) if LinearForm.constant(ratio.right).isEmpty =>
      quotient(ratio, -1, LinearForm.constant(left).map(-_))
    case _ => for (low <- below(left, 1); high <- LinearForm.of(right)) yield Inequality(low - high, None)
  }

  /** Forms that are at most `sign` times the expression. */
  private def below(expression: Expression, sign: Double): Seq[LinearForm] = unwrapped(expression) match {
    case Abs(inner, checked) if sign > 0 && (checked || !WordTypes.areIntegers(inner.dataType)) =>
      LinearForm.of(inner).toSeq.flatMap(value => Seq(value, value * -1))
    case _ => LinearForm.of(expression).map(_ * sign).toSeq
  }

  /** From `sign * x / y <= limit`. */
  private def quotient(ratio: Divide, sign: Double, limit: Option[Double]): Seq[Inequality] = for {
    x <- below(ratio.left, sign)
    y <- LinearForm.of(ratio.right) if y.terms.size == 1 && isExactCopy(ratio.right)
    edge <- limit if edge.abs < 1e9
  } yield {
    val quantum = ratio.dataType match {
      case decimal: DecimalType => math.pow(10, -decimal.scale.toDouble)
      case _ => 1e-12
    }
    Inequality(x - y * (edge + quantum * (1 + edge.abs)), Some(y.terms.head._1))
  }

  /** A positive term stays positive through these. */
  private def isExactCopy(expression: Expression): Boolean = unwrapped(expression) match {
    case cast: Cast => cast.dataType == DoubleType && isExactCopy(cast.child)
    case Selection(Seq(only)) => isExactCopy(only)
    case other => LinearForm.isTerm(other)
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
