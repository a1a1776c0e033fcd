package hypercube.spark.exec.grid

import hypercube.spark.runtime.MapOutput
import scala.collection.mutable

import org.apache.spark.sql.hypercube.ShuffleServer

/**
 * Limits what the loss of one mapper can waste of one cell's fetch. An output of several segments comes in pieces, which
 * are fetched again if the last is lost. So a mapper with more rows than the estimate has a reserve for is fetched from a
 * few outputs at a time. It is not thread-safe.
 *
 * @param here its loss would take the whole cell anyway
 */
private[grid] final class BreakableFetchLimit(mostRows: Long, here: ShuffleServer) {
  private val underWay = mutable.Map.empty[ShuffleServer, Long].withDefaultValue(0L)

  /** False if the output must wait for another of its mapper's to end. */
  def tryBegin(output: MapOutput): Boolean = {
    val rows = breakableRows(output)
    val mayBegin = rows == 0 || underWay(output.server) == 0 || underWay(output.server) + rows <= mostRows
    if (mayBegin) underWay(output.server) += rows
    mayBegin
  }

  def end(output: MapOutput): Unit = underWay(output.server) -= breakableRows(output)

  private def breakableRows(output: MapOutput): Long =
    if (output.segments.length > 1 && output.server != here) output.rows else 0
}
