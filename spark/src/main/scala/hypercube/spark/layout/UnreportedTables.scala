package hypercube.spark.layout

import java.util.concurrent.atomic.AtomicReference

import scala.collection.concurrent.TrieMap

/**
 * What it cost to build those of a layout's tables that no query waited for. An operator's next night reports it, as if it
 * had built them itself. A table that was built several times in between counts once. Its merges since then all count, up
 * to what one building of it moves.
 */
private[layout] final class UnreportedTables(definition: LayoutDefinition) {
  import UnreportedTables.Cost

  /** By table. Layouts that share a table share its entry. */
  private val costs = TrieMap.empty[Int, AtomicReference[Cost]]

  def inherit(donation: Donation): Unit =
    for ((own, earlier) <- donation.tables; cost <- donation.donor.unreported.costs.get(earlier)) {
      val mergedRows = donation.buildings(own).movedRows
      costs(own) =
        if (definition.tables(own) eq donation.donor.definition.tables(earlier)) cost
        else new AtomicReference(cost.getAndSet(Cost.Zero).atMost(definition.tables(own).movedRows - mergedRows))
    }

  /** Divides a building's cost among its tables, by the rows that each has moved. */
  def add(cost: LayoutCost, movedRows: Seq[Long]): Unit =
    for ((rows, table) <- movedRows.zipWithIndex if rows > 0) {
      val own = Cost(rows, (rows.toDouble / cost.rows * cost.networkBytes).round)
      costs.getOrElseUpdate(table, new AtomicReference(Cost.Zero)).accumulateAndGet(own, _.and(_))
    }

  /** Only the first caller gets each. */
  def take(): Seq[Cost] = costs.values.toSeq.map(_.getAndSet(Cost.Zero)).filter(_.rows > 0)
}

private[layout] object UnreportedTables {
  final case class Cost(rows: Long, networkBytes: Long) {
    def and(other: Cost): Cost = Cost(rows + other.rows, networkBytes + other.networkBytes)

    def atMost(mostRows: Long): Cost =
      if (rows <= mostRows) this else Cost(mostRows, (mostRows.toDouble / rows * networkBytes).round)
  }

  object Cost {
    val Zero: Cost = Cost(0, 0)
  }
}
