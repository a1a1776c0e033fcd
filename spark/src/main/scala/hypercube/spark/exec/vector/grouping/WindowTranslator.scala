package hypercube.spark.exec.vector.grouping

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.vector.VectorExpression
import hypercube.core.vector.aggregate.Aggregate
import hypercube.core.vector.window.WindowFunction.{Framed, Ntile, Ranking}
import hypercube.core.vector.window.{WindowFunction => VectorFunction, WindowOperator}
import hypercube.spark.exec.WindowSizeCheckExec
import hypercube.spark.runtime.expression.CompiledExpression
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, Average, Percentile}
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.types._

/** Translates the functions over one window, or a limit on the rows of each of its partitions. */
private final class WindowTranslator(partitionKeys: Seq[Expression], order: Seq[SortOrder], child: SparkPlan) {
  import WindowTranslator._

  private val arguments = new ArgumentColumns(child.output, leading = child.output)
  private val frames = new FrameTranslator(order, child.output, child.conf.sessionLocalTimeZone)
  private val calls = mutable.LinkedHashMap.empty[Call, Seq[Attribute]]

  def append(columns: Seq[Expression]): Either[String, GroupingStep] = {
    def obstacles(part: Expression): Seq[String] = part match {
      case SizeOfSet(window, _) => frames.obstacle(window).toSeq
      case window: WindowExpression => obstacle(window).toSeq
      case _ => part.children.flatMap(obstacles)
    }
    keyObstacle.orElse(columns.flatMap(obstacles).headOption).toLeft {
      val results = columns.toList.map(_.transformDown {
        case SizeOfSet(window, collected) =>
          val count = OverFrame(new Aggregate.DistinctCount(arguments.numberOf(collected)), frames.of(window))
          Cast(add(count, Seq(LongType)).head, IntegerType, None, EvalMode.ANSI)
        case window: WindowExpression => value(window)
      })
      step(OperatorChain.project(child.output ++ results, _))
    }
  }

  def limit(ranking: Expression, mostRank: Int): Either[String, GroupingStep] = keyObstacle.toLeft {
    val isKept = LessThanOrEqual(add(Ranked(rankings(ranking)), Seq(LongType)).head, Literal(mostRank.toLong))
    step(columns => OperatorChain.filter(isKept, columns).andThen(OperatorChain.project(child.output, columns)))
  }

  private def step(above: Seq[Attribute] => OperatorChain): GroupingStep = {
    val (partitionColumns, orderKeys) = (partitionKeys.map(arguments.numberOf).toArray, arguments.sortKeys(order))
    val (kinds, functions) = (arguments.kinds, calls.keys.toList)
    val window = OperatorChain { (input, partition, context) =>
      val created = functions.map(_.create(_.create(partition, context.checkCancelled)))
      new WindowOperator(input, kinds, partitionColumns, orderKeys, created.asJava, context)
    }
    val operators = arguments.projection.andThen(window).andThen(above(arguments.attributes ++ calls.values.flatten))
    child match {
      // Our windows count their rows in longs, and a rank that outgrows an INT fails in its cast.
      case check: WindowSizeCheckExec => GroupingStep(check.child, operators)
      case _ => GroupingStep(child, operators)
    }
  }

  private def keyObstacle: Option[String] = ArgumentColumns.keyObstacle(partitionKeys ++ order)

  private def obstacle(window: WindowExpression): Option[String] = window.windowFunction match {
    case ranking if rankings.isDefinedAt(ranking) => None
    case shift: FrameLessOffsetWindowFunction => AggregateCalls.choiceObstacle(shift, shift.input)
    case nth: NthValue => AggregateCalls.choiceObstacle(nth, nth.input).orElse(frames.obstacle(window))
    case AggregateExpression(average: Average, _, _, _, _) if mayOutgrowItsSum(average) =>
      Some("over a window, Spark lets the sum of an average outgrow 38 digits")
    case AggregateExpression(share: Percentile, _, false, None, _) if slidesAsAWord(share, window) =>
      frames.obstacle(window)
    case AggregateExpression(function, _, false, None, _) =>
      AggregateCalls.obstacle(function).orElse(frames.obstacle(window))
    case other => Some(s"${other.sql} has no vector window function")
  }

  private def value(window: WindowExpression): Expression = window.windowFunction match {
    case AggregateExpression(share: Percentile, _, _, _, _) =>
      val values = if (share.child.dataType.isInstanceOf[DecimalType]) Cast(share.child, DoubleType) else share.child
      val percentile = new Aggregate.Percentile(arguments.numberOf(values), PercentilePhase.fractionOf(share).get)
      add(OverFrame(percentile, frames.of(window)), Seq(DoubleType)).head
    case AggregateExpression(function, _, _, _, _) =>
      val overFrame =
        new AggregateCalls(arguments, (aggregate, types) => add(OverFrame(aggregate, frames.of(window)), types))
      AggregateCalls.result(function, overFrame.update(function, filter = None))
    case shift: FrameLessOffsetWindowFunction => shifted(shift, integer(shift.offset).toLong)
    case nth: NthValue => nthValue(nth, integer(nth.offset).toLong, fromEnd = false, frames.of(window)).head
    case fraction if fraction.dataType == DoubleType => add(Ranked(rankings(fraction)), Seq(DoubleType)).head
    case rank => Cast(add(Ranked(rankings(rank)), Seq(LongType)).head, IntegerType, None, EvalMode.ANSI)
  }

  private def shifted(shift: FrameLessOffsetWindowFunction, offset: Long): Expression =
    if (offset == 0) shift.input
    else {
      val frame = if (offset < 0) FrameTranslator.EarlierRows else FrameTranslator.LaterRows
      val valueAndFound = nthValue(shift, offset.abs, fromEnd = offset < 0, frame)
      shift.default match {
        case Literal(null, _) => valueAndFound(0)
        case default => If(valueAndFound(1), valueAndFound(0), default)
      }
    }

  private def nthValue(
      function: OffsetWindowFunction,
      position: Long,
      fromEnd: Boolean,
      frame: FrameTranslator.Frame): Seq[Attribute] = {
    val nth = new Aggregate.NthValue(arguments.numberOf(function.input), position, fromEnd, function.ignoreNulls)
    add(OverFrame(nth, frame), Seq(function.input.dataType, BooleanType))
  }

  private def add(call: Call, types: Seq[DataType]): Seq[Attribute] =
    calls.getOrElseUpdate(call, types.map(AttributeReference("window", _)()))
}

private object WindowTranslator {

  /** A window function as it goes to the tasks. */
  private sealed trait Call {
    def create(instantiate: CompiledExpression => VectorExpression): VectorFunction
  }

  private final case class Ranked(function: VectorFunction) extends Call {
    override def create(instantiate: CompiledExpression => VectorExpression): VectorFunction = function
  }

  private final case class OverFrame(aggregate: Aggregate, frame: FrameTranslator.Frame) extends Call {
    override def create(instantiate: CompiledExpression => VectorExpression): VectorFunction =
      new Framed(aggregate, frame.first.create(instantiate), frame.last.create(instantiate))
  }

  private val rankings: PartialFunction[Expression, VectorFunction] = {
    case _: RowNumber => Ranking.ROW_NUMBER
    case _: Rank => Ranking.RANK
    case _: DenseRank => Ranking.DENSE_RANK
    case _: PercentRank => Ranking.PERCENT_RANK
    case _: CumeDist => Ranking.CUME_DIST
    case NTile(buckets) => new Ntile(integer(buckets))
  }

  private def integer(constant: Expression): Int = constant.eval().asInstanceOf[Int]

  /** Doubles tell decimals of 15 digits apart. Spark computes a whole partition's percentile once, and in less memory. */
  private def slidesAsAWord(share: Percentile, window: WindowExpression): Boolean =
    PercentilePhase.fractionOf(share).isDefined && !share.reverse &&
      !PartialFunction.cond(share.child.dataType) { case decimal: DecimalType => decimal.precision > 15 } &&
      !PartialFunction.cond(window.windowSpec.frameSpecification) { case frame: SpecifiedWindowFrame =>
        frame.isUnbounded
      }

  private def mayOutgrowItsSum(average: Average): Boolean = (average.child.dataType, average.sumDataType) match {
    case (terms: DecimalType, sum: DecimalType) => sum.precision - terms.precision < 10
    case _ => false
  }
}
