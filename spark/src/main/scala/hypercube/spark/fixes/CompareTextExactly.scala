package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.CAST
import org.apache.spark.sql.types.{DecimalType, DoubleType, StringType}

/**
 * Spark compares a text with a decimal as two doubles, so that neighbours of over 15 digits tie. Rounding never reverses an
 * order, so that comparison stays, as a join's key too, and a second one between decimals settles its ties.
 */
private object CompareTextExactly extends Rule[LogicalPlan] {
  private val DigitsOfADouble: Int = 15

  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformUpWithSubqueriesAndPruning(_.containsPattern(CAST)) {
        case node if node.resolved =>
          node.transformExpressionsUp {
            case strict @ (_: LessThan | _: GreaterThan) =>
              exact(strict).fold(strict)(tie => Or(strict, Coalesce(Seq(tie, Literal.FalseLiteral))))
            case list: In =>
              val hasNull = In(Literal.TrueLiteral, list.list.map(IsNull))
              exact(list).fold[Expression](list)(tie =>
                If(list, If(hasNull, tie, EqualNullSafe(tie, Literal.TrueLiteral)), list))
            case other: BinaryComparison =>
              exact(other).fold[Expression](other)(tie => And(other, Coalesce(Seq(tie, Literal.TrueLiteral))))
          }
      }

  /** It is NULL where no decimal can hold the text. */
  private def exact(comparison: Expression): Option[Expression] = {
    val casts = comparison.children.collect { case ImplicitCast(cast) if cast.dataType == DoubleType => cast }
    val types = casts.map(_.child.dataType)
    val long = types.collect { case decimal: DecimalType if decimal.precision > DigitsOfADouble => decimal }
    val isRounded = casts.size == comparison.children.size && long.nonEmpty && types.exists(_.isInstanceOf[StringType])
    Option.when(isRounded && comparison.deterministic) {
      val wholeDigits = long.map(decimal => decimal.precision - decimal.scale).max
      val widest = DecimalType(DecimalType.MAX_PRECISION, (DecimalType.MAX_PRECISION - wholeDigits).max(0))
      comparison.withNewChildren(casts.map(_.copy(dataType = widest, evalMode = EvalMode.TRY)))
    }
  }
}
