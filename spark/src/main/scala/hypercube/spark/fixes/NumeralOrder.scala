package hypercube.spark.fixes

import java.math.BigDecimal

import hypercube.core.error.{CodedException, ErrorCode}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.types.{NullType, NumericType, StringType}

/**
 * Parameters that are numerals, and meet nothing that gives them a type, stay texts. As texts, 1000 would come before 900.
 * So they are ordered by value where they are a call's own operands, and anywhere else an order that would be wrong is refused.
 * So is such an order of a client's strings, and an order of numbers that Spark has made texts because they met one.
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
    val orders = plan
      .collectWithSubqueries(_.expressions.flatMap(_.collect(ordered)))
      .flatten
      .filter(_.exists(DerivedValues.holdsText))
    if (orders.nonEmpty) {
      checkParameters(plan, orders)
      if (SparkFixesExtension.appliesTo(plan)) checkChosenNumbers(plan, orders)
    }
  }

  private def checkParameters(plan: LogicalPlan, orders: Seq[Seq[Expression]]): Unit = {
    val values = new DerivedValues(plan, text => TextParameters.isParameter(text) || isAClientsString(text))
    for {
      operands <- orders
      (first, second) <- values.textsIn(operands).flatMap(misordered) if operands.exists(values.contains)
    } throw new CodedException(
      ErrorCode.BAD_SQL,
      s"A parameter is ordered as a text here, so that '$first' would come before '$second'. " +
        "Cast it to a number, or to STRING if you mean that order."
    )
  }

  /** Spark pastes an argument into the statement, and maps each of its characters to the start of its marker. */
  private def isAClientsString(value: Expression): Boolean = PartialFunction.cond(value) {
    case Literal(_, _: StringType) =>
      value.origin.positionMapper.zip(value.origin.startIndex).exists { case (places, start) =>
        places.mapToOriginal(start) == places.mapToOriginal(start + 1)
      }
  }

  /** Without ANSI mode, a choice or a union of a number and a text is a text. Beside a word such as 'total', that is meant. */
  private def checkChosenNumbers(plan: LogicalPlan, orders: Seq[Seq[Expression]]): Unit = {
    def chosenFrom(isSource: PartialFunction[Expression, Boolean]) =
      new DerivedValues(plan, PartialFunction.cond(_)(isSource), givesAnArgument)
    val numbers = chosenFrom { case ImplicitCast(cast) =>
      cast.resolved && !cast.ansiEnabled && cast.dataType.isInstanceOf[StringType] &&
      cast.child.dataType.isInstanceOf[NumericType]
    }
    val words = chosenFrom { case Literal(text, _: StringType) => text != null && NumberKey.numberIn(text).isEmpty }
    if (numbers.sources.nonEmpty && orders.exists(own => own.exists(numbers.contains) && !own.exists(words.contains)))
      throw new CodedException(
        ErrorCode.BAD_SQL,
        "A number is ordered as a text here, so that 1000 would come before 900, because it meets a text in a " +
          "CASE, a coalesce, a UNION or the like. Cast the text to a number, or the number to STRING if you mean that order."
      )
  }

  private def givesAnArgument(call: Expression): Boolean = call match {
    case _: If | _: CaseWhen | _: Coalesce | _: Nvl | _: Nvl2 | _: NullIf | _: With | _: Alias => true
    case _: CreateArray | _: GetArrayItem | _: ElementAt | _: Explode | _: Collect[_] | _: CreateNamedStruct => true
    case _: AggregateExpression | _: First | _: Last | _: AnyValue | _: MaxMinBy => true
    case _: WindowExpression | _: OffsetWindowFunction => true
    case _ => false
  }

  private def ordered: PartialFunction[Expression, Seq[Expression]] = {
    case Inequality(test) => test.children
    case call @ (_: Least | _: Greatest | _: ArrayMin | _: ArrayMax | _: SortArray | _: Min | _: Max | _: SortOrder) =>
      call.children
    case call: Mode if call.reverseOpt.isDefined => call.children
    case call: MaxMinBy => Seq(call.orderingExpr)
  }

  /** If all are numerals, two whose order as texts is not that of their values. */
  private def misordered(texts: Set[String]): Option[(String, String)] = {
    val numerals = texts.toSeq.sorted.flatMap(text => NumberKey.numberIn(text).map(text -> _))
    numerals.zip(numerals.drop(1)).collectFirst {
      case ((first, larger), (second, smaller)) if numerals.size == texts.size && larger.compareTo(smaller) > 0 =>
        first -> second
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
