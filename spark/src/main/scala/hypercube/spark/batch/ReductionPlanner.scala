package hypercube.spark.batch

import scala.jdk.CollectionConverters._

import hypercube.core.layout.LocalLayout
import hypercube.core.query.{ImpliedBounds, InequalityBound, Measure}
import hypercube.core.reduce.{AtomCopy, ReductionPlan, RowPredicate}
import hypercube.core.tile.RangeFilter
import hypercube.spark.codegen.{LayoutPredicate, SessionSettings}
import hypercube.spark.recognise.{KeyLookup, TableKey, TableRead}

/**
 * Puts a join in a layout's terms. Whatever the layout lacks is left out, which only makes the reduction keep more.
 *
 * @param tables what is known of the values in each of the layout's tables
 */
private final class ReductionPlanner(
    join: ExpectedJoin,
    layout: ClusterLayout,
    tables: Seq[LocalLayout.TableSummary],
    settings: SessionSettings) {

  /** The block's atoms that are reduced, in the order in which the plan numbers them. */
  val atoms: Seq[Int] = join.reads.keys.toSeq.sorted.filter(atom => isLaidOut(join.reads(atom)))

  private val placedLookups = for {
    lookup <- join.lookups.distinct if atoms.contains(lookup.atom) && isLaidOut(lookup.read)
    copies <- (ReductionPlanner.wholeKeys(lookup) +: lookup.keys).flatMap { case (own, other) =>
      copyBy(lookup.atom, own).zip(copiesOf(lookup.read).copyBy(other))
    }.headOption
  } yield lookup -> copies

  /** Those that are reduced. The plan numbers them on after the atoms. */
  val lookups: Seq[KeyLookup] = placedLookups.map(_._1)

  val reads: Seq[TableRead] = atoms.map(join.reads) ++ lookups.map(_.read)

  /** A composite key is one link if the layout has it, and otherwise a link for each of its columns that it has. */
  private val links: Seq[Seq[AtomCopy]] = join.variables.flatMap { parts =>
    def linked(keys: Map[Int, TableKey]) =
      Some(atoms.flatMap(atom => keys.get(atom).flatMap(copyBy(atom, _)))).filter(_.size > 1)
    linked(ReductionPlanner.wholeKeys(parts)).fold(parts.flatMap(linked))(Seq(_))
  }

  def hasLinks: Boolean = links.nonEmpty

  def plan(limits: ReductionPlan.Limits): ReductionPlan = new ReductionPlan(
    copied(reads.map(relation)),
    copied(links.map(link => ReductionPlan.Link.of(copied(link)))),
    copied(placedLookups.zipWithIndex.map { case ((_, (source, copy)), index) =>
      new ReductionPlan.Lookup(copied(Seq(source)), new AtomCopy(atoms.size + index, copy))
    }),
    copied(bounds),
    null,
    limits
  )

  /** The layout's numbers for the columns that are wanted of one of the plan's atoms. */
  def columns(planned: Int): Array[Int] = reads(planned).columns.map(copiesOf(reads(planned)).columnOf(_).get).toArray

  /** What one of that atom's rows takes in a cell. */
  def rowBytes(planned: Int): Double =
    layout.definition.tables(indexOf(reads(planned))).sample.unpackedRowBytes(columns(planned))

  private def relation(read: TableRead): ReductionPlan.Relation = {
    val copies = copiesOf(read)
    val ranges = read.ranges.map(range => new RangeFilter(copies.columnOf(range.column).get, range.low, range.high))
    val predicates = read.predicates.map[RowPredicate] { condition =>
      val own = TableRead.columnsOf(condition)
      LayoutPredicate(
        layout.predicateId(indexOf(read), condition, settings),
        own.map(copies.columnOf(_).get).toArray,
        TableRead.rebound(condition, column => Some(own.indexOf(column))).get,
        settings
      )
    }
    new ReductionPlan.Relation(
      indexOf(read),
      read.table.rows,
      copied(ranges),
      copied(predicates),
      ReductionPlan.Relation.ANY_COPY)
  }

  /** The stated bounds, what follows from them and from the equalities, and of all that only what a link can test. */
  private def bounds: Seq[InequalityBound] = {
    val stated = join.bounds.filter(bound => holdsFor(bound.low) && holdsFor(bound.high))
    val carried =
      for (bound <- stated; low <- equalTo(bound.low); high <- equalTo(bound.high))
        yield bound.between(low, high)
    val equalities = for {
      parts <- join.variables if parts.size > 1
      part <- parts
      low <- exactColumns(part)
      high <- exactColumns(part) if low != high
    } yield new InequalityBound(low, high, 1, 0, 0)
    for {
      bound <- (ImpliedBounds.closure(stated.asJava).asScala.toSeq ++ carried ++ equalities).distinct
      low <- inLayout(bound.low)
      high <- inLayout(bound.high)
      if low.atom != high.atom && links.exists(link => Seq(low, high).forall(end => link.exists(_.atom == end.atom)))
    } yield bound.between(low, high)
  }

  /** Bounds on doubles and on divisors hold only for some values. */
  private def holdsFor(measure: Measure): Boolean = !measure.mayBeOutOfRange || inLayout(measure).exists { placed =>
    val extent = tables(indexOf(reads(placed.atom))).extent(placed.formula)
    extent.magnitude < Measure.TAME && (!measure.divisor || extent.least > 0)
  }

  private def equalTo(measure: Measure): Seq[Measure] = {
    val same = join.variables.flatten.map(exactColumns).find {
      _.exists(other => other.atom == measure.atom && other.column == measure.column)
    }
    same.filterNot(_ => measure.mayBeOutOfRange).getOrElse(Seq(measure))
  }

  private def exactColumns(part: Map[Int, TableKey]): Seq[Measure] = part.toSeq.sortBy(_._1).collect {
    case (atom, key) if key.isExact => new Measure("", atom, key.columns.head._1, false, false)
  }

  /** Only a column with a range is sure not to be null. */
  private def inLayout(measure: Measure): Option[Measure] = for {
    planned <- Some(atoms.indexOf(measure.atom)) if planned >= 0
    if reads(planned).ranges.exists(_.column == measure.column)
    column <- copiesOf(reads(planned)).columnOf(measure.column)
  } yield new Measure("", planned, column, measure.floating, measure.divisor)

  private def copyBy(atom: Int, key: TableKey): Option[AtomCopy] =
    copiesOf(join.reads(atom)).copyBy(key).map(new AtomCopy(atoms.indexOf(atom), _))

  private def isLaidOut(read: TableRead): Boolean =
    layout.definition.indexOf(read.table).isDefined && copiesOf(read).serves(read)

  private def indexOf(read: TableRead): Int = layout.definition.indexOf(read.table).get

  private def copiesOf(read: TableRead): TableCopies = layout.definition.tables(indexOf(read)).copies

  private def copied[T](items: Seq[T]): java.util.List[T] = java.util.List.copyOf(items.asJava)
}

private object ReductionPlanner {

  /** A variable's key for each atom that has a plain column in every one of its parts. */
  def wholeKeys(parts: Seq[Map[Int, TableKey]]): Map[Int, TableKey] = parts
    .flatMap(_.keys)
    .distinct
    .filter(atom => parts.forall(_.contains(atom)))
    .map(atom => atom -> TableKey(parts.flatMap(_(atom).columns)))
    .toMap

  def wholeKeys(lookup: KeyLookup): (TableKey, TableKey) =
    TableKey(lookup.keys.flatMap(_._1.columns)) -> TableKey(lookup.keys.flatMap(_._2.columns))
}
