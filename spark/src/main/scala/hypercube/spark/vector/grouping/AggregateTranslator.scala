package hypercube.spark.vector.grouping

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.vector.aggregate.{Aggregate, Aggregation}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, Complete, Final, PartialMerge}
import org.apache.spark.sql.execution.aggregate.{BaseAggregateExec, SortAggregateExec}
import org.apache.spark.sql.execution.{SortExec, SparkPlan}
import org.apache.spark.sql.types.DataType

/** Translates one phase of an aggregation. */
private final class AggregateTranslator(plan: BaseAggregateExec, clustering: Clustering) {
  private val keyAttributes = plan.groupingExpressions.map(_.toAttribute)
  private val arguments = new ArgumentColumns(plan.child.output, leading = Nil)
  private val aggregates = mutable.LinkedHashMap.empty[Aggregate, Seq[Attribute]]
  private val calls = new AggregateCalls(arguments, add)

  def translate: Either[String, GroupingStep] =
    Option
      .when(plan.isStreaming)("a streaming aggregate keeps its state in Spark")
      .orElse(ArgumentColumns.keyObstacle(plan.groupingExpressions))
      .orElse(plan.aggregateExpressions.flatMap(call => AggregateCalls.obstacle(call.aggregateFunction)).headOption)
      .toLeft(plan.child match {
        case sort: SortExec if servesOnlyTheGrouping(sort) => step(sort.child, sortsGroups = true)
        case child => step(child, sortsGroups = false)
      })

  /** Spark sorts the rows when a buffer has no fixed size. We hash them, and keep its promise by sorting the groups. */
  private def servesOnlyTheGrouping(sort: SortExec): Boolean =
    plan.isInstanceOf[SortAggregateExec] && sort.sortOrder.size == keyAttributes.size

  private def step(input: SparkPlan, sortsGroups: Boolean): GroupingStep = {
    val keys = plan.groupingExpressions.map(arguments.numberOf).toArray
    val clusteredKeys = clustering.among(plan.groupingExpressions, input).map(arguments.numberOf).toArray
    val results = resultsFrom(buffers())
    val aggregation = new Aggregation(arguments.kinds, keys, java.util.List.copyOf(aggregates.keys.asJavaCollection))
    val groups = keyAttributes ++ aggregates.values.flatten
    val aggregate = OperatorChain((rows, _, context) => aggregation.open(rows, clusteredKeys, context))
    val sort = Option.when(sortsGroups)(SortTranslator.sorting(groups, keyAttributes.map(SortOrder(_, Ascending))))
    val operators = Seq(arguments.projection, aggregate) ++ sort :+ OperatorChain.project(results, groups)
    GroupingStep(input, operators.reduce(_ andThen _))
  }

  /** The buffers that are to be merged are the input's last columns, whatever their names. */
  private def buffers(): Seq[Seq[Expression]] = {
    def merges(call: AggregateExpression) = call.mode == PartialMerge || call.mode == Final
    def width(call: AggregateExpression) = call.aggregateFunction.aggBufferAttributes.size
    val parts = plan.child.output.takeRight(plan.aggregateExpressions.filter(merges).map(width).sum).iterator
    plan.aggregateExpressions.toList.map { call =>
      if (merges(call)) calls.merge(call.aggregateFunction, Seq.fill(width(call))(parts.next()))
      else calls.update(call.aggregateFunction, call.filter)
    }
  }

  /** A phase that is not the last gives its keys and its buffers, whatever its plan calls them. */
  private def resultsFrom(buffers: Seq[Seq[Expression]]): Seq[Expression] =
    if (plan.aggregateExpressions.forall(call => call.mode == Final || call.mode == Complete)) {
      val results = plan.aggregateExpressions.map(_.aggregateFunction).lazyZip(buffers).map(AggregateCalls.result)
      val byAttribute = AttributeMap(plan.aggregateAttributes.zip(results))
      plan.resultExpressions.map(_.transformUp { case column: Attribute => byAttribute.getOrElse(column, column) })
    } else keyAttributes ++ buffers.flatten

  private def add(aggregate: Aggregate, types: Seq[DataType]): Seq[Attribute] =
    aggregates.getOrElseUpdate(aggregate, types.map(AttributeReference("aggregate", _)()))
}
