package hypercube.spark.graph

import java.util.BitSet

/** Finds hubs: the accounts that more hops leave than a limit. A loop does not count. */
private[graph] object Fanouts {

  /** The accounts that some transfers leave, by their numbers in an index, and how many leave each. */
  final class Counted(val accounts: Array[Int], val hops: Array[Long]) extends Serializable

  def among(accounts: AccountFilter, transfers: Iterator[Hops]): Counted = {
    val (fanouts, leaving) = (new Array[Long](accounts.index.size), new accounts.Matches)
    for (chunk <- transfers if fanouts.nonEmpty) {
      leaving.findIn(chunk.from)
      for (at <- 0 until leaving.size)
        if (!chunk.from.isSame(leaving.rows(at), chunk.to, leaving.rows(at))) fanouts(leaving.numbers(at)) += 1
    }
    val left = Array.range(0, fanouts.length).filter(fanouts(_) > 0)
    new Counted(left, left.map(fanouts(_)))
  }

  /** The rows of the column that are hubs, by the counts of all transfers. */
  def hubsAmong(accounts: Accounts, index: AccountIndex, counts: Seq[Counted], limit: Long): BitSet = {
    val (fanouts, hubs) = (new Array[Long](index.size), new BitSet)
    for (part <- counts; at <- part.accounts.indices) fanouts(part.accounts(at)) += part.hops(at)
    for (row <- 0 until accounts.size) hubs.set(row, fanouts(index.find(accounts, row)) > limit)
    hubs
  }

  /** @param transfers all that leave these accounts */
  def hubsAmong(accounts: Accounts, transfers: Iterator[Hops], limit: Long): BitSet = {
    val index = new AccountIndex(accounts.isText).addAll(accounts)
    hubsAmong(accounts, index, Seq(among(new AccountFilter(index), transfers)), limit)
  }

  /** @param again the same transfers once more */
  def allHubs(transfers: Iterator[Hops], again: Iterator[Hops], isText: Boolean, limit: Long): Accounts =
    Growth.watched { growth =>
      val (all, hubs) = (new AccountIndex(isText), new Accounts(isText))
      for (chunk <- transfers) growth.reached(2 * all.addAll(chunk.from).heapBytes)
      hubsAmong(all.accounts, again, limit).stream.forEach(hubs.add(all.accounts, _))
      hubs
    }
}
