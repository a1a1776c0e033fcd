package hypercube.spark.graph

import scala.reflect.ClassTag

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.spark.ledger.{AnnouncedRows, ChargedRdd}
import hypercube.spark.query.QueryStats
import hypercube.spark.runtime.DriverRuntime
import hypercube.spark.runtime.scope.QueryScope
import org.apache.spark.rdd.RDD

/**
 * The shuffles and the stored rows of one question, charged to its query. Whatever is lost, Spark computes again from the
 * round before. So nothing that is kept may depend on the order in which rows arrive.
 */
private[graph] final class Rounds(stats: QueryStats, scope: QueryScope, runtime: DriverRuntime) {
  private val announced = new AnnouncedRows(stats.ledger, runtime, stats.graphRows)

  def begin(): Unit = stats.beganRound()

  /** Counts rows that tasks have sent to the driver, or that it is about to copy to the executors. */
  def passedTheDriver(rows: Long, networkBytes: Long): Unit = {
    stats.ledger.holdToLimit(rows)
    stats.ledger.moved(rows)
    stats.graphRows.addAndGet(rows)
    stats.ledger.sent(0, networkBytes)
  }

  /** Stores hops by the account that they leave. */
  def byAccount(hops: RDD[Hops], partitions: Int): RDD[Hops] =
    keep(shuffle(hops.mapPartitions(Outbox.sorted(_, partitions)(_.from)), partitions)(_.size))(_.size)

  /** @param sent each under the number of its partition */
  def shuffle[T: ClassTag](sent: RDD[(Int, T)], partitions: Int)(rowsIn: T => Int): RDD[T] = {
    begin()
    val limited = ChargedRdd.of(stats.ledger, sent, copies = 1)(pair => rowsIn(pair._2))
    announced.shuffled(limited, partitions)(rowsIn)
  }

  def keep[T: ClassTag](rows: RDD[T])(rowsIn: T => Int): RDD[T] =
    announced.stored[T](rows, stored => scope.onDiscard(() => stored.unpersist()))(rowsIn)

  /**
   * Gathers the distinct accounts of a list on the driver.
   *
   * @param what names the list to its user
   */
  def gather(parts: RDD[Accounts], isText: Boolean, what: String): AccountIndex = {
    val distinct = parts.mapPartitions(own => Iterator(Rounds.distinct(own, isText, what).accounts)).collect()
    stats.ledger.moved(distinct.map(_.size.toLong).sum)
    Rounds.distinct(distinct.iterator, isText, what)
  }
}

private[graph] object Rounds {
  val MostListed: Int = 1000000

  def distinct(parts: Iterator[Accounts], isText: Boolean, what: String): AccountIndex =
    parts.foldLeft(new AccountIndex(isText)) { (index, part) =>
      if (index.addAll(part).size <= MostListed) index
      else throw new CodedException(ErrorCode.BAD_SQL, f"A search of the graph can have at most $MostListed%,d $what.")
    }
}
