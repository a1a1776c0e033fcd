package hypercube.spark.batch

import hypercube.spark.executor.CellAccount
import hypercube.spark.recognise._
import hypercube.spark.recognise.scans.{NumberedScan, OpenBlock, OpenedPlan}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.optimizer.{ColumnPruning, NormalizeFloatingNumbers}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.SQLExecution
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * A query's plan over its survivors.
 *
 * @param mayRaiseFalsely whether it may raise an error that the query as it was written would not
 */
private[spark] final case class ReducedPlan(plan: LogicalPlan, survivors: Survivors, mayRaiseFalsely: Boolean)

private object ReducedPlan {

  /** @param cutsGroups as in the plan's `ScanGraph` */
  def of(
      opened: LogicalPlan,
      cutsGroups: Boolean,
      survivors: Survivors,
      placement: SurvivorPlacement,
      broadcasts: Option[BroadcastPlanner]): ReducedPlan = {
    val rewriter = new Rewriter(cutsGroups, survivors, placement, broadcasts)
    val cells = opened.collect { case block: OpenBlock if placement.isSingleCell(block) => block }
    ReducedPlan(rewriter.closed(opened, None), survivors, cutsGroups || cells.exists(rewriter.mayFailEarly))
  }

  private final class Rewriter(
      cutsGroups: Boolean,
      survivors: Survivors,
      placement: SurvivorPlacement,
      broadcasts: Option[BroadcastPlanner]) {
    private val execution = Option(survivors.runtime.context.getLocalProperty(SQLExecution.EXECUTION_ID_KEY))

    /** @param ledger that of the single cell which the plan is an input of */
    def closed(plan: LogicalPlan, ledger: Option[Int]): LogicalPlan = plan match {
      case scan: NumberedScan =>
        placement.atomOf.get(scan.number).fold(scan.written) { atom =>
          val account = ledger.map(CellAccount(_, execution, survivors.counts(atom).rows))
          if (placement.isGathered(scan)) survivors.gathered(scan, atom, account) else survivors.inPlace(scan, atom)
        }
      case open: OpenBlock =>
        val block = reduced(open)
        val cube = open.cube.copy(block = block)(open.cube.written)
        if (placement.isSingleCell(open)) cube else inPlace(open, cube).getOrElse(cube)
      case _ => plan.mapChildren(closed(_, ledger))
    }

    /**
     * A cell evaluates each input's keys and filters on all of that input's rows, where Spark's joins might have removed
     * the row first. A filter that the reduction has tested has raised no error.
     */
    def mayFailEarly(block: OpenBlock): Boolean = {
      def readsOneInput(value: Expression) =
        block.joins.inputs.exists(input => value.references subsetOf input.outputSet)
      val early = block.joins.conditions.filter {
        case Equality(left, right) => readsOneInput(left) && readsOneInput(right)
        case other => readsOneInput(other)
      }
      !early.forall(FlattenedJoins.cannotFail) || block.inputs.exists(_.exists {
        case Filter(condition, scan: NumberedScan) if placement.atomOf.contains(scan.number) =>
          !FlattenedJoins
            .conjuncts(condition)
            .forall(test => TableRead.isQuick(test) || FlattenedJoins.cannotFail(test))
        case step => !step.expressions.forall(FlattenedJoins.cannotFail)
      })
    }

    /**
     * The block with its largest input left where it is, if the others have become small enough to copy. The optimiser
     * will not see these joins, so their keys are given one spelling of zero and of NaN here.
     */
    private def inPlace(open: OpenBlock, cube: CubeJoin): Option[LogicalPlan] = {
      val inputs = OpenBlock(cube.block.sources.map(_.plan))(open.cube, open.block).inputs
      val values = cube.totals.fold[Seq[Expression]](open.block.output)(_.ofOne(open.block.output))
      val columns = PlanInternals.asColumns(values, cube.output)
      for {
        planner <- broadcasts if planner.canStay(open.joins.copy(inputs = inputs))
        joins <- planner.plan(open.joins.copy(inputs = inputs.lazyZip(open.children).map(optimised)), columns, cube)
      } yield NormalizeFloatingNumbers(ColumnPruning(joins))
    }

    /** An input in which no scan has been opened or replaced is still as the block found it. */
    private def optimised(input: LogicalPlan, opened: LogicalPlan): LogicalPlan = opened match {
      case scan: NumberedScan if placement.atomOf.contains(scan.number) => input
      case _ if opened.children.nonEmpty && OpenedPlan.scansOf(opened).nonEmpty => input
      case _ => OpenedPlan.finished(SparkSession.active, input)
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
          new SingleCellBlock(open.block, sources, survivors, CellAccount(id, execution, 0), fetched, unreduced)
        case None =>
          val direct = open.children.zipWithIndex.collect {
            case (scan: NumberedScan, source) if placement.atomOf.contains(scan.number) =>
              source -> survivors.byShard(placement.atomOf(scan.number))
          }
          new GridBlock(open.block, sources, direct.toMap, cutsGroups)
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
