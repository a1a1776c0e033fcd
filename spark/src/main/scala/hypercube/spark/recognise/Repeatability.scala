package hypercube.spark.recognise

import org.apache.spark.NarrowDependency
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils.isBinaryStable
import org.apache.spark.sql.execution.LogicalRDD
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.types.{DecimalType, DoubleType, FloatType}

/**
 * Tells which plans give the same rows each time that they are computed.
 *
 * This is stricter than Spark's `deterministic`, which overlooks that rows leave a shuffle in no fixed order. That order
 * decides which rows a LIMIT keeps, how `row_number()` numbers ties, and how a floating sum is rounded. An operator that
 * is not listed here is taken to depend on it.
 */
object Repeatability {

  /** Whether computing a partition again gives the same rows, in some order. */
  def isRepeatable(plan: LogicalPlan): Boolean =
    plan.collectWithSubqueries { case node => node }.forall(isRepeatableStep)

  /** The same for one operator, given that its children and subqueries give the same rows. */
  def isRepeatableStep(node: LogicalPlan): Boolean = node.expressions.forall(_.deterministic) && ignoresOrder(node)

  /** Whether computing it moves no row, and gives the same rows in the same order every time. */
  def isPlain(plan: LogicalPlan): Boolean = isRepeatable(plan) && !plan.exists {
    case node if node.expressions.exists(SubqueryExpression.hasSubquery) => true
    case _: Project | _: Filter | _: Union | _: Generate | _: Expand | _: SubqueryAlias | _: View => false
    case _: CubeJoin | _: Materialized => true
    case cached: InMemoryRelation => !isPlain(cached.cacheBuilder.logicalPlan)
    case node => node.children.nonEmpty
  }

  private def ignoresOrder(node: LogicalPlan): Boolean = node match {
    case cube: CubeJoin => cube.block.sources.forall(source => isRepeatable(source.plan))
    case cached: InMemoryRelation => isRepeatable(cached.cacheBuilder.logicalPlan)
    case opaque: LogicalRDD => !shuffles(opaque.rdd)
    case aggregate: Aggregate =>
      aggregate.groupingExpressions.forall(hasOneSpelling) && aggregate.aggregateExpressions.forall(ignoresOrder)
    case window: Window => window.windowExpressions.forall(ignoresOrder)
    case top: WindowGroupLimit => ignoresOrder(top.rankLikeFunction)
    case loop: UnionLoop => loop.limit.isEmpty
    case _: Distinct | _: SetOperation => node.output.forall(hasOneSpelling)
    case _: Project | _: Filter | _: Union | _: Generate | _: Expand | _: Join | _: LateralJoin | _: Sort => true
    case _: RepartitionByExpression | _: SubqueryAlias | _: View | _: ResolvedHint => true
    case _: WithCTE | _: CTERelationDef => true
    case _ => node.children.isEmpty
  }

  private def ignoresOrder(expression: Expression): Boolean = !expression.exists {
    case WindowExpression(function, window) => !function.isInstanceOf[RankLike] && splitsTies(window.frameSpecification)
    case _: RankLike | _: Count | _: CountIf | _: BoolAnd | _: BoolOr | _: BitAggregate => false
    case extreme @ (_: Min | _: Max) => !hasOneSpelling(extreme)
    case sum: Sum => sum.dataType == DoubleType || sum.dataType == FloatType
    case average: Average => !average.dataType.isInstanceOf[DecimalType]
    case other => other.isInstanceOf[AggregateFunction]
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
