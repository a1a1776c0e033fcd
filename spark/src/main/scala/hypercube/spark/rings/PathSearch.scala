package hypercube.spark.rings

import org.apache.spark.sql.catalyst.expressions.{EqualTo, Not}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

/** A search for chains of distinct accounts that begin or end at given ones: one block of inner joins for each length. */
private[rings] final class PathSearch(rules: HopRules, from: Option[AccountList], to: Option[AccountList]) {
  import rules.{dst, src}

  def block(length: Int): LogicalPlan = {
    val hops = rules.hops(length)
    val accounts = hops.map(_(src)) :+ hops.last(dst)
    // Neighbours are told apart within one row, which filters before the shuffle.
    val distinct =
      for (last <- hops.indices; first <- 0 to last) yield Not(EqualTo(hops(first)(src), hops(last)(dst)))
    val ends = from.map(_.has(accounts.head)) ++ to.map(_.has(accounts.last))
    rules.block(hops, accounts, rules.linked(hops) ++ distinct ++ ends)
  }
}
