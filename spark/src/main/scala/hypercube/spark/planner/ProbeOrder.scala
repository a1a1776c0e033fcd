package hypercube.spark.planner

import hypercube.core.vector.ValueKind
import hypercube.spark.logical.FlattenedJoins
import hypercube.spark.logical.scans.{OpenBlock, OpenedPlan, TableProbe}
import hypercube.spark.runtime.HypercubeSettings
import hypercube.spark.runtime.columnar.ValueKinds
import hypercube.spark.runtime.expression.CompiledExpression
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.classic.SparkSession

/**
 * The orders in which one input of a block, its host, can probe all the others. At most one of them may multiply its
 * rows, so a ring or a long chain has no such order, and is left to the multiway join.
 *
 * @param mostPartners a ceiling on the rows that a probe finds, which may be infinite
 */
private[spark] final class ProbeOrder(block: OpenBlock, mostPartners: TableProbe => Double) {
  import ProbeOrder._

  private val inputs = block.inputs

  def start(host: Int): Progress = Progress(Seq(host), block.joins.conditions, fanOut = 1, hasMultiplied = false)

  /** The inputs that can be probed next, in their written order. */
  def next(progress: Progress, among: Int => Boolean = _ => true): LazyList[Step] =
    LazyList.from(inputs.indices).filter(among).filterNot(progress.joined.contains).flatMap(step(progress, _))

  /** The input that reads the largest table. */
  def largest: Int = block.staying.getOrElse(inputs.indices.maxBy(at => OpenedPlan.tableRows(inputs(at))))

  /** Any complete order in which that one is the host. */
  def fromLargest: Option[Seq[Step]] = {
    val steps = Seq.unfold(start(largest))(next(_).headOption.map(step => step -> step.after))
    Option.when(steps.size == inputs.size - 1)(steps)
  }

  /** A condition that can fail waits for all those before it, one of which may be its guard. */
  private def step(progress: Progress, guest: Int): Option[Step] = {
    val input = inputs(guest)
    val earlier = progress.joined.map(inputs(_).outputSet)
    val fixed = earlier.reduce(_ ++ _)
    def isReady(test: Expression) = test.references.subsetOf(fixed ++ input.outputSet)
    val (first, later) = progress.untested.span(isReady)
    val tested = first ++ later.filter { test =>
      isReady(test) && (FlattenedJoins.cannotFail(test) || keyIn(test, fixed, input).nonEmpty)
    }
    val keys = tested.flatMap(keyIn(_, fixed, input))
    val isOneRow = input.maxRows.exists(_ <= 1)
    lazy val fanOut = progress.fanOut * (if (isOneRow || block.staying.isDefined) 1 else partners(fixed, input, tested))
    lazy val multiplies = fanOut > FewPartners
    def hangsFromOne = earlier.exists(one => keys.forall(_._1.references.subsetOf(one)))
    def isBand = OpenedPlan.tableRows(input) <= MostRanges && tested.count(isBoundIn(_, fixed, input)) > 1
    val isPossible =
      (keys.nonEmpty || isOneRow || isBand) && keys.forall(key => isHashed(key._1)) && tested.forall(canTest) &&
        (hangsFromOne || fanOut == 1 && !progress.hasMultiplied) && !(progress.hasMultiplied && multiplies)
    Option.when(isPossible) {
      val after = Progress(
        progress.joined :+ guest,
        progress.untested.diff(tested),
        if (multiplies) progress.fanOut else fanOut,
        progress.hasMultiplied || multiplies)
      val waiting = after.untested.filter { test =>
        isReady(test) && !Seq(fixed, input.outputSet).exists(test.references.subsetOf) && canTest(test) &&
        FlattenedJoins.isPlain(test)
      }
      Step(guest, keys, tested, waiting.filter(_ => multiplies), multiplies, after)
    }
  }

  private def partners(fixed: AttributeSet, input: LogicalPlan, conditions: Seq[Expression]): Double = TableProbe
    .of(fixed, Seq(input), conditions)
    .fold(Double.PositiveInfinity)(_.map(mostPartners(_).max(1)).product)
}

private[spark] object ProbeOrder {

  /** Whether the session's blocks may run as probes. That spares a grid's survey, its copies and its indexes. */
  def isAllowedIn(session: SparkSession): Boolean = HypercubeSettings.mayProbe(session.sessionState.conf)

  /** Tables that repeat a row so often in all, as those with a history may, are still only looked up. */
  private val FewPartners = 16

  /** A table of ranges with no key is searched by one of its columns, which is the less sure to do the larger it is. */
  private val MostRanges = 10000

  /**
   * @param joined the host, and then the inputs that it has probed
   * @param fanOut the most rows that the lookups among them make of one
   */
  final case class Progress(joined: Seq[Int], untested: Seq[Expression], fanOut: Double, hasMultiplied: Boolean)

  /**
   * @param keys each a value of the rows so far, and the guest's that must equal it
   * @param waiting conditions between the two that are tested later. Their bounds may spare this step pairs
   */
  final case class Step(
      guest: Int,
      keys: Seq[(Expression, Expression)],
      conditions: Seq[Expression],
      waiting: Seq[Expression],
      multiplies: Boolean,
      after: Progress) {

    /** Whether the multiway join would count a key's tuples without listing them, since no condition must see each. */
    def isCountedIn(block: OpenBlock): Boolean =
      multiplies && block.cube.totals.isDefined && conditions.size == keys.size
  }

  def isEquality(test: Expression): Boolean = test.isInstanceOf[EqualTo] || test.isInstanceOf[EqualNullSafe]

  private def keyIn(test: Expression, fixed: AttributeSet, guest: LogicalPlan): Option[(Expression, Expression)] =
    Some(test).filter(isEquality).flatMap(sidesOf(_, fixed, guest))

  private def isBoundIn(test: Expression, fixed: AttributeSet, guest: LogicalPlan): Boolean = test match {
    case _: LessThan | _: LessThanOrEqual | _: GreaterThan | _: GreaterThanOrEqual =>
      sidesOf(test, fixed, guest).nonEmpty
    case _ => false
  }

  /** The comparison's value of the rows so far and its value of the guest, if it has one of each. */
  private def sidesOf(test: Expression, fixed: AttributeSet, guest: LogicalPlan): Option[(Expression, Expression)] = {
    def reads(value: Expression, columns: AttributeSet) =
      value.references.nonEmpty && value.references.subsetOf(columns)
    test.children.zip(test.children.reverse).find { case (own, other) =>
      reads(own, fixed) && reads(other, guest.outputSet)
    }
  }

  /** Spark makes the zeros and the NaNs of a floating key alike only after it has handed the block over. */
  private def isHashed(key: Expression): Boolean =
    ValueKinds.of(key.dataType) != ValueKind.FLOATING

  /** Whether a vector join can. Spark's own hash join would otherwise run in its place, and that cannot spill. */
  def canTest(condition: Expression): Boolean = condition.deterministic && !condition.exists {
    case Equality(key, _) => ValueKinds.of(key.dataType) == ValueKind.OPAQUE
    case call => call.isInstanceOf[UserDefinedExpression]
  } && CompiledExpression.obstacle(condition).isEmpty
}
