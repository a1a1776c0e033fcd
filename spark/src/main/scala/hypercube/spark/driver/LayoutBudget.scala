package hypercube.spark.driver

import scala.collection.mutable

import hypercube.core.report.LayoutEstimate

/**
 * What one query has been told of the layouts that it uses, and which of their buildings it has used. It may use three of each,
 * which together move 1.5 times the figure. Layouts are known by their numbers, so that a report keeps none alive.
 */
private[spark] final class LayoutBudget {
  private val told = mutable.Map.empty[Int, LayoutEstimate]
  private val used = mutable.Map.empty[Int, Set[Int]].withDefaultValue(Set.empty)
  private var wasted = 0L

  /** None if the query uses no layout. */
  def estimate: Option[LayoutEstimate] = synchronized(told.values.reduceOption(_.plus(_)))

  def tell(layout: Int, ofOneBuilding: LayoutEstimate): Unit = synchronized(told(layout) = ofOneBuilding.withReserve)

  /** The rows of the buildings that broke off while the query waited for them. */
  def wastedRows: Long = synchronized(wasted)

  def waste(rows: Long): Unit = synchronized(wasted += rows)

  /** Whether the query may use this building, which then counts. */
  def admits(layout: Int, building: Int): Boolean = synchronized {
    if (used(layout).size < LayoutEstimate.MOST_BUILDINGS) used(layout) += building
    used(layout)(building)
  }
}
