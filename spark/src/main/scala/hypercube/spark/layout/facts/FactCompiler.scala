package hypercube.spark.layout.facts

import scala.collection.mutable

import hypercube.core.layout.FactColumn
import hypercube.core.tile.ColumnarRows
import hypercube.spark.layout.{ClusterLayout, LaidOutTable, LayoutGeneration}
import hypercube.spark.logical.{
  Fact,
  JoinEquality,
  LookedUp,
  PartnerColumn,
  PlanEquivalence,
  TableKey,
  TableRead,
  TableSnapshot
}
import hypercube.spark.logical.FlattenedJoins.conjuncts
import hypercube.spark.logical.scans.TableProbe
import hypercube.spark.runtime.codegen.SessionSettings
import org.apache.spark.sql.catalyst.expressions.{And, BoundReference, EqualTo, Expression, ExprId}
import org.apache.spark.sql.classic.SparkSession

/** Brings a query's facts into the form in which queries share them, and then into that in which executors compute them. */
private[facts] final class FactCompiler(session: SparkSession, layout: ClusterLayout, generation: LayoutGeneration) {
  import FactCompiler._

  private val definition = layout.definition

  /** None if the layout lacks one of its columns or copies, or if a row might take long. */
  def shared(table: TableSnapshot, fact: Fact): Option[SharedFact] = {
    def has(table: TableSnapshot, columns: Seq[Int]) =
      laidOut(table).exists(own => columns.forall(own.copies.columns.contains))
    val lookups = LookedUp.allIn(fact)
    val isPossible = has(table, TableRead.columnsOf(fact)) && TableRead.columnsOf(fact).nonEmpty &&
      isQuick(fact.child) && lookups.forall(lookup => has(lookup.table, columnsOf(lookup)) && keysOf(lookup).nonEmpty)
    def in(copy: Option[Int]) =
      Option.when(lookups.forall(own => meeting(table, copy, own).isDefined || canCopy(own))) {
        val value = fact.child.transformUp { case lookup: LookedUp => simplest(lookup, meeting(table, copy, lookup)) }
        SharedFact(table, value, copy)
      }
    def copies = laidOut(table).get.copies.keys.indices
      .map(Some(_))
      .filter(copy => lookups.exists(meeting(table, copy, _).isDefined))
    if (isPossible) (copies :+ None).iterator.flatMap(in).nextOption() else None
  }

  /** Those that go to each executor. */
  def copiedTables(fact: SharedFact): Seq[TableSnapshot] =
    LookedUp.allIn(fact.value).filter(meeting(fact.table, fact.copy, _).isEmpty).map(_.table).distinct

  /** @param column the number that the fact gets in the layout */
  def function(fact: SharedFact, column: Int, settings: SessionSettings): FactFunction = {
    val copies = laidOut(fact.table).get.copies
    val inputs = TableRead.columnsOf(fact.value)
    val lookups = LookedUp.allIn(fact.value)
    // A lookup's keys no longer name the table's columns once it is bound to the inputs.
    val meetings = mutable.Map.empty[ExprId, Option[Meeting]]
    val numbered = fact.value.transformDown { case lookup: LookedUp =>
      val join = ExprId(meetings.size + 1L)
      meetings(join) = meeting(fact.table, fact.copy, lookup)
      lookup.copy(join = join)
    }
    val tables = mutable.LinkedHashMap.empty[(TableSnapshot, Expression), (Int, Seq[Int], Partners)]
    def place(lookup: LookedUp) = {
      val first = inputs.size + tables.values.map(_._2.size).sum
      val columns = lookups.filter(_.table == lookup.table).flatMap(columnsOf).distinct
      val condition = lookup.child.transformUp { case PartnerColumn(ordinal, dataType) =>
        BoundReference(first + columns.indexOf(ordinal), dataType, nullable = true)
      }
      val keys = keysOf(lookup).map { case (own, value) => columns.indexOf(own.ordinal) -> value }
      val types = columns.map(lookup.table.columns(_).dataType)
      val table = laidOut(lookup.table).get
      val numbers = columns.map(table.copies.columnOf(_).get).toArray
      val partners = meetings(lookup.join) match {
        case Some(met) =>
          val place = new FactColumn.Partner(definition.indexOf(lookup.table).get, met.copy, numbers, fact.copy.get)
          ShardPartners(place, types, keys, condition)
        case None =>
          val rows = layout.rowsOf(table)
          PartnerTable.of(new ColumnarRows(rows.size, numbers.map(rows.columns()(_))), types, keys, condition)
      }
      (first, columns, partners)
    }
    val value = TableRead.rebound(numbered, at => Some(inputs.indexOf(at))).get.transformUp { case lookup: LookedUp =>
      val (first, columns, _) = tables.getOrElseUpdate(lookup.table -> lookup.child, place(lookup))
      BoundReference(first + columns.indexOf(lookup.column), lookup.dataType, nullable = true)
    }
    FactFunction(
      definition.indexOf(fact.table).get,
      column,
      inputs.map(copies.columnOf(_).get).toArray,
      inputs.map(fact.table.columns(_).dataType),
      tables.values.map(_._3).toVector,
      value,
      settings
    )
  }

  /**
   * A row that an inner join drops may have any value. So where the keys find one partner, no other test tells facts apart.
   * Nobody counts a large table's rows by more columns than its copy has. If they do repeat, the fact fails.
   */
  private def simplest(lookup: LookedUp, met: Option[Meeting]): LookedUp = {
    val (keys, others) = conjuncts(lookup.child).partition(PartnerColumn.keyIn(_).isDefined)
    def findsOne =
      if (canCopy(lookup)) mostPartners(lookup.table, keys.flatMap(PartnerColumn.keyIn)) == 1
      else met.exists(own => own.mostRows <= 1 || own.columns < keys.size)
    val ordered = keys.sortBy(PartnerColumn.keyIn(_).get._1.ordinal).map {
      case EqualTo(own, partner) if PartnerColumn.allIn(own).isEmpty => EqualTo(partner, own)
      case key => key
    }
    val tests = if (!lookup.isOptional && keys.nonEmpty && findsOne) ordered else ordered ++ others
    lookup.copy(child = tests.reduce(And), isOptional = true, join = AnyJoin)
  }

  private def isSmall(lookup: LookedUp): Boolean =
    !lookup.isLarge && laidOut(lookup.table).exists(bytesOf(_) <= MostLookupBytes)

  private def canCopy(lookup: LookedUp): Boolean =
    isSmall(lookup) && mostPartners(lookup.table, keysOf(lookup)) <= MostCandidates

  /** The partner's copy whose shards have the partners of the same shards of this copy of the table. */
  private def meeting(table: TableSnapshot, copy: Option[Int], lookup: LookedUp): Option[Meeting] = {
    val equal = keysOf(lookup).map { case (partner, own) => partner.ordinal -> JoinEquality.narrow(own) }.collect {
      case (partner, own: BoundReference) => partner -> own.ordinal
    }
    val meetings = for {
      own <- copy.toSeq.map(laidOut(table).get.copies.keys(_).columns.map(_._1)) if !isSmall(lookup)
      (key, theirs) <- laidOut(lookup.table).get.copies.keys.zipWithIndex
      if key.columns.corresponds(own)((partner, column) => equal.contains(partner._1 -> column))
      mostRows = generation.degrees(definition.indexOf(lookup.table).get, theirs).get().all.largest
      if mostRows <= (if (own.size < keysOf(lookup).size) MostRowsOfAKey else PartnerTable.MostCandidates)
    } yield Meeting(theirs, own.size, mostRows)
    meetings.headOption
  }

  private def mostPartners(table: TableSnapshot, keys: Seq[(PartnerColumn, Expression)]): Int = {
    val columns = keys.map { case (own, _) => own.ordinal -> own.dataType }.distinct.sortBy(_._1)
    layout.mostPartners(session, TableProbe(table, TableKey(columns), None))
  }

  private def laidOut(table: TableSnapshot): Option[LaidOutTable] = definition.indexOf(table).map(definition.tables)
}

private[facts] object FactCompiler {
  private val MostLookupBytes = 16 << 20

  /** Each row with the same key is tested, as each of a price's periods is. */
  private val MostCandidates = 8

  /** Every executor gets all the partners of a heavy key. */
  private val MostRowsOfAKey = 10000

  private val AnyJoin = ExprId(0)

  /** A partner's copy, by a key of so many columns, of which one value has so many rows at most. */
  private final case class Meeting(copy: Int, columns: Int, mostRows: Double)

  private def bytesOf(table: LaidOutTable): Double = table.rows * table.census.rowBytes

  private def keysOf(lookup: LookedUp): Seq[(PartnerColumn, Expression)] =
    conjuncts(lookup.child).flatMap(PartnerColumn.fixedBy)

  private def columnsOf(lookup: LookedUp): Seq[Int] = lookup.column +: PartnerColumn.allIn(lookup.child).map(_.ordinal)

  private def isQuick(value: Expression): Boolean = (value +: LookedUp.allIn(value).map(_.child)).forall { part =>
    TableRead.isQuick(part.transformDown { case lookup: LookedUp => PartnerColumn(lookup.column, lookup.dataType) })
  }
}

/**
 * A fact as all queries name it. The value is bound to its table's columns.
 *
 * @param copy the one in which it is computed, if it looks partners up in the shards
 */
private[facts] final case class SharedFact(table: TableSnapshot, value: Expression, copy: Option[Int]) {

  /** Equal for facts that have the same values under the same settings. */
  def key: Any = (
    table,
    PlanEquivalence.key(value),
    value.collect {
      case lookup: LookedUp => lookup.table -> lookup.column
      case column: PartnerColumn => column
      case part => part.dataType
    })
}
