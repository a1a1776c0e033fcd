package hypercube.spark.since

import org.apache.spark.sql.catalyst.expressions.{Attribute, AttributeMap}
import org.apache.spark.sql.catalyst.plans.{Inner, LeftAnti, LeftSemi}
import org.apache.spark.sql.catalyst.plans.logical._

/**
 * Splits a block of `ListedRings` by age. A new account on the list can move an old ring into this block from another, so the
 * list's joins cannot be rewritten one by one. A ring is fresh if a hop is, or if none of its accounts was on the old list.
 */
private final class RingsThroughList(tuples: TuplesByAge, block: LogicalPlan) {
  import RingsThroughList._

  def fresh: Seq[LogicalPlan] = {
    val withWholeLists = withLists(join => fixed(join.right))
    tuples.fresh(withWholeLists) ++ Option.when(TuplesByAge.readsVersions(listed.right))(newlyListed)
  }

  def old: LogicalPlan = tuples.old(withLists(join => fixed(tuples.old(join.right))))

  private def newlyListed: LogicalPlan = {
    val oldList = fixed(tuples.old(listed.right))
    val throughNew = withLists(join => fixed(tuples.allFresh(join.right)))
    tuples.old(withHops(throughNew) { hop =>
      val columns = AttributeMap(listed.output.zip(hop.output))
      val isListed = listed.condition.map(_.transform { case column: Attribute => columns.getOrElse(column, column) })
      Join(hop, oldList, LeftAnti, isListed, JoinHint.NONE)
    })
  }

  /** The hop from which the block starts. */
  private lazy val listed: Join = hopsOf(block).collectFirst { case join @ Join(_, _, LeftSemi, _, _) => join }.get

  private def fixed(list: LogicalPlan): LogicalPlan = KnownRows(list, areNew = false)

  private def withLists(listOf: Join => LogicalPlan): LogicalPlan = withHops(block) {
    case join: Join => join.copy(right = listOf(join))
    case hop => hop
  }

}

private object RingsThroughList {

  /** The block without the anti joins, which a user has not written. */
  def withOneList(block: LogicalPlan): LogicalPlan = withHops(block) {
    case Join(hop, _, LeftAnti, _, _) => hop
    case hop => hop
  }

  private def withHops(plan: LogicalPlan)(change: LogicalPlan => LogicalPlan): LogicalPlan =
    if (isAboveHops(plan)) plan.mapChildren(withHops(_)(change)) else change(plan)

  private def hopsOf(plan: LogicalPlan): Seq[LogicalPlan] =
    if (isAboveHops(plan)) plan.children.flatMap(hopsOf) else Seq(plan)

  private def isAboveHops(step: LogicalPlan): Boolean =
    PartialFunction.cond(step) { case _: Project | _: Filter | Join(_, _, Inner, _, _) => true }
}
