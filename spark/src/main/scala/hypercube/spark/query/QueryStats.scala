package hypercube.spark.query

import java.util.Optional
import java.util.concurrent.atomic.AtomicInteger
import java.util.function.Consumer

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import hypercube.core.report._
import hypercube.spark.ledger.{
  FetchReason,
  JoinProgress,
  LayoutBudget,
  MostCopies,
  OtherRows,
  QueryLedger,
  QueryListener,
  ReductionProgress,
  RowEstimate,
  RowLimit,
  ShuffleReads,
  StatementLedger
}
import hypercube.spark.runtime.scope.ScratchLease
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.classic.SparkSession

/** One query's progress and report. Any thread may read it, also after a failure and after closing. */
final class QueryStats private[spark] (
    onEstimate: Consumer[QueryEstimate],
    onClose: () => Unit,
    rowLimit: RowLimit = RowLimit.none,
    private[spark] val ledger: Option[QueryLedger] = None,
    isAside: Boolean = false)
    extends AutoCloseable {
  private var rounds = Vector.empty[JoinProgress]
  private var reductions = Vector.empty[ReductionProgress]
  private val reducedPlans = mutable.Map.empty[LogicalPlan, LogicalPlan]
  private var fallbacks = Vector.empty[String]
  private val otherRows = new OtherRows
  private val chargedShuffles = mutable.Set.empty[Int]
  private val storedShuffles: mutable.Set[Int] = mutable.Set.empty
  private var rowsAfterJoins = RowEstimate.Zero
  private var vectorOperators = 0
  private var rowOperators = Vector.empty[String]
  private[spark] val shuffleReads = new ShuffleReads
  @volatile private var hasTold = false
  private val layoutBudget = new LayoutBudget
  private var layoutRows = 0L
  private var sentBytes = 0L
  private val exchangeBytes = mutable.Map.empty[Int, Long]
  @volatile private var isReducing = !isAside
  private var furthest = 0.0
  private val waits = new AtomicInteger

  /** The leases that closing lets go of. None if nobody will close this, or somebody has. */
  private var holdings: Option[List[AutoCloseable]] = ledger.map(_ => Nil)

  def report(): QueryReport = {
    val (followed, laidOut, bytes) = synchronized((rounds, layoutRows, exchangeBytes.values.sum + sentBytes))
    new QueryReport(
      estimate,
      followed.flatMap(_.report).asJava,
      otherRows.rows,
      laidOut + layoutBudget.wastedRows,
      bytes + followed.map(_.networkBytes).sum,
      reduction(),
      synchronized(new OperatorReport(vectorOperators, rowOperators.asJava))
    )
  }

  /** The layout's estimate and the ceilings, which are known before the layout is built and before the first pass. */
  def reduction(): ReductionReport = {
    val ofLayouts = new ReductionReport(layoutBudget.estimate.toJava, Optional.empty(), Optional.empty())
    synchronized(reductions).map(_.report).foldLeft(ofLayouts)(_.and(_))
  }

  /** Until it has, the phase and the progress say nothing. */
  def hasPhase(): Boolean = reductionPhase.isDefined || synchronized(rounds.nonEmpty)

  /**
   * "awaiting layout", "reducing", "surveying", "packing" or "joining". The query's rows move only in the last, after the
   * estimate.
   */
  def phase(): String = reductionPhase.orElse(synchronized(rounds).lastOption.map(_.phase)).getOrElse("surveying")

  /** Whether the engine keeps the query waiting for others. */
  def isHeldBack(): Boolean = waits.get > 0

  /** From 0 to 1, and never backwards. */
  def progress(): Double = {
    val fractions = synchronized(rounds).map(_.fraction)
    synchronized {
      furthest = math.max(furthest, fractions.sum / math.max(1, fractions.size))
      furthest
    }
  }

  override def close(): Unit = {
    synchronized {
      reducedPlans.clear()
      holdings.foreach(_.foreach(_.close()))
      holdings = None
    }
    onClose()
  }

  private[spark] object listener extends QueryListener {
    override private[spark] def limit: RowLimit = rowLimit

    override private[spark] def layouts: LayoutBudget = layoutBudget

    override private[spark] def holdWhileWatched(lease: ScratchLease): Unit = {
      val holding = lease.acquire()
      QueryStats.this.synchronized {
        holdings = holdings.map(holding :: _)
        if (holdings.isEmpty) holding.close()
      }
    }

    override def follow(round: JoinProgress): Unit = QueryStats.this.synchronized {
      reductions.foreach(_.handOver(round))
      rounds :+= round
      statement.foreach(_.follow(round))
    }

    override def follow(reduction: ReductionProgress): Unit = QueryStats.this.synchronized(reductions :+= reduction)

    override def awaitEstimate(session: SparkSession): Unit = QueryOwner.awaitEstimate(session)

    override def unreported[T](session: SparkSession)(work: => T): T = QueryStatsRegistry.aside(session)(work)

    override def canTellEstimate: Boolean = ledger.forall(_.executions.nonEmpty)

    override def announce(): Unit = if (!statement.exists(_.isEstimating)) tell()

    override def forget(round: JoinProgress): Unit = QueryStats.this.synchronized { rounds = rounds.diff(Seq(round)) }

    override def heldBack(waiting: => Unit): Unit = {
      waits.incrementAndGet()
      try waiting
      finally waits.decrementAndGet()
    }

    override def copied(operator: Int, rows: Long, networkBytes: Long): Unit = {
      if (rows > 0) statement.foreach(_.spend(operator, rows))
      exchanged(operator, rows, networkBytes)
    }

    override def hasEstimate: Boolean = statement.exists(_.isTold)

    override private[spark] def boundCopies: Option[MostCopies] = statement.flatMap(_.boundCopies)

    override private[spark] def grant(rows: Long, reason: FetchReason): Boolean = otherRows.grant(rows, reason, terms)

    override private[spark] def setAside(rows: Long): Boolean = terms.forall(otherRows.setAside(rows, _))

    override def moved(rows: Long): Unit = otherRows.add(rows)

    override def sent(rowsOfLayout: Long, networkBytes: Long): Unit = QueryStats.this.synchronized {
      layoutRows += rowsOfLayout
      sentBytes += networkBytes
    }
  }

  /** The one that this thread works for. */
  private[spark] def statement: Option[StatementLedger] = ledger.flatMap(_.current)

  private[spark] def tell(): Unit = {
    statement.foreach(_.enforce())
    if (!otherRows.grant(0, FetchReason.Planned, terms)) throw spentOnRecovery
    rowLimit.charge(synchronized(rounds).map(_.takeCharge()).sum)
    hasTold = true
    onEstimate.accept(estimate)
  }

  /** Corrects the grant of a task that has ended by what it really fetched again from Spark's shuffles. */
  private[spark] def fetchedAgain(rowsBeyondGrant: Long): Unit =
    if (rowsBeyondGrant != 0) otherRows.addRepeated(rowsBeyondGrant, terms)

  private[spark] def addRowsAfterJoins(bound: RowEstimate): Unit = synchronized(rowsAfterJoins += bound)

  /** Notes what will run for a plan whose reduction is over, which may be the plan itself. */
  private[spark] def reduced(written: LogicalPlan, decided: LogicalPlan): Unit =
    if (ledger.isDefined) synchronized(reducedPlans(written) = decided)

  private[spark] def reductionOf(written: LogicalPlan): Option[LogicalPlan] = synchronized(reducedPlans.get(written))

  private[spark] def mayReduce: Boolean = isReducing

  /** Whatever is planned for the query from now on reads its tables itself. */
  private[spark] def giveUpReducing(reason: String): Unit = {
    isReducing = false
    declined(reason)
  }

  /** Has the next block tell why it reads a table whole. */
  private[spark] def declined(reason: String): Unit = {
    val none = new ReductionProgress
    none.declined(reason)
    listener.follow(none)
  }

  private[spark] def leftToSpark(join: String): Unit = synchronized { fallbacks = (fallbacks :+ join).distinct }

  private[spark] def plannedOperator(whyRowByRow: Option[String]): Unit = synchronized {
    if (whyRowByRow.isEmpty) vectorOperators += 1 else rowOperators = (rowOperators ++ whyRowByRow).distinct
  }

  /** A stage that is planned more than once is charged once. */
  private[spark] def aboutToRead(shuffle: Int, rows: Long): Unit =
    rowLimit.charge(if (synchronized(chargedShuffles.add(shuffle))) rows else 0)

  /** Counts the second copy of a shuffle's input, once for all its readers. */
  private[spark] def storedTwice(shuffle: Int, rows: Long): Unit =
    if (synchronized(storedShuffles.add(shuffle))) otherRows.add(rows)

  private[spark] def exchanged(exchange: Int, rows: Long, networkBytes: Long): Unit = {
    if (!otherRows.grantExchange(exchange, rows, terms)) throw spentOnRecovery
    synchronized(exchangeBytes(exchange) = networkBytes)
  }

  private[spark] def hasJoin: Boolean = synchronized(rounds.nonEmpty || fallbacks.nonEmpty || reductions.nonEmpty)

  private[spark] def scans: Seq[ScanEstimate] = synchronized(reductions).flatMap(_.scans)

  private def terms: Option[OtherRows.Terms] = Option.when(hasTold) {
    val told = estimate
    OtherRows.Terms(told.rows - told.blockRows + told.rowsAfterJoins, synchronized(rounds))
  }

  private def spentOnRecovery = new RetryBudgetExhaustedException(
    "So many rows have been fetched again that the query's next step would pass 1.5 times its estimate. Run it again.")

  private def reductionPhase: Option[String] = synchronized(reductions).flatMap(_.phase).lastOption

  private def estimate: QueryEstimate = {
    val (followed, left, after) = synchronized((rounds, fallbacks, rowsAfterJoins))
    val blocks = followed.flatMap(round => round.estimate.map(round -> _))
    val rows = blocks.toMap.transform((_, block) => block.rows)
    val bound = ledger.flatMap(_.beyond(rows)).map(_ + RowEstimate.exactly(rows.values.sum.toDouble))
    new QueryEstimate(blocks.map(_._2).asJava, left.asJava, scans.asJava, bound.map(_.told).toJava, after.told)
  }
}
