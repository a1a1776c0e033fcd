package hypercube.spark.query

import hypercube.spark.logical.TableRead
import hypercube.spark.logical.scans.ScanGraph
import org.apache.spark.sql.catalyst.expressions.IsNotNull

/**
 * Guesses from a query's form alone how much work it is, so that a batch can start its heaviest queries first. Only the
 * order of the weights matters.
 */
private[spark] object QueryWeight {
  private val PassesAnEquality = 0.01
  private val PassesAnotherFilter = 0.2
  private val PassesItsBounds = 0.5

  /** The rows of its atoms, as far as the most selective of them leaves any. */
  def of(graphs: Seq[ScanGraph]): Double = graphs.map { graph =>
    val rows = graph.atoms.map(_.read.table.rows.toDouble).sum
    rows * graph.atoms.map(atom => passing(atom.read)).minOption.getOrElse(1.0) *
      (if (graph.bounds.isEmpty) 1 else PassesItsBounds)
  }.sum

  private def passing(read: TableRead): Double = {
    val ranges = read.ranges.filter(range => range.low > Long.MinValue || range.high < Long.MaxValue)
    ranges.map(range => if (range.low == range.high) PassesAnEquality else PassesAnotherFilter).product *
      math.pow(PassesAnotherFilter, read.predicates.count(!_.isInstanceOf[IsNotNull]))
  }
}
