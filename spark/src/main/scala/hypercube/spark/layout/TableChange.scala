package hypercube.spark.layout

import hypercube.core.tile.ColumnarRows
import org.apache.spark.rdd.RDD

/**
 * How a table's files differ from those of a version that is laid out, if so little that its shards are worth merging.
 *
 * @param copies the earlier version's, for the new one
 * @param fileNumbers by the earlier number of each file, its number now or -1
 */
private[layout] final class TableChange private (
    val earlier: TableOutline,
    val copies: TableCopies,
    val files: TableFiles,
    fileNumbers: Array[Int]) {
  val addedFiles: Seq[Int] = files.all.indices.diff(fileNumbers.toSeq)
  val addedRows: Long = addedFiles.map(files.all(_).rows).sum
  val keptRows: Long = copies.table.rows - addedRows

  private val changedRows = addedRows + earlier.rows - keptRows

  /** Since the whole table was last surveyed. */
  def unsurveyedRows: Long = earlier.unsurveyedRows + changedRows

  /** A census cannot tell whose rows were removed, so it is taken anew before that can hide a hub. */
  def needsWholeSurvey: Boolean = !TableChange.areFew(unsurveyedRows, earlier)

  /** @param added the scan of the added files, if there are any */
  def merge(added: Option[RDD[ColumnarRows]]): TableMerge =
    TableMerge(earlier.id, copies.keys.size, fileNumbers, added, addedRows)
}

private[layout] object TableChange {

  /** The added rows of all copies wait beside the earlier shards, and a larger change would save too little to be worth that. */
  private val MostOfTheTable = 4

  /** None unless the earlier copies serve the wish, and the table has the same columns and its files the same order. */
  def between(earlier: TableOutline, wish: TableCopies): Option[TableChange] = for {
    copies <- earlier.copiesOf(wish.table) if copies.serves(wish)
    now <- TableFiles.of(wish.table)
    places = now.all.zipWithIndex.toMap
    numbers = earlier.files.map(places.getOrElse(_, -1)).toArray
    kept = numbers.filter(_ >= 0) if kept.lazyZip(kept.drop(1)).forall(_ < _)
    change = new TableChange(earlier, copies, now, numbers) if areFew(change.changedRows, earlier)
  } yield change

  private def areFew(rows: Long, table: TableOutline): Boolean = rows <= table.rows / MostOfTheTable
}

/**
 * What it takes to make a table's shards from those of an earlier version. It keeps nothing of that version alive.
 *
 * @param earlier the id of its outline
 * @param added the scan of the added files, if there are any
 */
private[layout] final case class TableMerge(
    earlier: String,
    copies: Int,
    fileNumbers: Array[Int],
    added: Option[RDD[ColumnarRows]],
    addedRows: Long) {
  def movedRows: Long = addedRows * copies

  def changesNothing: Boolean = added.isEmpty && !fileNumbers.contains(-1)
}
