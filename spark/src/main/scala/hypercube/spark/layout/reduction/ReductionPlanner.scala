package hypercube.spark.layout.reduction

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.layout.{KeySeek, LocalLayout}
import hypercube.core.query.InequalityBound
import hypercube.core.reduce.{AtomCopy, OrderDistances, Quorum, ReductionPlan, RowPredicate}
import hypercube.core.tile.RangeFilter
import hypercube.spark.layout.{ClusterLayout, KeySeeks, KeyStatistics, LayoutDefinition, TableCopies}
import hypercube.spark.layout.facts.LayoutFact
import hypercube.spark.logical.{Fact, TableKey, TableRead, TableSnapshot}
import hypercube.spark.logical.scans.{AtomBound, CopyChoice, Hop, HopLookup, ScanAtom, ScanGraph, TableProbe, UnionHop}
import hypercube.spark.runtime.codegen.{SessionSettings, WordTypes}
import org.apache.spark.sql.catalyst.expressions.{BoundReference, Expression}

/**
 * Puts a query's scans in a layout's terms. Whatever the layout lacks is left out, which only makes the reduction keep
 * more.
 *
 * @param definition the layout's, with any temporary tables
 * @param copyChoices by scan, if the query's plan is at hand. Otherwise they are guessed from the graph's groupings
 * @param factOf finds a fact among the layout's columns, and may wait for it to be made
 */
private[spark] final class ReductionPlanner(
    val graph: ScanGraph,
    layout: ClusterLayout,
    definition: LayoutDefinition,
    settings: SessionSettings,
    copyChoices: Option[Map[Int, CopyChoice.Choice]] = None,
    factOf: (TableSnapshot, Fact) => Option[LayoutFact] = (_, _) => None) {
  private val knownFacts = mutable.LinkedHashMap.empty[(TableSnapshot, Fact), Option[LayoutFact]]

  private val laidOut = graph.atoms.indices.filter(atom => isLaidOut(graph.atoms(atom).read))
  private val numberOf = laidOut.zipWithIndex.toMap

  /** Those that are reduced, as the plan numbers them. */
  val atoms: Seq[ScanAtom] = laidOut.map(graph.atoms)

  /** Each has an end for every hop that has a copy by the same variables. */
  val links: Seq[Seq[Seq[AtomCopy]]] = graph.joins.flatMap(linksOf)

  private val lookups = graph.lookups.flatMap(lookupsOf)

  /** By atom. */
  private lazy val seeks: Seq[Option[KeySeek]] = atoms.map(atom => KeySeeks.of(atom.read, copiesOf(atom.read)))

  /** Those in which the atom can have survivors, if it is read in this copy. */
  def shardsOf(planned: Int, copy: Int): Seq[Int] =
    seeks(planned)
      .filter(_.copy == copy)
      .fold[Seq[Int]](0 until definition.spec.shards)(_.shards(definition.spec).toSeq)

  /** Whether any atom can thin another. */
  def hasLinks: Boolean = links.nonEmpty || lookups.nonEmpty

  /** Whether the query gains by reading the layout, where rows are thinned, sought by key or lie in their groups. */
  def isOfUse: Boolean = hasLinks || seeks.exists(_.isDefined) || atoms.indices.exists(groupedCopy(_).isDefined)

  def readsLayout: Boolean = atoms.exists(_.isRead)

  def keyedScans: Set[Int] = atoms.indices.filter(groupedCopy(_).isDefined).map(atoms(_).scan).toSet

  /** Is equal for atoms whose rows are to meet where they lie. */
  def meetingOf(planned: Int): Option[Int] = choiceOf(planned).map(_.meeting)

  /** The copy in which the atom's rows must be read, so that joins and groupings above it can run in place. */
  def groupedCopy(planned: Int): Option[Int] = {
    val keys = copiesOf(atoms(planned).read).keys
    val key =
      if (copyChoices.isDefined) choiceOf(planned).map(_.key) else atoms(planned).groupings.flatMap(_.best(keys))
    key.map(keys.indexOf)
  }

  private def choiceOf(planned: Int): Option[CopyChoice.Choice] =
    copyChoices.filter(_ => atoms(planned).isRead).flatMap(_.get(atoms(planned).scan))

  def heavyKeys: Array[Long] = layout.definition.spec.heavyKeys

  def keyOf(planned: Int, copy: Int): TableKey = copiesOf(atoms(planned).read).keys(copy)

  def quorums(mostPartners: TableProbe => Int): Seq[Quorum] = for {
    quorum <- graph.quorums
    (_, members) <- endsOf(UnionHop(quorum.hops.map(Seq(_)))).maxByOption { case (variables, _) =>
      variables.size -> variables.min
    }
    if quorum.lookups.forall(KeyStatistics.canCount)
    rows = quorum.lookups.map(mostPartners).foldLeft(quorum.rows)((rows, repeats) => (rows - 1) / repeats + 1)
    if rows > 1
  } yield {
    val digests = FurtherKeys.among(quorum.hops.zip(members).map { case (hop, member) =>
      val copies = copiesOf(atoms(member.atom).read)
      FurtherKeys
        .Side(hop.copy(variables = hop.variables.filter(own => copies.columnOf(own._1._1).isDefined)), member, copies)
    })
    val counted = members.zipWithIndex.map { case (member, hop) =>
      val time = quorum.times.flatMap { case (columns, _) => copiesOf(atoms(member.atom).read).columnOf(columns(hop)) }
      new Quorum.Member(member, time.getOrElse(-1), digests.map(_(hop)).orNull)
    }
    new Quorum(copied(counted), rows, quorum.times.fold(Quorum.Clock.SAME_WORD)(_._2), quorum.keepsWholeKeys)
  }

  /** @param tables what is known of the values in each of the layout's tables */
  def plan(tables: Seq[LocalLayout.TableSummary], limits: ReductionPlan.Limits): ReductionPlan = new ReductionPlan(
    copied(atoms.indices.map(relation)),
    plannedLinks,
    copied(lookups),
    copied(bounds(tables) ++ furtherKeys),
    null,
    limits
  )

  /** Those that the [[plan]] reads, once that has been made. */
  def facts: Seq[LayoutFact] = knownFacts.values.flatten.toSeq.distinctBy(own => own.function.table -> own.column)

  /** The layout's numbers for the columns that are wanted of one of the plan's atoms. */
  def columns(planned: Int): Array[Int] = {
    val read = atoms(planned).read
    read.columns.map(copiesOf(read).columnOf(_).get).toArray
  }

  /** By atom that is read, those of its columns that are not words, if it has any. */
  def wideColumns: Map[Int, Array[Int]] = (for {
    (atom, planned) <- atoms.zipWithIndex if atom.isRead
    wide = atom.read.columns.filterNot(column => WordTypes.hold(atom.read.table.columns(column).dataType))
    if wide.nonEmpty
  } yield planned -> wide.map(copiesOf(atom.read).columnOf(_).get).toArray).toMap

  private def relation(planned: Int): ReductionPlan.Relation = {
    val atom = atoms(planned)
    val (read, copies) = (atom.read, copiesOf(atom.read))
    val ranges = read.ranges.map(range => new RangeFilter(copies.columnOf(range.column).get, range.low, range.high)) ++
      atom.factRanges.flatMap { case (fact, range) =>
        found(read, fact).map(own => new RangeFilter(own.column, range.low, range.high))
      }
    val tests = read.predicates ++ atom.factPredicates.filter(test => TableRead.isQuick(withoutFacts(test)))
    val predicates = tests.flatMap(inLayout(read, _)).map[RowPredicate] { condition =>
      val own = TableRead.columnsOf(condition)
      LayoutPredicate(
        layout.predicateId(indexOf(read), condition, settings),
        own.toArray,
        TableRead.rebound(condition, column => Some(own.indexOf(column))).get,
        settings
      )
    }
    val readCopy =
      if (atom.isRead) groupedCopy(planned).getOrElse(ReductionPlan.Relation.ANY_COPY)
      else ReductionPlan.Relation.NEVER_READ
    new ReductionPlan.Relation(
      indexOf(read),
      copies.table.rows,
      copied(ranges),
      copied(predicates),
      readCopy,
      seeks(planned).orNull)
  }

  /** The value over the layout's columns, if the layout has them all. */
  private def inLayout(read: TableRead, value: Expression): Option[Expression] = value match {
    case fact: Fact => found(read, fact).map(own => BoundReference(own.column, fact.dataType, nullable = true))
    case column: BoundReference => copiesOf(read).columnOf(column.ordinal).map(own => column.copy(ordinal = own))
    case _ =>
      val parts = value.children.map(inLayout(read, _))
      Option.when(parts.forall(_.isDefined))(value.withNewChildren(parts.flatten))
  }

  private def withoutFacts(value: Expression): Expression =
    value.transformDown { case fact: Fact => BoundReference(0, fact.dataType, nullable = true) }

  private def found(read: TableRead, fact: Fact): Option[LayoutFact] =
    knownFacts.getOrElseUpdate(read.table -> fact, factOf(read.table, fact))

  private def withFacts(tables: Seq[LocalLayout.TableSummary], read: TableRead): LocalLayout.TableSummary =
    facts.filter(_.function.table == indexOf(read)).foldLeft(tables(indexOf(read))) { (summary, fact) =>
      summary.withFact(fact.column, fact.extremes)
    }

  private def linksOf(hops: Seq[Hop]): Seq[Seq[Seq[AtomCopy]]] = {
    val byVariables = hops.flatMap(endsOf).groupMap(_._1)(_._2).filter(_._2.size > 1)
    byVariables.toSeq.sortBy(_._2.head.map(end => end.atom -> end.copy).head).map(_._2)
  }

  private def lookupsOf(lookup: HopLookup): Seq[ReductionPlan.Lookup] = {
    val sources = lookup.sources.flatMap(endsOf).toMap
    for {
      hop <- lookup.targets.flatMap(_.tableHops)
      (variables, Seq(target)) <- endsOf(hop).filter(end => sources.contains(end._1)).maxByOption(_._1.size)
    } yield new ReductionPlan.Lookup(copied(sources(variables)), target, lookup.worth)
  }

  private def furtherKeys: Seq[InequalityBound] = {
    def between(hops: Seq[Hop], some: Seq[AtomCopy], others: Seq[AtomCopy]) = {
      def sides(end: Seq[AtomCopy]) = end.flatMap { rows =>
        Some(hops.flatMap(_.tableHops).filter(_.atom == laidOut(rows.atom)).distinct).collect { case Seq(hop) =>
          FurtherKeys.Side(hop, rows, copiesOf(atoms(rows.atom).read))
        }
      }
      for (one <- sides(some); other <- sides(others); bound <- FurtherKeys.between(one, other)) yield bound
    }
    val atLinks =
      for (hops <- graph.joins; ends <- linksOf(hops); at <- ends.indices; later <- ends.drop(at + 1))
        yield between(hops, ends(at), later)
    val atLookups =
      for (lookup <- graph.lookups; own <- lookupsOf(lookup))
        yield between(lookup.sources ++ lookup.targets, own.sources.asScala.toSeq, Seq(own.target))
    (atLinks ++ atLookups).flatten
  }

  private def endsOf(hop: Hop): Map[Seq[Int], Seq[AtomCopy]] = hop
    .ends(own => if (numberOf.contains(own.atom)) keysOf(own.atom) else Nil)
    .transform((_, end) => end.map { case (atom, key) => new AtomCopy(numberOf(atom), keysOf(atom).indexOf(key)) })

  private def keysOf(atom: Int): Seq[TableKey] = copiesOf(graph.atoms(atom).read).keys

  private def plannedLinks = copied(links.map(ends => new ReductionPlan.Link(copied(ends.map(copied)))))

  /** Bounds that no link can test may still imply some that one can. */
  private def bounds(tables: Seq[LocalLayout.TableSummary]): Seq[InequalityBound] = {
    val placed = for {
      over <- graph.bounds if numberOf.contains(over.lowAtom) && numberOf.contains(over.highAtom)
      if Seq(over.low, over.high).forall(Fact.allIn(_).isEmpty) || isTestable(over)
      own <- bound(over, tables)
    } yield own -> isTestable(over)
    val summaries = atoms.map(atom => withFacts(tables, atom.read))
    val implied = OrderDistances.implied(plannedLinks, copied(placed.map(_._1)), copied(summaries))
    (placed.collect { case (own, true) => own } ++ implied.asScala).distinct
  }

  /** Only atoms that meet at a link can test a bound, and one between that link's own keys tells them nothing. */
  private def isTestable(bound: AtomBound): Boolean = links.exists { ends =>
    def endOf(atom: Int) = ends.indexWhere(_.exists(copy => numberOf.get(atom).contains(copy.atom)))
    def isKey(atom: Int, value: Expression) = PartialFunction.cond(value) { case column: BoundReference =>
      val copy = ends(endOf(atom)).find(_.atom == numberOf(atom)).get.copy
      keysOf(atom)(copy).columns.exists(_._1 == column.ordinal)
    }
    val (low, high) = (endOf(bound.lowAtom), endOf(bound.highAtom))
    low >= 0 && high >= 0 && low != high && !(isKey(bound.lowAtom, bound.low) && isKey(bound.highAtom, bound.high))
  }

  private def bound(over: AtomBound, tables: Seq[LocalLayout.TableSummary]): Option[InequalityBound] = {
    val (lowRead, highRead) = (graph.atoms(over.lowAtom).read, graph.atoms(over.highAtom).read)
    for {
      low <- inLayout(lowRead, over.low)
      high <- inLayout(highRead, over.high)
      (lowTable, highTable) = (withFacts(tables, lowRead), withFacts(tables, highRead))
      bound <- LayoutBounds.of(
        over.bound,
        numberOf(over.lowAtom),
        low,
        lowTable,
        numberOf(over.highAtom),
        high,
        highTable)
    } yield bound
  }

  private def isLaidOut(read: TableRead): Boolean =
    definition.indexOf(read.table).isDefined && copiesOf(read).serves(read)

  private def indexOf(read: TableRead): Int = definition.indexOf(read.table).get

  private def copiesOf(read: TableRead): TableCopies = definition.tables(indexOf(read)).copies

  private def copied[T](items: Seq[T]): java.util.List[T] = java.util.List.copyOf(items.asJava)
}
