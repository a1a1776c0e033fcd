package hypercube.spark.exec

import hypercube.spark.layout.reduction.SurvivorScanExec
import hypercube.spark.logical.TableSnapshot
import org.apache.spark.sql.SparkSessionExtensions
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanHelper
import org.apache.spark.sql.execution.datasources.v2.BatchScanExec
import org.apache.spark.sql.execution.exchange.ReusedExchangeExec
import org.apache.spark.sql.execution.{ColumnarRule, SparkPlan}

/** A physical operator of ours. */
trait EngineExec

/** One that runs a block, whose rows are costly to read twice. */
trait BlockExec extends EngineExec

/** What the rules over physical plans have in common. */
private[spark] object PhysicalPlans extends AdaptiveSparkPlanHelper {

  /** Runs a rule once Spark has placed its own exchanges. Adaptive plans have one hook for that, and the others another. */
  def injectExchangeRule(extensions: SparkSessionExtensions)(rule: Rule[SparkPlan]): Unit = {
    extensions.injectQueryStagePrepRule(_ => rule)
    extensions.injectColumnar(_ => new ColumnarRule { override def preColumnarTransitions: Rule[SparkPlan] = rule })
  }

  /** Whether any of the plan's rows come from one of our operators, in this stage or an earlier one. */
  def readsOurOperators(plan: SparkPlan): Boolean = reads(plan) { case _: EngineExec | _: SurvivorScanExec => true }

  /** Whether any come from a table that tells its rows, as those of our store do, also while a statement changes them. */
  def readsOurTables(plan: SparkPlan): Boolean =
    reads(plan) { case scan: BatchScanExec => Option(scan.table).flatMap(TableSnapshot.statedRows(_)).isDefined }

  /** The same for any kind of operator. */
  def reads(plan: SparkPlan)(isOfKind: PartialFunction[SparkPlan, Boolean]): Boolean = find(plan) {
    case reused: ReusedExchangeExec => reads(reused.child)(isOfKind)
    case operator => PartialFunction.cond(operator)(isOfKind)
  }.nonEmpty
}
