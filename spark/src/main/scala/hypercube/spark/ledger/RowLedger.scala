package hypercube.spark.ledger

import java.util.concurrent.atomic.{AtomicLong, AtomicReference}

import scala.collection.concurrent.TrieMap
import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.core.report.{QueryEstimate, RetryBudgetExhaustedException, ScanEstimate}
import org.apache.spark.SparkContext
import org.apache.spark.sql.execution.SQLExecution

/**
 * Holds the rows that a query moves to 1.5 times its estimate. Each block has a budget of 1.5 times its own estimate, and
 * what the rest of the estimate cannot pay for is borrowed from the blocks. A grid's budget is kept by its scheduler.
 *
 * Outside the blocks nothing is refused before a fault, and nor is a second fetch of the planned rows. Those can pass the estimate only by a
 * mistake in a bound, which must not make a query impossible to run, or one loss fatal.
 *
 * A second sum is held against a user's limit. It has blocks at their estimates and no recovery. A bound is never in it, so
 * a loose one refuses nobody.
 *
 * @param watchedIn None unless the query is watched
 * @param refuse is given the total that would pass the limit. It must stop the query, and throw
 */
private[spark] final class RowLedger(
    watchedIn: Option[SparkContext],
    limitRows: Long,
    @volatile private var refuse: Long => Unit) {
  private val followed: AtomicReference[Vector[JoinProgress]] = new AtomicReference(Vector.empty)
  private val rowsAfterJoins: AtomicReference[RowEstimate] = new AtomicReference(RowEstimate.Zero)
  @volatile private var hasTold: Boolean = false

  /** By SQL execution. A watch follows a query, or each statement of a script. */
  private val statements: TrieMap[Long, StatementLedger] = TrieMap.empty

  /** Blocks of probes are known as soon as a plan is reduced, which may be before their statement has a ledger. */
  private val earlyProbes: AtomicReference[Vector[JoinProgress]] = new AtomicReference(Vector.empty)

  /** By operator. */
  private val exchangeRows: mutable.Map[Int, Long] = mutable.Map.empty
  private val grantedPartitions: mutable.Map[Work, mutable.BitSet] = mutable.Map.empty
  private val budgets: mutable.Map[JoinProgress, RowLedger.Budget] = mutable.Map.empty
  private val limitedShuffles, storedShuffles: mutable.Set[Int] = mutable.Set.empty
  private var counted, planned, unplanned, borrowed: Long = 0L
  private var hasMetAFault: Boolean = false

  private val exchangeBytes: TrieMap[Int, Long] = TrieMap.empty
  private val holdersOfCode: mutable.Map[Long, mutable.Set[String]] = mutable.Map.empty
  private val otherBytes, laidOutRows, limitedRows: AtomicLong = new AtomicLong

  /**
   * Counts rows that are about to move, and returns true; or refuses them, and counts nothing. It throws if they would
   * pass the query's limit.
   *
   * @param partitions of the work. If any has been granted before, the rows are a recovery, whatever the reason
   */
  def grant(work: Work, partitions: Seq[Int], rows: Long, reason: FetchReason): Boolean = work match {
    case exchange: Work.Exchange =>
      chargeAhead(exchange, rows)
      withTerms { terms =>
        val isGranted = take(rows - exchangeRows.getOrElse(exchange.operator, 0L), reason, terms)
        if (isGranted) exchangeRows(exchange.operator) = rows
        isGranted
      }
    case Work.Block(block, reader) => synchronized(budgets(block).take(reader, rows))
    case _: Work.SentByTasks =>
      val isFirst = synchronized(partitions.forall(grantedPartitions.getOrElseUpdate(work, mutable.BitSet.empty).add))
      holdToLimit(if (isFirst) rows else 0)
      true
    case _ =>
      withTerms { terms =>
        val earlier = grantedPartitions.getOrElseUpdate(work, mutable.BitSet.empty)
        val isGranted = take(rows, if (partitions.exists(earlier)) FetchReason.Recovery else reason, terms)
        if (isGranted) earlier ++= partitions
        isGranted
      }
  }

  /** For a step that the query cannot do without, so a refusal fails the query. */
  def grantOrFail(exchange: Work.Exchange, rows: Long, networkBytes: Long): Unit = {
    if (!grant(exchange, Nil, rows, FetchReason.Planned)) throw spentOnRecovery
    exchangeBytes(exchange.operator) = networkBytes
  }

  def hasLimit: Boolean = limitRows < Long.MaxValue

  /** For rows that have been counted and have yet to move. It throws if they would pass the limit. */
  def holdToLimit(rows: Long): Unit = {
    val total = limitedRows.addAndGet(rows)
    if (total > limitRows) refuse(total)
  }

  /** Keeps so many rows for blocks that run again, which count them as they move. False if they cannot be afforded. */
  def setAside(rows: Long): Boolean = withTerms(_.forall { terms =>
    val isCovered = rows == 0 || covers(rows, isWithinTwoFetches = false, terms)
    if (isCovered) borrowed -= rows
    isCovered
  })

  /** Counts rows that have moved without a grant. A negative number takes back granted rows that did not move. */
  def moved(rows: Long): Unit = synchronized(counted += rows)

  /** Corrects the grant of a task that has ended by what it really fetched again from Spark's shuffles. */
  def fetchedAgain(rowsBeyondGrant: Long): Unit = if (rowsBeyondGrant != 0) withTerms { terms =>
    counted += rowsBeyondGrant
    unplanned += rowsBeyondGrant
    if (rowsBeyondGrant > 0) terms.foreach(covers(0, unplanned <= planned, _))
  }

  /** Counts the second copy of a shuffle's input, once for all its readers. */
  def storedTwice(shuffle: Int, rows: Long): Unit = synchronized(if (storedShuffles.add(shuffle)) counted += rows)

  /** Counts the rows of a layout that was built for the query, and bytes that are no exchange's and no block's. */
  def sent(rowsOfLayout: Long, networkBytes: Long): Unit = {
    laidOutRows.addAndGet(rowsOfLayout)
    otherBytes.addAndGet(networkBytes)
  }

  /**
   * Counts a stage's code once for each executor that runs it, but the first. That one has it from the driver, whose commands
   * are in no count, and the others may have it from each other.
   */
  def launched(code: Long, executor: String, bytes: => Long): Unit = {
    val isACopy = holdersOfCode.synchronized {
      val holders = holdersOfCode.getOrElseUpdate(code, mutable.Set.empty)
      holders.add(executor) && holders.size > 1
    }
    if (isACopy) otherBytes.addAndGet(bytes)
  }

  def otherRows: Long = synchronized(counted)
  def layoutRows: Long = laidOutRows.get
  def networkBytes: Long = exchangeBytes.values.sum + otherBytes.get + blocks.map(_.networkBytes).sum

  def blocks: Vector[JoinProgress] = followed.get

  def follow(block: JoinProgress): Unit = {
    followed.updateAndGet(_ :+ block)
    statement match {
      case Some(own) => own.follow(block)
      case None => if (block.isOfProbes) earlyProbes.updateAndGet(_ :+ block)
    }
  }

  /**
   * Gives a block without a grid its budget.
   *
   * @param keptRows are never lent, since the block has yet to fetch them
   * @param isEnforced if not, as where no executor can be lost, a second fetch is no retry and is only counted
   */
  def open(block: JoinProgress, estimatedRows: Long, keptRows: Long, isEnforced: Boolean): Unit =
    synchronized(budgets(block) = new RowLedger.Budget((1.5 * estimatedRows).toLong, keptRows, isEnforced))

  def rowsOf(block: JoinProgress): Long = synchronized(budgets(block).rows)

  /** The query that has borrowed is over. Until then it may run the block again, for a stage that it has lost. */
  def forgiveLoans(block: JoinProgress): Unit = synchronized(budgets(block).lent = 0)

  /** Lets go of the program's callback, since a plan may keep the ledger. The limit still holds for that plan's tasks. */
  def close(): Unit = refuse = RowLedger.refuseWithoutWatch

  /** Takes back a block that has moved no row. */
  def forget(block: JoinProgress): Unit = followed.updateAndGet(_.diff(Seq(block)))

  def isWatched: Boolean = watchedIn.isDefined

  /** The SQL executions that this thread works for, the outermost first. None unless the query is watched. */
  def executions: Seq[Long] = Seq(SQLExecution.EXECUTION_ROOT_ID_KEY, SQLExecution.EXECUTION_ID_KEY)
    .flatMap(name => watchedIn.flatMap(context => Option(context.getLocalProperty(name))))
    .map(_.toLong)

  /** The one that this thread works for. */
  def statement: Option[StatementLedger] = executions.flatMap(statements.get).headOption

  def statementOf(execution: Long): StatementLedger = statements.synchronized {
    val own = statements.getOrElseUpdate(execution, new StatementLedger)
    earlyProbes.getAndSet(Vector.empty).foreach(own.follow)
    own
  }

  def addRowsAfterJoins(bound: RowEstimate): Unit = rowsAfterJoins.updateAndGet(_ + bound)

  /** The estimate is about to be told, for the first time or with more blocks. This throws if the query cannot keep to it. */
  def commit(): Unit = {
    statement.foreach(_.enforce())
    if (!withTerms(take(0, FetchReason.Planned, _))) throw spentOnRecovery
    holdToLimit(blocks.map(_.takeCharge()).sum)
    hasTold = true
  }

  def estimate(fallbacks: Seq[String], scans: Seq[ScanEstimate]): QueryEstimate = {
    val estimated = blocks.flatMap(block => block.estimate.map(block -> _))
    val rows = estimated.toMap.transform((_, block) => block.rows)
    val beyondBlocks = statements.values.flatMap(_.beyond(rows)).reduceOption(_ + _)
    val bound = beyondBlocks.map(_ + RowEstimate.exactly(rows.values.sum.toDouble))
    new QueryEstimate(
      estimated.map(_._2).asJava,
      fallbacks.asJava,
      scans.asJava,
      bound.map(_.told).toJava,
      rowsAfterJoins.get.told)
  }

  /** Holds an exchange against its statement's bound, and against the limit. Either may throw. */
  private def chargeAhead(exchange: Work.Exchange, rows: Long): Unit = exchange match {
    case Work.Shuffle(operator, feedsAJoin) =>
      if (feedsAJoin) statement.foreach(_.spend(operator, rows))
      holdToLimit(if (synchronized(limitedShuffles.add(operator))) rows else 0)
    case Work.Copies(operator) => if (rows > 0) statement.foreach(_.spend(operator, rows))
  }

  /** Runs under the lock. The terms are read outside it, and are None while there is no estimate to keep to. */
  private def withTerms[T](change: Option[RowLedger.Terms] => T): T = {
    val terms = Option.when(hasTold) {
      val told = estimate(Nil, Nil)
      RowLedger.Terms(told.rows - told.blockRows + told.rowsAfterJoins, blocks)
    }
    synchronized(change(terms))
  }

  private def take(rows: Long, reason: FetchReason, terms: Option[RowLedger.Terms]): Boolean = {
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

  private def covers(rows: Long, isWithinTwoFetches: Boolean, terms: RowLedger.Terms): Boolean = {
    def lacking = counted + rows - (1.5 * terms.estimatedRows).floor.toLong - borrowed
    isWithinTwoFetches || {
      for (block <- terms.blocks if lacking > 0)
        borrowed += budgets.get(block).fold(block.lend(lacking))(_.lend(lacking))
      lacking <= 0
    }
  }

  private def spentOnRecovery: RetryBudgetExhaustedException = new RetryBudgetExhaustedException(
    "So many rows have been fetched again that the query's next step would pass 1.5 times its estimate. Run it again.")
}

private[spark] object RowLedger {

  /** For work that has no limit and tells no estimate. */
  def unwatched: RowLedger = new RowLedger(None, Long.MaxValue, refuseWithoutWatch)

  private def refuseWithoutWatch(rows: Long): Unit =
    throw new CodedException(
      ErrorCode.FORBIDDEN,
      f"The query would shuffle at least $rows%,d rows, which is over its limit.")

  /** @param estimatedRows the part of the query's estimate that is no block's */
  private final case class Terms(estimatedRows: Long, blocks: Seq[JoinProgress])

  /** Is guarded by its ledger's lock. */
  private final class Budget(mostRows: Long, keptRows: Long, isEnforced: Boolean) {
    private val byReader: mutable.Map[Long, Long] = mutable.Map.empty[Long, Long].withDefaultValue(0L)
    var lent: Long = 0

    def rows: Long = byReader.values.sum

    def take(reader: Long, more: Long): Boolean = {
      val isGranted = !isEnforced || byReader(reader) + more <= mostRows - lent
      if (isGranted) byReader(reader) += more
      isGranted
    }

    def lend(wanted: Long): Long = {
      val spared = wanted.min(mostRows - lent - rows.max(keptRows)).max(0)
      lent += spared
      spared
    }
  }
}
