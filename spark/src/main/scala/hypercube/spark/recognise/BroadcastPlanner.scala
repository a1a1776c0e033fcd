package hypercube.spark.recognise

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.{Inner, LeftOuter}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.util.{UnsafeRowUtils, toPrettySQL}

/**
 * Decides whether a block's largest input can stay where it is, by sizes that are known without reading a row.
 *
 * @param leastRows a smaller input is not worth leaving in place
 * @param copies how often each row of the other inputs would move
 * @param mostGuessedBytes a table that does not know its rows is copied only up to this size
 */
private[spark] final class BroadcastPlanner(leastRows: Long, copies: Int, mostGuessedBytes: Long) {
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
        grid
      )
      val joined = steps.zipWithIndex.foldLeft(streamed) { case (rows, (step, index)) =>
        Join(rows, BroadcastInput(step.input)(block, index), Inner, step.conditions.reduceOption(And), CopyRight)
      }
      BroadcastJoins(Project(columns, joined))(block)
    }

  private def choose(joins: FlattenedJoins): Option[Choice] = for {
    (streamed, streamedRows) <- joins.inputs.flatMap(input => likelyRows(input).map(input -> _)).maxByOption(_._2)
    if streamedRows >= leastRows
    others = joins.inputs.filter(_ ne streamed)
    copied = others.flatMap(input => mostRows(input).map(Copied(input, _))) if copied.size == others.size
    if copied.forall(_.isSmall) && copied.map(_.rows).sum * LeastRatio.max(2L * copies) <= streamedRows
    steps <- order(Seq(streamed), copied, joins.conditions)
  } yield Choice(streamed, streamedRows, steps)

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
    Option.when(keys.nonEmpty && hangsFromOne && (next.rows <= MostRangedRows || !others.exists(isRange))) {
      Step(next.plan, keys, tested)
    }
  }
}

private object BroadcastPlanner {

  /** The driver hashes a copied input on one thread, which must cost less than the large input's share of a core. */
  private val LeastRatio = 4L

  private val MostRows = 4000000L
  private val MostBytes = 256L << 20

  /** A hash join tries every row of a key against a range, where a cell would search for it. */
  private val MostRangedRows = 4096L

  private val CopyRight = JoinHint(None, Some(HintInfo(Some(BROADCAST))))

  private final case class Copied(plan: LogicalPlan, rows: Long) {
    def has(column: Attribute): Boolean = plan.outputSet.contains(column)

    def isSmall: Boolean = rows <= MostRows && rows * plan.schema.defaultSize <= MostBytes
  }

  private final case class Choice(streamed: LogicalPlan, streamedRows: Long, steps: Seq[Step])

  private final case class Step(input: LogicalPlan, keys: Seq[Expression], conditions: Seq[Expression])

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

  private def name(input: LogicalPlan): String = input.collectLeaves().head match {
    case counted: CountedScan => counted.tableName
    case leaf => JoinInput.of(leaf).tableName
  }
}
