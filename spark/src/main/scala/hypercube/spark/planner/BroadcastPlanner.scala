package hypercube.spark.planner

import hypercube.spark.logical.{
  BroadcastBlock,
  BroadcastInput,
  BroadcastJoins,
  CubeJoin,
  DeferredColumns,
  FlattenedJoins,
  JoinInput,
  Repeatability,
  RowBound
}
import scala.util.chaining._

import hypercube.spark.runtime.ClusterModel
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, First, Last, Max, Min}
import org.apache.spark.sql.catalyst.plans.{Inner, LeftExistence, LeftOuter}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.util.{UnsafeRowUtils, toPrettySQL}

/**
 * Decides whether a block's largest input can stay where it is, by sizes that are known without reading a row. Only if it
 * then could are the other inputs measured, where their schema or their files do not tell how large they are.
 *
 * @param leastRows a smaller input is not worth leaving in place
 * @param mostGuessedBytes a table that does not know its rows is copied only up to this size
 * @param measure gives the size of a plain plan's columns at these places, or None if a row raises an error
 */
private[spark] final class BroadcastPlanner(
    leastRows: Long,
    cluster: ClusterModel,
    mostGuessedBytes: Long,
    measure: (LogicalPlan, Seq[Int]) => Option[BroadcastPlanner.Size]) {
  import BroadcastPlanner._

  def canStay(joins: FlattenedJoins): Boolean = choose(joins).isDefined

  /**
   * The block as broadcast joins.
   *
   * @param columns what the `grid` gives, in terms of the inputs' columns
   */
  def plan(joins: FlattenedJoins, columns: Seq[NamedExpression], grid: => CubeJoin): Option[BroadcastJoins] =
    choose(joins).map { case Choice(streamed, streamedRows, steps) =>
      val block = new BroadcastBlock(
        (streamed +: steps.map(_.input)).map(name),
        steps.map(_.keys.map(toPrettySQL(_)).mkString(" AND ")),
        streamedRows,
        steps.map(_.input),
        1 + joins.inputs.map(FlattenedJoins.rounds).max,
        grid.tap(_.setTagValue(BroadcastBlock.CouldStay, joins.inputs.indexWhere(_ eq streamed)))
      )
      val joined = steps.zipWithIndex.foldLeft(streamed) { case (rows, (step, index)) =>
        Join(rows, BroadcastInput(step.input)(block, index), Inner, step.conditions.reduceOption(And), CopyRight)
      }
      BroadcastJoins(Project(columns, joined))(block)
    }

  private def choose(joins: FlattenedJoins): Option[Choice] = for {
    (streamed, streamedRows) <- joins.inputs.flatMap(input => likelyRows(input).map(input -> _)).maxByOption(_._2)
    if streamedRows >= cluster.magnify.rowLimit(leastRows)
    others = joins.inputs.filter(_ ne streamed)
    copied = others.flatMap(input => mostRows(input).map(Copied(input, _))) if copied.size == others.size
    if copied.forall(_.rows <= cluster.magnify.rowLimit(MostRows))
    if copied.map(_.rows).sum * LeastRatio.max(2L * cluster.holding(streamedRows).movesToAll) <= streamedRows
    steps <- order(Seq(streamed), copied, joins.conditions) if !mayFailEarly(steps, joins) && areSmall(others)
  } yield Choice(streamed, streamedRows, steps)

  /**
   * A copied input's columns are computed for all its rows. In their written order the joins may remove some of those
   * first, and only a grid can leave the joins to Spark after an error.
   */
  private def mayFailEarly(steps: Seq[Step], joins: FlattenedJoins): Boolean =
    steps.flatMap(_.conditions) != joins.conditions && steps.map(_.input).exists { input =>
      def wasComputed = Repeatability.isPlain(input) && measure(input, input.output.indices).isDefined
      DeferredColumns.of(input).deferred.nonEmpty && !wasComputed
    }

  /** The driver holds them all at once, each in several forms. */
  private def areSmall(inputs: Seq[LogicalPlan]): Boolean = {
    val bytes = inputs.map { input =>
      val (fixed, wide) = input.output.partition(column => UnsafeRow.isMutable(column.dataType))
      mostSize(input, wide)
        .filter(_.rows <= MostRows)
        .fold(Double.PositiveInfinity)(size => size.rows.toDouble * fixed.map(_.dataType.defaultSize).sum + size.bytes)
    }
    bytes.forall(_ <= cluster.magnify.byteLimit(MostBytes)) &&
    bytes.sum <= cluster.magnify.byteLimit(cluster.driverHeapBytes / HeapParts)
  }

  /** A ceiling on the rows, and on the bytes of these columns, which have no fixed width. None if there is no telling. */
  private def mostSize(plan: LogicalPlan, wide: Seq[Attribute]): Option[Size] = {
    def places = wide.map(column => plan.output.indexWhere(_.exprId == column.exprId))
    def fromInput(columns: Seq[NamedExpression]) = {
      val origins = places.map(columns).flatMap(originOf)
      if (origins.size == wide.size) mostSize(plan.children.head, origins) else None
    }
    RowBound.of(plan)(RowBound.certain).filter(_ => wide.isEmpty).map(Size(_, 0)).orElse {
      plan match {
        case _ if Repeatability.isPlain(plan) =>
          mostRows(plan).filter(_ <= MostRows).flatMap(_ => measure(plan, places))
        case project: Project => fromInput(project.projectList)
        case aggregate: Aggregate => fromInput(aggregate.aggregateExpressions)
        case _: Filter | _: Window | _: Sort | _: GlobalLimit | _: LocalLimit | Join(_, _, LeftExistence(_), _, _)
            if wide.forall(plan.children.head.outputSet.contains) =>
          mostSize(plan.children.head, wide)
        case union: Union =>
          union.children.foldLeft(Option(Size(0, 0))) { (sum, branch) =>
            sum.flatMap(size => mostSize(branch, places.map(branch.output)).map(_ + size))
          }
        case _ => None
      }
    }
  }

  /** A guess must be of a table that can be counted before the estimate is given. */
  private def mostRows(input: LogicalPlan): Option[Long] = RowBound.of(input) {
    case leaf: LeafNode if Repeatability.isPlain(leaf) =>
      RowBound.stated(leaf).orElse(RowBound.guessed(leaf, mostGuessedBytes))
    case _ => None
  }

  /** A lookup is taken to find one row. */
  private def likelyRows(input: LogicalPlan): Option[Long] = RowBound.of(input) {
    case Join(left, _, LeftOuter, _, _) => likelyRows(left)
    case join: Join => FlattenedJoins.blockAt(join).flatMap(choose).map(_.streamedRows)
    case joins: BroadcastJoins => Some(joins.block.streamedRows)
    case part => RowBound.stated(part).orElse(RowBound.guessed(part, Long.MaxValue))
  }

  /** Joins the inputs in their written order where it can, so that a block which begins with the large one is as written. */
  private def order(joined: Seq[LogicalPlan], left: Seq[Copied], conditions: Seq[Expression]): Option[Seq[Step]] =
    if (left.isEmpty) Option.when(conditions.isEmpty)(Nil)
    else
      left.iterator.flatMap(step(joined, _, conditions)).nextOption().flatMap { next =>
        order(joined :+ next.input, left.filter(_.plan ne next.input), conditions.diff(next.conditions)).map(next +: _)
      }

  /**
   * The input must hang by its keys from one that has been joined, since a cycle is what the grid is for. A condition
   * that can fail waits for all those before it, one of which may be its guard.
   */
  private def step(joined: Seq[LogicalPlan], next: Copied, conditions: Seq[Expression]): Option[Step] = {
    val columns = joined.map(_.outputSet).fold(next.plan.outputSet)(_ ++ _)
    val (first, later) = conditions.span(_.references.subsetOf(columns))
    val tested = first ++ later.filter(test => test.references.subsetOf(columns) && FlattenedJoins.cannotFail(test))
    val links = tested.filter(test => test.references.exists(next.has) && !test.references.forall(next.has))
    val (keys, others) = links.partition(isKey(_, next))
    val hangsFromOne = joined.exists(one => keys.forall(_.references.subsetOf(one.outputSet ++ next.plan.outputSet)))
    def canBeRanged = next.rows <= cluster.magnify.rowLimit(MostRangedRows)
    Option.when(keys.nonEmpty && hangsFromOne && (canBeRanged || !others.exists(isRange))) {
      Step(next.plan, keys, tested)
    }
  }
}

private[spark] object BroadcastPlanner {
  final case class Size(rows: Long, bytes: Long) {
    def +(other: Size): Size = Size(rows + other.rows, bytes + other.bytes)
  }

  /** The driver hashes a copied input on one thread, which must cost less than the large input's share of a core. */
  private val LeastRatio = 4L

  val MostRows = 4000000L
  val MostBytes: Long = 256L << 20
  private val HeapParts = 8

  /** A hash join tries every row of a key against a range, where a cell would search for it. */
  private val MostRangedRows = 4096L

  private val CopyRight = JoinHint(None, Some(HintInfo(Some(BROADCAST))))

  private final case class Copied(plan: LogicalPlan, rows: Long) {
    def has(column: Attribute): Boolean = plan.outputSet.contains(column)

  }

  private final case class Choice(streamed: LogicalPlan, streamedRows: Long, steps: Seq[Step])

  private final case class Step(input: LogicalPlan, keys: Seq[Expression], conditions: Seq[Expression])

  /** The column of the operator's input that each of the values is one of. */
  private def originOf(value: Expression): Option[Attribute] = value match {
    case column: Attribute => Some(column)
    case Alias(child, _) => originOf(child)
    case aggregate: AggregateExpression => originOf(aggregate.aggregateFunction)
    case _: Min | _: Max | _: First | _: Last => originOf(value.children.head)
    case _ => None
  }

  /** Spark hashes a key's bytes, so equal keys must have the same. */
  private def isKey(condition: Expression, input: Copied): Boolean = condition match {
    case Equality(left, right) =>
      val sides = Set(left, right).map(_.references.toSeq.map(input.has).toSet)
      sides == Set(Set(true), Set(false)) && UnsafeRowUtils.isBinaryStable(left.dataType)
    case _ => false
  }

  private def isRange(condition: Expression): Boolean = condition.exists {
    case _: LessThan | _: LessThanOrEqual | _: GreaterThan | _: GreaterThanOrEqual => true
    case _ => false
  }

  private def name(input: LogicalPlan): String = JoinInput.of(input.collectLeaves().head).tableName
}
