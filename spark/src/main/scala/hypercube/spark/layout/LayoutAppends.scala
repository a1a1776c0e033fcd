package hypercube.spark.layout

import hypercube.spark.logical.TableSnapshot
import hypercube.spark.logical.scans.{NumberedScan, OpenedPlan}
import java.util.Optional

import scala.collection.mutable
import scala.jdk.OptionConverters._

import com.google.common.cache.CacheBuilder
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.classic.SparkSession

/**
 * Lets a layout serve later versions of its tables, which have only been appended to. No shard of the layout changes, so
 * queries of earlier versions see nothing of this. The [[AppendedRows]] are laid out as a table of their own, and a query
 * reads the union of the two.
 */
private[layout] final class LayoutAppends(layout: ClusterLayout) {
  private val known =
    CacheBuilder.newBuilder.maximumSize(LayoutAppends.Remembered).build[String, Optional[AppendedRows]]()

  /** By generation and laid-out table, the latest that a query has asked for. */
  private val kept = mutable.Map.empty[(LayoutGeneration, String), (TemporaryTable, AutoCloseable)]

  /** Many queries share the appended rows, whenever they begin. */
  private val placement = FixedPlacement.withOwners

  /** None if the layout has this very table, or no earlier version of it. */
  def to(table: TableSnapshot): Option[AppendedRows] =
    if (table.isComputed || layout.definition.indexOf(table).isDefined) None
    else {
      def find = layout.definition.tables.iterator.flatMap(own => AppendedRows.between(own.copies, table)).nextOption()
      known.get(table.id, () => find.toJava).toScala
    }

  /** What the layout has of this table, or of an earlier version that has only grown. */
  def copiesOf(table: TableSnapshot): Option[TableCopies] =
    layout.definition.indexOf(table).map(layout.definition.tables(_).copies).orElse(to(table).map(_.laidOut))

  /** The same wish, put to the earlier version of the table that the layout has. */
  def inLaidOutTerms(wanted: TableCopies): TableCopies =
    to(wanted.table).fold(wanted)(appended => wanted.copy(table = appended.laidOut.table))

  /** The plan with each scan of a grown table in two parts, and the appended rows that it then reads. */
  def split(session: SparkSession, opened: LogicalPlan): (LogicalPlan, Seq[AppendedRows]) = {
    val scans = OpenedPlan.scansOf(opened)
    val grown = scans.map(_.table).distinct.flatMap(table => to(table).map(table -> _))
    val numbers = Iterator.from(scans.map(_.number).maxOption.getOrElse(0) + 1)
    def inParts(plan: LogicalPlan): LogicalPlan = plan match {
      case scan: NumberedScan =>
        grown.find(_._1 == scan.table).fold(plan)(_._2.split(session, scan, numbers.next()))
      case _ => plan.mapChildren(inParts)
    }
    (if (grown.isEmpty) opened else inParts(opened), grown.map(_._2))
  }

  /** It stays laid out for other queries, until one asks for another version or the generation gives way. */
  def tableOf(session: SparkSession, appended: AppendedRows, generation: LayoutGeneration): TemporaryTable = {
    val place = generation -> appended.laidOut.table.id
    def current = kept.get(place).map(_._1).filter(_.copies == appended.copies)
    synchronized(current).getOrElse {
      val made = new TemporaryTable(layout, appended.copies, appended.rows(session), placement)
      val (table, replaced) = synchronized {
        current.map(_ -> None).getOrElse(made -> kept.put(place, made -> made.use()))
      }
      replaced.foreach(_._2.close())
      generation.whenSuperseded(() => synchronized(kept.remove(place)).foreach(_._2.close()))
      table
    }
  }
}

private[layout] object LayoutAppends {
  private val Remembered = 64L
}
