package hypercube.spark.planner

import hypercube.spark.layout.ShardPartitioning
import hypercube.spark.layout.reduction.SurvivorScan
import hypercube.spark.logical.{CubeJoin, JoinMethod, Materialized, RowBound, TableRead}
import hypercube.spark.logical.scans.ShardKeys
import hypercube.spark.logical.scans.ShardKeys.Key
import java.util.IdentityHashMap
import org.apache.spark.sql.catalyst.expressions.{Alias, Attribute, Expression, SortOrder, UnsafeRow, WindowExpression}
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, First, Last, Max, Min}
import org.apache.spark.sql.catalyst.optimizer.BuildLeft
import org.apache.spark.sql.catalyst.plans.{FullOuter, InnerLike, LeftExistence, LeftOuter, RightOuter}
import org.apache.spark.sql.catalyst.plans.logical._
import scala.jdk.CollectionConverters._

/**
 * Tells how many rows the parts of a plan over survivors have, and where those lie.
 *
 * @param mostRows bounds the rows of groupings and joins by their keys. It may be infinite, and may cost a pass over survivors
 */
private[spark] final class RowSpread(mostRows: LogicalPlan => Double = _ => Double.PositiveInfinity) {
  private val knownKeys = new IdentityHashMap[LogicalPlan, Seq[Key]].asScala

  /** The keys by which the rows lie in the layout's shards. */
  def keys(plan: LogicalPlan): Seq[Key] = knownKeys.getOrElse(
    plan, {
      knownKeys(plan) = plan match {
        case scan: SurvivorScan => ShardPartitioning.in(scan.partitioning).map(keyOf)
        case reader: Materialized => ShardPartitioning.of(reader).map(keyOf)
        case join: Join => ofJoin(join)
        case _ => ShardKeys.above(plan, plan.children.map(keys))
      }
      knownKeys(plan)
    }
  )

  /** Those of one side's keys that the join has among its own, so that this side need not move. */
  def joinKeys(side: LogicalPlan, other: LogicalPlan, conditions: Seq[Expression]): Seq[Key] =
    keys(side).filter(ShardKeys.translated(_, ShardKeys.equalIn(conditions), other.output).isDefined)

  def lieTogether(one: LogicalPlan, other: LogicalPlan, conditions: Seq[Expression]): Boolean = {
    val equal = ShardKeys.equalIn(conditions)
    keys(one).exists(own => keys(other).exists(ShardKeys.meet(own, _, equal)))
  }

  /** A forecast, in which a filter keeps every row and a join finds one partner. */
  def likelyRows(plan: LogicalPlan): Double = plan match {
    case cube: CubeJoin => cube.block.sources.map(source => likelyRows(source.plan)).max
    case Materialized(_, stage) => stage.statistics.rowCount.fold(likelyRows(stage.definition))(_.toDouble)
    case _: LeafNode => RowBound.stated(plan).fold(Double.PositiveInfinity)(_.toDouble)
    case union: Union => union.children.map(likelyRows).sum
    case Join(left, _, LeftOuter | LeftExistence(_), _, _) => likelyRows(left)
    case _ =>
      val rows = plan.maxRows.foldLeft(plan.children.map(likelyRows).max)(_ min _.toDouble)
      if (plan.isInstanceOf[Aggregate] && rows > RowSpread.FewRows) rows.min(mostRows(plan)) else rows
  }

  /** A ceiling on the rows, and about what they take in a table. None if either could be anything. */
  def size(plan: LogicalPlan): Option[(Long, Double)] = for {
    rows <- ceiling(plan)
    strings <- if (plan.output.forall(isFixed)) Some(0.0) else stringBytes(plan, rows)
  } yield rows -> (rows * (RowSpread.IndexBytes + java.lang.Long.BYTES * plan.output.size).toDouble + strings)

  private def keyOf(rows: ShardPartitioning): Key = rows.key.collect { case column: Attribute => column.exprId }

  private def ceiling(plan: LogicalPlan): Option[Long] = {
    val ofScans = RowBound.of(plan) {
      case scan: SurvivorScan => Some(scan.count)
      case Materialized(_, stage) => stage.statistics.rowCount.map(_.toLong)
      case part => RowBound.certain(part)
    }
    val byKeys =
      Option.when(ofScans.forall(_ > RowSpread.FewRows && plan.exists(_.isInstanceOf[Aggregate])))(mostRows(plan))
    (ofScans ++ byKeys.filter(_ < Int.MaxValue).map(_.toLong)).minOption
  }

  private def ofJoin(join: Join): Seq[Key] = JoinMethod.of(join).toSeq.flatMap { method =>
    val (build, probe) = if (method.build == BuildLeft) (join.left, join.right) else (join.right, join.left)
    val equal = ShardKeys.equalIn(join.condition.toSeq)
    def met = (joinKeys(probe, build, join.condition.toSeq) ++ joinKeys(build, probe, join.condition.toSeq)).take(1)
    def in(side: LogicalPlan) = met.flatMap { key =>
      if (keys(side).contains(key)) keys(side) else ShardKeys.translated(key, equal, side.output).toSeq
    }
    join.joinType match {
      case _ if method.isCopied => keys(probe)
      case _: InnerLike => in(join.left) ++ in(join.right)
      case RightOuter => in(join.right)
      case FullOuter => Nil
      case _ => in(join.left)
    }
  }

  /** Each scan's strings count once, or in proportion if there are more `rows` than it has. */
  private def stringBytes(plan: LogicalPlan, rows: Long): Option[Double] = {
    def ofAll(parts: Seq[LogicalPlan]) =
      parts.map(stringBytes(_, rows)).reduce((one, other) => one.zip(other).map(both => both._1 + both._2))
    def repeated(bytes: Double, count: Long) = Some(bytes * (rows.toDouble / count.max(1)).max(1))
    plan match {
      case scan: SurvivorScan => repeated(scan.stringBytes.toDouble, scan.count)
      case cube: CubeJoin =>
        ofAll(cube.block.sources.map(_.plan)).filterNot(_ =>
          cube.block.joins.inputs.exists(_.exists(_.expressions.exists(mayGrow))))
      case Materialized(_, stage) if stage.statistics.rowCount.isEmpty => stringBytes(stage.definition, rows)
      case leaf: LeafNode => ceiling(leaf).flatMap(repeated(leaf.stats.sizeInBytes.toDouble, _))
      case Join(left, _, LeftExistence(_), _, _) => stringBytes(left, rows)
      case _ if plan.output.forall(isFixed) => Some(0)
      case _ if plan.expressions.exists(mayGrow) => None
      case _ => ofAll(plan.children)
    }
  }

  private def mayGrow(value: Expression): Boolean = !isFixed(value) && (value match {
    case _: Alias | _: SortOrder | _: WindowExpression | _: Min | _: Max | _: First | _: Last =>
      mayGrow(value.children.head)
    case call: AggregateExpression => mayGrow(call.aggregateFunction)
    case _ => !TableRead.isQuick(value)
  })

  private def isFixed(value: Expression): Boolean = UnsafeRow.isMutable(value.dataType)
}

private[spark] object RowSpread {

  /** So many are cheap however they are joined, so a tighter bound is not worth asking for. */
  private val FewRows = 10000

  /** What a row takes in a join's table beside its columns. */
  private val IndexBytes = 48
}
