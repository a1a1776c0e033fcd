package hypercube.spark.ledger

import scala.collection.mutable

/** Why rows are fetched outside a query's blocks. */
private[spark] sealed trait FetchReason

private[spark] object FetchReason {

  /** The first fetch of rows that the plan is sure to move. A bound has them twice. */
  case object Planned extends FetchReason

  /** A task reads survivors that lie on another executor, although nothing has failed. */
  case object Placement extends FetchReason

  /** A task has failed, or an executor has been lost. */
  case object Recovery extends FetchReason
}

/**
 * Counts the rows that a query moves outside its blocks, and grants them only while the whole query stays within 1.5 times
 * its estimate. Each block holds itself to 1.5 times its own estimate. What the rest of the estimate cannot pay for is taken
 * from the blocks' retry budgets.
 *
 * Nothing is refused before a fault, and nor is a second fetch of the planned rows. Those can pass the estimate only by a
 * mistake in a bound, which must not make a query impossible to run, or one loss fatal.
 */
private[spark] final class OtherRows {
  private val exchanges = mutable.Map.empty[Int, Long]
  private var counted, planned, unplanned, borrowed = 0L
  private var hasMetAFault = false

  def rows: Long = synchronized(counted)

  /** Counts rows that have moved without a grant. A negative number takes back granted rows that did not move. */
  def add(rows: Long): Unit = synchronized(counted += rows)

  /** The same, for rows that were fetched again. */
  def addRepeated(rows: Long, terms: Option[OtherRows.Terms]): Unit = synchronized {
    counted += rows
    unplanned += rows
    if (rows > 0) terms.foreach(covers(0, unplanned <= planned, _))
  }

  /** An exchange that is planned more than once is charged once. */
  def grantExchange(exchange: Int, rows: Long, terms: Option[OtherRows.Terms]): Boolean = synchronized {
    val isGranted = grant(rows - exchanges.getOrElse(exchange, 0L), FetchReason.Planned, terms)
    if (isGranted) exchanges(exchange) = rows
    isGranted
  }

  /** Counts the rows if it returns true. Without terms there is no estimate to keep to. */
  def grant(rows: Long, reason: FetchReason, terms: Option[OtherRows.Terms]): Boolean = synchronized {
    hasMetAFault ||= reason == FetchReason.Recovery
    val (morePlanned, moreUnplanned) = if (reason == FetchReason.Planned) (rows, 0L) else (0L, rows)
    val isWithinTwoFetches = unplanned + moreUnplanned <= planned + morePlanned
    val isGranted = terms.forall(covers(rows, isWithinTwoFetches, _)) || !hasMetAFault
    if (isGranted) {
      counted += rows
      planned += morePlanned
      unplanned += moreUnplanned
    }
    isGranted
  }

  /** Gives so many rows of what is left to the blocks, if it returns true. */
  def setAside(rows: Long, terms: OtherRows.Terms): Boolean = synchronized {
    val isCovered = rows == 0 || covers(rows, isWithinTwoFetches = false, terms)
    if (isCovered) borrowed -= rows
    isCovered
  }

  private def covers(rows: Long, isWithinTwoFetches: Boolean, terms: OtherRows.Terms): Boolean = {
    def lacking = counted + rows - (1.5 * terms.estimatedRows).floor.toLong - borrowed
    isWithinTwoFetches || {
      for (block <- terms.blocks if lacking > 0) borrowed += block.lend(lacking)
      lacking <= 0
    }
  }
}

private[spark] object OtherRows {

  /** @param estimatedRows the part of the query's estimate that is no block's */
  final case class Terms(estimatedRows: Long, blocks: Seq[JoinProgress])
}
