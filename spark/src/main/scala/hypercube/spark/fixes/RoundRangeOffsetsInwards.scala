package hypercube.spark.fixes

import java.math.{BigDecimal, RoundingMode}

import scala.util.Try

import hypercube.core.error.{CodedException, ErrorCode}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Window}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.WINDOW
import org.apache.spark.sql.types._

/**
 * Spark casts a RANGE frame's offsets to the key's type, which may round them outwards and so take in more rows. Two keys
 * differ by a whole number of their type's steps, so rounding inwards keeps exactly the rows that were asked for.
 */
private object RoundRangeOffsetsInwards extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformUpWithSubqueriesAndPruning(_.containsPattern(WINDOW)) {
        case window: Window if window.resolved =>
          window.transformExpressionsUp { case frame @ SpecifiedWindowFrame(RangeFrame, _, _) => narrowed(frame) }
      }

  private def narrowed(frame: SpecifiedWindowFrame): Expression = {
    val exact =
      frame.copy(lower = rounded(frame.lower, RoundingMode.CEILING), upper = rounded(frame.upper, RoundingMode.FLOOR))
    if (exact.checkInputDataTypes().isFailure) {
      throw new CodedException(
        ErrorCode.BAD_SQL,
        s"No two keys can lie as far apart as ${frame.sql} asks. Widen the frame, or cast the key to a type with more decimal places.")
    }
    exact
  }

  private def rounded(bound: Expression, mode: RoundingMode): Expression = bound match {
    case cast: Cast if cast.getTagValue(Cast.USER_SPECIFIED_CAST).isEmpty =>
      val steps = for {
        places <- placesOf(cast.dataType)
        offset <- Try(new BigDecimal(cast.child.eval().toString.trim)).toOption
        if offset.stripTrailingZeros.scale > places
      } yield offset.setScale(places, mode)
      steps.fold(bound)(offset => cast.copy(child = Literal(offset)))
    case _ => bound
  }

  private def placesOf(key: DataType): Option[Int] = PartialFunction.condOpt(key) {
    case decimal: DecimalType => decimal.scale
    case ByteType | ShortType | IntegerType | LongType => 0
  }
}
