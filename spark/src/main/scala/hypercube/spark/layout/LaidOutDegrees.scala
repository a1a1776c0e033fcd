package hypercube.spark.layout

import java.util.concurrent.ExecutionException

import hypercube.core.layout.{ColumnExtremes, KeyDegrees}
import hypercube.spark.logical.{TableKey, TableSnapshot}
import hypercube.spark.logical.scans.TableProbe
import org.apache.spark.sql.classic.SparkSession

/** What a layout knows of how a whole table's rows are spread over keys. Each figure is worked out once for the layout. */
private[spark] final class LaidOutDegrees private (session: SparkSession, layout: ClusterLayout, table: TableSnapshot) {
  private val index = layout.definition.indexOf(table).get
  private val keys = layout.definition.tables(index).copies.keys

  /** By the copies whose keys are part of this one. A small table that has no copy by this very key is counted. */
  def of(key: TableKey): KeyDegrees = {
    val byCopies = for {
      (own, copy) <- keys.zipWithIndex if own.columns.forall(key.columns.contains)
      degrees <- ofCopy(copy)
    } yield if (own == key) degrees else degrees.withoutBuckets
    val known = byCopies.foldLeft(atMost(table.rows.toDouble))(_.and(_))
    val hasCopy = keys.exists(_.columns.toSet == key.columns.toSet)
    if (hasCopy || known.largest <= 1) known else known.and(atMost(mostPartners(TableProbe(table, key, None))))
  }

  def extremes(column: Int): Option[ColumnExtremes] =
    for (built <- layout.ready; own <- layout.definition.tables(index).copies.columnOf(column))
      yield built.tables(index).extremes.get(own)

  /** Infinite if the column has many. */
  def fewValues(column: Int): Double = layout.fewValues(session, table, column)

  /** Infinite for a large table. */
  def mostPartners(probe: TableProbe): Double =
    if (table.rows <= LaidOutDegrees.MostCountedRows) layout.mostPartners(session, probe) else Double.PositiveInfinity

  private def atMost(degree: Double) = KeyDegrees.atMost(table.rows.toDouble, degree)

  private def ofCopy(copy: Int): Option[KeyDegrees] =
    try layout.ready.map(_.degrees(index, copy).get().all)
    catch { case _: ExecutionException => None }
}

private[spark] object LaidOutDegrees {
  private val MostCountedRows = 200000L

  /** None unless a layout that is built has the table. */
  def of(session: SparkSession, table: TableSnapshot): Option[LaidOutDegrees] =
    LayoutCache.of(session.sparkContext).readyFor(Set(table)).map(new LaidOutDegrees(session, _, table))
}
