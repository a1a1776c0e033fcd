package hypercube.spark.fixes

import hypercube.spark.exec.WindowSizeCheckExec
import hypercube.spark.runtime.HypercubeSettings
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.window.WindowExecBase

/**
 * Fails a window that has more rows in one partition than Spark can count.
 *
 * Spark counts them in an INT. Of six billion rows it would give only those beyond 2^32, and no error.
 */
private[spark] final class LimitWindowPartitions(mostRows: Int) extends Rule[SparkPlan] {
  override def apply(plan: SparkPlan): SparkPlan =
    if (!HypercubeSettings.areFixesEnabled(conf)) plan
    else
      plan.transformUp {
        case window: WindowExecBase if !window.child.isInstanceOf[WindowSizeCheckExec] =>
          window.withNewChildren(Seq(WindowSizeCheckExec(window.partitionSpec, mostRows, window.child)))
      }
}
