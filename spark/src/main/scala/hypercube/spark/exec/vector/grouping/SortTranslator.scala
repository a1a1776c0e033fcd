package hypercube.spark.exec.vector.grouping

import hypercube.core.vector.Operator
import hypercube.core.vector.keys.{KeyColumns, SegmentedOperator}
import hypercube.core.vector.sort.SortOperator
import org.apache.spark.sql.catalyst.expressions.{Attribute, SortOrder}
import org.apache.spark.sql.execution.SparkPlan

/** Sorts each partition of a plan's rows. */
private object SortTranslator {

  /** Where the input is sorted by the first keys already, only a short stretch is sorted at a time. */
  def translate(input: SparkPlan, order: Seq[SortOrder], limit: Long): Either[String, GroupingStep] =
    ArgumentColumns.keyObstacle(order).toLeft {
      val sortedKeys = input.outputOrdering.zip(order).takeWhile { case (has, wanted) => has.satisfies(wanted) }.size
      val segmentKeys = if (limit == SortOperator.NO_LIMIT) order.take(sortedKeys) else Nil
      GroupingStep(input, sorting(input.output, order, segmentKeys, limit))
    }

  /** @param segmentKeys if there are any, rows move only within a segment of the input that has whole runs of them */
  def sorting(
      columns: Seq[Attribute],
      order: Seq[SortOrder],
      segmentKeys: Seq[SortOrder] = Nil,
      limit: Long = SortOperator.NO_LIMIT): OperatorChain = {
    val arguments = new ArgumentColumns(columns, leading = columns)
    val keys = arguments.sortKeys(order)
    val segmentColumns = segmentKeys.map(key => arguments.numberOf(key.child)).toArray
    val kinds = arguments.kinds
    val sort = OperatorChain { (input, _, context) =>
      def sorted(rows: Operator): Operator = new SortOperator(rows, kinds, keys, limit, context)
      if (segmentColumns.isEmpty) sorted(input)
      else SegmentedOperator.bySingleBatches(input, KeyColumns.of(kinds, segmentColumns: _*), sorted(_))
    }
    arguments.projection.andThen(sort).andThen(OperatorChain.project(columns, arguments.attributes))
  }
}
