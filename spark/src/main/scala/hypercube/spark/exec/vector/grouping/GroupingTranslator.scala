package hypercube.spark.exec.vector.grouping

import hypercube.core.vector.sort.SortOperator
import org.apache.spark.sql.catalyst.expressions.{Ascending, Expression, SortOrder}
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.aggregate._
import org.apache.spark.sql.execution.window.{Partial, WindowExec, WindowGroupLimitExec}
import org.apache.spark.sql.execution.{SortExec, SparkPlan}

/** Translates Spark's aggregates, sorts and windows to vector operators that give the same rows. */
object GroupingTranslator {

  /** Marks an operator whose rows go straight into an exchange, so that it need not keep its promise of an order. */
  val OrderIsUnused: TreeNodeTag[Unit] = TreeNodeTag("hypercube.orderIsUnused")

  /** None if the operator is of another kind, and a reason if it is of these kinds but is not covered. */
  def translate(plan: SparkPlan, clustering: Clustering): Option[Either[String, GroupingStep]] =
    PartialFunction
      .condOpt(plan) {
        case _: HashAggregateExec | _: ObjectHashAggregateExec | _: SortAggregateExec =>
          new AggregateTranslator(plan.asInstanceOf[BaseAggregateExec], clustering).translate
        case sort: SortExec => SortTranslator.translate(sort.child, sort.sortOrder, SortOperator.NO_LIMIT)
        case WindowExec(columns, keys, order, child) => new WindowTranslator(keys, order, child).append(columns)
        case WindowGroupLimitExec(keys, order, ranking, limit, Partial, sort: SortExec)
            if plan.getTagValue(OrderIsUnused).isDefined =>
          for {
            sorting <- SortTranslator.translate(sort.child, sort.sortOrder, SortOperator.NO_LIMIT)
            limiting <- new WindowTranslator(keys, order, sort).limit(ranking, limit)
          } yield GroupingStep(sort.child, sorting.operators.andThen(limiting.operators).whileItThins)
        case WindowGroupLimitExec(keys, order, ranking, limit, _, child) =>
          new WindowTranslator(keys, order, child).limit(ranking, limit)
      }

  /** Sorts the rows that agree in the word, which must follow one another. */
  def sortWithin(word: Expression, input: SparkPlan, order: Seq[SortOrder]): Either[String, GroupingStep] =
    ArgumentColumns.keyObstacle(order).toLeft {
      val byWord = SortOrder(word, Ascending)
      GroupingStep(input, SortTranslator.sorting(input.output, byWord +: order, Seq(byWord)))
    }

  /** The rows of each partition of its input that a top-k may need. Spark's operator then merges those few. */
  def topOfEachPartition(input: SparkPlan, order: Seq[SortOrder], limit: Int): Either[String, GroupingStep] =
    SortTranslator.translate(input, order, limit.toLong)
}
