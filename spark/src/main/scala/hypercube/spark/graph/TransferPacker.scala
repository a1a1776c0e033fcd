package hypercube.spark.graph

import hypercube.core.error.{CodedException, ErrorCode}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.sql.types._
import org.apache.spark.util.collection.unsafe.sort.PrefixComparators.DoublePrefixComparator

/**
 * Turns the rows of a table of transfers into hops, each for the partition of the account that it leaves.
 *
 * @param src like the others an ordinal in those rows, where it is never null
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

  def pack(rows: Iterator[InternalRow], partitions: Int): Iterator[(Int, Hops)] = {
    val outbox = new Outbox(shape, partitions)
    val (isForward, isBackward) = (direction != Direction.Backward, direction != Direction.Forward)
    outbox.chunks { () =>
      while (!outbox.hasFullChunk && rows.hasNext) {
        val row = rows.next()
        if (isForward) add(row, src, dst, outbox)
        if (isBackward) add(row, dst, src, outbox)
      }
      rows.hasNext
    }
  }

  private def add(row: InternalRow, from: Int, to: Int, outbox: Outbox): Unit = {
    val hops = outbox.chunkFor(Accounts.wordIn(row, from, isText))
    hops.from.add(row, from)
    hops.to.add(row, to)
    if (shape.hasTime) hops.time.add(timeOf(row, time.get._1, time.get._2))
    if (shape.hasRow) {
      val whole = row.getStruct(transfer.get._1, transfer.get._2).asInstanceOf[UnsafeRow]
      hops.row.add(whole.getBaseObject, whole.getBaseOffset, whole.getSizeInBytes)
    }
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
