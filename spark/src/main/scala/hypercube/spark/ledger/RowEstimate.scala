package hypercube.spark.ledger

import hypercube.core.layout.Fanout
import hypercube.core.report.QueryEstimate

/**
 * A number of rows, or a factor on one, that is not known yet.
 *
 * @param most a bound, which may be infinite
 * @param likely a forecast, which promises nothing
 */
private[spark] final case class RowEstimate(most: Double, likely: Double) {
  def +(other: RowEstimate): RowEstimate = RowEstimate(most + other.most, likely + other.likely)

  def *(other: RowEstimate): RowEstimate =
    RowEstimate(Fanout.product(most, other.most), Fanout.product(likely, other.likely))

  def *(factor: Double): RowEstimate = this * RowEstimate.exactly(factor)

  def max(other: RowEstimate): RowEstimate = RowEstimate(most.max(other.most), likely.max(other.likely))

  def min(other: RowEstimate): RowEstimate = RowEstimate(most.min(other.most), likely.min(other.likely))

  def told: QueryEstimate.Bound = QueryEstimate.Bound.of(most, likely)

  /** For rows that move only after an error or a fault, or under a plan that is seldom chosen. */
  def unlikely: RowEstimate = copy(likely = 0)
}

private[spark] object RowEstimate {
  val Zero: RowEstimate = exactly(0)

  def exactly(rows: Double): RowEstimate = RowEstimate(rows, rows)

  def sum(terms: Iterable[RowEstimate]): RowEstimate = terms.foldLeft(Zero)(_ + _)
}
