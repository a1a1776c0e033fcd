package hypercube.spark.planner

import hypercube.core.reduce.ReductionResult
import hypercube.spark.layout.reduction.ReductionPlanner
import hypercube.spark.logical.{FlattenedJoins, TableRead}
import hypercube.spark.logical.scans.{NumberedScan, OpenBlock, OpenedPlan, PossibleErrors}
import org.apache.spark.sql.catalyst.expressions.{BinaryComparison, Expression, UnsafeRow}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LeafNode, LocalRelation, LogicalPlan}

/**
 * Decides where a query's survivors are joined. If they are few, one task gathers them, each block is a single cell, and
 * Spark runs the rest of the query in that task too. Many are read where they lie, and their blocks get grids.
 *
 * @param stringBytes by atom, what the strings of its survivors take
 * @param cellBytes what one task may gather
 * @param cellPaths how many partial tuples one task may form
 * @param mostGatheredRows by scan, for those whose rows the operators can take where they lie
 */
private[planner] final class SurvivorPlacement(
    planner: ReductionPlanner,
    result: ReductionResult,
    stringBytes: Map[Int, Long],
    errors: PossibleErrors,
    cellBytes: Long,
    cellPaths: Double,
    executors: Int,
    mostGatheredRows: Map[Int, Long]) {
  import SurvivorPlacement._

  /** By scan, the atom whose survivors it gives. */
  val atomOf: Map[Int, Int] = planner.atoms.zipWithIndex.collect {
    case (atom, planned) if atom.isRead => atom.scan -> planned
  }.toMap

  /** The atoms that it would cost more to gather than to read where they lie. */
  private val staying = atomOf
    .collect {
      case (scan, atom) if mostGatheredRows.get(scan).exists(result.atoms.get(atom).rows > _) => groupedWith(atom)
    }
    .flatten
    .toSet

  private val othersFit = atomOf.values.filterNot(staying).map(bytesOf).sum <= cellBytes

  val gathersAll: Boolean = staying.isEmpty && result.paths <= cellPaths && othersFit

  /** By scan, those that links tie it to. */
  private val components = planner.links.foldLeft(Seq.empty[Set[Int]]) { (known, link) =>
    val scans = link.flatten.map(end => planner.atoms(end.atom).scan).toSet
    val (touching, apart) = known.partition(_.exists(scans))
    apart :+ touching.foldLeft(scans)(_ ++ _)
  }

  /** A scan that is small enough is gathered whatever becomes of the others, since that spares a task on each executor. */
  def isGathered(scan: NumberedScan): Boolean = atomOf.get(scan.number).exists { atom =>
    !staying(atom) && result.paths <= cellPaths &&
    (othersFit || groupedWith(atom).forall(bytesOf(_) <= cellBytes / atomOf.size))
  }

  /** Atoms that meet where they lie must all be gathered, or all be read where they lie. */
  private def groupedWith(atom: Int): Seq[Int] = {
    def grouping(own: Int) = planner.meetingOf(own)
    atom +: planner.atoms.indices.filter(other => grouping(atom).isDefined && grouping(other) == grouping(atom))
  }

  /** The paths were counted only along links, so an input that none ties to the largest must be a small table. */
  def isSingleCell(block: OpenBlock): Boolean = cellBytes >= 0 && block.children.forall(fitsOneTask) && {
    val largest = OpenedPlan.scansOf(block.children.maxBy(rowsOf)).map(_.number).toSet
    val tied = components.filter(_.exists(largest)).foldLeft(largest)(_ ++ _)
    block.children.forall { input =>
      rowsOf(input) <= SmallTableRows || OpenedPlan.scansOf(input).exists(scan => tied(scan.number))
    }
  } && work(block) <= cellPaths && !mayFailEarly(block)

  /**
   * Whether a block's work lies in so many pairs that a grid must share them out. A probe would join all of a busy key's
   * rows on one executor, and moving the rows costs next to nothing beside their pairs.
   */
  def needsSeveralMachines(block: OpenBlock): Boolean = executors > 1 && {
    val rows = block.children.map(rowsOf)
    rows.count(_ > SmallTableRows) > 1 && result.paths > PathsOfManyMoves * rows.sum &&
    work(block) > CellsOfAMachine * cellPaths
  }

  /** The pairs that a block may test, each weighted by its cost. The forecast of paths has none of an input without a key. */
  private def work(block: OpenBlock): Double = {
    val (keys, tests) = block.joins.conditions.partition(ProbeOrder.isEquality)
    val (inputs, rows) = (block.inputs, block.children.map(rowsOf))
    def reading(at: Int, conditions: Seq[Expression]): Seq[Expression] =
      conditions.filter(_.references.exists(inputs(at).outputSet.contains))
    def isBanded(at: Int): Boolean = reading(at, tests).count(_.isInstanceOf[BinaryComparison]) > 1
    val (crossed, others) = inputs.indices.partition { at =>
      reading(at, keys).isEmpty && reading(at, tests).nonEmpty && !isBanded(at) && inputs(at).maxRows.forall(_ > 1)
    }
    val paths = if (crossed.isEmpty) result.paths else others.map(rows).maxOption.fold(1.0)(_.max(result.paths))
    paths * crossed.map(rows).product * (if (tests.forall(TableRead.isQuick)) 1 else CostOfASlowTest)
  }

  /**
   * A block evaluates each input's keys and filters on all of that input's rows, where Spark's joins might have removed
   * the row first. A grid meets such an error before its rows move, and can leave the join to Spark, but a single cell
   * cannot. A filter that the reduction has tested has raised no error. This also keeps out the functions that make a
   * value of any size, as `repeat` does, since all of them may fail.
   */
  private def mayFailEarly(block: OpenBlock): Boolean = {
    val inputs = block.inputs
    def wasTested(filter: Expression) = FlattenedJoins.isPlain(filter) && TableRead.isQuick(filter)
    errors.existIn(block.joins.earlyConditions, inputs) || inputs.exists(_.exists {
      case Filter(condition, scan: NumberedScan) if atomOf.contains(scan.number) =>
        errors.existIn(FlattenedJoins.conjuncts(condition).filterNot(wasTested), Seq(scan))
      case step => errors.existAt(step)
    })
  }

  private def fitsOneTask(plan: LogicalPlan): Boolean = plan match {
    case scan: NumberedScan if atomOf.contains(scan.number) => isGathered(scan)
    // Nobody has measured the strings of a table that is not laid out.
    case scan: NumberedScan if !scan.output.forall(column => UnsafeRow.isMutable(column.dataType)) => false
    case leaf: LeafNode => rowsOf(leaf) <= SmallTableRows
    case block: OpenBlock => isSingleCell(block)
    case _ => plan.children.forall(fitsOneTask)
  }

  /** What the plan reads. */
  private def rowsOf(plan: LogicalPlan): Double = plan match {
    case scan: NumberedScan => atomOf.get(scan.number).fold(scan.table.rows)(result.atoms.get(_).rows).toDouble
    case values: LocalRelation => values.data.size
    case _: LeafNode => Double.PositiveInfinity
    case _ => plan.children.map(rowsOf).sum
  }

  private def bytesOf(atom: Int): Double = {
    val rowBytes = IndexBytes + java.lang.Long.BYTES * planner.columns(atom).length
    result.atoms.get(atom).rows.toDouble * rowBytes + StringCopies * stringBytes(atom)
  }
}

private[planner] object SurvivorPlacement {

  /** What a row takes in a cell beside its columns: its place in an index, and its packed form. */
  private val IndexBytes = 80

  /** A string is held as it was fetched, as it is unpacked, and twice more while the cell's rows are put together. */
  private val StringCopies = 4

  private val SmallTableRows = 10000

  /** A regular expression, an edit distance or a user's function takes at least as long as so many comparisons. */
  private val CostOfASlowTest: Double = 20

  /** So many pairs take far longer than a grid takes to move and index a row. */
  private val PathsOfManyMoves: Double = 1000

  /** The cores of one machine do the work of so many single cells in well under a minute. */
  private val CellsOfAMachine: Double = 100
}
