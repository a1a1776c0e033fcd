package hypercube.spark.logical.scans

import hypercube.core.reduce.Quorum.Clock
import org.apache.spark.sql.catalyst.expressions.{Expression, UnaryExpression, Unevaluable}
import org.apache.spark.sql.types.DataType

/**
 * Says that a group or a partition is needed only if so many rows of some scans have its keys.
 *
 * @param scans one for each branch of a union, with what it has of each key
 * @param frame if the rows must share a window's frame, their last key is no key but what this clock reads
 * @param lookups the tables that were joined on the way, each of which may repeat a row for each of its partners
 */
private final case class Iceberg(
    rows: Long,
    scans: Seq[(NumberedScan, Seq[Expression])],
    isWindow: Boolean,
    frame: Option[Clock],
    lookups: Seq[TableProbe]) {

  /** @param atomOf by scan, its witness in the conjunction that the rows are counted in */
  def over(atomOf: Map[Int, Int]): Option[HopQuorum] =
    Option.when(scans.forall(own => atomOf.contains(own._1.number))) {
      val hops = scans.map { case (scan, keys) =>
        val columns = keys.dropRight(frame.size).zipWithIndex.flatMap { case (key, variable) =>
          UniformKey.unapply(key).flatMap(ordinalIn(scan, _)).map(ordinal => (ordinal, key.dataType) -> variable)
        }
        TableHop(atomOf(scan.number), columns.toMap)
      }
      val places = scans.head._2.indices
      val clocks =
        if (isWindow) frame.flatMap(clock => times(places.last)(time => Some(time -> clock)))
        else places.flatMap(times(_)(Clocks.ofKey)).minByOption { case (_, clock) => clock.unit + clock.span }
      val mayCutGroups = scans.exists(_._2.exists(_.exists(_.isInstanceOf[OfSomeRow])))
      HopQuorum(hops, rows, clocks, isWindow || mayCutGroups, lookups)
    }

  /** None unless one clock reads a column of each scan for the key at this place. */
  private def times(place: Int)(clockOf: Expression => Option[(Expression, Clock)]): Option[(Seq[Int], Clock)] = {
    val (columns, clocks) = scans.flatMap { case (scan, keys) =>
      clockOf(keys(place).transformUp { case OfSomeRow(value) => value }).flatMap { case (time, clock) =>
        ordinalIn(scan, time).map(_ -> clock)
      }
    }.unzip
    Option.when(columns.size == scans.size && clocks.distinct.size == 1)(columns -> clocks.head)
  }

  private def ordinalIn(scan: NumberedScan, value: Expression): Option[Int] =
    scan.output.find(_.semanticEquals(value)).flatMap(scan.table.ordinalOf)
}

/**
 * A group's least or greatest value, which is that of one of its rows. Those rows can be counted by it. The group's other
 * rows have other values, so nothing may be dropped by it but whole keys.
 */
private final case class OfSomeRow(child: Expression) extends UnaryExpression with Unevaluable {
  override def dataType: DataType = child.dataType

  override protected def withNewChildInternal(other: Expression): Expression = copy(other)
}
