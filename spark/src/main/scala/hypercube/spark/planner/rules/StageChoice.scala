package hypercube.spark.planner.rules

import hypercube.spark.logical.{
  DeferredColumns,
  Materialized,
  OptimizerBarrier,
  PlanEquivalence,
  ReadersGuards,
  Repeatability,
  TableSnapshot
}
import hypercube.spark.logical.FlattenedJoins.conjuncts
import hypercube.spark.logical.scans.OpenedPlan
import hypercube.spark.planner.{ProbeOrder, QueryReducer}
import hypercube.spark.runtime.{HypercubeConf, HypercubeSettings}
import org.apache.spark.sql.catalyst.plans.InnerLike
import org.apache.spark.sql.catalyst.trees.TreePattern.INNER_LIKE_JOIN
import scala.collection.mutable

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * Chooses which steps of a batch's query are computed once if they have several readers (journal/decisions/stages.md).
 *
 *   - A step that makes an arbitrary choice or rounds a floating sum always is, since its readers must agree.
 *   - A grouping is if one reader needs all its groups anyway, and it has a self-join below it or only one key. Others
 *     give nearly as many rows as they read, and grouping those again costs less than storing them.
 *   - So is one whose aggregates a join compares, since only a table of its rows lets a reduction use that condition.
 *   - So is an aggregate over another stage, of which it would otherwise need whole groups for each reader.
 *   - So is a grouping by keys that it computes or looks up, which no reduction thins and each reader would shuffle for.
 *   - So is a grouping whose aggregates a filter tests, and one over another grouping. The first leaves
 *     fewer rows than a reduction can see, and the second costs more to repeat than to store.
 *   - So are [[PathSteps]], if some reader does not filter them and no block joins them to themselves.
 *
 * Any other step is left to each reader, where Spark filters it and a reduction thins it by its keys.
 */
private[spark] object StageChoice {

  /** Grouping fewer rows twice costs less than the jobs of a stage. */
  private val FewestRows = 100000L

  private val isForABatch = ThreadLocal.withInitial[Boolean](() => false)

  /** Plans as a batch does, in a session that may not have one yet. */
  def forABatch[T](work: => T): T = {
    val outer = isForABatch.get
    isForABatch.set(true)
    try work
    finally isForABatch.set(outer)
  }

  def isOn(session: SparkSession): Boolean = (isForABatch.get || QueryReducer.isInBatch(session)) && {
    val conf = HypercubeSettings.tuning(session.sessionState.conf)
    conf.reduce && (conf.workers.isEmpty || conf.features.eager)
  }

  /** Without probes, each reader would need a grid to join the stored paths. */
  def sharesPaths(step: LogicalPlan): Boolean =
    step.containsPattern(INNER_LIKE_JOIN) && SparkSession.getActiveSession.exists { session =>
      ProbeOrder.isAllowedIn(session) && PathSteps.listsPaths(step) && isOn(session) &&
      isLarge(step, HypercubeSettings.tuning(session.sessionState.conf))
    }

  /**
   * The keys of the steps that are worth it.
   *
   * @param keyOf is equal for the uses of one step, and None for a step that cannot be shared
   */
  def in(analysed: LogicalPlan, conf: HypercubeConf)(keyOf: LogicalPlan => Option[Any]): Set[Any] = {
    val (chosen, selfJoined) = (mutable.Set.empty[Any], mutable.Set.empty[Any])
    def pathsIn(side: LogicalPlan) =
      PathSteps
        .joinedSteps(side, _.joinType.isInstanceOf[InnerLike])
        .filter(step => step.isInstanceOf[Project] && step.deterministic)
        .flatMap(keyOf)
    // Tells whether the step or one below it has been chosen.
    def visit(step: LogicalPlan, use: Use): Boolean = {
      step.subqueries.foreach(subquery => visit(subquery, Use.ofSubquery(step, subquery)))
      for (Join(left, right, _: InnerLike, _, _) <- Some(step)) selfJoined ++= pathsIn(left).intersect(pathsIn(right))
      val readsAStage = step.children.map(child => visit(child, use.below(step, child))).contains(true)
      keyOf(step).filter(_ => isWorthSharing(step, use, readsAStage, conf)).map(chosen += _).nonEmpty || readsAStage
    }
    visit(analysed, Use.OfAQuery)
    chosen.diff(selfJoined).toSet
  }

  /**
   * Makes a stage of each grouping that gives a join many groups for one key, and leaves it to a comparison of their
   * aggregates to choose among them, as the frontier of a trace does. It has one reader, whose filters are already in it.
   * It does the same with a recursion whose rows are joined, with the joins that one starts from, and with what it would
   * compute again at every level.
   *
   * @param pushed a plan whose filters have been pushed down
   */
  def cuttingFrontiers(pushed: LogicalPlan, conf: HypercubeConf)(stage: LogicalPlan => Materialized): LogicalPlan = {
    def isAFrontier(aggregate: Aggregate, use: Use) = {
      val (values, keys) = aggregate.aggregateExpressions.partition(isAggregated)
      val finishing = values.map(_.transform { case call: AggregateExpression => call.resultAttribute })
      values.exists(use.compared.contains) && keys.exists(use.equated.contains) && !keys.forall(use.equated.contains) &&
      !use.mayStopEarly && isLarge(aggregate, conf) && !finishing.exists(ReadersGuards.canFail) &&
      aggregate.deterministic && PlanInternals.isStorable(aggregate)
    }
    val recursions = mutable.Map.empty[Any, Materialized]
    def isJoinedWhole(loop: UnionLoop, use: Use) = loop.output.exists(use.equated.contains) && loop.limit.isEmpty &&
      !use.mayStopEarly && loop.deterministic && isLarge(loop, conf) && PlanInternals.isStorable(loop)
    def hasBlock(part: LogicalPlan) = part.containsPattern(INNER_LIKE_JOIN)
    def withInvariantsCut(term: LogicalPlan, isCostly: LogicalPlan => Boolean): LogicalPlan =
      if (!PlanInternals.isStorable(term)) term.mapChildren(withInvariantsCut(_, isCostly))
      else if (!isCostly(term) || !term.deterministic || !isLarge(term, conf)) term
      else {
        val split = DeferredColumns.of(term)
        split.over(stage(Project(split.neededFor(term.output), split.rows)), term.output)
      }
    def cut(step: LogicalPlan, use: Use): LogicalPlan = step match {
      case aggregate: Aggregate if isAFrontier(aggregate, use) => stage(aggregate)
      case loop: UnionLoop if isJoinedWhole(loop, use) =>
        val step = loop.recursion.transform {
          case last: UnionLoopRef if last.loopId == loop.id => last.copy(loopId = -1)
        }
        val form = (PlanEquivalence.key(loop.anchor), PlanEquivalence.key(step), loop.maxDepth)
        recursions.getOrElseUpdate(form, stage(loop)).copy(output = loop.output)
      case loop: UnionLoop if loop.limit.isEmpty && !use.mayStopEarly =>
        loop.copy(
          anchor = withInvariantsCut(loop.anchor, hasBlock),
          recursion = withInvariantsCut(loop.recursion, !OpenedPlan.onlyScans(_)))
      case _: UnionLoop => step
      case _ => step.mapChildren(child => cut(child, use.below(step, child)))
    }
    cut(pushed, Use.OfAQuery)
  }

  private def isWorthSharing(step: LogicalPlan, use: Use, readsAStage: Boolean, conf: HypercubeConf): Boolean = {
    val tables = OpenedPlan.tablesOf(LoneRowSplitter.withoutRepeatedRows(step))
    def joinsNoTableToItself = tables.count(_ == tables.maxBy(_.rows)) == 1
    val (values, keys) = step match {
      case Aggregate(_, columns, _, _) => columns.partition(isAggregated)
      case window: Window => (Nil, window.child.output)
      case _ => (Nil, step.output)
    }
    def areAllWanted = !use.mayStopEarly && !keys.exists(use.tested.contains)
    def isCheaperToStore = !joinsNoTableToItself || values.nonEmpty && keys.size == 1
    def isAnObstacle = values.exists(use.compared.contains) || readsAStage && values.nonEmpty
    def groupsTwice = step
      .collectWithSubqueries { case below @ (_: Aggregate | _: Window | _: Distinct) =>
        OpenedPlan.tablesOf(below).contains(tables.maxBy(_.rows))
      }
      .count(identity) > 1
    def isDearToRepeat = SparkSession.getActiveSession.exists(ProbeOrder.isAllowedIn) && !use.mayStopEarly &&
      (values.exists(use.tested.contains) || groupsTwice)
    step match {
      case _ if tables.isEmpty => false
      case _ if Repeatability.mayVary(step) && !step.isInstanceOf[Distinct] => true
      case _: Project => !use.mayStopEarly && (use.tested -- use.compared).intersect(step.outputSet).isEmpty
      // Spark computes equal scalar subqueries once, and a reduction can use their values.
      case Aggregate(Nil, _, _, _) => false
      case _ =>
        isLarge(step, conf) && (areAllWanted && isCheaperToStore || hasNoKeyOfItsTable(step) ||
          isDearToRepeat || isAnObstacle && joinsNoTableToItself)
    }
  }

  private def hasNoKeyOfItsTable(step: LogicalPlan): Boolean = {
    val keys = step match {
      case aggregate: Aggregate => aggregate.groupingExpressions
      case window: Window => window.partitionSpec
      case _ => step.output
    }
    val largest = OpenedPlan.tablesOf(step).maxByOption(_.rows)
    def isOwn(column: ExprId, rows: LogicalPlan): Boolean = rows match {
      case union: Union =>
        union.children.exists(branch =>
          union.output.zip(branch.output).exists { case (as, own) => as.exprId == column && isOwn(own.exprId, branch) })
      case leaf: LeafNode => TableSnapshot.of(leaf) == largest && leaf.output.exists(_.exprId == column)
      case _ =>
        val renamed = rows.expressions.collectFirst {
          case as @ Alias(own: Attribute, _) if as.exprId == column => own.exprId
          case as @ Alias(Cast(own: Attribute, to, _, _), _) if as.exprId == column && to == own.dataType => own.exprId
        }
        rows.children.exists(isOwn(renamed.getOrElse(column), _))
    }
    keys.nonEmpty && !step.exists(_.isInstanceOf[Expand]) &&
    !keys.exists(PartialFunction.cond(_) { case column: Attribute => isOwn(column.exprId, step.children.head) })
  }

  def isLarge(step: LogicalPlan, conf: HypercubeConf): Boolean =
    OpenedPlan.tablesOf(step).exists(conf.features.eager || _.rows >= conf.magnify.rowLimit(FewestRows))

  private def isAggregated(column: Expression): Boolean = column.exists(_.isInstanceOf[AggregateExpression])

  /**
   * What the plan above does with a step's rows.
   *
   * @param tested the columns that a filter or a join has a condition on
   * @param compared those that a join compares with another input's
   * @param equated those of them that must be equal to another input's
   */
  private final case class Use(
      tested: AttributeSet,
      compared: AttributeSet,
      equated: AttributeSet,
      mayStopEarly: Boolean) {
    def below(step: LogicalPlan, child: LogicalPlan): Use = step match {
      case join: Join => testing(join.condition.toSeq, isAJoin = true)
      case Filter(condition, _) => testing(Seq(condition), isAJoin = child.isInstanceOf[Join])
      case _: GlobalLimit | _: Sample => copy(mayStopEarly = true)
      case _: Sort => copy(mayStopEarly = false)
      case _: Union | _: SetOperation => through(step.output.zip(child.output))
      case Project(columns, _) => through(columns.map(column => column.toAttribute -> column))
      case Aggregate(_, columns, _, _) =>
        val keys = columns.filterNot(_.exists(_.isInstanceOf[AggregateExpression]))
        through(keys.map(column => column.toAttribute -> column)).copy(mayStopEarly = false)
      case _: Window | _: Distinct | _: SubqueryAlias | _: View | _: LocalLimit | _: ResolvedHint | _: WithCTE => this
      case _: OptimizerBarrier => this
      case _ => if (tested.isEmpty) this else copy(tested = child.outputSet)
    }

    private def testing(conditions: Seq[Expression], isAJoin: Boolean): Use = {
      val comparisons = conditions.flatMap(conjuncts).filter(isAJoin && _.references.size > 1)
      val equations = comparisons.collect { case equation @ Equality(_, _) => equation }
      Use(
        tested ++ AttributeSet(conditions),
        compared ++ AttributeSet(comparisons),
        equated ++ AttributeSet(equations),
        mayStopEarly)
    }

    private def through(columns: Seq[(Attribute, Expression)]): Use = {
      def sources(of: AttributeSet) = AttributeSet(columns.collect { case (as, value) if of.contains(as) => value })
      copy(tested = sources(tested), compared = sources(compared), equated = sources(equated))
    }
  }

  private object Use {
    val OfAQuery: Use = Use(AttributeSet.empty, AttributeSet.empty, AttributeSet.empty, mayStopEarly = false)

    /** Only a scalar subquery is sure to read all its rows. The others become joins. */
    def ofSubquery(step: LogicalPlan, subquery: LogicalPlan): Use = {
      val isScalar = step.expressions.exists(_.exists {
        case scalar: ScalarSubquery => (scalar.plan eq subquery) && !scalar.isCorrelated
        case _ => false
      })
      if (isScalar) OfAQuery else OfAQuery.copy(tested = subquery.outputSet, mayStopEarly = true)
    }
  }
}
