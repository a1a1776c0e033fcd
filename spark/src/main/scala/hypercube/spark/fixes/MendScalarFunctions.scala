package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.catalyst.expressions.variant.ParseJson
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.types.{ArrayType, DoubleType, FloatType, LongType, VariantType}

/** Mends the scalar functions that Spark gets wrong for some arguments. */
private object MendScalarFunctions extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformUpWithSubqueries {
        case node if node.resolved => node.transformExpressionsUp(withRightPlan.orElse(withRightValue))
      }

  /** These go wrong only once they are optimised or compiled. */
  private def withRightPlan: PartialFunction[Expression, Expression] = {
    // The generated code gives NULL for every row if the replacement is the only argument that can be NULL.
    case join @ ArrayJoin(_, delimiter, Some(replacement))
        if replacement.nullable && !delimiter.isInstanceOf[KnownNullable] =>
      join.copy(delimiter = KnownNullable(Opaque(delimiter)))
    // Spark would fold `array(a, b)[5]` to a NULL, which then reads as 0. The index must be checked instead.
    case item: GetArrayItem if item.failOnError && item.ordinal.foldable && !item.nullable =>
      item.copy(ordinal = Opaque(item.ordinal))
    case mended @ NullableElements(value) if mended.dataType == value.dataType => value
  }

  /** These go wrong however they are computed. A call that was a constant stays one. */
  def withRightValue: PartialFunction[Expression, Expression] =
    ExactDecimals.mend.orElse(withNullThreshold).orElse(CutCharacters.mend).orElse {
      // Arithmetic on these positions overflows near the ends of the range of an INT.
      case element: ElementAt if element.left.dataType.isInstanceOf[ArrayType] =>
        element.copy(right = negatable(element.right))
      case insert: ArrayInsert => insert.copy(posExpr = negatable(insert.posExpr))
      case slice: Slice => slice.copy(length = bounded(slice.length))
      case overlay: Overlay =>
        CutCharacters.mended(overlay.copy(pos = bounded(overlay.pos), len = bounded(overlay.len)))

      // Spark gives the nearest BIGINT for a number that is beyond them all, and 0 for NaN. A cast fails in ANSI mode.
      case Ceil(number) if number.dataType == DoubleType => Cast(invoke(classOf[Math], "ceil", number), LongType)
      case Floor(number) if number.dataType == DoubleType => Cast(invoke(classOf[Math], "floor", number), LongType)
      case SecondsToTimestamp(seconds) if seconds.dataType == DoubleType || seconds.dataType == FloatType =>
        val number = if (seconds.dataType == DoubleType) seconds else Cast(seconds, DoubleType)
        SecondsToTimestamp(prepared(number, "withinTimestamps"))

      case parse @ (_: ParseJson | _: JsonToStructs) if parse.dataType == VariantType =>
        parse.mapChildren(prepared(_, "spoiledIfHalfACharacter"))

      case Asinh(number) => invoke(MendedFunctions.getClass, "asinh", number)
      case mask: Mask =>
        StaticInvoke(MendedFunctions.getClass, mask.dataType, "mask", mask.children, propagateNull = false)
    }

  /** Generated code gives NULL, but the interpreter, which computes constants, takes a NULL threshold for 0. */
  private def withNullThreshold: PartialFunction[Expression, Expression] = {
    case distance @ Levenshtein(_, _, Some(most)) if most.nullable =>
      val known = CutCharacters.mend(distance.copy(threshold = Some(Coalesce(Seq(most, Literal(0))))))
      If(IsNull(most), Literal(null, distance.dataType), known)
  }

  private def bounded(position: Expression): Expression = adjusted(position, "bounded", MendedFunctions.bounded)

  private def negatable(position: Expression): Expression = adjusted(position, "negatable", MendedFunctions.negatable)

  private def adjusted(position: Expression, method: String, adjust: Int => Int): Expression = position match {
    case IntegerLiteral(constant) => Literal(adjust(constant))
    case _ => prepared(position, method)
  }

  private def prepared(argument: Expression, method: String): Expression = argument match {
    case call: StaticInvoke if call.functionName == method && call.staticObject == MendedFunctions.getClass => call
    case _ => invoke(MendedFunctions.getClass, method, argument)
  }

  private def invoke(owner: Class[_], method: String, argument: Expression): Expression =
    StaticInvoke(owner, argument.dataType, method, Seq(argument), returnNullable = false)
}
