package hypercube.spark.rules

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{SortExec, SparkPlan}
import org.apache.spark.sql.execution.exchange.{Exchange, ShuffleExchangeExec}

/**
 * Makes a shuffle's map task give the same output each time, although it draws random values or numbers a block's rows.
 *
 * `rand()` gives a task's n-th row the same value in every attempt, but a block gives its rows in another
 * order. If a lost map output were made again with other values, its rows would go to other reducers than before, and
 * those that had finished would miss some and repeat others. So the rows are sorted before anything is drawn for them.
 */
private[spark] object SortBeforeRandomValues extends Rule[SparkPlan] {
  override def apply(plan: SparkPlan): SparkPlan = plan.transformUp {
    case exchange: ShuffleExchangeExec if exchange.outputPartitioning.numPartitions > 1 => exchange.mapChildren(inStage)
  }

  private def inStage(plan: SparkPlan): SparkPlan = plan match {
    case _: Exchange => plan
    case _ if plan.expressions.exists(_.exists(goesByPosition)) => plan.mapChildren(child => sorted(inStage(child)))
    case _ => plan.mapChildren(inStage)
  }

  private def goesByPosition(value: Expression): Boolean =
    value.isInstanceOf[ExpressionWithRandomSeed] || value.isInstanceOf[MonotonicallyIncreasingID]

  /** Whatever order the rows have is kept, and its ties are broken. */
  private def sorted(rows: SparkPlan): SparkPlan = {
    val others = rows.output.filter { column =>
      RowOrdering.isOrderable(column.dataType) && !rows.outputOrdering.exists(_.child.semanticEquals(column))
    }
    if (others.isEmpty || !PhysicalPlans.readsOurOperators(rows)) rows
    else SortExec(rows.outputOrdering ++ others.map(SortOrder(_, Ascending)), global = false, rows)
  }
}
