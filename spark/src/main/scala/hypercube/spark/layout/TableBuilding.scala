package hypercube.spark.layout

import java.util.BitSet

import hypercube.core.tile.ColumnarRows
import org.apache.spark.rdd.RDD

/**
 * What one building does for one table.
 *
 * @param start none if it has no earlier shards to begin from
 * @param scan what it must read
 */
private[layout] final case class TableBuilding(
    start: Option[TableStart],
    scan: Option[RDD[ColumnarRows]],
    movedRows: Long)

private[layout] object TableBuilding {
  def whole(table: LaidOutTable): TableBuilding = TableBuilding(None, Some(table.scan), table.movedRows)

  /**
   * From earlier shards. A merge needs all of them, since the earlier version's files may be gone.
   *
   * @param merge none if they are of this very version
   * @param heldRows those of the shards that are not missing, in all copies
   */
  def from(table: LaidOutTable, merge: Option[TableMerge], missing: BitSet, heldRows: Long): TableBuilding =
    merge.filterNot(_.changesNothing) match {
      case Some(_) if !missing.isEmpty => whole(table)
      case Some(own) => TableBuilding(Some(TableStart(Some(own.fileNumbers), missing)), own.added, own.movedRows)
      case None =>
        val scan = Option.unless(missing.isEmpty)(table.scan)
        TableBuilding(Some(TableStart(None, missing)), scan, table.movedRows - heldRows)
    }
}
