package hypercube.spark.planner.rules

import hypercube.spark.ledger.QueryListener
import hypercube.spark.logical.{
  ChangingTable,
  CubeJoin,
  FallbackPolicy,
  OptimizerBarrier,
  PlanEquivalence,
  ReadersGuards,
  Repeatability,
  ResultFileIndex,
  TableSnapshot
}
import hypercube.spark.planner.rules.PlanInputs.mapBelow
import hypercube.spark.runtime.HypercubeSettings
import java.util.IdentityHashMap

import scala.annotation.tailrec
import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Try

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.optimizer.{InlineCTE, ReorderJoin}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{CTE, INNER_LIKE_JOIN, LATERAL_JOIN, WINDOW}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * Makes a WITH, a view or a DataFrame that is used twice make its arbitrary choices over a block only once.
 *
 * `rand()`, a sample, ties and the rounding of a floating sum all go by the order of the rows. Over Spark's own joins two
 * uses mostly agree, but a block gives its rows in another order each time. So such a step above a block becomes one WITH,
 * which Spark does not inline, and which [[MaterializeCopiedSubplans]] stores. If that might raise an error that no
 * reader would meet, the joins below the step are left to Spark instead. What is cached is left alone, since Spark would
 * not know it again.
 *
 * In a batch the same is done for each step that [[StageChoice]] takes for a stage. Outside one it is done for a choice
 * among the rows of a store's tables, whose copies disagree once Spark has pruned them differently. Both are left to their
 * readers if sharing might raise an error.
 *
 * @param query gives the listener of the query that the calling thread works for
 */
private[spark] final class ShareChoicesOverJoin(session: SparkSession, query: () => QueryListener)
    extends Rule[LogicalPlan] {
  override def apply(written: LogicalPlan): LogicalPlan = {
    lazy val isStaged = StageChoice.isOn(session)
    val maySplit = written.containsPattern(WINDOW) && RecogniseMultiJoins.appliesTo(written) && isStaged
    val plan = if (maySplit) withLoneRowsSplitOff(written) else written
    def mayShare =
      stepsOf(plan).exists(step =>
        if (isStaged) chooses(step) || groups(step) || listsPaths(step)
        else chooses(step) && (hasAJoin(plan) || readsASnapshot(plan)))
    if (RecogniseMultiJoins.appliesTo(plan)) { if (mayShare) new Sharing(plan, isStaged).result else plan }
    else if (isPairwiseOverTheStore(plan) && stepsOf(plan).exists(chooses)) new Sharing(plan, isStaged = false).result
    else plan
  }

  /** Turning the join off must change no answer. */
  private def isPairwiseOverTheStore(plan: LogicalPlan): Boolean =
    !HypercubeSettings.isEnabled(conf) && HypercubeSettings.areFixesEnabled(conf) && !plan.isStreaming &&
      !plan.isInstanceOf[RowLevelWrite] && stepsOf(plan).exists {
        case read: DataSourceV2Relation => read.table.isInstanceOf[ChangingTable]
        case other => ResultFileIndex.isScannedBy(other)
      }

  /** This comes first, so that a shared window holds only the rows whose keys repeat. */
  private def withLoneRowsSplitOff(written: LogicalPlan): LogicalPlan = {
    val whole = inlined(written)
    val split = new LoneRowSplitter(session, whole, query).result
    if ((split eq whole) || stepsOf(whole).exists(PlanInternals.isCached(session, _, this))) written else split
  }

  /** @param isStaged whether the query belongs to a batch, where steps over tables are shared too */
  private final class Sharing(written: LogicalPlan, isStaged: Boolean) {
    private val whole = inlined(written)
    private val usesOfShape = stepsOf(whole).filter(isCandidate(_, isStaged)).groupMapReduce(shapeOf)(_ => 1)(_ + _)
    private val keys = new IdentityHashMap[LogicalPlan, Option[Any]].asScala
    private val viewTexts = stepsOf(whole).collect { case view: View => view.desc.viewText }.flatten.toSet
    private val numbers = mutable.Map.empty[Any, Int]
    private val areOverABlock = mutable.Map.empty[Any, Boolean]

    /** Only the optimiser can tell whether a step is over a block. A batch need not ask, unless a stage needs a guard. */
    def result: LogicalPlan =
      Option.when(isStaged)(stagesIn(whole, Set.empty)).filter(needingGuards(whole, _, _ => true).isEmpty) match {
        case Some(stages) => if (stages.isEmpty) written else definingAtLowest(whole, stages.keySet)
        case None =>
          val guarded = needingGuards(whole, repeatedIn(whole, isOverABlock), _ => true)
          val rest = if (guarded.isEmpty) whole else replacing(whole, guarded)(leftToSpark)
          if (guarded.nonEmpty) areOverABlock.clear()
          val shared = safeStagesIn(rest, Set.empty)
          if (shared.nonEmpty) definingAtLowest(rest, shared) else if (guarded.nonEmpty) rest else written
      }

    private def stagesIn(plan: LogicalPlan, refused: Set[Any]): Map[Any, LogicalPlan] = {
      def ofBatch = if (isStaged) StageChoice.in(plan, HypercubeSettings.tuning(conf))(keyOf) else Set.empty[Any]
      lazy val worthIt = ofBatch ++ stepsOf(plan).filter(choosesFromTables).flatMap(keyOf) -- refused
      repeatedIn(plan, step => keyOf(step).exists(worthIt) || isOverABlock(step))
    }

    /** @param refused those that might raise an error if they were computed once. The steps below them may still be stages */
    @tailrec private def safeStagesIn(plan: LogicalPlan, refused: Set[Any]): Set[Any] = {
      val stages = stagesIn(plan, refused)
      val guarded = needingGuards(plan, stages, !isOverABlock(_))
      if (guarded.isEmpty) stages.keySet else safeStagesIn(plan, refused ++ guarded)
    }

    /** A reader's filters reach all of a shared step only if that reads no other. */
    private def needingGuards(plan: LogicalPlan, shared: Map[Any, LogicalPlan], isOpen: LogicalPlan => Boolean) = {
      lazy val areNested = shared.values.exists(step => choices(step).tail.exists(shared.contains))
      shared.filter { case (_, step) => isOpen(step) && mayNeedAGuard(plan, step, filtersEnter = !areNested) }.keySet
    }

    /** One use of each wanted step that is read more than once, by its key. A shared step reads its parts once. */
    private def repeatedIn(plan: LogicalPlan, isWanted: LogicalPlan => Boolean): Map[Any, LogicalPlan] = {
      val copied =
        stepsOf(plan).groupBy(keyOf).collect { case (Some(key), Seq(step, _, _*)) if isWanted(step) => key -> step }
      val (seen, repeated) = (mutable.Set.empty[Any], mutable.Set.empty[Any])
      def visit(part: LogicalPlan): Unit = keyOf(part).filter(copied.contains) match {
        case Some(known) if !seen.add(known) => repeated += known
        case _ => (part.children ++ part.subqueries).foreach(visit)
      }
      if (copied.nonEmpty) visit(plan)
      copied.filter { case (key, _) => repeated(key) }
    }

    /** None for a step that cannot be shared, or that plainly has no other use. */
    private def keyOf(step: LogicalPlan): Option[Any] = {
      def mayRepeat = isCandidate(step, isStaged) && usesOfShape.getOrElse(shapeOf(step), 0) > 1 && canBeShared(step)
      // A projection that changes nothing has the key of the step below it, of which it is no second use.
      def isBelow(known: Any) = step.children.exists(_.exists(keyOf(_).contains(known)))
      if (!keys.contains(step))
        keys(step) = Option
          .when(mayRepeat)(numbers.getOrElseUpdate(key(withSeedsByPlace(step, viewTexts)), numbers.size))
          .filterNot(isBelow)
      keys(step)
    }

    private def isOverABlock(step: LogicalPlan): Boolean =
      areOverABlock.getOrElseUpdate(keyOf(step), choosesOverAJoin(step) && choosesOverABlock(step))

    /** The keys of the steps that can be shared. */
    private def choices(plan: LogicalPlan): Seq[Any] = stepsOf(plan).flatMap(keyOf)

    private def replacing(plan: LogicalPlan, steps: Set[Any])(change: LogicalPlan => LogicalPlan): LogicalPlan =
      if (PlanInternals.isCached(session, plan, ShareChoicesOverJoin.this)) plan
      else if (keyOf(plan).exists(steps)) change(plan)
      else mapBelow(plan)(replacing(_, steps)(change))

    /**
     * As low as it can be, and with fixed numbers, the WITH is the same in a cached DataFrame and in a query over it. It
     * stays above any correlated subquery, whose outer rows Spark may copy.
     */
    private def definingAtLowest(plan: LogicalPlan, repeated: Set[Any]): LogicalPlan = {
      def uses(part: LogicalPlan) = choices(part).count(repeated)
      plan.children.find(uses(_) == uses(plan)) match {
        case Some(holder) if !plan.subqueries.exists(PlanInternals.readsOuterRows) =>
          plan.mapChildren(child => if (child eq holder) definingAtLowest(child, repeated) else child)
        case _ => if (plan.isInstanceOf[Command]) plan else defining(plan, repeated)
      }
    }

    /**
     * A barrier keeps Spark from pushing a reader's filters into the WITH. It would apply one that draws twice, and it may
     * mix up the columns as it pushes. [[MaterializeCopiedSubplans]] pushes them instead.
     */
    private def defining(plan: LogicalPlan, repeated: Set[Any]): LogicalPlan = {
      val definitions = mutable.LinkedHashMap.empty[Any, CTERelationDef]
      def named(part: LogicalPlan): LogicalPlan =
        if (PlanInternals.isCached(session, part, ShareChoicesOverJoin.this)) part
        else if (!keyOf(part).exists(repeated)) mapBelow(part)(named)
        else {
          if (!definitions.contains(keyOf(part))) {
            val body = mapBelow(part)(named)
            definitions(keyOf(part)) = CTERelationDef(neverInlined(body), id = -1L - definitions.size)
          }
          OptimizerBarrier(
            CTERelationRef(definitions(keyOf(part)).id, _resolved = true, part.output, isStreaming = false))
        }
      val body = named(plan)
      if (definitions.isEmpty) plan else WithCTE(body, definitions.values.toSeq)
    }

    /** No filter passes a sample, but Spark computes a column only for the rows that a reader keeps. */
    private def mayBeGuarded(step: LogicalPlan): Boolean = step match {
      case _: Sample => !isOverABlock(step)
      case _: GlobalLimit | _: Offset | _: WithCTE => false
      case _: Distinct => chooses(step)
      case _ => !isDraw(step)
    }

    /** If Spark cannot optimise the query without the step, nothing is known of its readers. */
    private def mayNeedAGuard(plan: LogicalPlan, step: LogicalPlan, filtersEnter: Boolean): Boolean =
      mayBeGuarded(step) && {
        val (guards, query) = (new ReadersGuards(step), plan.find(!_.isInstanceOf[Command]).getOrElse(plan))
        guards.mayBeNeededIn(query) && Try(guards.readersIn(session)(replacing(query, keyOf(step).toSet)))
          .fold(_ => true, guards.areNeeded(_, filtersEnter))
      }
  }

  /** Spark does not reorder joins that are marked, so they are first put in an order without needless products. */
  private def leftToSpark(step: LogicalPlan): LogicalPlan = FallbackPolicy.keepingOrderOfRows(ReorderJoin(step))

  /** Shows each use of a WITH that Spark would inline. */
  private def inlined(plan: LogicalPlan): LogicalPlan = {
    def hasACachedWith =
      stepsOf(plan).exists(part =>
        part.containsPattern(CTE) && PlanInternals.isCached(session, part, ShareChoicesOverJoin.this))
    if (PlanInternals.isSelfContained(plan) && !hasACachedWith) InlineCTE()(plan) else plan
  }

  /** Spark inlines a WITH that it takes to be deterministic. This filter says otherwise, and is then simplified away. */
  private def neverInlined(body: LogicalPlan): LogicalPlan =
    if (body.deterministic) Filter(Or(Literal.TrueLiteral, IsNull(SparkPartitionID())), body) else body

  private def stepsOf(plan: LogicalPlan): Seq[LogicalPlan] = plan.collectWithSubqueries { case step => step }

  private def hasAJoin(plan: LogicalPlan): Boolean = plan.containsAnyPattern(INNER_LIKE_JOIN, LATERAL_JOIN)

  /** Equal for the uses of one step. Each use of a WITH numbers its definitions anew, and is inlined under aliases of its own. */
  private def key(step: LogicalPlan): Any = {
    val ids = step.collectWithSubqueries { case cte: CTERelationDef => cte.id }.distinct.sorted
    PlanEquivalence.key(
      MarkCopiedSubplans
        .normalised(withNewColumnsForRollups(step))
        .transformUpWithSubqueries {
          case cte: CTERelationDef => cte.copy(id = ids.indexOf(cte.id).toLong)
          case use: CTERelationRef => use.copy(cteId = ids.indexOf(use.cteId).toLong)
        })
  }

  /**
   * Spark analyses the text of one of its views anew for each use, which gives its random functions other seeds. A function
   * that the view calls has a text of its own, and draws for each call.
   */
  private def withSeedsByPlace(step: LogicalPlan, viewTexts: Set[String]): LogicalPlan =
    if (step.deterministic) step
    else
      step.transformUpWithSubqueries { case part =>
        part.transformExpressionsUp {
          case draw: ExpressionWithRandomSeed
              if draw.origin.objectName.nonEmpty && draw.origin.sqlText.exists(viewTexts) =>
            val view = draw.origin.objectName.hashCode.toLong
            draw.withNewSeed((view << Integer.SIZE) + draw.origin.startIndex.getOrElse(0))
        }
      }

  /**
   * In the first use of a ROLLUP its columns have the ids of its input's, and in the others they do not. So only in the
   * first does a column that is selected twice have one id.
   */
  private def withNewColumnsForRollups(step: LogicalPlan): LogicalPlan = step.transformUpWithNewOutput {
    case rollup: Expand =>
      val byValues = mutable.Map.empty[Seq[Any], Attribute]
      val columns = rollup.output.lazyZip(rollup.projections.transpose).map { (column, values) =>
        byValues.getOrElseUpdate(values.map(PlanEquivalence.key), column.newInstance())
      }
      rollup.copy(output = columns) -> rollup.output.zip(columns)
  }

  private def isCandidate(step: LogicalPlan, isStaged: Boolean): Boolean = {
    def mayBeAStage = (groups(step) || step.isInstanceOf[GlobalLimit] || listsPaths(step)) && step.deterministic
    choosesOverAJoin(step) || choosesFromTables(step) || isStaged && mayBeAStage
  }

  /** A step that reads a WITH is shared along with it. */
  private def choosesOverAJoin(step: LogicalPlan): Boolean =
    hasAJoin(step) && (if (step.isInstanceOf[WithCTE]) !step.deterministic else chooses(step))

  /** What is drawn for the rows of a mere scan is the same for each scan with that seed, and may be large. */
  private def choosesFromTables(step: LogicalPlan): Boolean = {
    def drawsOverAScan = (step.isInstanceOf[Sample] || isDraw(step)) && step.children.forall(_.find(!scans(_)).isEmpty)
    chooses(step) && !drawsOverAScan && readsASnapshot(step)
  }

  private def scans(step: LogicalPlan): Boolean = step match {
    case _: Project | _: Filter | _: Sample | _: Generate | _: Union | _: SubqueryAlias | _: View | _: LeafNode =>
      step.subqueries.isEmpty
    case _ => false
  }

  private def readsASnapshot(step: LogicalPlan): Boolean =
    stepsOf(step).exists(part => TableSnapshot.of(part).nonEmpty || ResultFileIndex.isScannedBy(part))

  private def canBeShared(step: LogicalPlan): Boolean = {
    def drawsForItself = step.exists(_.expressions.exists(_.exists(hasNoSeed)))
    PlanInternals.isSelfContained(step) && PlanInternals.holdsNoJvmObjects(step) && !drawsForItself
  }

  /** Equal for the uses of one step, and much cheaper than its key. */
  private def shapeOf(step: LogicalPlan): Any = (step.nodeName, step.output.size, step.collectLeaves().size)

  private def chooses(step: LogicalPlan): Boolean =
    picksRows(step) || isDraw(step) || choosesForEachRow(step) ||
      (groups(step) || step.isInstanceOf[SetOperation]) && Repeatability.mayVary(step)

  /** A choice that reads the outer row, as a LATERAL with a LIMIT does, can be shared only along with those rows. */
  private def choosesForEachRow(step: LogicalPlan): Boolean =
    (step.isInstanceOf[LateralJoin] || step.isInstanceOf[Project]) && step.expressions.exists(_.exists {
      case _: Exists => false
      case rows: SubqueryExpression =>
        rows.isCorrelated && rows.plan.exists(part => picksRows(part) || groups(part) && Repeatability.isChoice(part))
      case _ => false
    })

  private def picksRows(step: LogicalPlan): Boolean = step match {
    case _: Sample | _: GlobalLimit | _: Offset => true
    case _ => false
  }

  private def groups(step: LogicalPlan): Boolean = worksByGroup(step) || step.isInstanceOf[Distinct]

  private def listsPaths(step: LogicalPlan): Boolean = step.isInstanceOf[Project] && StageChoice.sharesPaths(step)

  private def worksByGroup(step: LogicalPlan): Boolean = step match {
    case _: Aggregate | _: Window | _: Deduplicate => true
    case _ => false
  }

  private def isDraw(step: LogicalPlan): Boolean = !step.expressions.forall(_.deterministic)

  /** Two calls of such a function look alike, but each is meant to draw for itself. */
  private def hasNoSeed(call: Expression): Boolean = call match {
    case _: ExpressionWithRandomSeed | _: MonotonicallyIncreasingID | _: SparkPartitionID => false
    case _ => !call.deterministic && call.children.forall(_.deterministic)
  }

  /**
   * Only the optimised plan shows whether a join becomes a block. Sorted rows have an order, which a WITH would lose,
   * unless a LIMIT or an OFFSET has gathered them in one partition. Spark keeps no order through a sample.
   */
  private def choosesOverABlock(step: LogicalPlan): Boolean =
    Try(PlanInternals.resume(session, step).optimizedPlan).toOption.exists { optimised =>
      (picksRows(step) || !isSorted(optimised)) &&
      optimised.exists(node => chooses(node) && node.exists(_.isInstanceOf[CubeJoin]))
    }

  private def isSorted(rows: LogicalPlan): Boolean = rows match {
    case sort: Sort => sort.global
    case _: Project | _: Filter | _: GlobalLimit | _: LocalLimit | _: Offset | _: Sample | _: OptimizerBarrier =>
      isSorted(rows.children.head)
    case _ => false
  }
}

/**
 * Lifts the WITH of [[ShareChoicesOverJoin]], once the cache has been consulted. Spark pushes no condition through a WITH,
 * so below a WHERE it would keep the readers from their filters.
 */
private[spark] object LiftSharedChoices extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = plan.transformUpWithPruning(_.containsPattern(CTE)) {
    case step @ (_: Filter | _: Project | _: Join | _: Union | _: Aggregate | _: Window | _: Generate | _: Sort) =>
      step.children.collectFirst { case whole: WithCTE if whole.cteDefs.forall(_.id < 0) => whole }.fold(step) {
        whole =>
          whole.copy(plan = step.mapChildren(child => if (child eq whole) whole.plan else child))
      }
  }
}
