package hypercube.spark.planner

import hypercube.spark.layout.reduction.SurvivorScan
import hypercube.spark.logical.{DeferredColumns, JoinMethod, LaterTest, PlanEquivalence, Repeatability}
import hypercube.spark.logical.scans.{HopLookups, ImpliedKeys, KeyChoice, OpenBlock, PossibleErrors}
import hypercube.spark.runtime.{ClusterModel, Magnification}
import org.apache.spark.sql.catalyst.expressions.{And, AttributeSet, Expression}
import org.apache.spark.sql.catalyst.optimizer.{BuildLeft, BuildRight, BuildSide}
import org.apache.spark.sql.catalyst.planning.{ExtractEquiJoinKeys, ExtractSingleColumnNullAwareAntiJoin}
import org.apache.spark.sql.catalyst.plans.{FullOuter, Inner, InnerLike, LeftOuter, LeftSingle, RightOuter}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, JoinHint, LogicalPlan, Project, UnionLoopRef}
import org.apache.spark.sql.hypercube.PlanInternals
import org.apache.spark.sql.internal.SQLConf
import scala.annotation.tailrec

/**
 * Chooses how the sides of each join over survivors meet, by their counts and by where they lie. In order of choice, they
 * lie together already, or the smaller is copied to each executor, or they are sent to their key's partition.
 *
 * @param leastHostRows a block of plain inputs that are all smaller stays a multiway join, whose estimate is exact
 * @param hasHeavyKeys whether the layout knows of a key with too many rows for one executor
 */
private[planner] final class JoinPlacement(
    costs: CopyCosts,
    orderOf: OpenBlock => Option[ProbeOrder],
    errors: PossibleErrors,
    leastHostRows: Long,
    hasHeavyKeys: Boolean,
    spread: RowSpread,
    magnify: Magnification) {
  import JoinPlacement._

  /** The plan of a join that is in no block and has only a choice of keys, if both sides are too large for [[placed]]. */
  def byAlternatives(join: Join): Option[LogicalPlan] = {
    def canCopy = join.joinType != FullOuter && costs.isAllowed &&
      spread.size(if (join.joinType == RightOuter) join.left else join.right).exists(size => costs.fits(size._2))
    def isLarge = join.children.map(spread.likelyRows).product > PairsWorthARow * leastHostRows
    // An exchange computes every column of every row.
    def mayFail =
      join.children.exists(side => DeferredColumns.of(side).deferred.nonEmpty && side.exists(errors.existAt))
    KeyChoice
      .of(join)
      .filter(_ => join.hint == JoinHint.NONE && ExtractSingleColumnNullAwareAntiJoin.unapply(join).isEmpty)
      .filter(_ => !SurvivorScan.isOneTask(join) && isLarge && !canCopy && !mayFail)
      .map(_.plan)
  }

  /** A join that is in no block. If nothing is known that Spark would not find out, it is left as it is. */
  def placed(join: Join): Join = {
    val conditions = join.condition.toSeq
    val (left, right) = (join.left, join.right)
    val isNotIn = ExtractSingleColumnNullAwareAntiJoin.unapply(join).isDefined
    def hasOnlyAChoiceOfKeys = ExtractEquiJoinKeys.unapply(join).isEmpty && !join.joinType.isInstanceOf[InnerLike] &&
      new ImpliedKeys(left.output, right.output).in(join.condition).nonEmpty
    val mayTurn = join.joinType.isInstanceOf[InnerLike] || Seq(LeftOuter, RightOuter, FullOuter).contains(join.joinType)
    val smaller = if (mayTurn && spread.likelyRows(left) < spread.likelyRows(right)) BuildLeft else BuildRight
    val copyable = join.joinType match {
      case _: InnerLike => Some(smaller)
      case RightOuter => Some(BuildLeft)
      case FullOuter => None
      case _ => Some(BuildRight)
    }
    def copied = copyable
      .filter(side => if (side == BuildLeft) isWorthCopying(left, right) else isWorthCopying(right, left))
      .map(JoinMethod(_, isCopied = true))
    def byKey(isPossible: Boolean) = Option.when(isPossible)(JoinMethod(smaller, isCopied = false))
    val frontier = Seq(BuildLeft -> left, BuildRight -> right).collectFirst {
      case (side, rows) if join.joinType.isInstanceOf[InnerLike] && isSmallFrontier(rows) => side
    }
    val method =
      if (join.hint != JoinHint.NONE || join.joinType == LeftSingle || !conditions.forall(ProbeOrder.canTest)) None
      else if (frontier.isDefined) frontier.map(JoinMethod(_, isCopied = true))
      else if (SurvivorScan.isOneTask(join)) byKey(isPossible = true)
      else if (isNotIn || copyable.contains(BuildRight) && hasOnlyAChoiceOfKeys)
        Option.when(spread.size(right).exists(size => costs.fits(size._2)))(JoinMethod(BuildRight, isCopied = true))
      else
        byKey(spread.lieTogether(left, right, conditions) && isBalanced(left, right))
          .orElse(copied)
          .orElse(
            byKey((spread.joinKeys(left, right, conditions) ++ spread.joinKeys(right, left, conditions)).nonEmpty))
    method.fold(join)(_.applyTo(join))
  }

  /**
   * The block as probes by the rows of its largest input, if no row then moves more than once.
   *
   * @param inputs the block's, over survivors
   */
  def asProbes(block: OpenBlock, inputs: Seq[LogicalPlan]): Option[LogicalPlan] =
    if (block.staying.isEmpty && inputs.forall(input =>
        Repeatability.isPlain(input) && spread.likelyRows(input) < leastHostRows)) None
    else if (mayFailEarly(block)) None
    else
      orderOf(block).flatMap { order =>
        val host = block.staying.getOrElse(inputs.indices.maxBy(at => spread.likelyRows(inputs(at))))

        @tailrec def probing(rows: Probed, progress: ProbeOrder.Progress): Option[LogicalPlan] =
          if (progress.joined.size == inputs.size)
            Some(progress.untested.reduceOption(And).foldRight(rows.plan)(Filter))
          else {
            val steps = order.next(progress).filterNot(_.isCountedIn(block))
            def first(way: (Probed, LogicalPlan, ProbeOrder.Step) => Option[Probed]) =
              steps.flatMap(step => way(rows, inputs(step.guest), step).map(_ -> step)).headOption
            LazyList(together _, withCopy _, exchanged(block, progress) _, withDearCopy(block) _)
              .flatMap(first)
              .headOption match {
              case Some((joined, step)) => probing(joined.keeping(needed(block, step.after)), step.after)
              case None => None
            }
          }

        probing(Probed(inputs(host), None), order.start(host)).map(withOutput(block, _))
      }

  /**
   * The block with its hops' lookups done first, as far as that moves none of a hop's rows. None if there is no such hop.
   *
   * @param mayCopy if not, the rows that are looked up must not move either
   */
  def withHopsJoined(block: OpenBlock, inputs: Seq[LogicalPlan], mayCopy: Boolean): Option[HopFolding] = {
    val hops = for {
      order <- orderOf(block).toSeq if inputs.exists(spread.likelyRows(_) >= leastHostRows / SmallestHopsInAHost)
      hop <- HopLookups.in(block, order)
      joined <- lookedUp(block, hop, inputs, mayCopy)
    } yield joined
    Option.when(hops.nonEmpty)(new HopFolding(block, inputs, hops, errors))
  }

  /** A condition that may fail is left to the block, which tests it for fewer rows. */
  private def lookedUp(
      block: OpenBlock,
      hop: HopLookups,
      inputs: Seq[LogicalPlan],
      mayCopy: Boolean): Option[JoinedHop] = {
    val steps = hop.steps.map(step =>
      step.copy(conditions = step.conditions.filter(test =>
        ProbeOrder.isEquality(test) || !errors.existIn(Seq(test), block.inputs))))
    val plans = steps
      .scanLeft(Option(Probed(inputs(hop.host), None))) { (before, step) =>
        val guest = inputs(step.guest)
        before.flatMap { rows =>
          if (mayCopy) together(rows, guest, step).orElse(withDearCopy(block)(rows, guest, step))
          else together(rows, guest, step).filter(joined => InPlaceJoins.isScanned(joined.plan))
        }
      }
      .flatten
    val done = steps.take(plans.size - 1)
    Option.when(done.nonEmpty)(JoinedHop(hop.host +: done.map(_.guest), plans.last.plan, done.flatMap(_.conditions)))
  }

  private def together(rows: Probed, guest: LogicalPlan, step: ProbeOrder.Step): Option[Probed] = {
    def isInOneTask = Seq(rows.plan, guest).forall(SurvivorScan.isOneTask)
    Option.when(isInOneTask || spread.lieTogether(rows.plan, guest, step.conditions) && isBalanced(rows.plan, guest)) {
      rows.joined(guest, step, JoinMethod(smallerOf(rows.plan, guest), isCopied = false))
    }
  }

  private def withCopy(rows: Probed, guest: LogicalPlan, step: ProbeOrder.Step): Option[Probed] =
    Option.when(isWorthCopying(guest, rows.plan))(rows.joined(guest, step, JoinMethod(BuildRight, isCopied = true)))

  /** It moves more rows than an exchange would, and still fewer than a grid. */
  private def withDearCopy(block: OpenBlock)(rows: Probed, guest: LogicalPlan, step: ProbeOrder.Step): Option[Probed] =
    Option.when(block.staying.isDefined || isWorthCopying(guest, rows.plan, CopiesOfAGrid)) {
      rows.joined(guest, step, JoinMethod(BuildRight, isCopied = true))
    }

  /**
   * The host's rows move once at most, and only while they have been no more than looked up. Rows that multiply are
   * joined only by a key of the layout, since any other may have too few values to spread them.
   */
  private def exchanged(
      block: OpenBlock,
      progress: ProbeOrder.Progress)(rows: Probed, guest: LogicalPlan, step: ProbeOrder.Step): Option[Probed] = {
    val keys = step.keys.map(key => PlanEquivalence.key(key._1))
    val stays = spread.joinKeys(rows.plan, guest, step.conditions).nonEmpty || rows.movedBy.contains(keys)
    val isSpread = !step.multiplies || stays || spread.joinKeys(guest, rows.plan, step.conditions).nonEmpty
    // Nobody has counted the partners of a host whose guests are all small enough to copy.
    val mayHaveMultiplied = progress.hasMultiplied || block.staying.isDefined && progress.joined.size > 1
    val mayMove = rows.movedBy.isEmpty && !mayHaveMultiplied
    Option.when(keys.nonEmpty && (stays || mayMove) && isSpread && isBalanced(rows.plan, guest)) {
      rows
        .joined(guest, step, JoinMethod(smallerOf(rows.plan, guest), isCopied = false))
        .copy(movedBy = rows.movedBy.orElse(Option.unless(stays)(keys)))
    }
  }

  /** A heavy key's rows are joined by one task, where a grid would share them out. */
  private def isBalanced(one: LogicalPlan, other: LogicalPlan): Boolean =
    !hasHeavyKeys || spread.likelyRows(one) + spread.likelyRows(other) <= magnify.rowLimit(MostRowsBesideHeavyKeys)

  private def isWorthCopying(guest: LogicalPlan, host: LogicalPlan, hostCopies: Int = 1): Boolean =
    spread.size(guest).exists { case (rows, bytes) =>
      costs.fits(bytes) && costs.pays(rows, spread.likelyRows(host) * hostCopies)
    }

  /** The rows that a recursion has found at its last level, if it may find only so many in all as can be copied. */
  private def isSmallFrontier(rows: LogicalPlan): Boolean = rows match {
    case _: Project | _: Filter => isSmallFrontier(rows.children.head)
    case _ =>
      val limit = rows.conf.getConf(SQLConf.CTE_RECURSION_ROW_LIMIT)
      rows.isInstanceOf[UnionLoopRef] && limit >= 0 && costs.allowsAtMost(limit.toLong)
  }

  private def smallerOf(left: LogicalPlan, right: LogicalPlan): BuildSide =
    if (spread.likelyRows(left) < spread.likelyRows(right)) BuildLeft else BuildRight

  /**
   * A key is computed for all the rows of an input, where the joins as they were written might first have removed the row
   * on which it fails. Only a grid can leave the joins to Spark after such an error.
   */
  private def mayFailEarly(block: OpenBlock): Boolean = {
    val inputs = block.inputs
    val read = AttributeSet(block.joins.conditions.flatMap(_.references))
    def computesForTheJoins(input: LogicalPlan) =
      DeferredColumns.of(input).deferred.exists(read.contains) && input.exists(errors.existAt)
    inputs.size > 2 &&
    (errors.existIn(block.joins.conditions.filter(ProbeOrder.isEquality), inputs) || inputs.exists(computesForTheJoins))
  }

  private def needed(block: OpenBlock, progress: ProbeOrder.Progress): AttributeSet =
    AttributeSet(block.block.output ++ progress.untested.flatMap(_.references))

  /** A column that may fail is computed after the joins, for the rows that they have kept. */
  private def withOutput(block: OpenBlock, joined: LogicalPlan): LogicalPlan = {
    val tuple = block.block.output
    val rows =
      if (!block.inputs.exists(_.exists(errors.existAt))) joined
      else {
        val split = DeferredColumns.of(joined)
        split.over(split.rows, tuple)
      }
    Project(PlanInternals.asColumns(block.cube.totals.fold[Seq[Expression]](tuple)(_.ofOne(tuple)), block.output), rows)
  }
}

private[planner] object JoinPlacement {

  /** A hop's lookups pay from fewer rows on than probes do, since the paths through it are many more than its rows. */
  private val SmallestHopsInAHost = 8

  /** Testing so many pairs costs as much as exchanging a row. */
  private val PairsWorthARow = 100.0

  /** About how often a grid moves the rows of a block whose inputs have different keys. */
  private val CopiesOfAGrid = 4

  /** Even if one key had them all, its task would take only seconds. */
  private val MostRowsBesideHeavyKeys = 50000000L

  /** @param movedBy the keys by which the host's rows have been sent, if they have */
  private final case class Probed(plan: LogicalPlan, movedBy: Option[Seq[Any]]) {
    def joined(guest: LogicalPlan, step: ProbeOrder.Step, method: JoinMethod): Probed =
      copy(plan = method.applyTo(
        Join(plan, guest, Inner, (step.conditions ++ step.waiting.map(LaterTest)).reduceOption(And), JoinHint.NONE)))

    def keeping(columns: AttributeSet): Probed = copy(plan = Project(plan.output.filter(columns.contains), plan))
  }
}

/**
 * Tells when one side of a join had better be copied to each executor.
 *
 * @param isAllowed false in a session that forbids Spark's broadcasts
 */
private[planner] final class CopyCosts(cluster: ClusterModel, val isAllowed: Boolean) {
  private val copies = cluster.movesToAll
  private val fewRows = cluster.magnify.rowLimit(CopyCosts.FewRows)
  private val mostRows = cluster.magnify.rowLimit(CopyCosts.MostRows)
  private val mostBytes =
    cluster.magnify.byteLimit((cluster.driverHeapBytes / CopyCosts.TablesInAHeap).min(CopyCosts.MostBytes))

  /** The copies then move fewer rows than the other side would, and one thread soon makes a table of them. */
  def pays(rows: Long, otherRows: Double): Boolean =
    isAllowed && (rows <= fewRows || rows <= mostRows && rows.toDouble * copies.max(2) <= otherRows)

  /** For rows that a setting limits. That limit does not grow with the data. */
  def allowsAtMost(rows: Long): Boolean = isAllowed && rows <= CopyCosts.MostRows

  def fits(bytes: Double): Boolean = bytes <= mostBytes
}

private[planner] object CopyCosts {
  private val FewRows = 10000L
  private val MostRows = 2000000L

  /** Many queries may each have such a table at once. */
  private val TablesInAHeap = 100
  private val MostBytes = 128L << 20
}
