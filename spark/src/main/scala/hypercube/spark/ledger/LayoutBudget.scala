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
   * The most rows that one more building may move. None if the query may use no other.
   *
   * @param appendedRows are laid out anew for each building
   */
  def remainingRows(layout: Int, wholeRows: Long, appendedRows: Long): Option[Long] = synchronized {
    val before = used(layout)
    val remaining =
      LayoutEstimate.MOST_BUILDINGS * wholeRows - before.iterator.map(_.rows + appendedRows).sum - appendedRows
    if (before.size < LayoutEstimate.MOST_BUILDINGS) Some(wholeRows)
    else Option.when(remaining >= 0 && before.size < LayoutBudget.MostPartialBuildings)(remaining)
  }

  /** Whether the query may use this building, which has ended and then counts. */
  def admits(layout: Int, building: LayoutBuilding, appendedRows: Long): Boolean = synchronized {
    if (remainingRows(layout, building.wholeRows, appendedRows).exists(_ >= building.rows)) used(layout) += building
    used(layout)(building)
  }
}

private[ledger] object LayoutBudget {

  /** A building may move no row at all, so their number needs a limit too. */
  private val MostPartialBuildings: Int = 12
}

/**
 * One building of a layout. A mending moves only the shards that its members lack, which is known before any row moves.
 *
 * @param mostRows what the query that has begun it can afford
 */
private[spark] final class LayoutBuilding(val wholeRows: Long, val mostRows: Long) {

  /** What it has moved. If it broke off, all that it was going to. */
  @volatile var rows: Long = 0
}
