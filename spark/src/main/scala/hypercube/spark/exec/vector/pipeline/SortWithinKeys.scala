package hypercube.spark.exec.vector.pipeline

import hypercube.spark.exec.WindowSizeCheckExec
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression, SortOrder}
import org.apache.spark.sql.catalyst.plans.logical.Sort
import org.apache.spark.sql.catalyst.plans.physical.Partitioning
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.exchange.Exchange
import org.apache.spark.sql.execution.window.{WindowExec, WindowGroupLimitExec}

/**
 * A window needs each of its partitions together and in order, but the partitions may come in any order. Where they lie
 * within a shard's keys, this rule sorts only each key's rows, which the layout has mostly sorted already. An operator
 * further up that relied on the full order gets a sort of its own.
 */
private object SortWithinKeys {
  def apply(plan: SparkPlan): SparkPlan = if (isOrderPromised(plan)) plan else relaxed(plan)

  private def relaxed(plan: SparkPlan): SparkPlan = {
    val inputs = plan.children.lazyZip(plan.requiredChildOrdering).map { (child, wanted) =>
      val rows = if (child.isInstanceOf[Exchange]) apply(child) else relaxed(child)
      def isSorted(input: SparkPlan) = SortOrder.orderingSatisfies(input.outputOrdering, wanted)
      windowKeys(plan).flatMap(withinKeys(rows, _, wanted)).getOrElse {
        if ((rows eq child) || isSorted(rows) || !isSorted(child)) rows else SortExec(wanted, global = false, rows)
      }
    }
    if (inputs.corresponds(plan.children)(_ eq _)) plan else plan.withNewChildren(inputs)
  }

  private def windowKeys(plan: SparkPlan): Option[Seq[Expression]] = PartialFunction.condOpt(plan) {
    case window: WindowExec => window.partitionSpec
    case limit: WindowGroupLimitExec => limit.partitionSpec
  }

  private def withinKeys(rows: SparkPlan, keys: Seq[Expression], order: Seq[SortOrder]): Option[SparkPlan] = {
    def decides(word: Expression) = word.references.forall(column => keys.exists(column.semanticEquals))
    def sorted(input: SparkPlan) = ShardClustering.of(input).flatten.find(decides).map(KeySortExec(_, order, input))
    def isSortedWithinKeys(input: SparkPlan): Boolean = input match {
      case sort: KeySortExec => decides(sort.word) && SortOrder.orderingSatisfies(sort.order, order)
      case _: ProjectExec | _: FilterExec | _: WindowExec | _: WindowGroupLimitExec | _: WindowSizeCheckExec =>
        isSortedWithinKeys(input.children.head)
      case _ => false
    }
    rows match {
      case check: WindowSizeCheckExec => withinKeys(check.child, keys, order).map(input => check.copy(child = input))
      case SortExec(own, false, input, _) => sorted(input).filter(_ => own.size == order.size)
      case _ if SortOrder.orderingSatisfies(rows.outputOrdering, order) || isSortedWithinKeys(rows) => Some(rows)
      case _ => sorted(rows)
    }
  }

  /** Spark drops a user's sort, or a writer's, that a window's has made needless. */
  private def isOrderPromised(plan: SparkPlan): Boolean =
    plan.outputOrdering.nonEmpty && plan.logicalLink.forall(_.exists(_.isInstanceOf[Sort]))
}

/**
 * Sorts the rows that have the same word for their key, which follow one another. It promises Spark no order, since the
 * keys may come in any.
 */
private final case class KeySortExec(word: Expression, order: Seq[SortOrder], child: SparkPlan) extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override def outputPartitioning: Partitioning = child.outputPartitioning

  override protected def doExecute(): RDD[InternalRow] = SortExec(order, global = false, child).execute()

  override protected def withNewChildInternal(other: SparkPlan): SparkPlan = copy(child = other)
}
