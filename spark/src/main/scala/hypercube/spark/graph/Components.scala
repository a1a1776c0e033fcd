package hypercube.spark.graph

import org.apache.spark.broadcast.Broadcast
import org.apache.spark.rdd.RDD

/**
 * Finds connected components by merging forests. Each partition's hops are replaced by one link from each of its accounts to
 * the least that it is connected to there. Those links are merged in a tree of tasks, so the rounds do not depend on how long
 * a chain is, and the last task holds every account.
 */
private[graph] object Components {
  val MostMerges: Int = 4
  private val LeastFanIn = 16
  private val ChunkLinks = 1 << 14

  /** One link from each account to the least of its component. A hub is linked to nothing but itself. */
  def of(transfers: RDD[Hops], isText: Boolean, hubs: Broadcast[AccountIndex], rounds: Rounds): RDD[Hops] = {
    val fanIn = LeastFanIn.max(math.pow(transfers.getNumPartitions.toDouble, 1.0 / MostMerges).toInt + 1)
    var links = transfers.mapPartitions(forestOf(_, isText, hubs.value))
    while (links.getNumPartitions > 1) {
      val sent = links.mapPartitionsWithIndex((partition, own) => own.map(partition / fanIn -> _))
      links = rounds
        .shuffle(sent, (links.getNumPartitions + fanIn - 1) / fanIn)(_.size)
        .mapPartitions(forestOf(_, isText, new AccountIndex(isText)))
    }
    links
  }

  private def forestOf(chunks: Iterator[Hops], isText: Boolean, hubs: AccountIndex): Iterator[Hops] = {
    val (index, parents) = (new AccountIndex(isText), new Words)
    val accounts = index.accounts
    def rootOf(column: Accounts, row: Int): Int = {
      var account = index.numberOf(column, row)
      if (account == parents.size) parents.add(account.toLong)
      while (parents(account) != account) {
        parents(account) = parents(parents(account).toInt)
        account = parents(account).toInt
      }
      account
    }
    Growth.watched { growth =>
      for (chunk <- chunks) {
        for (hop <- 0 until chunk.size) {
          index.warm(chunk.from, hop, null)
          index.warm(chunk.to, hop, null)
          val one = rootOf(chunk.from, hop)
          if (hubs.size == 0 || hubs.find(chunk.from, hop) < 0 && hubs.find(chunk.to, hop) < 0) {
            val other = rootOf(chunk.to, hop)
            if (one != other)
              if (accounts.compare(one, accounts, other) < 0) parents(other) = one.toLong
              else parents(one) = other.toLong
          }
        }
        growth.reached(index.heapBytes + parents.heapBytes)
      }
    }
    (0 until index.size).grouped(ChunkLinks).map { part =>
      val links = new Hops(Hops.Shape(isText, hasFrom = true, hasTime = false, hasRow = false))
      for (account <- part) {
        links.from.add(accounts, account)
        links.to.add(accounts, rootOf(accounts, account))
      }
      links.trimmed
    }
  }
}
