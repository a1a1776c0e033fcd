package hypercube.spark.exec.vector.grouping

import hypercube.core.vector.aggregate.{Aggregate, SumRange}
import hypercube.spark.logical.scans.PossibleErrors
import hypercube.spark.runtime.columnar.ValueKinds
import org.apache.spark.QueryContext
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.util.MathUtils
import org.apache.spark.sql.types._

/**
 * Expresses the buffers of Spark's aggregate functions by our aggregates. The buffers are exactly Spark's, so either
 * phase of an aggregation can be Spark's own, and each function's own expression makes its result from them.
 *
 * @param call adds an aggregate to the operator, and returns its result's columns, which have the given types
 * @param isLastPhase if so, a function whose buffer is an object gives its result in place of that
 */
private final class AggregateCalls(
    arguments: ArgumentColumns,
    call: (Aggregate, Seq[DataType]) => Seq[Attribute],
    isLastPhase: Boolean = true) {
  import AggregateCalls._

  /** The function's buffer after it has seen the rows that pass the filter. */
  def update(function: AggregateFunction, filter: Option[Expression]): Seq[Expression] = {
    def column(value: Expression): Int = arguments.numberOf(filter match {
      case Some(condition) if !cannotFail(value) => If(condition, value, Literal(null, value.dataType))
      case _ => value
    })
    def results(aggregate: Aggregate, types: DataType*) = call(filter.foldLeft(aggregate)(filtered), types)
    def buffer(aggregate: Aggregate) = results(aggregate, function.aggBufferAttributes.map(_.dataType): _*)
    def count(value: Expression) =
      results(new Aggregate.Count(if (value.nullable) column(value) else Aggregate.Count.ROWS), LongType).head
    def sum(value: Expression, sumType: DataType, zeroIfEmpty: Boolean) = {
      val terms = if (sumType == DoubleType && value.dataType != DoubleType) Cast(value, DoubleType) else value
      results(summing(function, column(terms), sumType, zeroIfEmpty, ofSums = false), sumType).head
    }

    function match {
      case WithObjectState(own) =>
        val bound = own.mapChildren(_.transformUp { case read: Attribute =>
          BoundReference(arguments.numberOf(read), read.dataType, nullable = true)
        })
        val phase = ObjectPhase(bound.asInstanceOf[TypedImperativeAggregate[Any]], None, isLastPhase)
        results(phase, phase.resultType)
      case Count(values) =>
        val nullables = values.filter(_.nullable)
        val whereAllAreSet = nullables.reduceRightOption((one, rest) => If(IsNull(one), nullLike(rest), rest))
        Seq(count(whereAllAreSet.getOrElse(Literal.TrueLiteral)))
      case Sum(value, _) if isDecimal(value) =>
        Seq(sum(value, function.dataType, zeroIfEmpty = true), EqualTo(count(value), Literal(0L)))
      case Sum(value, _) => Seq(sum(value, function.dataType, zeroIfEmpty = false))
      case average: Average => Seq(sum(average.child, average.sumDataType, zeroIfEmpty = true), count(average.child))
      case moments: CentralMomentAgg => buffer(new Aggregate.Variance(column(moments.children.head)))
      case _: Corr | _: Covariance =>
        buffer(CovariancePhase(function.children.toList.map(column), function.aggBufferAttributes.size))
      case percentile: Percentile =>
        results(phaseOf(percentile, column(percentile.child), merges = false), percentileType)
      case _ => buffer(choosing(function, function.children.map(column)))
    }
  }

  /** The function's buffer after it has merged the buffers that the input has in these columns. */
  def merge(function: AggregateFunction, parts: Seq[Attribute]): Seq[Expression] = {
    val columns = parts.map(arguments.numberOf)
    def buffer(aggregate: Aggregate) = call(aggregate, parts.map(_.dataType))
    def sum(part: Int, zeroIfEmpty: Boolean) = {
      val sumType = parts(part).dataType
      call(summing(function, columns(part), sumType, zeroIfEmpty, ofSums = true), Seq(sumType)).head
    }

    function match {
      case WithObjectState(own) =>
        val phase = ObjectPhase(own, columns.headOption, isLastPhase)
        call(phase, Seq(phase.resultType))
      case _: Sum if isDecimal(function) =>
        val areAllEmpty = call(new Aggregate.Extreme(columns(1), false), Seq(BooleanType))
        Seq(sum(0, zeroIfEmpty = true), Coalesce(areAllEmpty :+ Literal.TrueLiteral))
      case _: Sum => Seq(sum(0, zeroIfEmpty = false))
      case _: Count | _: Average => parts.indices.map(sum(_, zeroIfEmpty = true))
      case _: CentralMomentAgg => buffer(new Aggregate.MergedVariance(columns(0), columns(1), columns(2)))
      case _: Corr | _: Covariance => buffer(CovariancePhase(columns.toList, parts.size))
      case percentile: Percentile => call(phaseOf(percentile, columns.head, merges = true), Seq(percentileType))
      case _: First | _: Last => buffer(filtered(choosing(function, columns), parts(1)))
      case _ => buffer(choosing(function, columns))
    }
  }

  private def percentileType: DataType = if (isLastPhase) DoubleType else BinaryType

  private def phaseOf(function: Percentile, column: Int, merges: Boolean): Aggregate = {
    val fraction = PercentilePhase.fractionOf(function).filter(_ => isLastPhase)
    PercentilePhase(column, function.child.dataType, merges, fraction, function.reverse)
  }

  private def filtered(aggregate: Aggregate, condition: Expression): Aggregate =
    new Aggregate.Filtered(aggregate, arguments.numberOf(condition))
}

private object AggregateCalls {

  /** Why our aggregates cannot compute the function, if they cannot. */
  def obstacle(function: AggregateFunction): Option[String] = function match {
    case _: Count | _: StddevPop | _: StddevSamp | _: VariancePop | _: VarianceSamp => None
    case sum: Sum if sum.dataType == LongType && sum.evalContext.evalMode == EvalMode.TRY =>
      Some("try_sum of integers has no vector aggregate")
    case _: Sum | _: Average if function.dataType.isInstanceOf[NumericType] => None
    case _: Min | _: Max => ArgumentColumns.keyObstacle(function.children)
    case by: MaxMinBy => ArgumentColumns.keyObstacle(Seq(by.orderingExpr)).orElse(choiceObstacle(by, by.valueExpr))
    case _: First | _: Last => choiceObstacle(function, function.children.head)
    case _ => Some(s"${function.prettyName} giving ${function.dataType.sql} has no vector aggregate")
  }

  /** Spark computes such a value only for the rows that it chooses, so an error in any other row must not be raised. */
  def choiceObstacle(function: Expression, value: Expression): Option[String] =
    Option.when(!cannotFail(value) && new PossibleErrors((_, _) => None).existIn(Seq(value), Nil)) {
      s"${function.prettyName} computes its value for only some of the rows"
    }

  /** The function's result, from its buffer. */
  def result(function: AggregateFunction, buffer: Seq[Expression]): Expression = function match {
    case declared: DeclarativeAggregate =>
      val values = AttributeMap(function.aggBufferAttributes.zip(buffer))
      declared.evaluateExpression.transformUp {
        case part: AttributeReference => values(part)
        // A sum that is not null is known to fit, so Spark's slow check is left to raise the error.
        case check: CheckOverflowInSum => Coalesce(Seq(check.child, check))
      }
    case _ => buffer.head
  }

  private def choosing(function: AggregateFunction, columns: Seq[Int]): Aggregate = function match {
    case First(_, ignoreNulls) => new Aggregate.NthValue(columns.head, 1, false, ignoreNulls)
    case Last(_, ignoreNulls) => new Aggregate.NthValue(columns.head, 1, true, ignoreNulls)
    case _: MaxMinBy => new Aggregate.ExtremeBy(columns(0), columns(1), function.isInstanceOf[MaxBy])
    case _: Min | _: Max => new Aggregate.Extreme(columns.head, function.isInstanceOf[Max])
    case _ => throw new IllegalArgumentException(s"${function.prettyName} has no vector aggregate")
  }

  private def summing(
      function: AggregateFunction,
      column: Int,
      sumType: DataType,
      zeroIfEmpty: Boolean,
      ofSums: Boolean): Aggregate = (sumType, function) match {
    case (DoubleType, _) => new Aggregate.FloatingSum(column, zeroIfEmpty)
    case (decimal: DecimalType, _) =>
      new Aggregate.ExactSum(
        column,
        new SumRange.Digits(decimal.precision, ValueKinds.of(decimal), ofSums),
        zeroIfEmpty)
    case (_, sum: Sum) if sum.evalContext.evalMode == EvalMode.ANSI =>
      new Aggregate.ExactSum(column, FailOnOverflow(sum.getContextOrNull()), zeroIfEmpty)
    case _ => new Aggregate.ExactSum(column, WrapOnOverflow, zeroIfEmpty)
  }

  private def cannotFail(value: Expression): Boolean = value match {
    case _: Attribute | _: Literal => true
    case UnscaledValue(decimal) => cannotFail(decimal)
    case _ => false
  }

  private def isDecimal(value: Expression): Boolean = value.dataType.isInstanceOf[DecimalType]

  private def nullLike(value: Expression): Literal = Literal(null, value.dataType)

  private final case class FailOnOverflow(context: QueryContext) extends SumRange.Word {
    override def overflowed(): Unit = { val _ = MathUtils.addExact(Long.MaxValue, 1L, context) }
  }

  private case object WrapOnOverflow extends SumRange.Word {
    override def overflowed(): Unit = ()
  }
}
