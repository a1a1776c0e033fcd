package hypercube.spark.logical

import org.apache.spark.sql.catalyst.expressions.{Expression, Unevaluable}
import org.apache.spark.sql.types.{DataType, DoubleType}

/**
 * Some number within the error of a [[LinearForm]], as a side of a [[ValueBound]]. It is an expression only so that its
 * columns can be replaced. Spark never evaluates it.
 *
 * @param weights on the words of the children
 */
private[spark] final case class WeightedSum(
    children: Seq[Expression],
    weights: Seq[LinearTerm],
    constant: Double,
    error: Double)
    extends Expression
    with Unevaluable {
  override def dataType: DataType = DoubleType

  override def nullable: Boolean = children.exists(_.nullable)

  override protected def withNewChildrenInternal(others: IndexedSeq[Expression]): Expression = copy(children = others)
}

private[spark] object WeightedSum {
  def of(form: LinearForm): WeightedSum = {
    val (terms, weights) = form.terms.toSeq.sortBy(term => PlanEquivalence.rank(term._1)).unzip
    WeightedSum(terms, weights, form.constant, form.error)
  }
}
