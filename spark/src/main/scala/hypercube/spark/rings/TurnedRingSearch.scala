package hypercube.spark.rings

import hypercube.spark.rings.HopRules.Hop
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.types.IntegerType

/**
 * A search for the rings through some accounts that needs only one block for a length. The block's first hop leaves the
 * least such account of the ring. So the ring's own first hop may be any: it is the one that does not follow the hop
 * before it in time and amount. Each result is turned to begin there.
 */
private[rings] final class TurnedRingSearch(rules: HopRules, wanted: AccountList.Written) {
  import rules.{money, src, timing}

  /** @param isRing whether the hops form a ring of distinct accounts */
  def block(hops: Seq[Hop], isRing: Seq[Expression]): LogicalPlan = {
    val accounts = hops.map(_(src))
    val steps = hops.zip(hops.tail :+ hops.head)
    val beginsWanted = wanted.has(accounts.head) +:
      accounts.tail.map(other => Or(Not(wanted.has(other)), LessThan(accounts.head, other)))
    val following = steps.flatMap((follows _).tupled)
    val oneStartAtMost = for (i <- following.indices; j <- 0 until i) yield Or(following(i), following(j))
    val keepsMoney = for (own <- money.toSeq; (hop, next) <- steps) yield own.keepsEnough(hop, next)

    val all = CreateArray(accounts)
    val atLeastAccount = Cast(ArrayPosition(all, ArrayMin(all)), IntegerType)
    val afterABreak = following.zipWithIndex.map { case (step, at) => Not(step) -> Literal(at + 2) }
    val start = if (afterABreak.isEmpty) atLeastAccount else CaseWhen(afterABreak, atLeastAccount)
    def turned(parts: Seq[Expression]): Expression =
      KnownNotNull(Slice(CreateArray(parts ++ parts), start, Literal(hops.size)))
    rules.found(hops, accounts, isRing ++ beginsWanted ++ oneStartAtMost ++ keepsMoney ++ inWindow(hops, steps), turned)
  }

  /** None if hops may come in any order. */
  private def follows(hop: Hop, next: Hop): Option[Expression] = {
    val isLater = timing.filter(_.ordered).map(time => GreaterThan(next(time.column), hop(time.column)))
    val isNoLarger = money.map(amount => LessThanOrEqual(next(amount.column), hop(amount.column)))
    (isLater.toSeq ++ isNoLarger).reduceOption[Expression](And)
  }

  /** In a ring in order of time, the only step back in time is from its last hop to its first. */
  private def inWindow(hops: Seq[Hop], steps: Seq[(Hop, Hop)]): Seq[Expression] = timing.toSeq.flatMap { time =>
    if (!time.ordered) time.conditions(hops)
    else {
      val fromFirst = hops.tail.flatMap(hop => Seq(hops.head -> hop, hop -> hops.head))
      (steps ++ steps.map(_.swap) ++ fromFirst).distinct.flatMap((time.isWithinWindow _).tupled)
    }
  }
}
