package hypercube.spark.query

import hypercube.spark.logical.TableRead
import hypercube.spark.logical.scans.ScanGraph

/**
 * Guesses from a query's form alone how much work it is, so that a batch can start its heaviest queries first. Only the
 * order of the weights matters.
 */
private[spark] object QueryWeight {
  private val PassesAnEquality = 0.01
  private val PassesAnotherFilter = 0.2
  private val PassesItsBounds = 0.5

  /** A grid copies and joins a row in so many times what a reduction takes to drop it. */
  private val CostOfAGrid = 100

  /** The rows of its atoms, as far as the most selective of them leaves any. */
  def of(graphs: Seq[ScanGraph]): Double = graphs.map { graph =>
    val rows = graph.atoms.map(_.read.table.rows.toDouble).sum
    rows * graph.atoms.map(atom => passing(atom.read)).minOption.getOrElse(1.0) *
      (if (graph.bounds.isEmpty) 1 else PassesItsBounds) * (if (needsAWholeGrid(graph)) CostOfAGrid else 1)
  }.sum

  /** Whether it has no filter, and its joins close a cycle. Those of a tree tie each hop in only once. */
  private def needsAWholeGrid(graph: ScanGraph): Boolean =
    graph.isUnfiltered && graph.joins.nonEmpty && graph.joins.map(_.size - 1).sum >= graph.atoms.size

  private def passing(read: TableRead): Double =
    read.narrowRanges.map(range => if (range.low == range.high) PassesAnEquality else PassesAnotherFilter).product *
      math.pow(PassesAnotherFilter, read.narrowPredicates.size)
}
