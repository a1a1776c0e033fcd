package hypercube.spark.graph

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.core.tile.WordColumn
import hypercube.core.vector.RowBatch
import hypercube.spark.runtime.columnar.BatchRowView
import org.apache.spark.TaskContext
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.sql.hypercube.SparkSchedulerState
import org.apache.spark.sql.types._
import org.apache.spark.util.collection.unsafe.sort.PrefixComparators.DoublePrefixComparator

/**
 * Turns the rows of a table of transfers into chunks of hops.
 *
 * @param src like the others an ordinal in those rows
 * @param transfer the struct of the whole transfer, with its number of fields
 */
private[graph] final case class TransferPacker(
    isText: Boolean,
    direction: Direction,
    src: Int,
    dst: Int,
    time: Option[(Int, DataType)],
    transfer: Option[(Int, Int)]) {
  val shape: Hops.Shape = Hops.Shape(isText, hasFrom = true, time.nonEmpty, transfer.nonEmpty)

  /** Leaves out a transfer whose payer or payee is null. */
  def pack(batches: Iterator[RowBatch]): Iterator[Hops] = {
    val picks = new Array[Int](RowBatch.MOST_ROWS)
    Iterator.continually(new Hops(shape)).takeWhile(_ => batches.hasNext).map { chunk =>
      SparkSchedulerState.stopIfKilled(TaskContext.get())
      Seq(chunk.from, chunk.to).foreach(_.reserve(Hops.ChunkSize))
      while (chunk.size + direction.hopsPerTransfer * RowBatch.MOST_ROWS <= Hops.ChunkSize && batches.hasNext)
        add(batches.next(), picks, chunk)
      chunk.trimmed
    }
  }

  private def add(batch: RowBatch, picks: Array[Int], chunk: Hops): Unit = {
    val (payers, payees, rows) = (batch.values(src), batch.values(dst), new BatchRowView(batch))
    val count = pickWithBoth(payers, payees, batch.size, picks)
    def addWay(from: WordColumn, to: WordColumn): Unit = {
      chunk.from.addAll(from, picks, count)
      chunk.to.addAll(to, picks, count)
      for ((ordinal, dataType) <- time; at <- 0 until count)
        chunk.time.add(timeOf(rows.at(picks(at)), ordinal, dataType))
      for ((ordinal, fields) <- transfer; at <- 0 until count) {
        val whole = rows.at(picks(at)).getStruct(ordinal, fields).asInstanceOf[UnsafeRow]
        chunk.row.add(whole.getBaseObject, whole.getBaseOffset, whole.getSizeInBytes)
      }
    }
    if (direction != Direction.Backward) addWay(payers, payees)
    if (direction != Direction.Forward) addWay(payees, payers)
  }

  private def pickWithBoth(payers: WordColumn, payees: WordColumn, size: Int, picks: Array[Int]): Int = {
    var row, count = 0
    while (row < size) {
      picks(count) = row
      if (!payers.isNull(row) && !payees.isNull(row)) count += 1
      row += 1
    }
    count
  }

  /** A search against the money's way also goes back in time. */
  private def timeOf(row: InternalRow, ordinal: Int, dataType: DataType): Long = if (row.isNullAt(ordinal)) Hops.NoTime
  else {
    val rising = dataType match {
      case DateType => row.getInt(ordinal).toLong
      case DoubleType => DoublePrefixComparator.computePrefix(row.getDouble(ordinal)) ^ Long.MinValue
      case _ => row.getLong(ordinal)
    }
    val time = if (direction == Direction.Backward) ~rising else rising
    if (time != Hops.NoTime) time
    else
      throw new CodedException(ErrorCode.BAD_SQL, s"A search of the graph cannot use the time $rising. Filter it out.")
  }
}
