package hypercube.spark.logical

import java.util.UUID
import java.util.concurrent.atomic.AtomicBoolean
import java.util.concurrent.locks.ReentrantLock

import hypercube.core.tile.ColumnarRows
import hypercube.spark.exec.{SameRowsRdd, StageLineage}
import hypercube.spark.ledger.{ChargedRdd, QueryListener}
import hypercube.spark.logical.scans.OpenedPlan
import hypercube.spark.runtime.{ClusterModel, DriverRuntime}
import hypercube.spark.runtime.columnar.BatchRows
import hypercube.spark.runtime.scope.{QueryScope, QueryScopes, ScratchLease}
import hypercube.spark.runtime.wide.WideJobs
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.expressions.{Expression, SubqueryExpression}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Statistics}
import org.apache.spark.sql.catalyst.plans.physical.Partitioning
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanHelper
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.hypercube.{PlanInternals, ReplicatedRdd}

/**
 * A stage: a part of a query that is computed once, by the first of its readers to run, and stored for them all.
 *
 * @param readers how many it had when it was cut out, if that is known. Spark may copy a reader later
 */
final class SharedSubplan(session: SparkSession, val plan: LogicalPlan, val readers: Option[Int] = None) {
  private val execution = PlanInternals.resume(session, plan)
  private val storing = new ReentrantLock
  @volatile private var stored: Option[ReplicatedRdd[ColumnarRows]] = None
  @volatile private var reduced: Option[(LogicalPlan, (QueryScope, QueryListener) => Unit)] = None
  @volatile private var origin: Option[StageLineage] = None
  @volatile private var placed: Option[(Partitioning, Seq[Attribute])] = None
  @volatile private var staysInPlace = false
  private val isClaimed = new AtomicBoolean

  val id: String = UUID.randomUUID.toString

  def optimised: LogicalPlan = execution.optimizedPlan

  /** The plan that will give its rows, which reads survivors once the stage has been reduced. */
  def definition: LogicalPlan = reduced.fold(optimised)(_._1)

  /** The stages that it reads, directly or not. */
  lazy val inputs: Seq[SharedSubplan] = SharedSubplan.allIn(optimised)

  /** True for the first caller, which then owns the stage. */
  def claim(): Boolean = !isClaimed.getAndSet(true)

  /** Whether it has been neither reduced nor computed. */
  def isPending: Boolean = reduced.isEmpty && stored.isEmpty

  /** @param begin is called when the rows are about to be computed */
  private[spark] def runAs(overSurvivors: LogicalPlan)(begin: (QueryScope, QueryListener) => Unit): Unit =
    reduced = Some(overSurvivors -> begin)

  private[spark] def rowsIfStored: Option[ReplicatedRdd[ColumnarRows]] = stored

  /** Lets the readers that are planned from now on rely on the partitions in which the rows were stored. */
  private[spark] def keepInPlace(): Unit = staysInPlace = true

  /** How the rows lie, in terms of these columns, if they are kept in place. */
  private[spark] def partitioning: Option[(Partitioning, Seq[Attribute])] = placed.filter(_ => staysInPlace)

  /** Exact once it has been stored. */
  def statistics: Statistics =
    stored.fold(Statistics(optimised.stats.sizeInBytes))(own => Statistics(own.bytes.max(1), Some(own.rows)))

  /**
   * Its shuffles and survivors are freed as soon as it has been stored.
   *
   * @param listener the first reader's is charged for the rows that are sent to a second executor
   */
  def rows(listener: QueryListener): ReplicatedRdd[ColumnarRows] = {
    listener.awaitEstimate(session)
    storing.lockInterruptibly()
    try {
      if (stored.isEmpty) stored = Some(QueryScopes.of(session.sparkContext).inQuery(store(_, listener)))
      stored.get
    } finally storing.unlock()
  }

  /** Once it has been stored. */
  private[spark] def lineage: Option[StageLineage] = origin

  override def toString: String = "computed once"

  private def store(scope: QueryScope, listener: QueryListener): ReplicatedRdd[ColumnarRows] = {
    def begin(own: QueryScope): Unit = reduced.foreach { case (_, start) => start(own, listener) }
    lazy val executed = physical
    lazy val chunks = BatchRows.chunksOf(executed.execute(), plan.output.map(_.dataType))
    val twice = ClusterModel.of(session.sparkContext).canLoseExecutors
    val (gate, copies) = (DriverRuntime.of(session.sparkContext).scheduling.stages, if (twice) 3 else 2)
    val forecastBytes = copies * likelyBytes
    val (query, place) = (scope.root.id, new ScratchLease)
    place.onRelease(gate.leave(query))
    scope.root.hold(place)
    if (!gate.tryEnter(query, forecastBytes)) listener.heldBack(gate.enter(query, forecastBytes))
    val first = QueryScopes.of(session.sparkContext).apart { own =>
      begin(own)
      val source = Option.when(canBeReadAgain)(SameRowsRdd.of(chunks, DriverRuntime.of(session.sparkContext)))
      val charged = ChargedRdd.forStoring(listener.ledger, source.getOrElse(chunks))
      val unlisted = DriverRuntime.of(session.sparkContext).unlistedBlocksFor(charged)
      WideJobs.allowing(session.sparkContext) {
        ReplicatedRdd.backedBy(source, charged, twice, scope.onDiscard, unlisted)(_.size)
      }
    }
    gate.correct(query, copies * first.bytes - forecastBytes)
    listener.moved(first.copiedRows)
    listener.sent(0, first.copiedBytes)
    placed = Option
      .when(reduced.isDefined)(SharedSubplan.stripAQEPlan(executed))
      .map(ran => ran.outputPartitioning -> ran.output)
      .filter(_._1.numPartitions == first.getNumPartitions)
    origin = Some(StageLineage.of(first, chunks, scope, listener)(begin))
    first
  }

  /** Of one copy, if it has as many rows as its largest input. There may be a second, and one more that is laid out. */
  private def likelyBytes: Long = {
    val inputRows = OpenedPlan.leavesOf(definition).flatMap(OpenedPlan.countedRows)
    inputRows.maxOption.getOrElse(0L) * plan.output.map(_.dataType.defaultSize).sum
  }

  /** Whether it only scans, as for a list of VALUES or a small file. */
  private def canBeReadAgain: Boolean =
    reduced.isEmpty && Repeatability.isPlain(plan) && !Repeatability.runsUsersCode(plan) && !plan.exists {
      case _: CubeJoin | _: Materialized | _: InMemoryRelation => true
      case leaf => TableSnapshot.of(leaf).nonEmpty
    }

  private def physical: SparkPlan =
    reduced.fold(execution.executedPlan) { case (overSurvivors, _) => PlanInternals.physical(session, overSurvivors) }
}

object SharedSubplan extends AdaptiveSparkPlanHelper {

  /** Those that the plan reads, also in its subqueries, its blocks and other stages. */
  def allIn(plan: LogicalPlan): Seq[SharedSubplan] = plan
    .collectWithSubqueries {
      case Materialized(_, stage) => stage +: stage.inputs
      case cube: CubeJoin => cube.block.joins.inputs.flatMap(allIn) ++ cube.block.joins.conditions.flatMap(allIn)
    }
    .flatten
    .distinct

  def allIn(value: Expression): Seq[SharedSubplan] =
    value.collect { case subquery: SubqueryExpression => allIn(subquery.plan) }.flatten
}
