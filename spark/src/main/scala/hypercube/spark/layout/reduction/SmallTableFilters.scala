package hypercube.spark.layout.reduction

import hypercube.core.tile.{ColumnarRows, RowSets}
import hypercube.spark.layout.{ClusterLayout, LaidOutTable, TableCopies}
import hypercube.spark.logical.TableRead
import hypercube.spark.logical.scans.{ScanGraph, TableHop}
import hypercube.spark.runtime.codegen.{ColumnarRowView, GeneratedCode, SessionSettings, WordTypes}
import org.apache.commons.lang3.SerializationUtils
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{BoundReference, Cast, Expression, InSet, IsNull, Or}
import org.apache.spark.sql.types.{DataType, LongType, StringType}
import scala.util.Try

/**
 * Lets a small table thin the others by a key that has no copy, as a list of risky countries has none. The driver applies
 * the small table's filters, and the keys that are left become a filter of each table that it is joined to.
 */
private[spark] final class SmallTableFilters(graph: ScanGraph, layout: ClusterLayout, settings: SessionSettings) {
  import SmallTableFilters._

  private val definition = layout.definition

  def result: ScanGraph = {
    val derived = for {
      hops <- graph.joins
      small <- hops.collect { case hop: TableHop if isSmall(readOf(hop)) => hop }
      target <- hops.flatMap(_.tableHops) if readOf(target).table.rows > MostRows && !canLink(small, target)
      (column, variable) <- small.variables.toSeq
      (own, _) <- target.variables.find(_._2 == variable)
      filter <- keysLeft(readOf(small), column).flatMap(among(own, _))
    } yield target.atom -> filter
    val filters = derived.groupMap(_._1)(_._2).withDefaultValue(Nil)
    graph.copy(atoms = graph.atoms.zipWithIndex.map { case (atom, number) =>
      atom.copy(read = atom.read.copy(predicates = filters(number) ++ atom.read.predicates))
    })
  }

  private def readOf(hop: TableHop): TableRead = graph.atoms(hop.atom).read

  private def laidOut(read: TableRead): Option[LaidOutTable] =
    definition.indexOf(read.table).map(definition.tables).filter(_.copies.serves(read))

  private def isSmall(read: TableRead): Boolean =
    laidOut(read).exists(table => table.rows <= MostRows && table.rows * table.census.rowBytes <= MostBytes)

  private def canLink(one: TableHop, other: TableHop): Boolean = {
    def ends(hop: TableHop) = hop.ends(own => definition.keysOf(readOf(own).table)).keySet
    ends(one).exists(ends(other))
  }

  /** None if a filter raises an error, or if the filters leave most of the keys. */
  private def keysLeft(read: TableRead, column: (Int, DataType)): Option[Set[Any]] = laidOut(read).flatMap { table =>
    val rows = layout.rowsOf(table)
    val (view, ordinal) = (new ColumnarRowView(rows), table.copies.columnOf(column._1).get)
    def keysOf(some: Array[Int]) = some.map(row => widened(view.at(row), ordinal, column._2)).toSet
    Try(keysOf(passing(read, table.copies, rows))).toOption
      .filter(_.size <= MostKeptPart * keysOf(Array.range(0, rows.size)).size)
  }

  private def passing(read: TableRead, copies: TableCopies, rows: ColumnarRows): Array[Int] = {
    val own =
      new ColumnarRows(rows.size, read.table.columns.indices.map(copies.columnOf(_).map(rows.columns()).orNull).toArray)
    val inRanges = RowSets.rows(read.ranges.foldLeft(RowSets.all(rows.size))((bits, range) => range.keep(own, bits)))
    read.predicates.foldLeft(inRanges) { (kept, condition) =>
      val view = new ColumnarRowView(own)
      settings.applyTo {
        val predicate = GeneratedCode.predicate(SerializationUtils.clone(Tuple1(condition))._1)
        kept.filter(row => predicate.eval(view.at(row)))
      }
    }
  }
}

private[spark] object SmallTableFilters {
  private val MostRows = 10000
  private val MostBytes = 4 << 20

  /** Keeping more of the keys than this does not pay for the filter. */
  private val MostKeptPart = 0.67

  /** Integers of every width are joined as BIGINTs. */
  private def widened(row: InternalRow, ordinal: Int, dataType: DataType): Any =
    InternalRow.copyValue(asJoined(ordinal, dataType).eval(row))

  private def asJoined(ordinal: Int, dataType: DataType): Expression = {
    val column = BoundReference(ordinal, dataType, nullable = true)
    if (WordTypes.areIntegers(dataType)) Cast(column, LongType) else column
  }

  /** The join may be null-safe, so a null among the keys keeps the nulls. */
  private def among(column: (Int, DataType), keys: Set[Any]): Option[Expression] =
    Option.when(WordTypes.areExact(column._2) || column._2 == StringType) {
      val value = asJoined(column._1, column._2)
      if (keys.contains(null)) Or(IsNull(value), InSet(value, keys - null)) else InSet(value, keys)
    }
}
