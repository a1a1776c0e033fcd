package hypercube.spark.exec.vector.grouping

import hypercube.core.vector.keys.{KeyColumns, SegmentedOperator}
import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.vector.aggregate.{Aggregate, Aggregation}
import hypercube.spark.exec.KnownPartitioningExec
import hypercube.spark.fixes.GuardedMoments.functionOf
import hypercube.spark.runtime.expression.CompiledExpression
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.execution.aggregate.{BaseAggregateExec, SortAggregateExec}
import org.apache.spark.sql.execution.{ExpandExec, SortExec, SparkPlan}
import org.apache.spark.sql.types.{DataType, LongType}

/** Translates one phase of an aggregation. */
private final class AggregateTranslator(plan: BaseAggregateExec, clustering: Clustering) {
  private val keyAttributes = plan.groupingExpressions.map(_.toAttribute)
  private val segment = AttributeReference("segment", LongType, nullable = false)()
  private val arguments = new ArgumentColumns(plan.child.output :+ segment, leading = Nil)
  private val aggregates = mutable.LinkedHashMap.empty[Aggregate, Seq[Attribute]]
  private val calls = new AggregateCalls(arguments, add, isLastPhase)

  def translate: Either[String, GroupingStep] =
    AggregateTranslator
      .obstacle(plan)
      .toLeft(plan.child match {
        case sort: SortExec if servesOnlyTheGrouping(sort) => step(sort.child, sortsGroups = true)
        case child => expandedInSegments(child).getOrElse(step(child, sortsGroups = false))
      })

  /**
   * An expansion, as for several DISTINCT aggregates, gives each batch several times and so tears a key's rows apart.
   * If every copy is grouped by that key, the copies are still clustered by the segment of whole keys that they came from.
   */
  private def expandedInSegments(child: SparkPlan): Option[GroupingStep] = for {
    KnownPartitioningExec(ExpandExec(projections, output, rows), _) <- Some(child)
    if plan.outputOrdering.isEmpty && projections.flatten.forall(CompiledExpression.obstacleInPipeline(_).isEmpty)
    kept = output.zip(projections.transpose.map(_.distinct)).collect {
      case (column, Seq(only)) if plan.groupingExpressions.exists(column.semanticEquals) => only
    }
    words <- clustering.of(rows).find(_.flatMap(_.references).forall(column => kept.exists(column.semanticEquals)))
  } yield {
    val columns = new ArgumentColumns(rows.output, leading = rows.output)
    val (keys, kinds) = (words.map(columns.numberOf).toArray, columns.kinds)
    val numbering = OperatorChain((input, _, _) => SegmentedOperator.numbering(input, KeyColumns.of(kinds, keys: _*)))
    val expansion = OperatorChain.expand(projections.map(_ :+ segment), columns.attributes :+ segment)
    val aggregation = aggregating(Seq(segment), sortsGroups = false)
    GroupingStep(rows, Seq(columns.projection, numbering, expansion, aggregation).reduce(_ andThen _))
  }

  /** Spark sorts the rows when a buffer has no fixed size. We hash them, and keep its promise by sorting the groups. */
  private def servesOnlyTheGrouping(sort: SortExec): Boolean =
    plan.isInstanceOf[SortAggregateExec] && sort.sortOrder.size == keyAttributes.size

  private def step(input: SparkPlan, sortsGroups: Boolean): GroupingStep =
    GroupingStep(input, aggregating(clustering.among(plan.groupingExpressions, input), sortsGroups))

  /** @param clustered values that the keys decide, and that the input is clustered by */
  private def aggregating(clustered: Seq[Expression], sortsGroups: Boolean): OperatorChain = {
    val keys = plan.groupingExpressions.map(arguments.numberOf).toArray
    val together = clustered.map(arguments.numberOf)
    val sortsRows = !keys.forall(together.contains) &&
      plan.aggregateExpressions.exists(call => WithObjectState.unapply(call.aggregateFunction).isDefined)
    val clusteredKeys = (if (sortsRows) (together ++ keys).distinct else together).toArray
    val results = resultsFrom(buffers())
    val aggregation = new Aggregation(arguments.kinds, keys, java.util.List.copyOf(aggregates.keys.asJavaCollection))
    val groups = keyAttributes ++ aggregates.values.flatten
    val isMergedLater = plan.requiredChildDistributionExpressions.isEmpty
    val aggregate = OperatorChain { (rows, _, context) =>
      if (isMergedLater) aggregation.openPartial(rows, clusteredKeys, context)
      else aggregation.open(rows, clusteredKeys, context)
    }
    val sort = Option.when(sortsGroups)(SortTranslator.sorting(groups, keyAttributes.map(SortOrder(_, Ascending))))
    val columns = arguments.attributes
    val sortOfRows = Option.when(sortsRows) {
      val order = clusteredKeys.toSeq.map(key => SortOrder(columns(key), Ascending))
      SortTranslator.sorting(columns, order, order.take(together.distinct.size))
    }
    val operators =
      (arguments.projection +: sortOfRows.toSeq :+ aggregate) ++ sort :+ OperatorChain.project(results, groups)
    operators.reduce(_ andThen _)
  }

  /** The buffers that are to be merged are the input's last columns, whatever their names. */
  private def buffers(): Seq[Seq[Expression]] = {
    def merges(call: AggregateExpression) = call.mode == PartialMerge || call.mode == Final
    def width(call: AggregateExpression) = call.aggregateFunction.aggBufferAttributes.size
    val parts = plan.child.output.takeRight(plan.aggregateExpressions.filter(merges).map(width).sum).iterator
    plan.aggregateExpressions.toList.map { call =>
      if (merges(call)) calls.merge(functionOf(call), Seq.fill(width(call))(parts.next()))
      else calls.update(functionOf(call), call.filter)
    }
  }

  /** A phase that is not the last gives its keys and its buffers, whatever its plan calls them. */
  private def resultsFrom(buffers: Seq[Seq[Expression]]): Seq[Expression] =
    if (isLastPhase) {
      val results = plan.aggregateExpressions.map(_.aggregateFunction).lazyZip(buffers).map(AggregateCalls.result)
      val byAttribute = AttributeMap(plan.aggregateAttributes.zip(results))
      plan.resultExpressions.map(_.transformUp { case column: Attribute => byAttribute.getOrElse(column, column) })
    } else keyAttributes ++ buffers.flatten

  private def isLastPhase: Boolean =
    plan.aggregateExpressions.forall(call => call.mode == Final || call.mode == Complete)

  private def add(aggregate: Aggregate, types: Seq[DataType]): Seq[Attribute] =
    aggregates.getOrElseUpdate(aggregate, types.map(AttributeReference("aggregate", _)()))
}

private object AggregateTranslator {
  def obstacle(plan: BaseAggregateExec): Option[String] = Option
    .when(plan.isStreaming)("a streaming aggregate keeps its state in Spark")
    .orElse(ArgumentColumns.keyObstacle(plan.groupingExpressions))
    .orElse(
      plan.aggregateExpressions
        .map(functionOf)
        .filterNot(isOnlyForGroups)
        .flatMap(AggregateCalls.obstacle)
        .headOption)

  /** These have an accumulator, but no window function. */
  private def isOnlyForGroups(function: AggregateFunction): Boolean = PartialFunction.cond(function) {
    case WithObjectState(_) | _: Percentile | _: Corr | _: CovPopulation | _: CovSample => true
  }
}
