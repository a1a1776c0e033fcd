package hypercube.spark.fixes

import hypercube.spark.fixes.CastLoss.{isExactNumber, isTime}
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.analysis.TypeCoercion
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.types._

/** Mends the operands of a comparison, to which Spark has just given a common type. */
private final class ExactComparison(checks: CommonTypeChecks) extends SQLConfHelper {

  /** @param mayRoundDown says for each operand whether the outcome is the same if it is rounded down to the others' unit */
  def of(operands: Seq[Expression], mayRoundDown: Int => Boolean = _ => false): Seq[Expression] = {
    val common = operands.head.dataType
    val (texts, others) = operands
      .map(ImplicitCast.operandOf(_).dataType)
      .filter(_ != NullType)
      .distinct
      .partition(_.isInstanceOf[StringType])
    if (others.nonEmpty && others.forall(isExactNumber)) {
      if (needKeys(operands, texts.nonEmpty)) operands.map(key) else operands
    } else if (texts.nonEmpty && common.isInstanceOf[StringType]) {
      // Without ANSI mode, IN compares a text and a time or a double as texts, although `=` does not.
      TypeCoercion
        .findWiderTypeWithoutStringPromotion(others)
        .filter(typed => isTime(typed) || typed.isInstanceOf[NumericType])
        .fold(operands)(typed => of(operands.map(cast(_, typed)), mayRoundDown))
    } else if (texts.nonEmpty && isTime(common)) {
      operands.zipWithIndex.map {
        case (ImplicitCast(cast), at) =>
          Unrounded.below(cast, if (mayRoundDown(at)) CastLoss.WholeOnly else CastLoss.Everything)
        case (time, _) => time
      }
    } else byFields(operands).getOrElse(checks.checked(operands))
  }

  /**
   * Keys are exact for any values, but have no vector kernel. So two decimals keep their common type if that has room for ordinary
   * amounts. In ANSI mode a text keeps its cast to an integer too. Both of these casts fail where they would change a value.
   */
  private def needKeys(operands: Seq[Expression], hasText: Boolean): Boolean = {
    val lossy = operands.collect { case ImplicitCast(cast) if !isKnownExact(cast) => cast }
    operands.head.dataType match {
      case _: StringType => hasText
      case common: DecimalType =>
        lossy.exists(cast => !CommonTypeChecks.onlyAddsPlaces(cast.child.dataType, common)) ||
        lossy.nonEmpty && common.scale > KeepPlacesOfOperands.MostPlaces
      case DoubleType => hasText && lossy.nonEmpty
      case _ => hasText && lossy.exists(!_.ansiEnabled)
    }
  }

  private def isKnownExact(cast: Cast): Boolean = cast.child match {
    case Literal(null, _) => true
    case Literal(value, _) =>
      Option(cast.copy(evalMode = EvalMode.TRY).eval()).map(NumberKey.ofValue).contains(NumberKey.ofValue(value)) &&
      (cast.dataType != DoubleType || NumberKey.numberIn(value).forall(_.precision <= CastLoss.DigitsOfADouble))
    case _ => !CastLoss.of(cast).isPossible
  }

  private def key(operand: Expression): Expression = ImplicitCast.operandOf(operand) match {
    case text if text.dataType.isInstanceOf[StringType] =>
      TextKey(text, operand.dataType, EvalMode.fromSQLConf(conf))
    case missing if missing.dataType == NullType => Literal(null, StringType)
    case number => NumberKey(number)
  }

  private def cast(operand: Expression, to: DataType): Expression = ImplicitCast.operandOf(operand) match {
    case value if value.dataType == to => value
    case value => Cast(value, to, Some(conf.sessionLocalTimeZone))
  }

  /** Rows that are written out, as in `(a, b) IN ((1, 2), (3, 4))`, are mended field by field. */
  private def byFields(operands: Seq[Expression]): Option[Seq[Expression]] = {
    val rows = operands.collect {
      case row: CreateNamedStruct => row.valExprs
      case ImplicitCast(cast @ Cast(row: CreateNamedStruct, StructType(fields), _, _)) =>
        row.valExprs.zip(fields).map { case (value, field) => cast.copy(value, field.dataType) }
    }
    Option.when(rows.size == operands.size) {
      val columns = rows.transpose.map(of(_))
      if (columns == rows.transpose) operands
      else
        columns.transpose.map(row =>
          CreateNamedStruct(row.zipWithIndex.flatMap { case (value, at) => Seq(Literal(at.toString), value) }))
    }
  }
}
