package hypercube.spark.runtime

/**
 * Makes small data take the routes of data that has `factor` times the rows, by lowering the planner's thresholds.
 * No count is ever multiplied, so answers, estimates and reports stay true.
 *
 * A threshold is never lowered below about a thousand rows, since lists of codes and totals do not grow with the data.
 */
final case class Magnification(factor: Double) {
  def isOn: Boolean = factor > 1

  /** The real rows that stand for so many magnified ones. */
  def rowLimit(rows: Long): Long = lowered(rows, Magnification.FixedRows)

  /** The real bytes that stand for so many magnified ones. */
  def byteLimit(bytes: Long): Long = lowered(bytes, Magnification.FixedBytes)

  private def lowered(limit: Long, floor: Long): Long =
    if (isOn) (limit / factor).toLong.max(floor).min(limit) else limit
}

object Magnification {
  private val FixedRows: Long = 1000
  private val FixedBytes: Long = 128 * FixedRows
}
