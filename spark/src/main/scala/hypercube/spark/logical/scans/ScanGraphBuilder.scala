package hypercube.spark.logical.scans

import hypercube.spark.logical.FlattenedJoins.substitute
import hypercube.spark.logical.{Fact, JoinEquality, LookedUp, TableRead, ValueBound, ValueBounds, ValueRange}
import hypercube.spark.runtime.codegen.WordTypes
import scala.collection.mutable

import org.apache.spark.sql.catalyst.expressions._

/** Sorts the conditions of a plan's conjunctions into filters, equal keys and bounds, and carries them into unions. */
private final class ScanGraphBuilder(rules: WitnessRules, groupings: Map[Int, Groupings]) {
  private val witnesses = rules.conjunctions.toSeq.flatMap(witnessesOf)
  private val tables = witnesses.collect { case table: TableWitness => table }
  private val atomOf = tables.zipWithIndex.toMap
  private val ownerOf = witnesses.flatMap(witness => witness.symbols.map(_.exprId -> witness)).toMap

  private val filters = mutable.Map.empty[TableWitness, Seq[Expression]]
  private val joins = Seq.newBuilder[Seq[Hop]]
  private val bounds = Seq.newBuilder[AtomBound]
  private val quorums = Seq.newBuilder[HopQuorum]

  rules.conjunctions.foreach(read(_, Nil))

  def result: ScanGraph = {
    val atoms = tables.map { table =>
      val (folded, plain) = filters(table).partition(_.exists(FactFolding.isFolded))
      val read = TableRead.of(table.scan.table, table.symbols, plain)
      val (predicates, ranges) =
        folded.partitionMap(test => Some(FactFolding.rangesIn(test)).filter(_.nonEmpty).toRight(test))
      ScanAtom(
        table.scan.number,
        read,
        table.isRead,
        rules.obstacles.get(table.scan.number).map(_.nodeName),
        groupings.get(table.scan.number).filter(_ => table.isRead),
        ranges.flatten.map { case (fact, range) => fact.copy(child = boundTo(table, fact.child)) -> range },
        predicates.filter(Fact.allIn(_).forall(_.isExact)).map(boundTo(table, _))
      )
    }
    val lookups = rules.lookups.toSeq.flatMap(lookup) ++ rules.stageLookups.map(ofStage)
    ScanGraph(atoms, joins.result(), lookups, bounds.result(), quorums.result())
  }

  private def witnessesOf(conjunction: Conjunction): Seq[Witness] = conjunction.witnesses.toSeq.flatMap {
    case union: UnionWitness => union +: union.branches.flatMap(branch => witnessesOf(branch.conjunction))
    case table => Seq(table)
  }

  /** @param inherited the conditions on the union that this is a branch of */
  private def read(conjunction: Conjunction, inherited: Seq[Expression]): Unit = {
    val places = conjunction.witnesses.zipWithIndex.flatMap { case (own, at) => own.symbols.map(_.exprId -> at) }.toMap
    val placeOf = (symbol: Attribute) => places(symbol.exprId)
    val known = (conjunction.conditions.toSeq ++ inherited).filter { condition =>
      condition.references.nonEmpty && condition.references.forall(symbol => places.contains(symbol.exprId))
    }
    def spans(condition: Expression) = condition.references.map(placeOf).toSet.size > 1
    val (spanning, local) = known.filterNot(_.exists(FactFolding.isFolded)).partition(spans)
    val (factBounds, factFilters) = FactFolding.restated(conjunction.witnesses.toSeq, known).partition(spans)
    val (equations, others) = spanning.partitionMap(condition => equated(condition).toLeft(condition))
    val variables = classesOf(equations)
    val present = spanning.collect { case equal: EqualTo => equated(equal) }.flatten.flatten.map(IsNotNull)
    val carried = if (others.isEmpty) Nil else ValueBounds.ranges(local ++ others, placeOf).flatMap(within.tupled)
    val byWitness =
      (local ++ carried ++ present ++ factFilters).groupBy(condition => placeOf(condition.references.head))
    for ((witness, place) <- conjunction.witnesses.zipWithIndex) filter(witness, byWitness.getOrElse(place, Nil))

    val hops = hopsOf(variables.zipWithIndex.flatMap { case (equal, variable) => equal.map(_ -> variable) })
    if (hops.size > 1) joins += hops
    val own = witnessesOf(conjunction).collect { case table: TableWitness => table.scan.number -> atomOf(table) }.toMap
    quorums ++= conjunction.icebergs.flatMap(_.over(own))
    ValueBounds.of(others ++ factBounds, placeOf).foreach(bound(_, variables))
  }

  private def filter(witness: Witness, conditions: Seq[Expression]): Unit = witness match {
    case table: TableWitness => filters(table) = conditions
    case union: UnionWitness =>
      for (branch <- union.branches) read(branch.conjunction, conditions.map(substitute(_, branch.values)))
  }

  private def within: (Attribute, ValueRange) => Seq[Expression] = { case (symbol, ValueRange(low, high)) =>
    WordTypes.literal(low, symbol.dataType).filter(_ => low > Long.MinValue).map(GreaterThanOrEqual(symbol, _)).toSeq ++
      WordTypes.literal(high, symbol.dataType).filter(_ => high < Long.MaxValue).map(LessThanOrEqual(symbol, _))
  }

  private def equated(condition: Expression): Option[Seq[Attribute]] = condition match {
    case Equality(left, right) => symbolIn(left).zip(symbolIn(right)).map { case (one, other) => Seq(one, other) }
    case _ => None
  }

  private def classesOf(equations: Seq[Seq[Attribute]]): Seq[Seq[Attribute]] =
    equations.foldLeft(Vector.empty[Seq[Attribute]]) { (known, equation) =>
      val (touching, apart) = known.partition(_.exists(equation.contains))
      apart :+ (touching.flatten ++ equation).distinct
    }

  /** A bound on a column holds of the columns that are equal to it too, and in every branch of a union. */
  private def bound(stated: ValueBound, variables: Seq[Seq[Attribute]]): Unit = {
    def measures(value: Expression) =
      variables.find(_.contains(value)).filter(_ => WordTypes.areExact(value.dataType)).getOrElse(Seq(value))
    // A value that is looked up in a table tells nothing of the very partner that it came from.
    def looksUp(value: Expression, atom: Int) =
      LookedUp.allIn(value).exists(own => own.isLarge && own.table == tables(atom).scan.table)
    bounds ++= (for {
      (lowAtom, low) <- measures(stated.low).flatMap(overTables)
      (highAtom, high) <- measures(stated.high).flatMap(overTables)
      if lowAtom != highAtom && !looksUp(low, highAtom) && !looksUp(high, lowAtom)
    } yield AtomBound(stated, lowAtom, low, highAtom, high))
  }

  private def overTables(value: Expression): Seq[(Int, Expression)] =
    value.references.toSeq.map(symbol => ownerOf(symbol.exprId)).distinct match {
      case Seq(table: TableWitness) =>
        val folded = if (LookedUp.isBareIn(value)) FactFolding.withFacts(value, _.references.nonEmpty) else value
        Seq(atomOf(table) -> boundTo(table, folded))
      case Seq(union: UnionWitness) =>
        union.branches
          .filter(branch => value.references.forall(symbol => branch.values.contains(symbol.exprId)))
          .flatMap(branch => overTables(substitute(value, branch.values)))
      case _ => Nil
    }

  private def boundTo(table: TableWitness, value: Expression): Expression = value.transformUp {
    case symbol: Attribute =>
      BoundReference(table.scan.table.ordinalOf(symbol).get, symbol.dataType, nullable = true)
  }

  private def lookup(keys: Seq[(Expression, Expression)]): Option[HopLookup] = {
    val (sources, targets) = keys.flatMap { case (own, other) => symbolIn(own).zip(symbolIn(other)) }.unzip
    Option.when(sources.nonEmpty)(HopLookup(hopsOf(sources.zipWithIndex), hopsOf(targets.zipWithIndex)))
  }

  /** The readers are alternatives, as the branches of a union are. */
  private def ofStage(lookup: StageLookup): HopLookup = {
    def hops(keys: Seq[Option[Expression]]) =
      hopsOf(keys.zipWithIndex.flatMap { case (key, variable) => key.flatMap(symbolIn).map(_ -> variable) })
    HopLookup(Seq(UnionHop(lookup.readers.map(hops))), hops(lookup.groups), lookup.worth)
  }

  /** @param symbols each with the number of its variable */
  private def hopsOf(symbols: Seq[(Attribute, Int)]): Seq[Hop] = {
    val byOwner = symbols.groupBy { case (symbol, _) => ownerOf(symbol.exprId) }
    witnesses.filter(byOwner.contains).map {
      case table: TableWitness =>
        val columns = byOwner(table).map { case (symbol, variable) =>
          (table.scan.table.ordinalOf(symbol).get, symbol.dataType) -> variable
        }
        TableHop(atomOf(table), columns.toMap)
      case union: UnionWitness =>
        UnionHop(union.branches.map { branch =>
          hopsOf(byOwner(union).flatMap { case (symbol, variable) =>
            branch.values.get(symbol.exprId).flatMap(symbolIn).map(_ -> variable)
          })
        })
    }
  }

  /** Integers of every width have the same words. */
  private def symbolIn(value: Expression): Option[Attribute] =
    Some(JoinEquality.narrow(value)).collect { case symbol: Attribute if ownerOf.contains(symbol.exprId) => symbol }
}
