package hypercube.spark.logical.scans

import java.util.IdentityHashMap

import scala.jdk.CollectionConverters._

import hypercube.core.layout.ColumnExtremes
import hypercube.spark.logical.{
  BroadcastInput,
  BroadcastJoins,
  CubeJoin,
  FlattenedJoins,
  Materialized,
  MultiJoin,
  OptimizerBarrier,
  PlanEquivalence,
  ReadersGuards,
  SharedSubplan,
  TableSnapshot
}
import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, Sum}
import org.apache.spark.sql.catalyst.optimizer.NormalizeNaNAndZero
import org.apache.spark.sql.catalyst.plans.LeftSingle
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.types.{DateType, Decimal, DecimalType, DoubleType, NumericType}

/**
 * Tells which steps of an opened plan may raise an error on some row, whichever of the tables' rows it is made from.
 * Whatever is not known to be harmless may.
 *
 * @param extremesOf a table's column, if they are known
 */
final class PossibleErrors(extremesOf: (TableSnapshot, Int) => Option[ColumnExtremes]) {
  private val known = new IdentityHashMap[LogicalPlan, Magnitudes].asScala

  /** In the step itself. Those of a block are in its conditions. */
  def existAt(step: LogicalPlan): Boolean = step match {
    case block: OpenBlock => existIn(block.joins.conditions, block.inputs)
    case Join(_, _, LeftSingle, _, _) => true
    case _ => existIn(step.expressions, step.children)
  }

  /** In expressions over the columns of these inputs. */
  def existIn(expressions: Seq[Expression], inputs: Seq[LogicalPlan]): Boolean = {
    lazy val magnitudes = ofAll(inputs)
    expressions.exists(_.exists { operator =>
      FlattenedJoins.mayRaise(operator) && !PossibleErrors.isHarmless(operator, magnitudes)
    })
  }

  private def ofAll(plans: Seq[LogicalPlan]): Magnitudes =
    plans.map(of).reduceOption(_ joined _).getOrElse(Magnitudes.Unknown)

  private def of(plan: LogicalPlan): Magnitudes = known.getOrElse(
    plan, {
      val columns = plan.output.map(_.exprId).zip(ofOutput(plan))
      known(plan) = Magnitudes(columns.groupMapReduce(_._1)(_._2)(_.max(_)), mostRows(plan))
      known(plan)
    }
  )

  /** For a block, its tuples. */
  private def mostRows(plan: LogicalPlan): Double = plan match {
    case scan: NumberedScan => scan.computed.fold(scan.table.rows.toDouble)(stage => of(stage.optimised).rows)
    case Materialized(_, stage) => of(stage.optimised).rows
    case block: OpenBlock => ofAll(block.inputs).rows
    case cube: CubeJoin => ofAll(cube.block.joins.inputs).rows
    case leaf: LeafNode => TableSnapshot.of(leaf).fold(Double.PositiveInfinity)(_.rows.toDouble)
    case _: BroadcastJoins | _: BroadcastInput | _: OptimizerBarrier => ofAll(plan.children).rows
    case union: Union => union.children.map(of(_).rows).sum
    case Expand(projections, _, child) => projections.size * of(child).rows
    case _: Project | _: Filter | _: Sort | _: Window | _: WindowGroupLimit | _: Join => ofAll(plan.children).rows
    case aggregate: Aggregate => of(aggregate.child).rows + 1
    case _ => Double.PositiveInfinity
  }

  private def ofOutput(plan: LogicalPlan): Seq[Double] = plan match {
    case scan: NumberedScan if scan.computed.nonEmpty =>
      val stored = ofStage(scan.computed.get)
      scan.output.map(column => stored(scan.table.ordinalOf(column).get))
    case scan: NumberedScan => scan.output.map(ofColumn(Some(scan.table), _))
    case Materialized(_, stage) => ofStage(stage)
    case block: OpenBlock => ofBlock(block.cube, block.block, block.inputs)
    case cube: CubeJoin => ofBlock(cube, cube.block, cube.block.joins.inputs)
    case leaf: LeafNode => leaf.output.map(ofColumn(TableSnapshot.of(leaf), _))
    case _: BroadcastJoins | _: BroadcastInput | _: OptimizerBarrier => plan.output.map(ofAll(plan.children).of)
    case union: Union => union.children.map(branch => branch.output.map(of(branch).of)).transpose.map(_.max)
    case Expand(projections, _, child) => projections.map(_.map(of(child).of)).transpose.map(_.max)
    case Project(columns, child) => columns.map(of(child).of)
    case Aggregate(_, columns, child, _) => columns.map(of(child).of)
    case window: Window => (window.child.output ++ window.windowExpressions).map(of(window.child).of)
    case join: Join if join.duplicateResolved => join.output.map(ofAll(join.children).of)
    case _: Filter | _: Sort | _: WindowGroupLimit => plan.output.map(ofAll(plan.children).of)
    case _ => plan.output.map(Magnitudes.Unknown.of)
  }

  /** A stage's plan has not been opened, so its blocks and tables are seen as Spark has them. */
  private def ofStage(stage: SharedSubplan): Seq[Double] = stage.optimised.output.map(of(stage.optimised).of)

  /** A block's totals are only ever added up, so they count as those of one tuple. */
  private def ofBlock(cube: CubeJoin, block: MultiJoin, inputs: Seq[LogicalPlan]): Seq[Double] =
    cube.totals.fold[Seq[Expression]](block.output)(_.ofOne(block.output)).map(ofAll(inputs).of)

  private def ofColumn(table: Option[TableSnapshot], column: Attribute): Double = table
    .flatMap(own => own.ordinalOf(column).flatMap(extremesOf(own, _)))
    .filter(_ => Magnitudes.isMeasured(column.dataType) && WordTypes.hold(column.dataType))
    .map(words => if (words.least > words.greatest) 0 else words.greatest.toDouble.max(-words.least.toDouble))
    .fold(Magnitudes.Unknown.of(column))(Magnitudes.ofWord(_, column.dataType))
}

object PossibleErrors {

  /** For designing a layout, before the tables' values are known. No answer may rely on it. */
  def ofSmallValues: PossibleErrors = new PossibleErrors((_, _) => Some(new ColumnExtremes(0, 0, 0)))

  /** Whether one operator raises no error, given that its operands do not. */
  private def isHarmless(operator: Expression, magnitudes: => Magnitudes): Boolean = operator match {
    // Spark computes it before any row is read.
    case subquery: ScalarSubquery => !subquery.isCorrelated
    case _: KnownFloatingPointNormalized | _: NormalizeNaNAndZero | _: SpecialFrameBoundary | _: Length => true
    case Cast(time, DateType, _, _) if time.dataType != DateType && WordTypes.areTimes(time.dataType) => true

    // The optimiser and the blocks add decimals as words only where the sum has room.
    case _: UnscaledValue | _: MakeDecimal | Sum(_: UnscaledValue, _) => true
    case Cast(AggregateExpression(Sum(_: MakeDecimal, _), _, _, _, _), _: DecimalType, _, _) => true

    case Divide(_, divisor, _) if isNeverZero(divisor) =>
      operator.dataType == DoubleType || magnitudes.fits(operator).contains(true)
    case division: DivModLike if !isPositive(division.right) => false
    case _: IntegralDivide => WordTypes.areIntegers(operator.children.head.dataType)
    case _ => magnitudes.fits(operator).getOrElse(ReadersGuards.isHarmless(operator))
  }

  /** As `nullif(x, 0)` is. */
  private def isNeverZero(value: Expression): Boolean = PartialFunction.cond(value) {
    case Cast(number, to, _, _) if Cast.canUpCast(number.dataType, to) || to == DoubleType => isNeverZero(number)
    case If(EqualTo(tested, zero: Literal), Literal(null, _), number) =>
      number.dataType.isInstanceOf[NumericType] && PlanEquivalence.holds(tested, number) && zero == Literal.default(
        zero.dataType)
  }

  private def isPositive(value: Expression): Boolean = PartialFunction.cond(value) {
    case Literal(number: Number, _) => number.doubleValue > 0
    case Literal(number: Decimal, _) => number.toDouble > 0
  }
}
