package hypercube.spark.ledger

import hypercube.core.layout.KeySelection

/** Names a line of the [[RowLedger]]: something that moves a query's rows, whichever task or thread does it. */
private[spark] sealed trait Work

private[spark] object Work {

  /** An operator whose rows are all counted before any is fetched. Each grant is for them all, and replaces the last. */
  sealed trait Exchange extends Work {
    def operator: Int
  }

  /** One reader's fetch of one of Spark's shuffles. */
  final case class Shuffle(operator: Int, feedsAJoin: Boolean) extends Exchange

  /** A join's side that goes to every executor. The tasks that compute it have charged the query's limit. */
  final case class Copies(operator: Int) extends Exchange

  /**
   * A stage of Spark's that reads shuffles, by its own partitions.
   *
   * @param stage the shuffle that it writes, or else its own number
   */
  final case class ShuffleReader(stage: Either[Int, Int]) extends Work

  /** Rows that are computed and stored on two executors, by their partitions. */
  final case class StoredRows(rdd: Int) extends Work

  /**
   * Survivors that are best read where they lie, by their shards.
   *
   * @param run tells one run of a reduced plan from the next, which may be under the same watch
   */
  final case class Shards(run: AnyRef, atom: Int, keys: KeySelection) extends Work

  /**
   * The inputs of a block that has no grid: a single cell's survivors, the copies of a broadcast block's small inputs,
   * or the rows that a block of probes looks up. They are paid from the block's own budget.
   *
   * @param reader has a budget of its own, since a program may read a block's RDD many times
   */
  final case class Block(block: JoinProgress, reader: Long) extends Work

  /**
   * Rows that tasks compute and send on at once, by the tasks' partitions. They count only against the query's limit, and a
   * partition that is computed again after a fault does not count again.
   */
  final case class SentByTasks(account: Int) extends Work

  /** Survivors that one task gathers outside any cell, by the numbers of their scans. `run` is as in [[Shards]]. */
  final case class Lookups(run: AnyRef) extends Work
}
