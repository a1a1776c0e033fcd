package hypercube.spark.logical.scans

import hypercube.core.reduce.Quorum
import hypercube.spark.logical.{Fact, TableKey, TableRead, ValueBound, ValueRange}
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.types.DataType

/**
 * What a query needs of its tables, which is all that a reduction has to know. It holds no plan, so that a batch can keep
 * thousands.
 *
 * @param joins each a set of hops whose variables are equal in every tuple
 */
final case class ScanGraph(
    atoms: Seq[ScanAtom],
    joins: Seq[Seq[Hop]],
    lookups: Seq[HopLookup],
    bounds: Seq[AtomBound],
    quorums: Seq[HopQuorum]) {
  def isEmpty: Boolean = atoms.isEmpty

  /** Whether its rows need only meet by their keys, so that only a lack of partners can thin them. */
  def isUnfiltered: Boolean = lookups.isEmpty && bounds.isEmpty && quorums.isEmpty && atoms.forall { atom =>
    Seq(atom.read.narrowRanges, atom.read.narrowPredicates, atom.factRanges, atom.factPredicates).forall(_.isEmpty)
  }

  /** Whether it joins nothing and groups nothing by a column, so that any copy of its tables serves it. */
  def onlyScans: Boolean = joins.isEmpty && lookups.isEmpty && atoms.forall(_.groupings.isEmpty)
}

object ScanGraph {

  /** @param opened by [[OpenedPlan]] */
  def of(opened: LogicalPlan, errors: PossibleErrors): ScanGraph =
    new ScanGraphBuilder(new WitnessRules(opened, errors), Groupings.of(opened)).result

  /** The graph if the tables' values turn out to be small. A layout is designed by it, but no query is reduced by it. */
  def hopedFor(opened: LogicalPlan): ScanGraph = of(opened, PossibleErrors.ofSmallValues)
}

/**
 * The rows of a scan that can be one witness.
 *
 * @param isRead whether they are those that the scan must give
 * @param obstacle the name of the nearest operator above the scan that no reduction passes
 * @param factRanges filters that a layout can apply if it has their facts. Like the next, they are bound to the table's columns
 */
final case class ScanAtom(
    scan: Int,
    read: TableRead,
    isRead: Boolean,
    obstacle: Option[String],
    groupings: Option[Groupings],
    factRanges: Seq[(Fact, ValueRange)],
    factPredicates: Seq[Expression])

/**
 * A row of these hops is needed only if so many of their rows have its variables, and are close to it by the clock.
 *
 * @param times by hop, the table's column that the clock reads
 * @param lookups each may repeat a row for each of its partners, so that fewer rows may do
 */
final case class HopQuorum(
    hops: Seq[TableHop],
    rows: Long,
    times: Option[(Seq[Int], Quorum.Clock)],
    keepsWholeKeys: Boolean,
    lookups: Seq[TableProbe])

/**
 * The targets' rows are needed only if a row of one of the sources has the same values of the variables.
 *
 * @param worth as in `ReductionPlan.Lookup`
 */
final case class HopLookup(sources: Seq[Hop], targets: Seq[Hop], worth: Double = Double.PositiveInfinity)

/** A bound between two atoms, whose expressions are bound to their tables' columns. */
final case class AtomBound(bound: ValueBound, lowAtom: Int, low: Expression, highAtom: Int, high: Expression)

/** One side of a join, with the columns that hold the join's variables. */
sealed trait Hop {

  /**
   * For each list of variables by which all of the hop's rows can be found, the atoms that have them and their keys.
   *
   * @param keysOf an atom's keys to choose from
   */
  def ends(keysOf: TableHop => Seq[TableKey]): Map[Seq[Int], Seq[(Int, TableKey)]]

  def tableHops: Seq[TableHop]
}

/** @param variables by the table's column */
final case class TableHop(atom: Int, variables: Map[(Int, DataType), Int]) extends Hop {
  override def ends(keysOf: TableHop => Seq[TableKey]): Map[Seq[Int], Seq[(Int, TableKey)]] = keysOf(this)
    .filter(_.columns.forall(variables.contains))
    .map(key => key.columns.map(variables) -> Seq(atom -> key))
    .toMap

  override def tableHops: Seq[TableHop] = Seq(this)
}

/** @param branches for each, those of its hops that hold any of the variables */
final case class UnionHop(branches: Seq[Seq[Hop]]) extends Hop {
  override def ends(keysOf: TableHop => Seq[TableKey]): Map[Seq[Int], Seq[(Int, TableKey)]] = {
    val each = branches.map(_.flatMap(_.ends(keysOf)).toMap)
    each.map(_.keySet).reduce(_.intersect(_)).map(variables => variables -> each.flatMap(_(variables))).toMap
  }

  override def tableHops: Seq[TableHop] = branches.flatten.flatMap(_.tableHops)
}
