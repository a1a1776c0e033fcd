package hypercube.spark.logical.scans

import hypercube.spark.logical.scans.OpenedPlan.tableRows
import hypercube.spark.planner.ProbeOrder
import org.apache.spark.sql.catalyst.expressions.{AttributeSet, BinaryComparison, Expression}

/**
 * One input of a block, and the lookups that complete it to a hop: those that give it a key or a measure by which it meets
 * other inputs, as the owner of an account or a converted amount, and those that filter it by comparing a value with its own.
 * As atoms of their own they would hide the hop's keys and bounds from the multiway join (journal/measurements/unseen-nights.md).
 */
private[spark] final case class HopLookups(host: Int, steps: Seq[ProbeOrder.Step]) {
  def members: Seq[Int] = host +: steps.map(_.guest)
}

private[spark] object HopLookups {

  /** No input is in two of them. The largest inputs choose first. */
  def in(block: OpenBlock, order: ProbeOrder): Seq[HopLookups] = {
    val rows = block.inputs.map(tableRows)
    rows.indices.sortBy(-rows(_)).foldLeft(Vector.empty[HopLookups]) { (hops, host) =>
      val free = rows.indices.toSet -- hops.flatMap(_.members)
      def among(guests: Set[Int]) = HopLookups(
        host,
        Seq.unfold(order.start(host)) { before =>
          order
            .next(before, guests)
            .find(step =>
              step.keys.nonEmpty && !step.multiplies && (step.after.fanOut == before.fanOut || 2 * rows(
                step.guest) < rows(host)))
            .map(step => step -> step.after)
        }
      )
      val table = OpenedPlan.scansOf(block.inputs(host)).map(_.table)
      val others = free.filter(guest => free(host) && OpenedPlan.scansOf(block.inputs(guest)).map(_.table) != table)
      val hop = among(needed(block, among(others)))
      if (hop.steps.isEmpty || hop.members.size == rows.size) hops else hops :+ hop
    }
  }

  /** The other lookups are cheaper after the joins, which leave few rows. */
  private def needed(block: OpenBlock, all: HopLookups): Set[Int] = {
    val inputs = block.inputs
    val inside = AttributeSet(all.members.flatMap(inputs(_).output))
    def shapesTheHop(test: Expression) = test.isInstanceOf[BinaryComparison] || test.references.subsetOf(inside)
    val keys = all.steps.flatMap(_.keys).map { case (own, other) => Set(own, other) }
    val tests = block.joins.conditions.filter(test => shapesTheHop(test) && !keys.contains(test.children.toSet))
    all.steps
      .foldRight((Set.empty[Int], AttributeSet(tests))) { case (step, (guests, read)) =>
        val (own, looked) = step.keys.unzip
        if ((inputs(step.guest).outputSet -- AttributeSet(looked)).intersect(read).isEmpty) (guests, read)
        else (guests + step.guest, read ++ AttributeSet(own))
      }
      ._1
  }
}
