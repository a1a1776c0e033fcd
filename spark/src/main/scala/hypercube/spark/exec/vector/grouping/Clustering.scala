package hypercube.spark.exec.vector.grouping

import hypercube.spark.logical.PlanEquivalence
import org.apache.spark.sql.catalyst.expressions.{Alias, Expression}
import org.apache.spark.sql.execution.SparkPlan

/** Tells which rows of a plan's partitions lie together, beyond what its order says. */
trait Clustering {

  /**
   * Sets of values, such that in each partition the rows that agree in all of a set follow one another. A shard whose
   * key is a column of integers keeps NULL with 0, so its rows are clustered by `coalesce(key, 0)`.
   */
  def of(plan: SparkPlan): Seq[Seq[Expression]]

  /** Values that these keys decide, and that the plan's rows are known to be clustered by. */
  private[grouping] final def among(keys: Seq[Expression], plan: SparkPlan): Seq[Expression] = {
    val values = keys.map(_.transformUp { case Alias(value, _) => value })
    val sortedBy =
      plan.outputOrdering.map(key => values.find(value => key.children.exists(PlanEquivalence.holds(value, _))))
    val known = of(plan).filter(_.flatMap(_.references).forall(column => values.exists(column.semanticEquals)))
    (sortedBy.takeWhile(_.isDefined).flatten +: known).maxBy(_.size)
  }
}

object Clustering {
  val unknown: Clustering = _ => Nil
}
