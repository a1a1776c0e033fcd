package hypercube.spark.ledger

import java.util.concurrent.locks.ReentrantLock

import scala.collection.mutable
import scala.util.Try

import hypercube.core.report.{QueryEstimate, RetryBudgetExhaustedException}
import org.apache.spark.sql.classic.SparkSession

/** One statement's first estimate, and what has been spent of it. */
private[spark] final class StatementLedger {
  private val estimating = new ReentrantLock
  @volatile private var told: Option[Try[Unit]] = None
  private var bound: Option[QueryEstimate.Bound] = None
  @volatile private var reckoned: Option[MostCopies] = None
  private var rounds = Vector.empty[JoinProgress]
  private val exchangeRows = mutable.Map.empty[Int, Long]

  def isTold: Boolean = told.exists(_.isSuccess)

  /** Whether this thread is preparing the first estimate, of which no part may be told by itself. */
  def isEstimating: Boolean = estimating.isHeldByCurrentThread

  /**
   * Returns when the first estimate has been told, by this thread or another, and throws if that has failed.
   *
   * @param estimate prepares what blocks it can, and bounds the rows that will move beyond theirs, if any will
   */
  def tellOnce(estimate: => Option[RowEstimate])(tell: => Unit): Unit = if (!isEstimating) {
    estimating.lockInterruptibly()
    try {
      if (told.isEmpty) told = Some(Try {
        val whole = estimate.map(more => (RowEstimate.exactly(estimatedRows.toDouble) + more).told)
        synchronized { bound = whole }
        tell
      })
      told.get.get
    } finally estimating.unlock()
  }

  /** Notes the cluster that the bound holds for. */
  def reckonsWith(copies: MostCopies): Unit = reckoned = Some(copies)

  /** None until a bound has been told. */
  def boundCopies: Option[MostCopies] = reckoned.filter(_ => synchronized(bound.isDefined))

  def follow(round: JoinProgress): Unit = synchronized(rounds :+= round)

  def follows(round: JoinProgress): Boolean = synchronized(rounds.contains(round))

  /** One of Spark's joins is about to read so many rows of this exchange. */
  def spend(exchange: Int, rows: Long): Unit = {
    synchronized(exchangeRows(exchange) = rows)
    enforce()
  }

  /**
   * Each block holds itself to 1.5 times its own estimate, and so is charged that much. Only a cluster that has grown is a
   * reason to refuse. Otherwise the bound would be at fault, and the query could never be answered.
   */
  def enforce(): Unit = for (most <- rowsWithExchanges) {
    val bySpark = synchronized(exchangeRows.values.sum)
    if (synchronized(rounds).map(_.mostCountedRows).sum + bySpark > 1.5 * most && hasGrown) {
      throw new RetryBudgetExhaustedException(
        f"The query's next step could shuffle over 1.5 times its estimate of $most%,d rows, since the cluster has grown. Run it again.")
    }
  }

  private[spark] def beyond(blocks: Map[JoinProgress, Long]): Option[RowEstimate] = synchronized {
    val known = rounds.flatMap(blocks.get).sum
    bound.map(whole => RowEstimate((whole.rows - known).toDouble, (whole.forecast - known).toDouble))
  }

  /** The estimate, if it covers any exchange. A block of probes has its own in its figure. */
  private def rowsWithExchanges: Option[Long] =
    synchronized(bound).map(_.rows).orElse(Option.when(synchronized(rounds).exists(_.isOfProbes))(estimatedRows))

  private def hasGrown: Boolean =
    SparkSession.getActiveSession.exists(session => reckoned.exists(MostCopies.of(session).exceed))

  private def estimatedRows: Long = synchronized(rounds).flatMap(_.estimate).map(_.rows).sum
}
