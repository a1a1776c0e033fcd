package hypercube.spark.ledger

import scala.collection.mutable

import hypercube.core.report.LayoutEstimate

/**
 * What one query has been told of the layouts that it uses, and which of their buildings it has used. Together those may move
 * 1.5 times the figure, which is three whole buildings. Layouts are known by their numbers, so that a report keeps none alive.
 */
private[spark] final class LayoutBudget {
  private val told = mutable.Map.empty[Int, LayoutEstimate]
  private val used = mutable.Map.empty[Int, Set[LayoutBuilding]].withDefaultValue(Set.empty)
  private var wasted = 0L

  /** None if the query uses no layout. */
  def estimate: Option[LayoutEstimate] = synchronized(told.values.reduceOption(_.plus(_)))

  def tell(layout: Int, ofOneBuilding: LayoutEstimate): Unit = synchronized(told(layout) = ofOneBuilding.withReserve)

  /** The rows of the buildings that broke off while the query waited for them. */
  def wastedRows: Long = synchronized(wasted)

  def waste(rows: Long): Unit = synchronized(wasted += rows)

  /**
   * Whether the query may use this building, which then counts.
   *
   * @param appendedRows are laid out anew for each building
   */
  def admits(layout: Int, building: LayoutBuilding, appendedRows: Long): Boolean = synchronized {
    val all = used(layout) + building
    val rows = all.iterator.map(_.rows + appendedRows).sum
    val isAffordable =
      all.size <= LayoutBudget.MostPartialBuildings && rows <= LayoutEstimate.MOST_BUILDINGS * building.wholeRows
    if (all.size <= LayoutEstimate.MOST_BUILDINGS || isAffordable) used(layout) = all
    used(layout)(building)
  }
}

private[ledger] object LayoutBudget {

  /** A building may move no row at all, so their number needs a limit too. */
  private val MostPartialBuildings: Int = 12
}

/** One building of a layout. It counts as moving every row until it has succeeded, and may then have kept most shards. */
private[spark] final class LayoutBuilding(val wholeRows: Long) {
  @volatile var rows: Long = wholeRows
}
