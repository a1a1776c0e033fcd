package hypercube.spark.rings

import org.apache.spark.sql.catalyst.FunctionIdentifier
import org.apache.spark.sql.catalyst.analysis.caseInsensitiveResolution
import org.apache.spark.sql.catalyst.expressions.{Expression, ExpressionInfo, Literal}
import org.apache.spark.sql.catalyst.plans.logical._

/** The SQL table functions `rings` and `paths`, which docs/rings.md describes. */
object SearchFunctions {
  private type Description = (FunctionIdentifier, ExpressionInfo, Seq[Expression] => LogicalPlan)

  private val Required = Seq("transfers", "src", "dst")
  private val Optional = Seq("min_length", "max_length", "time", "window", "amount", "tolerance", "ordered")

  /** For `SparkSessionExtensions.injectTableFunction`. */
  val all: Seq[Description] = Seq(
    describe("rings", Seq("through"), "each ring of distinct accounts once")(rings),
    describe("paths", Seq("from", "to"), "each chain of distinct accounts from or to the given ones")(paths)
  )

  private def rings(arguments: SearchArguments): Seq[LogicalPlan] = {
    val search = new RingSearch(arguments.rules, arguments.accounts("through"))
    arguments.lengths(fewest = 2, usualLeast = 3).flatMap(search.blocks)
  }

  private def paths(arguments: SearchArguments): Seq[LogicalPlan] = {
    val (from, to) = (arguments.accounts("from"), arguments.accounts("to"))
    if (from.isEmpty && to.isEmpty)
      arguments.refuse("from", "give the accounts to start from, or with `to` those to end at")
    arguments.lengths(fewest = 1, usualLeast = 1).map(new PathSearch(arguments.rules, from, to).block)
  }

  private def describe(name: String, own: Seq[String], result: String)(
      blocks: SearchArguments => Seq[LogicalPlan]): Description = {
    val optional = Optional ++ own
    val usage =
      s"_FUNC_(TABLE(transfers), src, dst[, ${optional.mkString(", ")}]) - Returns $result, as (length, accounts, hops)."
    val info = new ExpressionInfo(getClass.getName, null, name, usage, "", "", "", "table_funcs", "", "", "built-in")
    val signature =
      FunctionSignature(Required.map(InputParameter(_)) ++ optional.map(InputParameter(_, Some(Literal(null)))))
    def expand(written: Seq[Expression]): LogicalPlan = {
      val inOrder = NamedParametersSupport.defaultRearrange(signature, written, name, caseInsensitiveResolution)
      val arguments = new SearchArguments(name, (Required ++ optional).zip(inOrder).toMap)
      val all = blocks(arguments)
      WithCTE(if (all.size == 1) all.head else Union(all), Seq(arguments.source))
    }
    (FunctionIdentifier(name), info, expand)
  }
}
