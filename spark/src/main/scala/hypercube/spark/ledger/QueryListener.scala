package hypercube.spark.ledger

import hypercube.spark.runtime.scope.ScratchLease
import org.apache.spark.sql.classic.SparkSession

/** Is told of a query's rounds, estimates and waits as they happen. */
trait QueryListener {

  /** Is asked before rows move. Unlike the listener, it may be kept by what outlives the query. */
  private[spark] def ledger: RowLedger

  /** Is asked before the query uses a building of a layout. */
  private[spark] def layouts: LayoutBudget

  /** Returns when the query's first estimate has been told, so that rows may move. */
  def awaitEstimate(session: SparkSession): Unit

  /** An estimate belongs to an SQL execution, and Spark Connect plans a query before it begins one. No row may move then. */
  def canTellEstimate: Boolean

  /** Does work that gathers statistics, which waits for no estimate and is in no report. */
  def unreported[T](session: SparkSession)(work: => T): T

  /** Keeps scratch data until the query's watch is closed, if it has one, since its estimate is for all the jobs until then. */
  private[spark] def holdWhileWatched(lease: ScratchLease): Unit

  /** Charges the query for a round. */
  def follow(round: JoinProgress): Unit

  /** Has the query tell of a reduction, which comes before its rounds. */
  def follow(reduction: ReductionProgress): Unit

  /** Takes back a round that has moved no row for the query. */
  def forget(round: JoinProgress): Unit

  /** Tells of the estimate so far, and may throw to refuse the query. */
  def announce(): Unit

  /** Marks a wait for other queries, as for memory or a turn, so that a watchdog can tell when all of them wait. */
  def heldBack(waiting: => Unit): Unit

  /** Charges the query for the copies that are about to be made of a join's side. It may throw to refuse them. */
  def copied(operator: Int, rows: Long, networkBytes: Long): Unit

  /** Whether the statement that this thread works for has told its estimate. One without a join has none. */
  def hasEstimate: Boolean

  /** The copies that this thread's statement has reckoned with, if its estimate is a bound. */
  private[spark] def boundCopies: Option[MostCopies]

  /** Counts rows that moved outside the cube without a grant. A negative number takes back a part of a grant. */
  def moved(otherRows: Long): Unit

  /** Counts the rows of a layout that was built for the query, and what it and the reduction sent between executors. */
  def sent(rowsOfLayout: Long, networkBytes: Long): Unit
}
