package hypercube.spark.fixes

import scala.collection.mutable.ArrayBuffer

import hypercube.spark.logical.PlanEquivalence
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.analysis.AnalysisErrorAt
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, ListAgg, TypedImperativeAggregate}
import org.apache.spark.sql.catalyst.expressions.{Cast, Expression, NullOrdering, SortDirection, SortOrder}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Pivot}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{AGGREGATE_EXPRESSION, PIVOT}
import org.apache.spark.sql.types._

/**
 * Spark's `listagg` with plain values for its sort keys. The rewrites of PIVOT and of several DISTINCT aggregates replace
 * each child of a function as though it were a value, which fails on a sort order.
 *
 * @param directions one for each key
 */
private[spark] final case class PlainListAgg(
    value: Expression,
    delimiter: Expression,
    keys: Seq[Expression],
    directions: Seq[(SortDirection, NullOrdering)],
    mutableAggBufferOffset: Int = 0,
    inputAggBufferOffset: Int = 0)
    extends TypedImperativeAggregate[ArrayBuffer[Any]] {
  @transient private lazy val function: ListAgg = ListAgg(
    value,
    delimiter,
    keys.zip(directions).map { case (key, (direction, nulls)) => SortOrder(key, direction, nulls, Nil) })

  override def children: Seq[Expression] = value +: delimiter +: keys
  override def nullable: Boolean = true
  override def dataType: DataType = value.dataType
  override def prettyName: String = "listagg"
  override def sql(isDistinct: Boolean): String = function.sql(isDistinct)

  override def createAggregationBuffer(): ArrayBuffer[Any] = function.createAggregationBuffer()
  override def update(list: ArrayBuffer[Any], row: InternalRow): ArrayBuffer[Any] = function.update(list, row)
  override def merge(list: ArrayBuffer[Any], other: ArrayBuffer[Any]): ArrayBuffer[Any] = function.merge(list, other)
  override def eval(list: ArrayBuffer[Any]): Any = function.eval(list)
  override def serialize(list: ArrayBuffer[Any]): Array[Byte] = function.serialize(list)
  override def deserialize(bytes: Array[Byte]): ArrayBuffer[Any] = function.deserialize(bytes)

  override def withNewMutableAggBufferOffset(offset: Int): PlainListAgg = copy(mutableAggBufferOffset = offset)
  override def withNewInputAggBufferOffset(offset: Int): PlainListAgg = copy(inputAggBufferOffset = offset)

  /** PIVOT makes every child NULL in the rows of other cells, but the delimiter must stay a constant. */
  override protected def withNewChildrenInternal(others: IndexedSeq[Expression]): Expression =
    copy(value = others.head, delimiter = if (others(1).foldable) others(1) else delimiter, keys = others.drop(2))
}

private[spark] object PlainListAgg {
  private[fixes] object Insert extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan =
      if (!SparkFixesExtension.appliesTo(plan)) plan
      else
        plan.transformUpWithSubqueriesAndPruning(_.containsPattern(AGGREGATE_EXPRESSION)) { case node =>
          node.transformExpressionsUp(withPlainKeys)
        }
  }

  /** Spark rewrites a PIVOT in the round of analysis after the one that resolves its functions. */
  private[fixes] object InsertInPivots extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan =
      if (!SparkFixesExtension.appliesTo(plan)) plan
      else
        plan.resolveOperatorsUpWithPruning(_.containsPattern(PIVOT)) { case pivot: Pivot =>
          pivot.transformExpressionsUp(withPlainKeys)
        }
  }

  /** Spark makes text of the values but not of their sort key, and then refuses the two for being different. */
  private[fixes] object InsertForDistinctNumbers extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan =
      if (!SparkFixesExtension.appliesTo(plan)) plan
      else
        plan.resolveExpressionsWithPruning(_.containsPattern(AGGREGATE_EXPRESSION)) {
          case call @ AggregateExpression(list: ListAgg, _, true, _, _) if list.resolved && spellsItsKey(list) =>
            withPlainKeys(call)
        }
  }

  /** Whether two values are equal just if their keys are. That is not so for the zeros of a double, or for an hour that comes twice. */
  private def spellsItsKey(list: ListAgg): Boolean = (list.child, list.orderExpressions) match {
    case (Cast(value, StringType, _, _), Seq(key)) if PlanEquivalence.holds(key.child, value) =>
      PartialFunction.cond(value.dataType) {
        case ByteType | ShortType | IntegerType | LongType | BooleanType | DateType | TimestampNTZType |
            _: DecimalType =>
          true
      }
    case _ => false
  }

  private def withPlainKeys: PartialFunction[Expression, Expression] = {
    case call @ AggregateExpression(list @ ListAgg(value, delimiter, order, _, _), _, _, _, _) if list.resolved =>
      if (call.isDistinct && list.needSaveOrderValue && !spellsItsKey(list)) refuseOrderOfDistinct(list)
      val directions = order.map(key => key.direction -> key.nullOrdering)
      call.copy(aggregateFunction = PlainListAgg(value, delimiter, order.map(_.child), directions))
  }

  /** Spark's own check comes after the rewrite of a PIVOT, and would no longer find the function. */
  private def refuseOrderOfDistinct(list: ListAgg): Nothing = list.failAnalysis(
    "INVALID_WITHIN_GROUP_EXPRESSION.MISMATCH_WITH_DISTINCT_INPUT",
    Map(
      "funcName" -> list.prettyName,
      "funcArg" -> list.child.sql,
      "orderingExpr" -> list.orderExpressions.map(_.child.sql).mkString(", "))
  )
}
