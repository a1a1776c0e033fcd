package hypercube.spark.recognise

import scala.collection.mutable

import hypercube.spark.codegen.WordTypes
import hypercube.spark.recognise.Repeatability.makesAChoice
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, Sum}
import org.apache.spark.sql.catalyst.optimizer.InlineCTE
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, LogicalPlan, Project}
import org.apache.spark.sql.catalyst.trees.TreePattern
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PlanInternals
import org.apache.spark.sql.types.{DataType, Decimal, DecimalType}

/**
 * A query cut at its [[ComparedAggregates]]. Each is computed once, however many read it, and is then a table to them.
 *
 * The stages may raise errors that the query would not, since they have groups that no reader wants.
 *
 * @param stages each after those that it reads
 * @param rest not yet optimised
 */
final case class StagedPlan(stages: Seq[SharedSubplan], rest: LogicalPlan)

object StagedPlan {

  /** With more digits after the point, a word has too few before it. */
  private val FinestNarrowedScale = 6

  /** None if there is nowhere to cut. The clock is read first, so that all stages have the same time. */
  def of(session: SparkSession, analysed: LogicalPlan): Option[StagedPlan] = {
    val plan = InlineCTE()(session.sessionState.optimizer.FinishAnalysis(analysed))
    // Spark makes a subquery's arbitrary choice once for all its copies, where each stage would make it anew.
    val mayCut =
      plan.deterministic && !plan.containsPattern(TreePattern.CTE) && !plan.subqueriesAll.exists(makesAChoice)
    val keys = if (mayCut) ComparedAggregates.keysIn(plan) else Set.empty[Any]
    def stageOf(part: LogicalPlan) = Option
      .when(keys.nonEmpty && ComparedAggregates.valuesOf(part).nonEmpty && !part.isInstanceOf[Project])(part)
      .map(PlanEquivalence.key)
      .filter(keys(_) && PlanInternals.isStorable(part))
    val needed = NeededColumns.of(plan).flatMap { case (part, places) => stageOf(part).map(_ -> places) }
    val columns = needed.groupMapReduce(_._1)(_._2)(_ ++ _).transform((_, places) => places.toSeq.sorted)
    val stages = mutable.LinkedHashMap.empty[Any, SharedSubplan]
    def cut(part: LogicalPlan): LogicalPlan = stageOf(part).fold(part.mapChildren(cut)) { key =>
      def stage = new SharedSubplan(session, narrowed(part.mapChildren(cut), columns(key)))
      reader(part, columns(key), stages.getOrElseUpdate(key, stage))
    }
    val rest = cut(plan)
    Option.when(stages.nonEmpty)(StagedPlan(stages.values.toSeq, rest))
  }

  /**
   * A sum of decimals has a type that is too wide for a word, and bounds need words. Its values nearly always fit one.
   * If one does not, the stage fails.
   */
  private def narrowed(part: LogicalPlan, places: Seq[Int]): LogicalPlan = {
    val values = ComparedAggregates.valuesOf(part)
    val columns = places.map(part.output).map { column =>
      column.dataType match {
        case wide: DecimalType if values(column.exprId) && isNarrowed(wide) =>
          Alias(Cast(column, DecimalType(Decimal.MAX_LONG_DIGITS, wide.scale), None, EvalMode.ANSI), column.name)()
        case _ => column
      }
    }
    Project(columns, part.transform { case aggregate: Aggregate => aggregate.transformExpressionsUp(summingWords) })
  }

  /** Spark adds decimals as longs only where that cannot overflow. A stage may fail, and so can afford to try. */
  private def summingWords: PartialFunction[Expression, Expression] = {
    case whole @ AggregateExpression(sum: Sum, _, _, _, _)
        if WordTypes.areExact(sum.child.dataType) && isNarrowed(sum.dataType) =>
      val words = Sum(UnscaledValue(sum.child), sum.evalContext.copy(evalMode = EvalMode.ANSI))
      val wide = sum.dataType.asInstanceOf[DecimalType]
      MakeDecimal(whole.copy(aggregateFunction = words), wide.precision, wide.scale)
  }

  private def isNarrowed(dataType: DataType): Boolean = PartialFunction.cond(dataType) { case wide: DecimalType =>
    wide.precision > Decimal.MAX_LONG_DIGITS && wide.scale <= FinestNarrowedScale
  }

  /** Has the part's own columns, with their ids and types. Those that are not stored are null, and are never read. */
  private def reader(part: LogicalPlan, places: Seq[Int], stage: SharedSubplan): LogicalPlan = {
    val stored = stage.plan.output.map(_.newInstance())
    val columns = part.output.zipWithIndex.map { case (column, at) =>
      val value = stored.lift(places.indexOf(at)).getOrElse(Literal(null, column.dataType))
      Alias(Cast(value, column.dataType), column.name)(column.exprId, column.qualifier, Some(column.metadata))
    }
    Project(columns, Materialized(stored, stage))
  }
}
