package hypercube.spark.layout

import java.util.concurrent.atomic.AtomicReference

import scala.collection.concurrent.TrieMap

/**
 * What it cost to build those of a layout's tables that no query waited for. An operator's next night reports it, as if it
 * had built them itself. A table that was built several times in between counts once.
 */
private[layout] final class UnreportedTables(definition: LayoutDefinition) {

  /** By table. Layouts that share a table share its entry. */
  private val costs = TrieMap.empty[Int, AtomicReference[Option[LayoutCost]]]

  def inherit(donation: Donation): Unit =
    for ((own, earlier) <- donation.tables; cost <- donation.donor.unreported.costs.get(earlier)) costs(own) = cost

  /** Divides a building's cost among the tables that it built, by their rows. */
  def add(cost: LayoutCost, carried: Set[Int]): Unit =
    for ((table, number) <- definition.tables.zipWithIndex if !carried(number)) {
      val part = table.movedRows.toDouble / cost.rows.max(1)
      val own = LayoutCost(table.movedRows, (part * cost.networkBytes).round, table.bytes, part * cost.seconds)
      costs(number) = new AtomicReference(Option(own))
    }

  /** Only the first caller gets each. */
  def take(): Seq[LayoutCost] = costs.values.toSeq.flatMap(_.getAndSet(None))
}
