package hypercube.spark.fixes

import org.apache.spark.rdd.RDD
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Window}
import org.apache.spark.sql.execution.python.{ArrowWindowPythonEvaluatorFactory, ArrowWindowPythonExec}
import org.apache.spark.sql.execution.window.{WindowEvaluatorFactory, WindowExec}
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * Plans a window whose frame may move back with [[RestartingFrames]]. The operators extend Spark's own, so that every rule
 * still recognises them.
 */
private final class RestartRangeFrames(session: SparkSession) extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case window: Window if SparkFixesExtension.appliesTo(plan) && mayMoveBack(window) =>
      session.sessionState.planner.Window(window).map {
        case WindowExec(columns, keys, order, child) => new RestartingWindowExec(columns, keys, order, child)
        case ArrowWindowPythonExec(columns, keys, order, child, evalType) =>
          new RestartingPythonWindowExec(columns, keys, order, child, evalType)
        case other => other
      }
    case _ => Nil
  }

  private def mayMoveBack(window: Window): Boolean = window.windowExpressions.exists(_.exists {
    case spec: WindowSpecDefinition => RangeBounds.movingBack(spec, window.conf.sessionLocalTimeZone).nonEmpty
    case _ => false
  })
}

private final class RestartingWindowExec(
    columns: Seq[NamedExpression],
    keys: Seq[Expression],
    order: Seq[SortOrder],
    input: SparkPlan)
    extends WindowExec(columns, keys, order, input) {

  override protected def doExecute(): RDD[InternalRow] = child
    .execute()
    .mapPartitionsWithEvaluator(new RestartingEvaluators(this))

  override protected def withNewChildInternal(other: SparkPlan): WindowExec =
    new RestartingWindowExec(windowExpression, partitionSpec, orderSpec, other)
}

private final class RestartingEvaluators(window: WindowExec)
    extends WindowEvaluatorFactory(
      window.windowExpression,
      window.partitionSpec,
      window.orderSpec,
      window.child.output,
      window.longMetric("spillSize"))
    with RestartingFrames

private final class RestartingPythonWindowExec(
    columns: Seq[NamedExpression],
    keys: Seq[Expression],
    order: Seq[SortOrder],
    input: SparkPlan,
    kind: Int)
    extends ArrowWindowPythonExec(columns, keys, order, input, kind) {

  override protected def doExecute(): RDD[InternalRow] = {
    val logsOf = Option.when(conf.pythonWorkerLoggingEnabled)(PlanInternals.idOf(session))
    child.execute().mapPartitionsWithEvaluator(new RestartingPythonEvaluators(this, logsOf))
  }

  override protected def withNewChildInternal(other: SparkPlan): ArrowWindowPythonExec =
    new RestartingPythonWindowExec(windowExpression, partitionSpec, orderSpec, other, evalType)
}

private final class RestartingPythonEvaluators(window: ArrowWindowPythonExec, logsOf: Option[String])
    extends ArrowWindowPythonEvaluatorFactory(
      window.windowExpression,
      window.partitionSpec,
      window.orderSpec,
      window.child.output,
      window.evalType,
      window.longMetric("spillSize"),
      window.metrics,
      logsOf,
      window.conf.pythonUDFProfiler
    )
    with RestartingFrames
