package hypercube.spark.rings

import hypercube.spark.logical.ListedRings
import hypercube.spark.rings.HopRules.Hop
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

/**
 * A search for rings: one block of inner joins for each length. If accounts are asked for, a short ring has a block for each
 * place of such an account, which keeps every bound tight. For a long one so many blocks would cost more than they save, unless
 * the accounts come from a query, which only a block for each place can join.
 */
private[rings] final class RingSearch(rules: HopRules, through: Option[AccountList]) {
  import rules.{dst, money, src, timing}

  def blocks(length: Int): Seq[LogicalPlan] = {
    val hops = rules.hops(length)
    val accounts = hops.map(_(src))
    val isRing = rules.linked(hops :+ hops.head) ++ distinctAccounts(hops)
    through match {
      case Some(wanted: AccountList.Written) if length > RingSearch.MostPlaces && timing.forall(_.hasEvenWindow) =>
        Seq(new TurnedRingSearch(rules, wanted).block(hops, isRing))
      case _ =>
        through
          .fold(Seq(Seq.empty[Expression]))(firstPlaces(accounts, _))
          .map(place => rules.block(hops, accounts, isRing ++ oneRotation(hops) ++ place))
          .map(block => if (through.exists(_.isInstanceOf[AccountList.Queried])) ListedRings(block) else block)
    }
  }

  /** A ring belongs to the first of its places that has a listed account. So each block starts from a few rows. */
  private def firstPlaces(accounts: Seq[Expression], wanted: AccountList): Seq[Seq[Expression]] =
    accounts.indices.map(place => wanted.has(accounts(place)) +: accounts.take(place).map(own => Not(wanted.has(own))))

  /** Neighbours are told apart within one row, which filters before the shuffle. */
  private def distinctAccounts(hops: Seq[Hop]): Seq[Expression] = {
    val apart = for (i <- hops.indices; j <- i + 2 until hops.size if j - i < hops.size - 1) yield (hops(i), hops(j))
    hops.map(hop => Not(EqualTo(hop(src), hop(dst)))) ++
      apart.map { case (one, other) => Not(EqualTo(one(src), other(src))) }
  }

  /**
   * Times that rise admit only one rotation, and so do amounts that fall somewhere. Among rotations that nothing else
   * tells apart, the one that starts at the least account stands for all.
   */
  private def oneRotation(hops: Seq[Hop]): Seq[Expression] = {
    val startsAtLeast: Seq[Expression] = hops.tail.map(hop => LessThan(hops.head(src), hop(src)))
    if (timing.exists(_.ordered)) Nil
    else money.fold(startsAtLeast)(money => Seq(Or(money.fell(hops), startsAtLeast.reduce(And))))
  }
}

private object RingSearch {
  private val MostPlaces: Int = 5
}
