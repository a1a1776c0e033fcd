package hypercube.spark.logical.scans

import hypercube.spark.logical.{TableKey, TableSnapshot}
import hypercube.spark.logical.scans.OpenedPlan.tableRows
import hypercube.spark.logical.scans.ShardKeys.Key
import hypercube.spark.planner.ProbeOrder
import java.util.IdentityHashMap
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.catalyst.plans.{InnerLike, RightOuter}
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan, Union}
import scala.collection.mutable
import scala.jdk.CollectionConverters._

/**
 * Chooses the copy in which each scan's survivors are read, so that the joins and groupings above it find their rows
 * together. Reading another copy costs only a bitmap, so this takes the place of a shuffle.
 *
 * @param keysOf the keys of a table's copies
 * @param orderOf None if the block is not to run as probes
 * @param isWorthCopying whether a table of so many rows had better be copied to the executors, beside one of so many
 */
private[spark] final class CopyChoice(
    opened: LogicalPlan,
    keysOf: TableSnapshot => Seq[TableKey],
    orderOf: OpenBlock => Option[ProbeOrder],
    isWorthCopying: (Long, Long) => Boolean) {
  import CopyChoice._

  private val offered = new IdentityHashMap[LogicalPlan, Seq[Key]].asScala
  private val chosen = mutable.Map.empty[Int, Choice]
  private var meetings = 0

  choose(opened, None)

  /** By scan, for those that have one. */
  def result: Map[Int, Choice] = chosen.toMap

  /** The keys by which the plan's rows could be made to lie, without moving any. */
  private def offers(plan: LogicalPlan): Seq[Key] = offered.getOrElse(
    plan, {
      offered(plan) = plan match {
        case scan: NumberedScan => keysIn(scan).map(_._1)
        case Probes(host, _, _) => offers(host).filter(_.forall(plan.output.map(_.exprId).contains))
        case _: OpenBlock | _: Join => Nil
        case _ => ShardKeys.above(plan, plan.children.map(offers))
      }
      offered(plan)
    }
  )

  private def choose(plan: LogicalPlan, wanted: Option[Wish]): Unit = plan match {
    case scan: NumberedScan =>
      for (wish <- wanted; (_, key) <- keysIn(scan).find(_._1 == wish.key))
        chosen(scan.number) = Choice(key, wish.meeting)
    case Probes(host, guests, conditions) => chooseForJoin(host, guests, conditions, wanted)
    case block: OpenBlock =>
      val (inputs, hops) = (block.inputs, orderOf(block).toSeq.flatMap(HopLookups.in(block, _)))
      val meeting = hops.filter(hop =>
        hop.steps.exists(step => !isWorthCopying(tableRows(inputs(step.guest)), tableRows(inputs(hop.host)))))
      for (hop <- meeting)
        chooseForJoin(inputs(hop.host), hop.members.tail.map(inputs), hop.steps.flatMap(_.conditions), None)
      inputs.indices.diff(meeting.flatMap(_.members)).foreach(at => choose(block.children(at), None))
    case union: Union =>
      for (branch <- union.children) {
        val own = union.output.map(_.exprId).zip(branch.output.map(_.exprId)).toMap
        choose(branch, wanted.map(wish => wish.copy(key = wish.key.map(own))))
      }
    case _ if plan.children.size == 1 =>
      val keys = offers(plan.children.head)
      val passed = wanted.flatMap { wish =>
        keys.find(key => ShardKeys.above(plan, Seq(Seq(key))).contains(wish.key)).map(Wish(_, wish.meeting))
      }
      def own = ShardKeys.groupingOf(plan).flatMap { by =>
        keys.filter(_.forall(by.contains)).minByOption(_.map(by.indexOf).min).map(newWish)
      }
      choose(plan.children.head, passed.orElse(own))
    case _ => plan.children.foreach(choose(_, None))
  }

  /** The host lies by the key of its largest guest, unless the plan above wants another and the guest can be copied. */
  private def chooseForJoin(
      host: LogicalPlan,
      guests: Seq[LogicalPlan],
      conditions: Seq[Expression],
      wanted: Option[Wish]): Unit = {
    val equal = ShardKeys.equalIn(conditions)
    def partner(guest: LogicalPlan, key: Key) = offers(guest).find(ShardKeys.meet(key, _, equal))
    def isSmall(guest: LogicalPlan) = isWorthCopying(tableRows(guest), 0)
    val (copied, large) = guests.filterNot(isSmall).sortBy(-tableRows(_)).partition { guest =>
      isWorthCopying(tableRows(guest), tableRows(host))
    }
    def forOneOf(some: Seq[LogicalPlan]) = some.iterator
      .flatMap { guest =>
        val (both, alone) = offers(host).partition(partner(guest, _).isDefined)
        val keys = both ++ alone.filter(ShardKeys.translated(_, equal, guest.output).isDefined)
        wanted.filter(wish => keys.contains(wish.key)).orElse(keys.headOption.map(newWish))
      }
      .nextOption()
    val wish = forOneOf(large).orElse(wanted).orElse(forOneOf(copied))
    choose(host, wish)
    for (guest <- guests) {
      val beside = wish.flatMap(own => partner(guest, own.key).map(Wish(_, own.meeting)))
      def alone = offers(guest).find(ShardKeys.translated(_, equal, host.output).isDefined).map(newWish)
      choose(guest, if (isSmall(guest)) None else beside.orElse(alone))
    }
  }

  private def newWish(key: Key): Wish = {
    meetings += 1
    Wish(key, meetings)
  }

  private def keysIn(scan: NumberedScan): Seq[(Key, TableKey)] = {
    val columns = scan.output.map(own => scan.table.ordinalOf(own).get -> own.exprId).toMap
    keysOf(scan.table)
      .filter(_.columns.forall(part => columns.contains(part._1)))
      .map(key => key.columns.map(part => columns(part._1)) -> key)
  }

  /** A step in which the rows of one input, the host, stream past tables of the others. */
  private object Probes {
    private val known = new IdentityHashMap[OpenBlock, Option[(LogicalPlan, Seq[LogicalPlan], Seq[Expression])]].asScala

    def unapply(step: LogicalPlan): Option[(LogicalPlan, Seq[LogicalPlan], Seq[Expression])] = step match {
      case block: OpenBlock =>
        known.getOrElseUpdate(
          block,
          orderOf(block).filter(_.fromLargest.isDefined).map(_.largest).map { host =>
            val inputs = block.inputs
            (inputs(host), inputs.patch(host, Nil, 1), block.joins.conditions)
          }
        )
      case Join(left, right, kind, condition, _) =>
        val isTurned = kind == RightOuter || kind.isInstanceOf[InnerLike] && tableRows(left) < tableRows(right)
        Some(if (isTurned) (right, Seq(left), condition.toSeq) else (left, Seq(right), condition.toSeq))
      case _ => None
    }
  }
}

private[spark] object CopyChoice {

  /** @param meeting is equal for scans whose rows are to meet where they lie */
  final case class Choice(key: TableKey, meeting: Int)

  private final case class Wish(key: Key, meeting: Int)
}
