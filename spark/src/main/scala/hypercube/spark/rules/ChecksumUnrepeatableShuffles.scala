package hypercube.spark.rules

import hypercube.spark.inplace.ShardUnionExec
import hypercube.spark.recognise.Repeatability
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression
import org.apache.spark.sql.catalyst.plans.physical.RoundRobinPartitioning
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.adaptive.{AdaptiveSparkPlanExec, QueryStageExec}
import org.apache.spark.sql.execution.exchange.{BroadcastExchangeLike, ReusedExchangeExec, ShuffleExchangeExec}
import org.apache.spark.sql.execution.joins.BaseJoinExec
import org.apache.spark.sql.execution.python.EvalPythonExec
import org.apache.spark.sql.hypercube.ChecksummedShuffleExec
import org.apache.spark.sql.types.DoubleType

/**
 * Guards the shuffles whose lost map outputs might be made again with other rows, where no sort could prevent that: above
 * a user's function that is not deterministic, a LIMIT that keeps whichever rows come first, or values that are drawn for
 * rows in a hidden order, and where an aggregate that depends on the order of its rows picks the reducer. Their input is
 * stored twice. If both copies are lost and the rows then differ, Spark runs all the reducers again, or fails the query
 * if some have already given their results.
 *
 * Other shuffles go without, since a partial sum of doubles differs between attempts too, and does no harm.
 *
 * @param appliesTo which shuffles to check. The join answers for those above it, and the extension of fixes for the others
 */
private[spark] final class ChecksumUnrepeatableShuffles(appliesTo: SparkPlan => Boolean) extends Rule[SparkPlan] {
  override def apply(plan: SparkPlan): SparkPlan = plan.transformUp {
    case checked: ChecksummedShuffleExec => checked
    case exchange: ShuffleExchangeExec
        if (mayDiffer(exchange.child) || hasUnsteadyKey(exchange)) && appliesTo(exchange) =>
      ChecksummedShuffleExec.of(exchange)
  }

  /** The driver keeps a broadcast, so what lies below one is never computed again. */
  private def mayDiffer(rows: SparkPlan): Boolean = rows match {
    case _: GlobalLimitExec | _: ChecksummedShuffleExec => true
    case _: BroadcastExchangeLike => false
    case stage: QueryStageExec => mayDiffer(stage.plan)
    case adaptive: AdaptiveSparkPlanExec => mayDiffer(adaptive.executedPlan)
    case reused: ReusedExchangeExec => mayDiffer(reused.child)
    case _ =>
      rows.expressions.exists(_.exists(isUnrepeatable)) || SortBeforeRandomValues.cannotMend(rows) ||
      rows.children.exists(mayDiffer)
  }

  /** The others give the same in every attempt at a task, once [[SortBeforeRandomValues]] has sorted its rows. */
  private def isUnrepeatable(value: Expression): Boolean = value match {
    case _: ExpressionWithRandomSeed | _: MonotonicallyIncreasingID | _: SparkPartitionID => false
    case _: InputFileName | _: InputFileBlockStart | _: InputFileBlockLength => false
    case _: UserDefinedExpression => !value.deterministic
    case _ => !value.deterministic && value.children.forall(_.deterministic)
  }

  private def hasUnsteadyKey(exchange: ShuffleExchangeExec): Boolean = {
    val keys = exchange.outputPartitioning match {
      case byValue: Expression => byValue.references
      case _: RoundRobinPartitioning => exchange.outputSet
      case _ => AttributeSet.empty
    }
    keys.nonEmpty && keys.intersect(unsteadyColumns(exchange.child)).nonEmpty
  }

  /** The columns that are computed from, or whose rows are matched or picked by, an aggregate such as `any_value` or a sum of doubles. */
  private def unsteadyColumns(plan: SparkPlan): AttributeSet = {
    def byPosition(inputs: Seq[SparkPlan]) = AttributeSet(inputs.flatMap { input =>
      val unsteady = unsteadyColumns(input)
      plan.output.zip(input.output).collect { case (own, read) if unsteady.contains(read) => own }
    })
    plan match {
      case _: BroadcastExchangeLike => AttributeSet.empty
      case stage: QueryStageExec => byPosition(Seq(stage.plan))
      case reused: ReusedExchangeExec => byPosition(Seq(reused.child))
      case _: UnionExec | _: ShardUnionExec => byPosition(plan.children)
      case _ =>
        val results = plan.expressions.collect {
          case call: AggregateExpression if isUnsteady(call) => call.resultAttribute
        }
        val read = AttributeSet(results ++ plan.children.flatMap(unsteadyColumns))
        def isTainted(value: Expression) = value.references.exists(read.contains) || value.exists(isUnsteady)
        read ++ AttributeSet(plan match {
          case _: BaseJoinExec | _: TakeOrderedAndProjectExec | _: EvalPythonExec
              if plan.expressions.exists(isTainted) =>
            plan.output
          case generate: GenerateExec if isTainted(generate.generator) => generate.generatorOutput
          case expand: ExpandExec =>
            expand.projections.flatMap(_.zip(expand.output).collect { case (value, own) if isTainted(value) => own })
          case _ => plan.expressions.collect { case alias: Alias if isTainted(alias) => alias.toAttribute }
        })
    }
  }

  private def isUnsteady(value: Expression): Boolean = value match {
    case call: AggregateExpression => call.dataType == DoubleType || !Repeatability.ignoresOrder(call)
    case _ => false
  }
}
