package hypercube.spark.layout

import java.util.{Comparator, SplittableRandom}

import scala.jdk.CollectionConverters._

import hypercube.core.layout.LayoutBuilder
import hypercube.core.tile.ColumnarRows
import hypercube.spark.runtime.codegen.KeyWords
import org.apache.datasketches.frequencies.{ErrorType, LongsSketch}
import org.apache.spark.sql.catalyst.expressions.Expression

/**
 * What a table's rows take while they are built into shards. A hub's rows or the wide ones may lie together anywhere, so it
 * is taken all over the table, as [[TableSurvey]] tells.
 *
 * @param keyBytes by copy and key, about the part of the bytes that each frequent key has
 */
private[layout] final case class TableCensus(rows: Long, bytes: Long, keyBytes: Map[(Int, Long), Long]) {
  def rowBytes: Double = (bytes.toDouble / rows.max(1)).max(LayoutBuilder.SORT_BYTES)

  /** What the rows take at most while they wait for their shards. */
  def parcelBytes: Long = bytes - rows * LayoutBuilder.SORT_BYTES

  /** Of a table with so many rows, from which these were drawn. */
  def scaledTo(tableRows: Long): TableCensus = {
    def scaled(part: Long) = math.round(part * (tableRows.toDouble / rows.max(1)))
    if (rows == 0) this else TableCensus(tableRows, scaled(bytes), keyBytes.transform((_, own) => scaled(own)))
  }

}

private[layout] object TableCensus {
  val Empty: TableCensus = TableCensus(0, 0, Map.empty)

  /** A key's bytes are then right to a thousandth of its split's. */
  private val SketchSlots = 4096
  private val KeysOfASplit = 128

  private val KeptKeys = 4096

  private val DrawnRows = 8192

  /** Of all their rows, without the keys that are too rare to matter, of which each part brings more. */
  def sum(parts: Seq[TableCensus]): TableCensus = {
    val keyBytes = new java.util.HashMap[(Int, Long), Long]
    for (part <- parts; (key, bytes) <- part.keyBytes) keyBytes.merge(key, bytes, _ + _)
    val byBytes: Comparator[((Int, Long), Long)] = (one, other) => java.lang.Long.compare(one._2, other._2)
    val kept = com.google.common.collect.Ordering.from(byBytes).greatestOf(keyBytes.asScala.iterator.asJava, KeptKeys)
    TableCensus(parts.map(_.rows).sum, parts.map(_.bytes).sum, kept.asScala.toMap)
  }

  /** @param keys by copy */
  def ofSplit(chunks: Iterator[ColumnarRows], keys: Seq[Expression]): TableCensus = {
    val sketches = keys.map(_ => new LongsSketch(SketchSlots))
    val random = new SplittableRandom(0)
    var (rows, bytes) = (0L, 0L)
    for (chunk <- chunks) {
      val widths = widthsOf(chunk)
      rows += chunk.size
      bytes += java.util.Arrays.stream(widths).sum
      val (picked, weights) = drawByBytes(widths, random)
      for ((key, sketch) <- keys.zip(sketches)) {
        val words = KeyWords.of(key, chunk)
        for (at <- picked.indices) sketch.update(words(picked(at)), weights(at))
      }
    }
    val frequent = for {
      (sketch, copy) <- sketches.zipWithIndex
      key <- sketch.getFrequentItems(ErrorType.NO_FALSE_NEGATIVES).sortBy(-_.getEstimate).take(KeysOfASplit)
    } yield (copy, key.getItem) -> key.getEstimate
    TableCensus(rows, bytes, frequent.toMap)
  }

  /**
   * Cuts a large chunk's bytes into equal stretches, and draws the row at a random byte of each to stand for it. Gives those rows
   * and their stretches' bytes, or all the rows of a small chunk.
   */
  private def drawByBytes(widths: Array[Long], random: SplittableRandom): (Array[Int], Array[Long]) =
    if (widths.length <= DrawnRows) (widths.indices.toArray, widths)
    else {
      val stretch = java.util.Arrays.stream(widths).sum / DrawnRows
      val picked = new Array[Int](DrawnRows)
      var row = 0
      var end = widths(0)
      var at = 0
      while (at < DrawnRows) {
        val drawn = at * stretch + random.nextLong(stretch)
        while (end <= drawn) {
          row += 1
          end += widths(row)
        }
        picked(at) = row
        at += 1
      }
      (picked, Array.fill(DrawnRows)(stretch))
    }

  private def widthsOf(chunk: ColumnarRows): Array[Long] = {
    val widths = new Array[Long](chunk.size)
    java.util.Arrays.fill(widths, LayoutBuilder.rowBytes(chunk.columns.length))
    for (column <- chunk.columns if column.heap != null)
      java.util.Arrays.setAll(widths, (row: Int) => widths(row) + column.length(row))
    widths
  }
}
