package hypercube.spark.rings

import hypercube.spark.logical.TableFunction
import org.apache.spark.sql.catalyst.plans.logical._

/** The SQL table functions `rings` and `paths`, which docs/guide/rings.md describes. */
object SearchFunctions {
  private val Required = Seq("transfers", "src", "dst")
  private val Optional = Seq("min_length", "max_length", "time", "window", "amount", "tolerance", "ordered")

  /** For `SparkSessionExtensions.injectTableFunction`. */
  val all: Seq[TableFunction.Description] = Seq(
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
      blocks: SearchArguments => Seq[LogicalPlan]): TableFunction.Description =
    TableFunction.describe(name, Required, Optional ++ own, s"Returns $result, as (length, accounts, hops).") {
      byName =>
        val arguments = new SearchArguments(name, byName)
        val all = blocks(arguments)
        WithCTE(if (all.size == 1) all.head else Union(all), arguments.definitions)
    }
}
