package hypercube.spark.query

import java.util.Optional
import java.util.concurrent.atomic.{AtomicInteger, AtomicLong}
import java.util.function.Consumer

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import hypercube.core.report._
import hypercube.spark.ledger.{
  JoinProgress,
  LayoutBudget,
  MostCopies,
  QueryListener,
  ReductionProgress,
  RowLedger,
  ShuffleReads,
  StatementLedger,
  Work
}
import hypercube.spark.runtime.scope.ScratchLease
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.classic.SparkSession

/** One query's progress and report. Any thread may read it, also after a failure and after closing. */
final class QueryStats private[spark] (
    onEstimate: Consumer[QueryEstimate],
    onClose: () => Unit,
    private[spark] val ledger: RowLedger = RowLedger.unwatched,
    isAside: Boolean = false)
    extends AutoCloseable {
  private var reductions = Vector.empty[ReductionProgress]
  private val reducedPlans = mutable.Map.empty[LogicalPlan, LogicalPlan]
  private var estimatedProbes = Vector.empty[(LogicalPlan, JoinProgress)]
  private var fallbacks = Vector.empty[String]
  private var vectorOperators = 0
  private var rowOperators = Vector.empty[String]
  private[spark] val shuffleReads = new ShuffleReads
  private val layoutBudget = new LayoutBudget
  @volatile private var isReducing = !isAside
  private var furthest = 0.0
  private val waits, mostGraphRounds, graphRounds = new AtomicInteger

  /** The part of the ledger's other rows that rounds over a graph have shuffled. It is added to after the ledger. */
  private[spark] val graphRows = new AtomicLong

  /** The leases that closing lets go of. None if nobody will close this, or somebody has. */
  private var holdings: Option[List[AutoCloseable]] = Option.when(ledger.isWatched)(Nil)

  def report(): QueryReport = new QueryReport(
    estimate,
    ledger.blocks.flatMap(_.report).asJava,
    -graphRows.get + ledger.otherRows,
    ledger.layoutRows + layoutBudget.wastedRows,
    ledger.networkBytes,
    reduction(),
    synchronized(new OperatorReport(vectorOperators, rowOperators.asJava)),
    graphRounds.get,
    graphRows.get
  )

  /** The layout's estimate and the ceilings, which are known before the layout is built and before the first pass. */
  def reduction(): ReductionReport = {
    val ofLayouts = new ReductionReport(layoutBudget.estimate.toJava, Optional.empty(), Optional.empty())
    synchronized(reductions).map(_.report).foldLeft(ofLayouts)(_.and(_))
  }

  /** Until it has, the phase and the progress say nothing. */
  def hasPhase(): Boolean = reductionPhase.isDefined || ledger.blocks.nonEmpty

  /**
   * "awaiting layout", "reducing", "surveying", "packing" or "joining". The query's rows move only in the last, after the
   * estimate.
   */
  def phase(): String = reductionPhase.orElse(ledger.blocks.lastOption.map(_.phase)).getOrElse("surveying")

  /** Whether the engine keeps the query waiting for others. */
  def isHeldBack(): Boolean = waits.get > 0

  /** From 0 to 1, and never backwards. */
  def progress(): Double = {
    val fractions = ledger.blocks.map(_.fraction)
    synchronized {
      furthest = math.max(furthest, fractions.sum / math.max(1, fractions.size))
      furthest
    }
  }

  override def close(): Unit = {
    synchronized {
      reducedPlans.clear()
      estimatedProbes = Vector.empty
      holdings.foreach(_.foreach(_.close()))
      holdings = None
    }
    ledger.close()
    onClose()
  }

  private[spark] object listener extends QueryListener {
    override private[spark] def ledger: RowLedger = QueryStats.this.ledger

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
      ledger.follow(round)
    }

    override def follow(reduction: ReductionProgress): Unit = QueryStats.this.synchronized(reductions :+= reduction)

    override def awaitEstimate(session: SparkSession): Unit = QueryOwner.awaitEstimate(session)

    override def unreported[T](session: SparkSession)(work: => T): T = QueryStatsRegistry.aside(session)(work)

    override def canTellEstimate: Boolean = !ledger.isWatched || ledger.executions.nonEmpty

    override def announce(): Unit = if (!ledger.statement.exists(_.isEstimating)) tell()

    override def forget(round: JoinProgress): Unit = ledger.forget(round)

    override def heldBack(waiting: => Unit): Unit = {
      waits.incrementAndGet()
      try waiting
      finally waits.decrementAndGet()
    }

    override def copied(operator: Int, rows: Long, networkBytes: Long): Unit =
      ledger.grantOrFail(Work.Copies(operator), rows, networkBytes)

    override def hasEstimate: Boolean = ledger.statement.exists(_.isTold)

    override private[spark] def boundCopies: Option[MostCopies] = ledger.statement.flatMap(_.boundCopies)

    override def moved(rows: Long): Unit = ledger.moved(rows)

    override def sent(rowsOfLayout: Long, networkBytes: Long): Unit = ledger.sent(rowsOfLayout, networkBytes)
  }

  private[spark] def tell(): Unit = {
    ledger.commit()
    onEstimate.accept(estimate)
  }

  /** Notes what will run for a plan whose reduction is over, which may be the plan itself. */
  private[spark] def reduced(written: LogicalPlan, decided: LogicalPlan): Unit =
    if (ledger.isWatched) synchronized(reducedPlans(written) = decided)

  private[spark] def reductionOf(written: LogicalPlan): Option[LogicalPlan] = synchronized(reducedPlans.get(written))

  /** Notes the parts of a reduced plan that need no bound, since their blocks' estimates have all that they move. */
  private[spark] def estimated(probes: Seq[(LogicalPlan, JoinProgress)]): Unit =
    if (ledger.isWatched) synchronized(estimatedProbes ++= probes)

  /** A plan that is run a second time is another statement, which those estimates are no part of. */
  private[spark] def probesEstimatedIn(statement: StatementLedger): Seq[LogicalPlan] =
    synchronized(estimatedProbes).collect { case (plan, block) if statement.follows(block) => plan }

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

  /** Has the estimate tell that questions about a graph may take so many rounds. */
  private[spark] def expectRounds(most: Int): Unit = mostGraphRounds.addAndGet(most)

  private[spark] def beganRound(): Unit = graphRounds.incrementAndGet()

  private[spark] def leftToSpark(join: String): Unit = synchronized { fallbacks = (fallbacks :+ join).distinct }

  private[spark] def plannedOperator(whyRowByRow: Option[String]): Unit = synchronized {
    if (whyRowByRow.isEmpty) vectorOperators += 1 else rowOperators = (rowOperators ++ whyRowByRow).distinct
  }

  private[spark] def hasJoin: Boolean =
    ledger.blocks.nonEmpty || mostGraphRounds.get > 0 || synchronized(fallbacks.nonEmpty || reductions.nonEmpty)

  private[spark] def scans: Seq[ScanEstimate] = synchronized(reductions).flatMap(_.scans)

  private def reductionPhase: Option[String] = synchronized(reductions).flatMap(_.phase).lastOption

  private def estimate: QueryEstimate =
    ledger.estimate(synchronized(fallbacks), scans).withGraphRounds(mostGraphRounds.get)
}
