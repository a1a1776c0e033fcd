package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.{Cast, EvalMode, Expression}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.types._

/** Makes a query fail where a cast to a common type would change a value. */
private final class CommonTypeChecks(plan: LogicalPlan) {

  /** Doubles that Spark has made of texts and exact numbers. The user did not ask for an approximation there. */
  private val exactDoubles: DerivedValues =
    new DerivedValues(
      plan,
      PartialFunction.cond(_) { case Unrounded(_, loss) =>
        loss.to == DoubleType && loss.counts == CastLoss.Everything
      })

  /** Values that Spark has given one type, with an [[Unrounded]] below each cast that needs it. */
  def checked(group: Seq[Expression], counts: CastLoss.Part = CastLoss.Everything): Seq[Expression] = group.map {
    case ImplicitCast(cast) if needsCheck(cast, group) => Unrounded.below(cast, counts)
    case other => other
  }

  /** The same for values of which one is taken. Beside a DOUBLE an amount is an approximation, but an account number is not. */
  def chosen(group: Seq[Expression]): Seq[Expression] = checked(group).map {
    case ImplicitCast(cast) if makesDoublesOfLongIntegers(cast) => Unrounded.below(cast, CastLoss.WholeOnly)
    case other => other
  }

  private def makesDoublesOfLongIntegers(cast: Cast): Boolean =
    CastLoss
      .leaves(cast.child.dataType, cast.dataType)
      .exists(PartialFunction.cond(_) {
        case (LongType, DoubleType) => true
        case (whole: DecimalType, DoubleType) => whole.scale == 0
      })

  private def needsCheck(cast: Cast, group: Seq[Expression]): Boolean = {
    def isFloating(value: Expression, at: Int): Boolean =
      CastLoss.leaves(value.dataType, cast.dataType).lift(at).exists { case (own, _) =>
        (own == FloatType || own == DoubleType) && !exactDoubles.contains(value)
      }
    val whole = CastLoss.of(cast)
    CastLoss.leaves(whole.from, whole.to).zipWithIndex.exists { case ((from, to), at) =>
      whole.copy(from, to).isPossible && (to match {
        case DoubleType => !group.map(ImplicitCast.operandOf).exists(isFloating(_, at))
        case _: DecimalType => !CommonTypeChecks.onlyAddsPlaces(from, to)
        case _ => !(from.isInstanceOf[StringType] && CastLoss.isWhole(to) && cast.ansiEnabled)
      })
    }
  }
}

private object CommonTypeChecks {

  /** Such a cast changes no value, but may have too few whole digits for one. */
  def onlyAddsPlaces(from: DataType, to: DataType): Boolean = (from, to) match {
    case (own: DecimalType, other: DecimalType) =>
      other.precision == DecimalType.MAX_PRECISION && other.scale >= own.scale
    case (_, other: DecimalType) => other.precision == DecimalType.MAX_PRECISION && CastLoss.isWhole(from)
    case _ => false
  }

  /** Without ANSI mode, a decimal that is too large for the common type would become NULL. */
  def failingOnOverflow(cast: Cast): Cast = {
    def mayOverflow = CastLoss.leaves(cast.child.dataType, cast.dataType).exists { case (from, to) =>
      onlyAddsPlaces(from, to) && !Cast.canUpCast(from, to)
    }
    if (cast.evalMode == EvalMode.LEGACY && mayOverflow) cast.copy(evalMode = EvalMode.ANSI) else cast
  }
}
