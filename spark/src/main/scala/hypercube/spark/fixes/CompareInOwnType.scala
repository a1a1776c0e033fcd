package hypercube.spark.fixes

import java.math.RoundingMode.{CEILING, FLOOR, UNNECESSARY}
import java.math.{BigDecimal, RoundingMode}

import scala.util.Try

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{BINARY_COMPARISON, IN, INSET}
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.types.UTF8String

/**
 * Gives constants the type of the exact number that they are compared with, in place of its [[NumberKey]] or of a cast that may
 * overflow. Over whole numbers, `d >= 1.4` becomes `d >= 2`. Such a test has the same outcome, can skip files, and has a kernel.
 */
private object CompareInOwnType extends Rule[LogicalPlan] {

  /** Rounding a constant such as '1e-999999999' would take minutes. */
  private val GreatestScale: Int = 1000

  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformAllExpressionsWithPruning(_.containsAnyPattern(BINARY_COMPARISON, IN, INSET)) {
        case test @ BinaryComparison(Widened(value), NonNullLiteral(constant, _)) =>
          compared(
            test,
            value,
            constant,
            mayRoundDown = test.isInstanceOf[LessThanOrEqual] || test.isInstanceOf[GreaterThan])(Seq(value, _))
        case test @ BinaryComparison(NonNullLiteral(constant, _), Widened(value)) =>
          compared(
            test,
            value,
            constant,
            mayRoundDown = test.isInstanceOf[GreaterThanOrEqual] || test.isInstanceOf[LessThan])(Seq(_, value))
        case In(Widened(value), list) if list.nonEmpty && list.forall(_.isInstanceOf[Literal]) =>
          among(value, list.map(_.eval()))
        case InSet(Widened(value), constants) if constants.nonEmpty => among(value, constants.toSeq)
      }

  private def compared(test: Expression, value: Expression, constant: Any, mayRoundDown: Boolean)(
      operands: Literal => Seq[Expression]): Expression = {
    def rewritten(mode: RoundingMode) = fitted(constant, value.dataType, mode).map(operands).map(test.withNewChildren)
    test match {
      case _: EqualTo => rewritten(UNNECESSARY).getOrElse(falseOrNull(value))
      case _: EqualNullSafe => rewritten(UNNECESSARY).getOrElse(Literal.FalseLiteral)
      case _ => rewritten(if (mayRoundDown) FLOOR else CEILING).getOrElse(test)
    }
  }

  private def among(value: Expression, constants: Seq[Any]): Expression = {
    val list = constants.flatMap {
      case null => Some(Literal(null, value.dataType))
      case constant => fitted(constant, value.dataType, UNNECESSARY)
    }
    if (list.isEmpty) falseOrNull(value) else In(value, list)
  }

  private def falseOrNull(value: Expression): Expression = And(IsNull(value), Literal(null, BooleanType))

  /** None if the type has no such value. */
  private def fitted(constant: Any, to: DataType, mode: RoundingMode): Option[Literal] = {
    val number: Option[BigDecimal] = constant match {
      case key: UTF8String => NumberKey.numberOf(key)
      case decimal => NumberKey.numberIn(decimal)
    }
    val places = Some(to).collect { case decimal: DecimalType => decimal.scale }.getOrElse(0)
    number.filter(_.scale.toLong.abs <= GreatestScale).flatMap { exact =>
      Try(
        Literal(Cast(Literal(exact.setScale(places, mode).toPlainString), to, None, EvalMode.ANSI).eval(), to)).toOption
    }
  }

  private object Widened {
    def unapply(operand: Expression): Option[Expression] = PartialFunction.condOpt(operand) {
      case NumberKey(value) if CastLoss.isExactNumber(value.dataType) => value
      case ImplicitCast(cast @ Cast(value, to, _, EvalMode.ANSI))
          if CommonTypeChecks.onlyAddsPlaces(value.dataType, to) && CastLoss.of(cast).isPossible =>
        value
    }
  }
}
