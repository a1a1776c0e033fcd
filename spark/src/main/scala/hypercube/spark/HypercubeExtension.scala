package hypercube.spark

import hypercube.spark.rings.RingsFunction
import org.apache.spark.sql.SparkSessionExtensions

/** Installs the join: `spark.sql.extensions=hypercube.spark.HypercubeExtension`. */
class HypercubeExtension extends (SparkSessionExtensions => Unit) {
  override def apply(extensions: SparkSessionExtensions): Unit =
    extensions.injectTableFunction(RingsFunction.description)
}
