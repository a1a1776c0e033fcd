package hypercube.spark.runtime.wide

import java.util.Properties

/** Is told what the lanes of one wide job fetch from Spark's shuffles, since no listener of Spark's hears of that. */
private[spark] trait LaneFetches {

  /** A lane has ended. Only the first call for a partition counts. The rows are None if its executor was lost. */
  def ended(partition: Int, rows: Option[Long]): Unit

  /** Must be called before Spark gets the partitions. It throws if the query cannot afford to fetch their rows again. */
  def grantAgain(partitions: Seq[Int]): Unit
}

private[spark] object LaneFetches {

  /** Finds the account of a job, by its properties and the name of its work. The owner of the queries sets it. */
  @volatile var find: (Properties, Either[Int, Int]) => Option[LaneFetches] = (_, _) => None
}
