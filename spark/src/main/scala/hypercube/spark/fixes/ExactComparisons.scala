package hypercube.spark.fixes

import hypercube.spark.limits.ValueSizes
import java.math.RoundingMode
import java.math.RoundingMode.{CEILING, FLOOR, UNNECESSARY}

import scala.util.Try

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.Project
import org.apache.spark.sql.types._

/**
 * Rewrites the comparisons whose operands Spark would round to a common type.
 *
 * @param groupingKeys must stay whole, for Spark to find them in an aggregate's results
 */
private final class ExactComparisons(approximations: Approximations, groupingKeys: Seq[Expression]) {
  import ExactComparisons._

  def mended(test: Expression): Expression = test match {
    case _: BinaryComparison if test.children.exists(operand => cutsText(operand) && !isGroupingKey(operand)) =>
      withUncutText(test)
    case _: LessThan | _: GreaterThanOrEqual => compared(test, FLOOR, CEILING)
    case _: GreaterThan | _: LessThanOrEqual => compared(test, CEILING, FLOOR)
    case list: In if list.value.dataType.isInstanceOf[StructType] => byFields(list)
    case list: In if list.value.dataType.isInstanceOf[ArrayType] => list.withNewChildren(checked(list.children))
    case _: BinaryComparison | _: In => compared(test, UNNECESSARY, UNNECESSARY)
    case InSubquery(values, list) if list.plan.output.size == values.size =>
      val (items, rows) = list.plan match {
        case casts: Project if ImplicitCast.columnsOf(casts).forall(_.references.subsetOf(casts.inputSet)) =>
          (ImplicitCast.columnsOf(casts), casts.child)
        case other => (other.output, other)
      }
      val (left, right) = values.lazyZip(items).map(paired).unzip
      if (left == values && right == items) test
      else InSubquery(left, list.withNewPlan(Project(right.map(Alias(_, "item")()), rows)))
    case _ => test
  }

  /** BETWEEN, a test for NULL, and rounding to the common type's own places need no choice to fit that type. */
  def withoutNeedlessCheck(reader: Expression): Expression = reader match {
    case With(bounds: And, Seq(CommonExpressionDef(value, id)))
        if isChecked(value) && value.deterministic && !SubqueryExpression.hasSubquery(value) =>
      bounds.transformUp { case reference: CommonExpressionRef if reference.id == id => value }
    case _: IsNull | _: IsNotNull if isChecked(reader.children.head) => reader.mapChildren(key)
    case round @ Round(value, IntegerLiteral(places), _) if isCheckedFor(value, places) =>
      round.withNewChildren(Seq(unchecked(value), round.scale))
    case cast @ Cast(value, to: DecimalType, _, _)
        if ImplicitCast.unapply(cast).isEmpty && isCheckedFor(value, to.scale) =>
      cast.mapChildren(unchecked)
    case _ => reader
  }

  private def isChecked(value: Expression): Boolean = value.dataType.isInstanceOf[DecimalType] && roundsWithin(value)

  private def isCheckedFor(value: Expression, places: Int): Boolean =
    PartialFunction.cond(value.dataType) { case common: DecimalType => common.scale == places && roundsWithin(value) }

  private def unchecked(value: Expression): Expression = value match {
    case Choice(branches, rebuild) => rebuild(branches.map(unchecked))
    case cast: Cast => Opaque(cast)
    case _ => value
  }

  /** The modes say which way the first operand and the others can be rounded without changing the outcome. */
  private def compared(test: Expression, first: RoundingMode, others: RoundingMode): Expression =
    if (!areRounded(test.children)) test
    else {
      val operands = test.children.zip(Seq(first).padTo(test.children.size, others))
      test.withNewChildren(inOwnType(operands).orElse(inCommonType(operands)).getOrElse(test.children.map(key)))
    }

  private def paired(value: Expression, item: Expression): (Expression, Expression) = {
    val pair = Seq(value, item)
    val exact = if (areRounded(pair)) pair.map(key) else checked(pair)
    (exact.head, exact.last)
  }

  private def byFields(list: In): Expression = {
    val rows = list.children.collect {
      case row: CreateNamedStruct if !isGroupingKey(row) => row.valExprs
      case ImplicitCast(cast @ Cast(row: CreateNamedStruct, StructType(fields), _, _)) if !isGroupingKey(row) =>
        row.valExprs.zip(fields).map { case (value, field) => cast.copy(value, field.dataType) }
    }
    if (rows.size < list.children.size || !rows.transpose.exists(areRounded))
      list.withNewChildren(checked(list.children))
    else {
      val columns = rows.transpose.map(column => if (areRounded(column)) column.map(key) else checked(column))
      list.withNewChildren(columns.transpose.map { row =>
        CreateNamedStruct(row.zipWithIndex.flatMap { case (value, at) => Seq(Literal(at.toString), value) })
      })
    }
  }

  private def areRounded(operands: Seq[Expression]): Boolean = isFractional(operands.head.dataType) && {
    val common = operands.head.dataType
    val values = operands.flatMap(outcomes)
    def areConstants = values.filter(value => Unrounded.mayRound(value.dataType, common)).forall(_.foldable)
    (Unrounded.mayRound(values.map(_.dataType), common) || common != DoubleType && operands.exists(roundsWithin)) &&
    (common == DoubleType || areConstants || !approximations.excuse(values, common))
  }

  /** One decimal against constants, which take its type. Such a test can still skip files. */
  private def inOwnType(operands: Seq[(Expression, RoundingMode)]): Option[Seq[Expression]] = {
    val values = operands.map { case (operand, mode) => (uncast(operand), mode) }
    values
      .map(_._1)
      .filter(value => constant(value).isEmpty || roundsWithin(value))
      .map(value => (value, value.dataType)) match {
      case Seq((column, own: DecimalType)) if !roundsWithin(column) =>
        all(values.map { case (value, mode) =>
          if (value eq column) Some(column) else constant(value).flatMap(fitted(_, own, mode))
        })
      case _ => None
    }
  }

  /** An inequality between decimals, of which one fits the common type. The join can still take a bound from it. */
  private def inCommonType(operands: Seq[(Expression, RoundingMode)]): Option[Seq[Expression]] =
    if (operands.forall { case (operand, _) => Unrounded.mayRound(uncast(operand).dataType, operand.dataType) }) None
    else
      all(operands.map { case (operand, mode) =>
        val value = uncast(operand)
        PartialFunction.condOpt(value.dataType -> operand.dataType) {
          case (own: NumericType, common: DecimalType) if mode != UNNECESSARY && !roundsWithin(value) =>
            val places = Literal(common.scale)
            if (!Unrounded.mayRound(own, common)) operand
            else
              operand.withNewChildren(Seq(if (mode == FLOOR) RoundFloor(value, places) else RoundCeil(value, places)))
        }
      })

  private def key(operand: Expression): Expression = operand match {
    // A text that is no plain number fails, or is NULL or infinite, as its cast says.
    case Coerced(text) if text.dataType.isInstanceOf[StringType] => Coalesce(Seq(NumberKey(text), NumberKey(operand)))
    case Coerced(value) if value.dataType == NullType => Literal(null, StringType)
    case Coerced(value) => key(value)
    case Choice(branches, rebuild) => rebuild(branches.map(key))
    case _ => NumberKey(operand)
  }

  /** Numbers within arrays have no key. */
  private def checked(operands: Seq[Expression]): Seq[Expression] = Unrounded.within(operands, approximations)

  private def uncast(operand: Expression): Expression = Coerced.unapply(operand).fold(operand)(uncast)

  /** The values that the operand may have, in their own types. */
  private def outcomes(operand: Expression): Seq[Expression] = uncast(operand) match {
    case Choice(branches, _) => branches.flatMap(outcomes)
    case value => Seq(value)
  }

  private def roundsWithin(operand: Expression): Boolean = uncast(operand) match {
    case choice @ Choice(branches, _) =>
      branches.exists(branch => Unrounded.mayRound(uncast(branch).dataType, choice.dataType) || roundsWithin(branch))
    case _ => false
  }

  private def isGroupingKey(value: Expression): Boolean = groupingKeys.exists(_.semanticEquals(value))

  private object Coerced {
    def unapply(operand: Expression): Option[Expression] = PartialFunction.condOpt(operand) {
      case ImplicitCast(cast) if isFractional(cast.dataType) && !isGroupingKey(cast) && mayBeNumber(cast.child) =>
        cast.child
    }
  }

  private object Choice {
    def unapply(value: Expression): Option[(Seq[Expression], Seq[Expression] => Expression)] =
      parts(value).map { case (branches, rebuild) => (asInResult(branches), rebuild) }

    /** A branch that is rounded where the choice is a result has the same value in a comparison. */
    private def asInResult(branches: Seq[Expression]): Seq[Expression] = branches.map {
      case ImplicitCast(cast @ Cast(own, common: DecimalType, _, _))
          if Unrounded.canCheck(own.dataType, common) &&
            (approximations.fitsToAmounts(cast) || approximations.excuse(branches, common)) =>
        ImplicitCast.asWritten(cast)
      case other => other
    }

    private def parts(value: Expression): Option[(Seq[Expression], Seq[Expression] => Expression)] =
      Some(value).filter(_ => isFractional(value.dataType) && !isGroupingKey(value)).collect {
        case _: Coalesce | _: Greatest | _: Least => (value.children, value.withNewChildren(_))
        case _: Nvl | _: Nvl2 => (value.children, _.head)
        case If(condition, yes, no) => (Seq(yes, no), results => If(condition, results.head, results.last))
        case CaseWhen(cases, otherwise) =>
          (cases.map(_._2) ++ otherwise, results => CaseWhen(cases.map(_._1).zip(results), results.lift(cases.size)))
      }
  }
}

private object ExactComparisons {

  /** Rounding a constant such as '1e-999999999' would take minutes. */
  private val GreatestScale: Int = 1000

  /** Without ANSI mode, Spark casts a text to the type of the integer that it is compared with, and drops its fraction. */
  def cutsText(operand: Expression): Boolean = PartialFunction.cond(operand) {
    case ImplicitCast(cast @ Cast(text, ByteType | ShortType | IntegerType | LongType, _, _))
        if text.dataType.isInstanceOf[StringType] =>
      NullIfRounded.below(cast).exists(test => constant(text).forall(known => test.isRounded(known.value)))
  }

  /** Spark's own test can skip files, so it stays if the optimiser finds a constant text to be whole. */
  private def withUncutText(test: Expression): Expression = {
    val exact = test.mapChildren(uncutKey)
    test.children
      .collectFirst { case cast: Cast if cutsText(cast) && MixedOperands.evaluable(cast).foldable => cast }
      .fold(exact) { cast =>
        val own =
          test.makeCopy(test.children.map(one => if (one eq cast) ImplicitCast.asWritten(cast) else one).toArray)
        NullIfRounded.below(cast).fold(exact)(whole => If(IsNull(whole), exact, own))
      }
  }

  /** A text that Spark reads as NULL stays NULL. A random text may be computed only once, so its number alone decides. */
  private def uncutKey(operand: Expression): Expression =
    if (!cutsText(operand)) NumberKey(operand)
    else if (!operand.deterministic) NumberKey(ImplicitCast.operandOf(operand))
    else If(IsNull(operand), Literal(null, StringType), NumberKey(ImplicitCast.operandOf(operand)))

  private def isFractional(dataType: DataType): Boolean = dataType.isInstanceOf[DecimalType] || dataType == DoubleType

  private def mayBeNumber(value: Expression): Boolean = PartialFunction.cond(value.dataType) {
    case _: NumericType | _: StringType | NullType => true
  }

  /** A computed text or array is not evaluated, since it may be of any size. */
  def constant(value: Expression): Option[Literal] = Some(MixedOperands.evaluable(value))
    .filter(_.foldable)
    .filterNot(_.exists(part => part.children.nonEmpty && ValueSizes.varies(part.dataType)))
    .flatMap(plain => MixedOperands.constant(plain.transformUp(MendScalarFunctions.withRightValue)))

  private def fitted(constant: Literal, to: DecimalType, mode: RoundingMode): Option[Literal] =
    if (constant.value == null) Some(Literal(null, to))
    else
      NumberKey.numberIn(constant.value).filter(_.scale.toLong.abs <= GreatestScale).flatMap { number =>
        Try(Literal(Decimal(number.setScale(to.scale, mode), to.precision, to.scale), to)).toOption
      }

  private def all(operands: Seq[Option[Expression]]): Option[Seq[Expression]] =
    Option.when(operands.forall(_.isDefined))(operands.flatten)
}
