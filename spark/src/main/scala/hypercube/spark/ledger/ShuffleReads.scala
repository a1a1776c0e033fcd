package hypercube.spark.ledger

import scala.collection.mutable

/** Tells which of the rows that a query's tasks have read from Spark's shuffles had been fetched before. */
private[spark] final class ShuffleReads {
  import ShuffleReads._

  private val partitions = mutable.Map.empty[(Any, Int), Partition]
  private val shuffles = mutable.Map.empty[Int, Long]
  private val grantedAhead = mutable.Map.empty[(Any, Int), Long]

  /** Notes rows that have been granted for the partition's next attempt, before that has a task. */
  def grantAhead(stage: Any, partition: Int, rows: Long): Unit = synchronized(grantedAhead(stage -> partition) = rows)

  def takeGrant(stage: Any, partition: Int): Long = synchronized(grantedAhead.remove(stage -> partition).getOrElse(0L))

  def written(shuffle: Int, rows: Long): Unit = synchronized(shuffles(shuffle) = rows)

  def rowsOf(shuffle: Int): Long = synchronized(shuffles.getOrElse(shuffle, 0L))

  /**
   * What another attempt at the partition would add to the rows that were fetched again.
   *
   * @param meanRows of the stage's partitions. It stands in for attempts that left no figures, unless only one did
   */
  def ofAnotherAttempt(stage: Any, partition: Int, meanRows: Long): Long = synchronized {
    partitions.get(stage -> partition).fold(0L) { earlier =>
      val rows = if (earlier.unknown > 1 && earlier.mostRows == 0) meanRows else earlier.mostRows
      earlier.after(Attempt(rows, isKnown = true)).repeatedRows - earlier.repeatedRows
    }
  }

  /** Returns what the attempt adds to the rows that were fetched again. */
  def add(stage: Any, partition: Int, attempt: Attempt): Long = synchronized {
    val before = partitions.getOrElse(stage -> partition, Partition(0, 0, 0))
    val after = before.after(attempt)
    if (after != before) partitions(stage -> partition) = after
    after.repeatedRows - before.repeatedRows
  }
}

private[spark] object ShuffleReads {

  /** @param isKnown false if its executor was lost. It is then taken to have read as much as any other attempt */
  final case class Attempt(rows: Long, isKnown: Boolean)

  private final case class Partition(knownRows: Long, mostRows: Long, unknown: Int) {
    def repeatedRows: Long = knownRows + unknown * mostRows - mostRows

    def after(attempt: Attempt): Partition =
      if (attempt.isKnown) Partition(knownRows + attempt.rows, mostRows.max(attempt.rows), unknown)
      else copy(unknown = unknown + 1)
  }
}
