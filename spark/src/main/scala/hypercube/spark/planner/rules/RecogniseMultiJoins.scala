package hypercube.spark.planner.rules

import hypercube.spark.exec.BroadcastExecution
import hypercube.spark.logical.{
  BroadcastJoins,
  CubeJoin,
  FallbackPolicy,
  FlattenedJoins,
  GroupedOutput,
  JoinBlock,
  Materialized,
  MultiJoinBuilder,
  OptimizerBarrier,
  StreamingLimits,
  TableSnapshot
}
import hypercube.spark.planner.{BroadcastPlanner, CheaperInSpark, MeasuredSizes}
import hypercube.spark.runtime.{ClusterModel, HypercubeSettings}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern
import org.apache.spark.sql.classic.SparkSession

/**
 * Replaces each block of inner joins by a [[CubeJoin]], or by [[BroadcastJoins]] if its largest input can stay. It runs after Spark has pushed filters and projections down,
 * and before it fixes the scans, so that the uses of one table can still be seen as such.
 */
private[spark] object RecogniseMultiJoins extends Rule[LogicalPlan] {
  def appliesTo(plan: LogicalPlan): Boolean =
    HypercubeSettings.isEnabled(conf) && !plan.isStreaming && !plan.isInstanceOf[RowLevelWrite] && !mustStayVisible(
      plan)

  /** Spark optimises a subquery before the query around it, in which another extension may expect to find its scans. */
  private def mustStayVisible(plan: LogicalPlan): Boolean =
    plan.isInstanceOf[Subquery] && RunOtherExtensionsFirst.anyExist && plan
      .collectWithSubqueries { case leaf: LeafNode => leaf }
      .exists(TableSnapshot.of(_).isEmpty)

  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!appliesTo(plan)) plan
    else {
      FallbackPolicy.tagJoinsBelowFileReaders(plan)
      HypercubeSettings.yieldBytes(conf).foreach(new CheaperInSpark(_).tagJoinsOf(plan))
      val streamed =
        new StreamingLimits(joins => broadcasts.exists(_.canStay(joins)))
          .appliedTo(KeyDisjunctions.appliedTo(TupleEqualities.appliedTo(plan)))
      val keyed = FlattenedJoins.withKeysComputedBelow(streamed.transformAllExpressions(readersOfSharedCtes))
      val ready = FlattenedJoins.withBlocksEndedAtKeys(
        keyed,
        (input, key) => SparkSession.getActiveSession.flatMap(MeasuredSizes.hasFewValues(_, input, key)))
      val recognised = ready.transformDownWithPruning(_.containsPattern(TreePattern.JOIN)) { case node =>
        recognise(node).fold(node)(keepingOutput(node, _))
      }
      if (recognised.collectWithSubqueries { case _: JoinBlock => () }.isEmpty) plan else recognised
    }

  /** Whether a block will run for the plan, also within what it stores. */
  def findsABlock(plan: LogicalPlan): Boolean =
    apply(plan).collectWithSubqueries { case node => node }.exists {
      case Materialized(_, shared) => findsABlock(shared.plan)
      case node => node.isInstanceOf[JoinBlock]
    }

  /** A subquery has had its turn already, but could not then use a WITH that belongs to the query around it. */
  private def readersOfSharedCtes: PartialFunction[Expression, Expression] = {
    case subquery: SubqueryExpression if subquery.plan.collectWithSubqueries { case _: Materialized => () }.nonEmpty =>
      subquery.withNewPlan(apply(subquery.plan))
  }

  def whyNot(join: Join): String =
    s"${FallbackPolicy.describe(join)}: ${if (HypercubeSettings.isEnabled(conf)) FallbackPolicy.reason(join)
      else "pairwise joins were asked for"}"

  private def recognise(node: LogicalPlan): Option[LogicalPlan] = node match {
    case whole @ Aggregate(_, _, input: Project, _) if input.deterministic =>
      FlattenedJoins
        .blockAt(input.child)
        .filter(givesGroups)
        .flatMap(subtotalled(whole, input, _))
        .orElse(eagerCount.of(whole))
    case whole: Aggregate => eagerCount.of(whole)
    case project @ Project(columns, root) =>
      FlattenedJoins.blockAt(root).map(joins => Project(columns, replace(root, joins, project.references, None)))
    case join: Join =>
      FlattenedJoins.blockAt(join).map(joins => Project(join.output, replace(join, joins, join.outputSet, None)))
    case _ => None
  }

  private def givesGroups(joins: FlattenedJoins): Boolean = !broadcasts.exists(_.canStay(joins))

  private def eagerCount = new EagerCount(givesGroups)

  /** Some operators read their child's columns by position, and would read other memory if the columns moved. */
  private def keepingOutput(before: LogicalPlan, after: LogicalPlan): LogicalPlan = {
    def columns(plan: LogicalPlan) = plan.output.map(column => column.exprId -> column.dataType)
    assert(columns(after) == columns(before), s"A block's columns changed from ${before.output} to ${after.output}")
    after
  }

  private def subtotalled(aggregate: Aggregate, input: Project, joins: FlattenedJoins): Option[Aggregate] = {
    val plain = joins.inputs.flatMap(_.output).filter(column => !joins.aliases.contains(column.exprId))
    val passed = AttributeSet(input.projectList.collect { case column: Attribute => column })
    PartialAggregatePushdown.of(aggregate, AttributeSet(plain).intersect(passed)).map { subtotals =>
      val kept = input.projectList.filter(column => subtotals.rest.references.contains(column))
      val cube = replace(input.child, joins, AttributeSet(kept.flatMap(_.references)), Some(subtotals))
      subtotals.rest.copy(child = Project(kept ++ subtotals.columns, cube))
    }
  }

  /** A plan that has at least the `needed` columns of `root`, in no particular order. */
  private def replace(
      root: LogicalPlan,
      joins: FlattenedJoins,
      needed: AttributeSet,
      subtotals: Option[PartialAggregatePushdown]): LogicalPlan = {
    val wanted = (root.output.filter(needed.contains) ++ joins.afterwards.flatMap(_.references)).distinctBy(_.exprId)
    val columns = wanted.map { column =>
      joins.aliases
        .get(column.exprId)
        .fold[NamedExpression](column)(Alias(_, column.name)(column.exprId, column.qualifier, Some(column.metadata)))
    }
    val used = AttributeSet(columns.flatMap(_.references))
    val output = joins.inputs.flatMap(_.output).filter(used.contains).distinctBy(_.exprId)
    val (summed, added) = (subtotals.toSeq.flatMap(_.summed), subtotals.toSeq.flatMap(_.columns))
    val totals = subtotals.map(wanted => GroupedOutput(summed.size, wanted.countsTuples))
    val ofOneTuple =
      totals.toSeq.flatMap(_.ofOne(summed)).zip(added).map { case (value, as) => Alias(value, as.name)() }
    def written = Project(output ++ ofOneTuple, FlattenedJoins.withEveryColumn(root))
    def cube = CubeJoin(output ++ added, MultiJoinBuilder.read(joins, output ++ summed), totals)(written)
    val block = broadcasts.flatMap(_.plan(joins, output, cube)).getOrElse[LogicalPlan](cube)
    val tested = testedInTurn(joins.afterwards, columns, block)
    Project(
      columns.map(column => if (tested.outputSet.contains(column)) column.toAttribute else column) ++ added,
      tested)
  }

  /**
   * Each condition may guard the later ones and the computed `columns`, so a column is computed just before its first use.
   * Spark makes an operator of an IN or EXISTS subquery or of a Python function, and would push other tests below that.
   */
  private def testedInTurn(
      conditions: Seq[Expression],
      columns: Seq[NamedExpression],
      rows: LogicalPlan): LogicalPlan = {
    def isAJoin(test: Expression) = test.containsAnyPattern(TreePattern.LIST_SUBQUERY, TreePattern.EXISTS_SUBQUERY)
    def isAnOperator(test: Expression) = isAJoin(test) || test.containsPattern(TreePattern.PYTHON_UDF)
    conditions.zipWithIndex.foldLeft(rows) { case (below, (condition, at)) =>
      val due = columns.filter(column => condition.references.contains(column) && !below.outputSet.contains(column))
      val guarded =
        if (!isAJoin(condition) && conditions.take(at).exists(isAnOperator)) OptimizerBarrier(below) else below
      Filter(condition, if (due.isEmpty) guarded else Project(guarded.output ++ due, guarded))
    }
  }

  private def broadcasts: Option[BroadcastPlanner] = SparkSession.getActiveSession.flatMap { session =>
    BroadcastExecution.planner(ClusterModel.planned(session), HypercubeSettings.tuning(conf), conf)
  }
}

/**
 * Spark optimises a subquery by itself, and may then make a join of it, as it does of LATERAL. This gives the blocks of
 * such a subquery back their written form, so that they are recognised together with the joins around them.
 * A plan with nothing left to recognise stays as it is, since Spark requires these rules to be idempotent.
 */
private[spark] object ReopenSubqueryJoins extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (plan.exists(FlattenedJoins.blockAt(_).nonEmpty)) reopen(plan) else plan

  private def reopen(plan: LogicalPlan): LogicalPlan = plan.transformUp {
    case joins: BroadcastJoins => joins.onAGrid.fold[LogicalPlan](joins)(reopen)
    case cube: CubeJoin if cube.totals.isEmpty && cube.written.output.map(_.exprId) == cube.output.map(_.exprId) =>
      cube.written
  }
}
