package hypercube.spark.fixes

import java.math.BigDecimal

import hypercube.core.error.{CodedException, ErrorCode}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{Max, MaxMinBy, Min, Mode}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.types.{NullType, StringType}

/**
 * Parameters that are numerals, and meet nothing that gives them a type, stay texts. As texts, 1000 would come before 900.
 * So they are ordered by value where they are a call's own operands, and anywhere else an order that would be wrong is refused.
 */
private object NumeralOrder {

  /** A choice among numerals stays the text that it was. */
  val byValue: PartialFunction[Expression, Expression] = {
    case Least(Numerals(texts)) => texts.minBy(_._2)._1
    case Greatest(Numerals(texts)) => texts.maxBy(_._2)._1
    case ArrayMin(CreateArray(Numerals(texts), _)) => texts.minBy(_._2)._1
    case ArrayMax(CreateArray(Numerals(texts), _)) => texts.maxBy(_._2)._1
    case Inequality(test) if Numerals.unapply(test.children).isDefined => test.mapChildren(NumberKey(_))
    case Between(value, low, high, _) if Numerals.unapply(Seq(value, low, high)).isDefined =>
      And(LessThanOrEqual(NumberKey(low), NumberKey(value)), LessThanOrEqual(NumberKey(value), NumberKey(high)))
  }

  /** For an analysed plan. */
  def check(plan: LogicalPlan): Unit = {
    lazy val values = new DerivedValues(plan, TextParameters.isParameter)
    lazy val hasNumerals = values.sources.exists(source => NumberKey.numberIn(source.eval()).isDefined)
    for {
      node <- plan.collectWithSubqueries { case node => node }
      operands <- node.expressions.flatMap(_.collect(ordered))
      if operands.exists(DerivedValues.holdsText) && hasNumerals && operands.exists(values.contains)
      texts <- values.textsIn(operands)
    } requireOneOrder(texts)
  }

  private def ordered: PartialFunction[Expression, Seq[Expression]] = {
    case Inequality(test) => test.children
    case call @ (_: Least | _: Greatest | _: ArrayMin | _: ArrayMax | _: SortArray | _: Min | _: Max | _: SortOrder) =>
      call.children
    case call: Mode if call.reverseOpt.isDefined => call.children
    case call: MaxMinBy => Seq(call.orderingExpr)
  }

  private def requireOneOrder(texts: Set[String]): Unit = {
    val numerals = texts.toSeq.sorted.flatMap(text => NumberKey.numberIn(text).map(text -> _))
    if (numerals.size == texts.size) {
      numerals.zip(numerals.drop(1)).collectFirst {
        case ((first, larger), (second, smaller)) if larger.compareTo(smaller) > 0 =>
          throw new CodedException(
            ErrorCode.BAD_SQL,
            s"A parameter is ordered as a text here, so that '$first' would come before '$second'. " +
              "Cast it to a number, or to STRING if you mean that order."
          )
      }
    }
  }

  private object Inequality {
    def unapply(test: BinaryComparison): Option[Expression] = Option.when(Equality.unapply(test).isEmpty)(test)
  }

  /** Constant texts with a parameter among them, of which each is a numeral or NULL. Gives the numerals with their values. */
  private object Numerals {
    def unapply(values: Seq[Expression]): Option[Seq[(Expression, BigDecimal)]] =
      if (!values.forall(isUntyped) || !values.exists(_.exists(TextParameters.isParameter))) None
      else {
        val constants = values.flatMap(value => MixedOperands.constant(value).map(value -> _.value))
        val texts = constants.filter(_._2 != null)
        val numerals = texts.flatMap { case (value, text) => NumberKey.numberIn(text).map(value -> _) }
        Option.when(constants.size == values.size && numerals.size == texts.size && texts.nonEmpty)(numerals)
      }

    private def isUntyped(value: Expression): Boolean =
      value.resolved && (value.dataType.isInstanceOf[StringType] || value.dataType == NullType) &&
        !value.exists(part => part.isInstanceOf[NumberKey] || DerivedValues.isCastToText(part))
  }
}
