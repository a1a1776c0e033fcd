package hypercube.spark.fixes

import hypercube.core.vector.aggregate.FloatingTotals
import hypercube.spark.runtime.HypercubeSettings
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.UnaryLike
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec
import org.apache.spark.sql.execution.window.WindowExec
import org.apache.spark.sql.types.DataType

/**
 * A variance, covariance or correlation that copies a huge state when it merges it with an empty one. Spark would square the
 * mean and multiply that by no rows, which gives NaN. Smaller states are merged as Spark merges them, to the last digit.
 */
private[spark] final case class GuardedMoments(child: DeclarativeAggregate)
    extends DeclarativeAggregate
    with UnaryLike[Expression] {
  override def aggBufferAttributes: Seq[AttributeReference] = child.aggBufferAttributes
  override lazy val inputAggBufferAttributes: Seq[AttributeReference] = child.inputAggBufferAttributes
  override lazy val initialValues: Seq[Expression] = child.initialValues
  override lazy val updateExpressions: Seq[Expression] = child.updateExpressions

  /** A correlation with a constant is NULL. In ANSI mode Spark's own formula would fail, as a division by zero. */
  override lazy val evaluateExpression: Expression = child match {
    case _: Corr =>
      child.evaluateExpression.transformUp { case ratio: Divide => Divide(ratio.left, ratio.right, EvalMode.LEGACY) }
    case _ => child.evaluateExpression
  }

  /** Each of these states begins with its count. */
  override lazy val mergeExpressions: Seq[Expression] = {
    val sums = aggBufferAttributes.zip(inputAggBufferAttributes).map { case (own, other) => Add(own, other) }
    val oneIsEmpty = EqualTo(Multiply(aggBufferAttributes.head, inputAggBufferAttributes.head), Literal(0.0))
    val isHuge = GreaterThan(Greatest(sums.map(Abs(_))), Literal(FloatingTotals.HUGE))
    sums.zip(child.mergeExpressions).map { case (sum, merged) => If(And(oneIsEmpty, isHuge), sum, merged) }
  }

  override def nullable: Boolean = child.nullable
  override def dataType: DataType = child.dataType
  override def toAggString(isDistinct: Boolean): String = child.toAggString(isDistinct)
  override def sql(isDistinct: Boolean): String = child.sql(isDistinct)
  override protected def withNewChildInternal(other: Expression): Expression =
    copy(child = other.asInstanceOf[DeclarativeAggregate])
}

private[spark] object GuardedMoments {
  def functionOf(call: AggregateExpression): AggregateFunction = call.aggregateFunction match {
    case GuardedMoments(function) => function
    case function => function
  }

  /** Runs once the plan is made, so that no logical rule meets a function that it does not know. */
  private[fixes] object Insert extends Rule[SparkPlan] {
    override def apply(plan: SparkPlan): SparkPlan =
      if (!HypercubeSettings.areFixesEnabled(conf)) plan
      else
        plan.transformUp {
          case aggregate: BaseAggregateExec => guarding(aggregate, hasMoments)
          case window: WindowExec => guarding(window, _.isInstanceOf[Corr])
        }

    private def guarding(operator: SparkPlan, isMeant: DeclarativeAggregate => Boolean): SparkPlan =
      operator.transformExpressionsUp {
        case call @ AggregateExpression(function: DeclarativeAggregate, _, _, _, _) if isMeant(function) =>
          call.copy(aggregateFunction = GuardedMoments(function))
      }
  }

  private def hasMoments(function: DeclarativeAggregate): Boolean = PartialFunction.cond(function) {
    case _: CentralMomentAgg | _: Covariance | _: PearsonCorrelation | _: RegrSlope | _: RegrIntercept => true
  }
}
