package hypercube.spark.vector.grouping

import org.apache.spark.sql.catalyst.expressions.{Alias, Expression}
import org.apache.spark.sql.execution.SparkPlan

/** Tells which rows of a plan's partitions lie together, beyond what its order says. */
trait Clustering {

  /** Sets of values, such that in each partition the rows that agree in all of a set follow one another. */
  def of(plan: SparkPlan): Seq[Seq[Expression]]

  /** As many of these keys as the plan's rows are known to be clustered by. */
  private[grouping] final def among(keys: Seq[Expression], plan: SparkPlan): Seq[Expression] = {
    val values = keys.map(_.transformUp { case Alias(value, _) => value })
    val sortedBy = plan.outputOrdering.map(key => values.find(value => key.children.exists(value.semanticEquals)))
    val known = of(plan).filter(_.forall(part => values.exists(part.semanticEquals)))
    (sortedBy.takeWhile(_.isDefined).flatten +: known).maxBy(_.size)
  }
}

object Clustering {
  val unknown: Clustering = _ => Nil
}
