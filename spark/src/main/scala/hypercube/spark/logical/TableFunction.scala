package hypercube.spark.logical

import org.apache.spark.sql.catalyst.FunctionIdentifier
import org.apache.spark.sql.catalyst.analysis.caseInsensitiveResolution
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._

/** Describes a table function that reads its constant arguments during analysis, and expands into a plan. */
object TableFunction {

  /** For `SparkSessionExtensions.injectTableFunction`. */
  type Description = (FunctionIdentifier, ExpressionInfo, Seq[Expression] => LogicalPlan)

  /** @param expand gets every argument by its name. One that is left out is NULL */
  def describe(name: String, required: Seq[String], optional: Seq[String], result: String)(
      expand: Map[String, Expression] => LogicalPlan): Description = {
    val usage = s"_FUNC_(${required.mkString(", ")}${optional.map(own => s"[, $own]").mkString}) - $result"
    val info = new ExpressionInfo(getClass.getName, null, name, usage, "", "", "", "table_funcs", "", "", "built-in")
    val signature =
      FunctionSignature(required.map(InputParameter(_)) ++ optional.map(InputParameter(_, Some(Literal(null)))))
    def build(written: Seq[Expression]): LogicalPlan = {
      val inOrder = NamedParametersSupport.defaultRearrange(signature, written, name, caseInsensitiveResolution)
      keepingVariablesOf(inOrder, expand((required ++ optional).zip(inOrder).toMap))
    }
    (FunctionIdentifier(name), info, build)
  }

  /** A temporary view may later read only the variables that its plan showed. The optimiser removes this filter. */
  private def keepingVariablesOf(arguments: Seq[Expression], plan: LogicalPlan): LogicalPlan =
    arguments.flatMap(_.collect { case variable: VariableReference => variable }).foldLeft(plan) { (rows, variable) =>
      Filter(Or(Literal.TrueLiteral, IsNull(variable)), rows)
    }
}
