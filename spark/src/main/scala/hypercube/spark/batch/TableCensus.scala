package hypercube.spark.batch

import hypercube.core.layout.LayoutBuilder
import hypercube.core.tile.ColumnarRows
import hypercube.spark.codegen.KeyWords
import org.apache.datasketches.frequencies.{ErrorType, LongsSketch}
import org.apache.spark.sql.catalyst.expressions.Expression

/**
 * What all of a table's rows take while they are built into shards. No sample can tell that, since a hub's rows or the
 * wide ones may lie together anywhere.
 *
 * @param keyBytes by copy and key, about the part of the bytes that each frequent key has
 */
private final case class TableCensus(rows: Long, bytes: Long, keyBytes: Map[(Int, Long), Long]) {
  def rowBytes: Double = (bytes.toDouble / rows.max(1)).max(LayoutBuilder.SORT_BYTES)

  /** What the rows take at most while they wait for their shards. */
  def parcelBytes: Long = bytes - rows * LayoutBuilder.SORT_BYTES

  def and(other: TableCensus): TableCensus = TableCensus(
    rows + other.rows,
    bytes + other.bytes,
    other.keyBytes.foldLeft(keyBytes) { case (all, (key, more)) => all.updated(key, all.getOrElse(key, 0L) + more) })
}

private object TableCensus {
  val Empty: TableCensus = TableCensus(0, 0, Map.empty)

  /** A key's bytes are then right to a thousandth of its split's. */
  private val SketchSlots = 4096
  private val KeysOfASplit = 128

  /** @param keys by copy */
  def ofSplit(chunks: Iterator[ColumnarRows], keys: Seq[Expression]): TableCensus = {
    val sketches = keys.map(_ => new LongsSketch(SketchSlots))
    var (rows, bytes) = (0L, 0L)
    for (chunk <- chunks) {
      val widths = widthsOf(chunk)
      rows += chunk.size
      bytes += java.util.Arrays.stream(widths).sum
      for ((key, sketch) <- keys.zip(sketches)) {
        val words = KeyWords.of(key, chunk)
        for (row <- 0 until chunk.size) sketch.update(words(row), widths(row))
      }
    }
    val frequent = for {
      (sketch, copy) <- sketches.zipWithIndex
      key <- sketch.getFrequentItems(ErrorType.NO_FALSE_NEGATIVES).sortBy(-_.getEstimate).take(KeysOfASplit)
    } yield (copy, key.getItem) -> key.getEstimate
    TableCensus(rows, bytes, frequent.toMap)
  }

  private def widthsOf(chunk: ColumnarRows): Array[Long] = {
    val widths = new Array[Long](chunk.size)
    java.util.Arrays.fill(widths, LayoutBuilder.rowBytes(chunk.columns.length))
    for (column <- chunk.columns if column.heap != null; row <- 0 until chunk.size) widths(row) += column.length(row)
    widths
  }
}
