package hypercube.spark.planner

import hypercube.spark.exec.cell.{CellAccount, GridBlock, ReducedJoin, SingleCellBlock}
import hypercube.spark.layout.reduction.Survivors
import hypercube.spark.ledger.JoinProgress
import hypercube.spark.logical.{DeferredColumns, FlattenedJoins, JoinBlock, Materialized, MultiJoin, Repeatability}
import hypercube.spark.logical.scans.{NumberedScan, OpenBlock, OpenedPlan, WantedGroups}
import hypercube.spark.planner.bounds.ShuffleBound
import org.apache.spark.sql.catalyst.plans.{LeftExistence, LeftOuter, RightOuter}
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan, UnionLoop}
import org.apache.spark.sql.classic.SparkSession

/**
 * A query's plan over its survivors.
 *
 * @param hasJoinedHops whether some block's lookups are done before it
 * @param estimatedProbes the parts of the plan that are blocks of probes, if the block's estimate has all that they move
 */
private[spark] final case class ReducedPlan(
    plan: LogicalPlan,
    survivors: Survivors,
    hasJoinedHops: Boolean,
    estimatedProbes: Seq[(LogicalPlan, JoinProgress)])

private[planner] object ReducedPlan {

  /** A figure that is more than so many times the likely rows is no estimate. */
  private val LoosestEstimate = 16

  def of(
      opened: LogicalPlan,
      survivors: Survivors,
      placement: SurvivorPlacement,
      joins: Option[JoinPlacement]): ReducedPlan = {
    val rewriter = new Rewriter(survivors, placement, joins)
    val plan = rewriter.closed(FlattenedJoins.withRandomKeysComputedBelow(opened), None)
    ReducedPlan(plan, survivors, rewriter.hasJoinedHops, rewriter.estimatedProbes)
  }

  private final class Rewriter(survivors: Survivors, placement: SurvivorPlacement, joins: Option[JoinPlacement]) {
    private val execution = new CellAccount.Execution
    private val mayBeLost = survivors.runtime.cluster.canLoseExecutors
    var hasJoinedHops: Boolean = false
    var estimatedProbes: Seq[(LogicalPlan, JoinProgress)] = Nil

    /** @param ledger that of the single cell which the plan is an input of */
    def closed(plan: LogicalPlan, ledger: Option[Int]): LogicalPlan = plan match {
      case scan: NumberedScan =>
        placement.atomOf.get(scan.number).fold(scan.written) { atom =>
          val account = ledger.map(CellAccount(_, Some(execution), mayBeLost, scan.number, survivors.counts(atom).rows))
          if (placement.isGathered(scan)) survivors.gathered(scan, atom, account) else survivors.inPlace(scan, atom)
        }
      case wanted: WantedGroups => closed(wanted.child, ledger)
      case open: OpenBlock => closed(open)
      case loop: UnionLoop => loop.mapChildren(inPlace)
      case join: Join =>
        val over = join.copy(left = closed(join.left, ledger), right = closed(join.right, ledger))
        def placed = joins.fold(over)(_.placed(over))
        // Spark shuffles a table's groups before it finishes them, but may shuffle those of survivors with all their columns.
        joins.flatMap(_.byAlternatives(over)).getOrElse {
          join.joinType match {
            case LeftOuter | RightOuter | LeftExistence(_) => DeferredColumns.afterJoin(placed)
            case _ => placed
          }
        }
      case _ => plan.mapChildren(closed(_, ledger))
    }

    /** A recursion reads its scans at every level, so none is gathered. */
    private def inPlace(term: LogicalPlan): LogicalPlan = term match {
      case scan: NumberedScan => placement.atomOf.get(scan.number).fold(scan.written)(survivors.inPlace(scan, _))
      case _: JoinBlock => term
      case _ =>
        term.mapChildren(inPlace) match {
          case join: Join => joins.fold(join)(_.placed(join))
          case step => step
        }
    }

    private def closed(open: OpenBlock): LogicalPlan = {
      val ledger = Option.when(placement.isSingleCell(open))(survivors.runtime.scheduler.newShuffleId())
      val children = open.children.map(closed(_, ledger))
      // An input that has no survivors is still as the block has hidden it from the optimiser.
      lazy val inputs = OpenBlock(children)(open.cube, open.block).inputs.zip(open.children).map {
        case (input, opened) if OpenedPlan.scansOf(opened).exists(scan => placement.atomOf.contains(scan.number)) =>
          input
        case (input, _) => OpenedPlan.finished(SparkSession.active, input)
      }
      def asProbes = joins
        .filter(_ => ledger.isEmpty && !placement.needsSeveralMachines(open))
        .flatMap(_.asProbes(open, inputs))
        .filter(tryToOpenAccount(open.block, inputs, _))
      lazy val folded = joins
        .flatMap(_.withHopsJoined(open, inputs, mayCopy = !needsOwnEstimate(inputs)))
        .filter(ledger.isEmpty || !_.mayFailEarly)
      def multiway = folded.fold(reduced(open, open.block, children, children.indices.map(Seq(_)), ledger)) { own =>
        hasJoinedHops = true
        reduced(open, own.block.block, own.block.children, own.atoms, ledger)
      }
      asProbes.getOrElse(open.cube.copy(block = multiway)(open.cube.written))
    }

    /** A cluster tells a join of plain tables no bound, and a grid whose hops look rows up in copies would need one. */
    private def needsOwnEstimate(inputs: Seq[LogicalPlan]): Boolean = mayBeLost && inputs.forall { input =>
      Repeatability.isPlain(input) && input.subqueriesAll.isEmpty &&
      input.collectLeaves().forall(leaf => !leaf.isInstanceOf[Materialized] && OpenedPlan.countedRows(leaf).isDefined)
    }

    /**
     * In one process no shard is ever fetched, so the block has only its copies and exchanges, which the query's bound covers.
     *
     * @return false if the block needs an estimate of its own, and that would be too loose
     */
    private def tryToOpenAccount(block: MultiJoin, inputs: Seq[LogicalPlan], probes: LogicalPlan): Boolean = {
      val counted = inputs.map(OpenedPlan.leavesOf(_).flatMap(OpenedPlan.countedRows).sum)
      val otherRows = Option.when(needsOwnEstimate(inputs))(ShuffleBound.ofProbes(SparkSession.active, probes))
      val isTight = otherRows.forall(bound => bound.most <= LoosestEstimate * (bound.likely + counted.sum))
      if (isTight) {
        val lookedUpRows = if (mayBeLost) counted.sum - counted.max else 0
        val likelyRows = inputs.map(new RowSpread().likelyRows(_).toLong)
        val progress = survivors.probeIn(block, likelyRows, lookedUpRows, otherRows.map(_.most))
        if (otherRows.isDefined) estimatedProbes :+= probes -> progress
      }
      isTight
    }

    /** @param atoms for each of the join's, those of the open block that it stands for */
    private def reduced(
        open: OpenBlock,
        join: MultiJoin,
        children: Seq[LogicalPlan],
        atoms: Seq[Seq[Int]],
        ledger: Option[Int]): ReducedJoin = {
      val sources = join.sources.lazyZip(children).map((source, input) => source.copy(plan = input))
      ledger match {
        case Some(id) =>
          val scans = atoms.map(_.map(open.children).flatMap(scansOf))
          val fetched = scans.map(_.flatMap(scan => placement.atomOf.get(scan.number)).map(survivors.counts))
          val unreduced = scans.map(_.filterNot(scan => placement.atomOf.contains(scan.number)).map(_.table.rows).sum)
          val account = CellAccount(id, Some(execution), mayBeLost, CellAccount.UnreducedInput, 0)
          new SingleCellBlock(join, sources, survivors, account, fetched, unreduced)
        case None =>
          val direct = atoms.map(_.map(open.children)).zipWithIndex.collect {
            case (Seq(scan: NumberedScan), source)
                if placement.atomOf.contains(scan.number) && scan.output.map(_.exprId) == sources(source).scanned.map(
                  _.exprId) =>
              source -> survivors.byShard(placement.atomOf(scan.number))
          }
          new GridBlock(join, sources, direct.toMap, survivors.mostShards)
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
