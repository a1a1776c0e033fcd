package hypercube.spark.estimate

import scala.collection.mutable

/** Tells which of the rows that a query's tasks have read from Spark's shuffles had been fetched before. */
private[spark] final class ShuffleReads {
  import ShuffleReads._

  private val partitions = mutable.Map.empty[(Any, Int), Partition]
  private var repeated = 0L

  /** Without the first fetch of each. */
  def repeatedRows: Long = synchronized(repeated)

  /** The least that another attempt at the partition would fetch again. None if it has had no attempt that read anything. */
  def ofEarlierAttempts(stage: Any, partition: Int): Option[Long] =
    synchronized(partitions.get(stage -> partition).map(_.mostRows).filter(_ > 0))

  def add(stage: Any, partition: Int, attempt: Attempt): Unit = synchronized {
    val before = partitions.getOrElse(stage -> partition, Partition(0, 0, 0))
    val after =
      if (attempt.isKnown) Partition(before.knownRows + attempt.rows, before.mostRows.max(attempt.rows), before.unknown)
      else before.copy(unknown = before.unknown + 1)
    if (after != before) partitions(stage -> partition) = after
    repeated += after.repeatedRows - before.repeatedRows
  }
}

private[spark] object ShuffleReads {

  /** @param isKnown false if its executor was lost. It is then taken to have read as much as any other attempt */
  final case class Attempt(rows: Long, isKnown: Boolean)

  private final case class Partition(knownRows: Long, mostRows: Long, unknown: Int) {
    def repeatedRows: Long = knownRows + unknown * mostRows - mostRows
  }
}
