package hypercube.spark.graph

import java.util.BitSet

/** Finds a partition's hubs: the accounts that more hops leave than a limit. A loop does not count. */
private[graph] object Fanouts {

  /** The rows of the column that are hubs. */
  def hubsAmong(accounts: Accounts, transfers: Iterator[Hops], limit: Long): BitSet = {
    val index = new AccountIndex(accounts.isText).addAll(accounts)
    val fanouts = new Array[Long](index.size)
    for (chunk <- transfers if index.size > 0; hop <- 0 until chunk.size) {
      val account = index.find(chunk.from, hop)
      if (account >= 0 && !chunk.from.isSame(hop, chunk.to, hop)) fanouts(account) += 1
    }
    val hubs = new BitSet
    for (row <- 0 until accounts.size) hubs.set(row, fanouts(index.find(accounts, row)) > limit)
    hubs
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
