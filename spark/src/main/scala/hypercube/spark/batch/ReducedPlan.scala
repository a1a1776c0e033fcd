package hypercube.spark.batch

import hypercube.spark.executor.CellAccount
import hypercube.spark.recognise.{DeferredColumns, FlattenedJoins}
import hypercube.spark.recognise.scans.{NumberedScan, OpenBlock}
import org.apache.spark.sql.catalyst.plans.{LeftExistence, LeftOuter, RightOuter}
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}

/** A query's plan over its survivors. */
private[spark] final case class ReducedPlan(plan: LogicalPlan, survivors: Survivors)

private object ReducedPlan {
  def of(opened: LogicalPlan, survivors: Survivors, placement: SurvivorPlacement): ReducedPlan =
    ReducedPlan(
      new Rewriter(survivors, placement).closed(FlattenedJoins.withRandomKeysComputedBelow(opened), None),
      survivors)

  private final class Rewriter(survivors: Survivors, placement: SurvivorPlacement) {
    private val execution = new CellAccount.Execution
    private val mayBeLost = !survivors.runtime.context.isLocal

    /** @param ledger that of the single cell which the plan is an input of */
    def closed(plan: LogicalPlan, ledger: Option[Int]): LogicalPlan = plan match {
      case scan: NumberedScan =>
        placement.atomOf.get(scan.number).fold(scan.written) { atom =>
          val account = ledger.map(CellAccount(_, execution, mayBeLost, scan.number, survivors.counts(atom).rows))
          if (placement.isGathered(scan)) survivors.gathered(scan, atom, account) else survivors.inPlace(scan, atom)
        }
      case open: OpenBlock => open.cube.copy(block = reduced(open))(open.cube.written)
      // Spark shuffles a table's groups before it finishes them, but may shuffle those of survivors with all their columns.
      case join @ Join(_, _, LeftOuter | RightOuter | LeftExistence(_), _, _) =>
        DeferredColumns.afterJoin(join.copy(left = closed(join.left, ledger), right = closed(join.right, ledger)))
      case _ => plan.mapChildren(closed(_, ledger))
    }

    private def reduced(open: OpenBlock): ReducedJoin = {
      val ledger = Option.when(placement.isSingleCell(open))(survivors.runtime.scheduler.newShuffleId())
      val sources = open.block.sources.zip(open.children).map { case (source, input) =>
        source.copy(plan = closed(input, ledger))
      }
      ledger match {
        case Some(id) =>
          val scans = open.children.map(scansOf)
          val fetched = scans.map(_.flatMap(scan => placement.atomOf.get(scan.number)).map(survivors.counts))
          val unreduced = scans.map(_.filterNot(scan => placement.atomOf.contains(scan.number)).map(_.table.rows).sum)
          val account = CellAccount(id, execution, mayBeLost, CellAccount.UnreducedInput, 0)
          new SingleCellBlock(open.block, sources, survivors, account, fetched, unreduced)
        case None =>
          val direct = open.children.zipWithIndex.collect {
            case (scan: NumberedScan, source) if placement.atomOf.contains(scan.number) =>
              source -> survivors.byShard(placement.atomOf(scan.number))
          }
          new GridBlock(open.block, sources, direct.toMap)
      }
    }

    /** Without those of the blocks in it. */
    private def scansOf(input: LogicalPlan): Seq[NumberedScan] = input match {
      case scan: NumberedScan => Seq(scan)
      case _: OpenBlock => Nil
      case _ => input.children.flatMap(scansOf)
    }
  }
}
