package hypercube.spark.logical

import org.apache.spark.NarrowDependency
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.catalog.HiveTableRelation
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils.isBinaryStable
import org.apache.spark.sql.execution.{ExternalRDD, LogicalRDD}
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2Relation, DataSourceV2ScanRelation, FileTable}
import org.apache.spark.sql.hypercube.PlanInternals
import org.apache.spark.sql.types.DoubleType

/**
 * Tells which plans give the same rows each time that they are computed.
 *
 * This is stricter than Spark's `deterministic`, which overlooks that rows leave a shuffle in no fixed order. That order
 * makes choices: which rows a LIMIT keeps, or how `row_number()` numbers ties. An operator that is not listed here is
 * taken to make one. The order also decides how a floating sum is rounded, which counts as no choice.
 */
object Repeatability {

  /**
   * Whether computing a partition again gives the same rows, in some order, to the last bit. A block's input must, since
   * a last digit may decide which cell a row goes to, and the cells check their tiles' checksums.
   */
  def isRepeatable(plan: LogicalPlan): Boolean = !makesAChoice(plan) && !drifts(plan)

  /** Whether two copies of the plan may differ by more than rounding. */
  def makesAChoice(plan: LogicalPlan): Boolean = plan.collectWithSubqueries { case node => node }.exists(isChoice)

  /** The same for one operator, given that its children and subqueries give the same rows. */
  def isChoice(node: LogicalPlan): Boolean = !node.expressions.forall(_.deterministic) || !ignoresOrder(node)

  /** Whether one operator may give other rows or other last digits, given the same rows in another order. */
  def mayVary(node: LogicalPlan): Boolean = isChoice(node) || node.expressions.exists(_.exists(isFloatingSum))

  /** The same for one value. */
  def mayVary(value: Expression): Boolean = !value.deterministic || !ignoresOrder(value) || value.exists(isFloatingSum)

  /** The aggregate and window functions that make an operator vary, each under its name. */
  def varyingFunctions(node: LogicalPlan): Seq[(String, Expression)] = node.expressions.flatMap(_.collect {
    case window: WindowExpression if !ignoresOrder(window) =>
      (window.windowFunction.prettyName +: window.windowSpec.orderSpec.take(1).map(_.direction.sql))
        .mkString(" ") -> window
    case call: AggregateFunction if !ignoresOrder(call) || isFloatingSum(call) => call.prettyName -> call
  })

  /** Whether computing it moves no row, and gives the same rows in the same order every time. */
  def isPlain(plan: LogicalPlan): Boolean = isRepeatable(plan) && !plan.exists {
    case node if node.expressions.exists(SubqueryExpression.hasSubquery) => true
    case _: Project | _: Filter | _: Union | _: Generate | _: Expand | _: SubqueryAlias | _: View => false
    case _: CubeJoin | _: Materialized => true
    case cached: InMemoryRelation => !isPlain(cached.cacheBuilder.logicalPlan)
    case node => node.children.nonEmpty
  }

  /** Whether it reads an RDD or calls a user's function. Those are taken to give the same again, but nobody can tell. */
  def runsUsersCode(plan: LogicalPlan): Boolean = withCached(plan).exists {
    case _: LogicalRDD | _: ExternalRDD[_] => true
    case node => node.expressions.exists(_.exists(_.isInstanceOf[UserDefinedExpression]))
  }

  /** Whether it reads files that have no version, and so may be written anew under the same names. */
  def readsFiles(plan: LogicalPlan): Boolean = withCached(plan).exists {
    case read: LogicalRelation => read.relation.isInstanceOf[HadoopFsRelation]
    case read: DataSourceV2Relation => read.table.isInstanceOf[FileTable]
    case _: HiveTableRelation => true
    case _ => false
  }

  private def withCached(plan: LogicalPlan): Seq[LogicalPlan] = plan.collectWithSubqueries {
    case cached: InMemoryRelation => withCached(cached.cacheBuilder.logicalPlan)
    case node => Seq(node)
  }.flatten

  private def ignoresOrder(node: LogicalPlan): Boolean = node match {
    case cube: CubeJoin => !cube.block.sources.exists(source => makesAChoice(source.plan))
    case cached: InMemoryRelation => !makesAChoice(cached.cacheBuilder.logicalPlan)
    case opaque: LogicalRDD => !shuffles(opaque.rdd)
    case aggregate: Aggregate =>
      aggregate.groupingExpressions.forall(hasOneSpelling) && aggregate.aggregateExpressions.forall(ignoresOrder)
    case window: Window => window.windowExpressions.forall(ignoresOrder)
    case top: WindowGroupLimit => ignoresOrder(top.rankLikeFunction)
    case loop: UnionLoop => loop.limit.isEmpty
    case _: Distinct | _: SetOperation => node.output.forall(hasOneSpelling)
    case _: Project | _: Filter | _: Union | _: Generate | _: Expand | _: Join | _: LateralJoin | _: Sort => true
    case _: RepartitionByExpression | _: SubqueryAlias | _: View | _: ResolvedHint => true
    case _: WithCTE | _: CTERelationDef | _: SubplanCopy | _: OptimizerBarrier => true
    case _: BroadcastJoins | _: BroadcastInput | _: GraphRounds => true
    case _ => node.children.isEmpty
  }

  /** Whether its aggregate and window functions give the same for any order of the rows, but for rounding. */
  def ignoresOrder(expression: Expression): Boolean = !expression.exists {
    case WindowExpression(function, window) => !function.isInstanceOf[RankLike] && splitsTies(window.frameSpecification)
    case _: RankLike | _: Count | _: CountIf | _: BoolAnd | _: BoolOr | _: BitAggregate => false
    case _: Percentile | _: Median | _: PercentileCont => false
    case extreme @ (_: Min | _: Max) => !hasOneSpelling(extreme)
    case other => other.isInstanceOf[AggregateFunction] && !addsUp(other)
  }

  /**
   * Whether it rounds a floating sum, reads live data or encrypts. A scalar subquery is
   * computed before any task runs, so every attempt at a task has the same value.
   */
  private def drifts(plan: LogicalPlan): Boolean = plan.exists {
    case cube: CubeJoin => cube.block.sources.exists(source => drifts(source.plan))
    case cached: InMemoryRelation => drifts(cached.cacheBuilder.logicalPlan)
    case table if isLive(table) => true
    case node =>
      node.expressions.exists(_.exists {
        case scalar: ScalarSubquery if !scalar.isCorrelated => false
        case subquery: SubqueryExpression => drifts(subquery.plan)
        case other => encrypts(other) || isFloatingSum(other)
      })
  }

  /** Spark calls that deterministic, although it may draw a random vector. */
  def encrypts(value: Expression): Boolean = value match {
    case call: StaticInvoke => call.functionName == "aesEncrypt"
    case _ => false
  }

  /** A source that has neither a list of files nor a version, such as a database, may change between two readings. */
  private def isLive(table: LogicalPlan): Boolean = table match {
    case read: LogicalRelation => !read.relation.isInstanceOf[HadoopFsRelation]
    case read: LogicalRDD => !PlanInternals.readsFixedData(read.rdd)
    case read: ExternalRDD[_] => !PlanInternals.readsFixedData(read.rdd)
    case read: DataSourceV2ScanRelation => isLive(read.relation)
    case read: DataSourceV2Relation =>
      !read.table.isInstanceOf[FileTable] && read.table.version == null && TableSnapshot.of(read).isEmpty
    case _ => false
  }

  private def isFloatingSum(function: Expression): Boolean = addsUp(function) && function.dataType == DoubleType

  private def addsUp(function: Expression): Boolean = function match {
    case _: Sum | _: Average | _: CentralMomentAgg | _: Covariance | _: PearsonCorrelation => true
    case _ => false
  }

  private def splitsTies(frame: WindowFrame): Boolean = frame match {
    case SpecifiedWindowFrame(RangeFrame, _, _) | SpecifiedWindowFrame(_, UnboundedPreceding, UnboundedFollowing) =>
      false
    case _ => true
  }

  /** Under a collation 'a' may equal 'A', and whichever comes first stands for both. */
  private def hasOneSpelling(value: Expression): Boolean = isBinaryStable(value.dataType)

  private def shuffles(rdd: RDD[_]): Boolean = rdd.dependencies.exists {
    case narrow: NarrowDependency[_] => shuffles(narrow.rdd)
    case _ => true
  }
}
