package hypercube.spark.layout.facts

import scala.collection.mutable

import hypercube.core.tile.{ColumnarRows, WordColumnBuilder}
import hypercube.spark.layout.{ClusterLayout, LaidOutTable}
import hypercube.spark.logical.{Fact, LookedUp, PartnerColumn, PlanEquivalence, TableKey, TableRead, TableSnapshot}
import hypercube.spark.logical.FlattenedJoins.conjuncts
import hypercube.spark.logical.scans.TableProbe
import hypercube.spark.runtime.codegen.SessionSettings
import org.apache.spark.sql.catalyst.expressions.{And, BoundReference, Expression, ExprId}
import org.apache.spark.sql.classic.SparkSession

/** Brings a query's facts into the form in which queries share them, and then into that in which executors compute them. */
private[facts] final class FactCompiler(session: SparkSession, layout: ClusterLayout) {
  import FactCompiler._

  private val definition = layout.definition

  /** None if the layout lacks one of its columns, or if a row might take long. */
  def shared(table: TableSnapshot, fact: Fact): Option[SharedFact] = {
    def has(table: TableSnapshot, columns: Seq[Int]) =
      laidOut(table).exists(own => columns.forall(own.copies.columns.contains))
    def isCheap(lookup: LookedUp) =
      has(lookup.table, columnsOf(lookup)) && laidOut(lookup.table).exists(bytesOf(_) <= MostLookupBytes) &&
        keysOf(lookup).nonEmpty && mostPartners(lookup.table, keysOf(lookup)) <= MostCandidates
    val isPossible = has(table, TableRead.columnsOf(fact)) && TableRead.columnsOf(fact).nonEmpty &&
      isQuick(fact.child) && lookupsIn(fact).forall(isCheap)
    Option.when(isPossible)(SharedFact(table, fact.child.transformUp { case lookup: LookedUp => simplest(lookup) }))
  }

  /** @param column the number that the fact gets in the layout */
  def function(fact: SharedFact, column: Int, settings: SessionSettings): FactFunction = {
    val copies = laidOut(fact.table).get.copies
    val inputs = TableRead.columnsOf(fact.value)
    val lookups = lookupsIn(fact.value)
    val tables = mutable.LinkedHashMap.empty[(TableSnapshot, Expression), (Int, Seq[Int], PartnerTable)]
    def place(lookup: LookedUp) = {
      val first = inputs.size + tables.values.map(_._2.size).sum
      val columns = lookups.filter(_.table == lookup.table).flatMap(columnsOf).distinct
      val condition = lookup.child.transformUp { case PartnerColumn(ordinal, dataType) =>
        BoundReference(first + columns.indexOf(ordinal), dataType, nullable = true)
      }
      val keys = keysOf(lookup).map { case (own, value) => columns.indexOf(own.ordinal) -> value }
      val types = columns.map(lookup.table.columns(_).dataType)
      (first, columns, PartnerTable(withNullRow(laidOut(lookup.table).get, columns), types, keys, condition))
    }
    val value = TableRead.rebound(fact.value, at => Some(inputs.indexOf(at))).get.transformUp { case lookup: LookedUp =>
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

  /** A row that an inner join drops may have any value. So where the keys find one partner, no other test tells facts apart. */
  private def simplest(lookup: LookedUp): LookedUp = {
    val (keys, others) = conjuncts(lookup.child).partition(PartnerColumn.keyIn(_).isDefined)
    val tests =
      if (!lookup.isOptional && keys.nonEmpty && mostPartners(lookup.table, keys.flatMap(PartnerColumn.keyIn)) == 1)
        keys
      else keys ++ others
    lookup.copy(child = tests.reduce(And), isOptional = true, join = AnyJoin)
  }

  private def mostPartners(table: TableSnapshot, keys: Seq[(PartnerColumn, Expression)]): Int = {
    val columns = keys.map { case (own, _) => own.ordinal -> own.dataType }.distinct.sortBy(_._1)
    layout.mostPartners(session, TableProbe(table, TableKey(columns), None))
  }

  private def withNullRow(table: LaidOutTable, columns: Seq[Int]): ColumnarRows = {
    val rows = layout.rowsOf(table)
    val copied = columns.map { column =>
      val values = new WordColumnBuilder(rows.size + 1)
      if (rows.size > 0) values.addAll(rows.columns()(table.copies.columnOf(column).get), rows.size)
      values.addNull()
      values.build()
    }
    new ColumnarRows(rows.size + 1, copied.toArray)
  }

  private def laidOut(table: TableSnapshot): Option[LaidOutTable] = definition.indexOf(table).map(definition.tables)
}

private[facts] object FactCompiler {
  private val MostLookupBytes = 16 << 20

  /** Each row with the same key is tested, as each of a price's periods is. */
  private val MostCandidates = 8

  private val AnyJoin = ExprId(0)

  def lookupsIn(value: Expression): Seq[LookedUp] = value.collect { case lookup: LookedUp => lookup }

  private def bytesOf(table: LaidOutTable): Double = table.rows * table.census.rowBytes

  private def keysOf(lookup: LookedUp): Seq[(PartnerColumn, Expression)] =
    conjuncts(lookup.child).flatMap(PartnerColumn.fixedBy)

  private def columnsOf(lookup: LookedUp): Seq[Int] = lookup.column +: PartnerColumn.allIn(lookup.child).map(_.ordinal)

  private def isQuick(value: Expression): Boolean = (value +: lookupsIn(value).map(_.child)).forall { part =>
    TableRead.isQuick(part.transformDown { case lookup: LookedUp => PartnerColumn(lookup.column, lookup.dataType) })
  }
}

/** A fact as all queries name it. The value is bound to its table's columns. */
private[facts] final case class SharedFact(table: TableSnapshot, value: Expression) {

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
