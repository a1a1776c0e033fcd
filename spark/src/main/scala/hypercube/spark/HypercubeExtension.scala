package hypercube.spark

import hypercube.spark.rings.RingsFunction
import org.apache.spark.sql.SparkSessionExtensions
import org.apache.spark.sql.classic.SparkSession

/** Installs the join: `spark.sql.extensions=hypercube.spark.HypercubeExtension`. */
class HypercubeExtension extends (SparkSessionExtensions => Unit) {
  override def apply(extensions: SparkSessionExtensions): Unit = {
    extensions.injectPreCBORule(_ => RecogniseBlocks)
    extensions.injectPlannerStrategy(session => new PlanCubeJoins(session.asInstanceOf[SparkSession]))
    extensions.injectPlannerStrategy(_ => ExplainCube)
    extensions.injectQueryStageOptimizerRule(new CountOtherRows(_))
    extensions.injectTableFunction(RingsFunction.description)
  }
}
