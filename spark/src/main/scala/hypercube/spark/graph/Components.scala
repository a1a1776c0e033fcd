package hypercube.spark.graph

import java.util.Arrays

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
    val forest = new Forest(isText)
    Growth.watchedWhileRead { growth =>
      for (chunk <- chunks) {
        forest.add(chunk, hubs)
        growth.reached(forest.heapBytes)
      }
      forest.links
    }
  }

  /** Disjoint sets of accounts. A set's root is the account that came first, which keeps the trees low and their tops in the cache. */
  private final class Forest(isText: Boolean) {
    private val index = new AccountIndex(isText)
    private var parents = Array.emptyIntArray

    def heapBytes: Long = index.heapBytes + 4L * parents.length

    /** Numbers the whole chunk first, so that neither loop waits for the other's reads. */
    def add(chunk: Hops, hubs: AccountIndex): Unit = {
      val known = index.size
      val (from, to) = (numbersOf(chunk.from), numbersOf(chunk.to))
      if (index.size > parents.length) parents = Arrays.copyOf(parents, Growth.toHold(index.size.toLong))
      for (account <- known until index.size) parents(account) = account
      var hop = 0
      while (hop < from.length) {
        if (parents(from(hop)) != parents(to(hop)) && !hasHub(chunk, hop, hubs)) {
          val one = rootOf(from(hop))
          val other = rootOf(to(hop))
          parents(math.max(one, other)) = math.min(one, other)
        }
        hop += 1
      }
    }

    def links: Iterator[Hops] = {
      val accounts = index.accounts
      val least = Array.range(0, index.size)
      for (account <- 0 until index.size)
        if (accounts.compare(account, accounts, least(rootOf(account))) < 0) least(rootOf(account)) = account
      Iterator.range(0, index.size, ChunkLinks).map { first =>
        val chunk = new Hops(Hops.Shape(isText, hasFrom = true, hasTime = false, hasRow = false))
        for (account <- first until math.min(index.size, first + ChunkLinks)) {
          chunk.from.add(accounts, account)
          chunk.to.add(accounts, least(rootOf(account)))
        }
        chunk.trimmed
      }
    }

    private def hasHub(chunk: Hops, hop: Int, hubs: AccountIndex): Boolean =
      hubs.size > 0 && (hubs.find(chunk.from, hop) >= 0 || hubs.find(chunk.to, hop) >= 0)

    private def numbersOf(column: Accounts): Array[Int] = {
      val numbers = new Array[Int](column.size)
      var row = 0
      while (row < numbers.length) {
        index.warm(column, row, null)
        numbers(row) = index.numberOf(column, row)
        row += 1
      }
      numbers
    }

    private def rootOf(start: Int): Int = {
      var account = start
      while (parents(account) != account) {
        parents(account) = parents(parents(account))
        account = parents(account)
      }
      account
    }
  }
}
