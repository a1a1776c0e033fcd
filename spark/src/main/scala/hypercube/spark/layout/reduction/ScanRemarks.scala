package hypercube.spark.layout.reduction

import scala.jdk.CollectionConverters._

import hypercube.core.reduce.{CoverSelector, ReductionPlan, ReductionResult}
import hypercube.core.report.ScanEstimate
import hypercube.spark.logical.scans.{ScanAtom, ScanGraph}

/**
 * Tells an analyst what a reduction has left of each scan, and why no fewer rows.
 *
 * @param planned the graph's atoms that the plan has, in its order
 */
private[spark] final class ScanRemarks(graph: ScanGraph, planned: Seq[ScanAtom], plan: ReductionPlan) {
  private val linked = plan.links.asScala.flatMap(_.atoms.asScala).map(_.atom).toSet
  private val lookedUp = plan.lookups.asScala.map(_.target.atom).toSet
  private val bounded = plan.bounds.asScala.flatMap(bound => Seq(bound.low.atom, bound.high.atom)).toSet
  private val keyed = (graph.joins.flatten ++ graph.lookups.flatMap(_.targets)).flatMap(_.tableHops).map(_.atom).toSet

  /** @param coveredBy what chose the covering query, if the reduction started from one */
  def of(result: ReductionResult, coveredBy: Option[CoverSelector]): Seq[ScanEstimate] =
    for ((atom, number) <- graph.atoms.zipWithIndex.sortBy(_._1.scan) if atom.isRead) yield {
      val (table, place) = (atom.read.table, planned.indexWhere(_ eq atom))
      if (place < 0) new ScanEstimate(table.name, table.rows, table.rows, "not reduced: the layout lacks it")
      else {
        val left = result.atoms.get(place)
        val filtered = coveredBy.fold(left.filteredRows)(_.filteredRows(plan.atoms.get(place)))
        new ScanEstimate(table.name, filtered.max(left.rows), left.rows, remark(atom, place, keyed(number)))
      }
    }

  private def remark(atom: ScanAtom, place: Int, hasKeys: Boolean): String =
    if (bounded(place) && linked(place)) "thinned by keys and bounds"
    else if (lookedUp(place)) "looked up by key"
    else if (linked(place)) "thinned by keys alone, since no bound on it is known"
    else if (hasKeys) "not thinned: the layout has no copy by the key that it is joined on"
    else
      atom.obstacle.fold("not thinned: no plain column of it is joined")(name =>
        s"not thinned: $name needs all its rows")
}
