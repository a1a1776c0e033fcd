package hypercube.spark.exec.grid

import java.util.UUID

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.route.TileRouting
import hypercube.core.shuffle.{TileTotals, TileWriter}
import hypercube.core.stats.{AtomSketch, StatisticsRequest}
import hypercube.core.tile.InputChunk
import hypercube.spark.runtime.MapOutput

/** One pass over the chunks of some splits, which collects statistics or writes tiles. Results merge in any order. */
sealed trait ScanPass[R <: AnyRef] extends Serializable {

  /** The atoms whose rows it looks at. */
  def atoms: Long

  def run(scanTask: ScanTaskDescriptor, round: ExecutorJoinState, splits: Iterator[(Int, Iterator[InputChunk])]): R

  def merge(left: R, right: R): R

  /** About what one split's result takes on its way, however few its rows are. */
  def resultBytes: Long

  /** What an executor sends for all the splits that it holds. */
  def answer(scanTask: ScanTaskDescriptor, results: Iterable[AnyRef]): Option[R] = mergeAll(results)

  final def mergeAll(results: Iterable[AnyRef]): Option[R] = results.map(_.asInstanceOf[R]).reduceOption(merge)
}

/** Collects statistics. Its result holds a sketch for each request, by the request's index. */
final case class StatisticsPass(requests: Seq[StatisticsRequest]) extends ScanPass[Map[Int, AtomSketch]] {
  override def atoms: Long = requests.map(_.twins).sum

  /** A count takes a byte or two, and the rest is for the names of frequent keys. */
  override def resultBytes: Long = requests.map(request => request.keys.size * (2L * request.slots + 8192)).sum

  override def run(
      scanTask: ScanTaskDescriptor,
      round: ExecutorJoinState,
      splits: Iterator[(Int, Iterator[InputChunk])]): Map[Int, AtomSketch] = {
    val sketches = mutable.Map.empty[Int, AtomSketch]
    for ((split, chunks) <- splits) {
      val source = scanTask.sourceOf(split)
      val sourceScan = scanTask.sourceScans(source)
      val open =
        for ((request, index) <- requests.zipWithIndex if scanTask.query.atom(request.atom).source == source)
          yield sketches
            .getOrElseUpdate(index, new AtomSketch(scanTask.query, request))
            .split(scanTask.query, split - sourceScan.firstSplit, sourceScan.splits, sourceScan.selection.name)
      chunks.foreach(chunk => open.foreach(_.add(chunk)))
      open.foreach(_.close())
    }
    sketches.toMap
  }

  /** Only survivors are condensed. The plan for a table's own splits must not depend on who has read them. */
  override def answer(scanTask: ScanTaskDescriptor, results: Iterable[AnyRef]): Option[Map[Int, AtomSketch]] = {
    val merged = mergeAll(results)
    for (sketches <- merged; (index, sketch) <- sketches) {
      scanTask.sourceScans(scanTask.query.atom(requests(index).atom).source) match {
        case SourceScan(_, InputCaching.ForJoin(_, Some(_), _), _, shards) => sketch.condense(shards)
        case _ =>
      }
    }
    merged
  }

  override def merge(left: Map[Int, AtomSketch], right: Map[Int, AtomSketch]): Map[Int, AtomSketch] =
    left ++ right.transform((index, sketch) => left.get(index).fold(sketch)(_.add(sketch)))
}

/**
 * What the map side has written.
 *
 * @param digests by split, a hash of its rows, to check that mapping it again gives the same
 */
final case class MapPassResult(
    totals: TileTotals,
    digests: Map[Int, Long],
    outputs: Seq[MapOutput],
    largestSplitRows: Long,
    largestSplitBytes: Long) {
  def bytes: Long = totals.bytes.values.sum

  def bytesByExecutor: Map[String, Long] = outputs.groupMapReduce(_.server.executor)(_.bytes)(_ + _)
}

/**
 * The map side. As a `dryRun` it packs the same tiles and throws them away, which makes an estimate exact.
 *
 * @param outputBytes an output of this size takes no further split, since a fetch that breaks off may waste all of it
 */
final case class MapPass(routing: TileRouting, blockRows: Int, outputBytes: Long, dryRun: Boolean)
    extends ScanPass[MapPassResult] {
  override def atoms: Long = -1

  /** Three counts for each tile. */
  override def resultBytes: Long = 8L * routing.tiles

  override def run(
      scanTask: ScanTaskDescriptor,
      round: ExecutorJoinState,
      splits: Iterator[(Int, Iterator[InputChunk])]): MapPassResult =
    round.buffers.lend { bufferBytes =>
      var result = write(scanTask, round, splits, bufferBytes)
      while (splits.hasNext) result = merge(result, write(scanTask, round, splits, bufferBytes))
      result
    }

  /** Writes one output, and leaves the splits that it has no room for. */
  private def write(
      scanTask: ScanTaskDescriptor,
      round: ExecutorJoinState,
      splits: Iterator[(Int, Iterator[InputChunk])],
      bufferBytes: Int) = {
    val segments = Array.newBuilder[Long]
    val writer = new TileWriter(
      routing,
      blockRows,
      bufferBytes,
      () => round.scratchFile(),
      (tileBytes, blocks) => if (!dryRun) segments += round.writeSegment(tileBytes, blocks.asScala))
    var digests = Map.empty[Int, Long]
    while (writer.bytes < outputBytes && splits.hasNext) {
      val (split, chunks) = splits.next()
      digests += split -> writer.write(scanTask.sourceOf(split), split, chunks.asJava)
    }
    val totals = writer.finish()
    val output =
      MapOutput(
        UUID.randomUUID.toString,
        digests.keys.toArray,
        round.server,
        segments.result(),
        totals.rows.values.sum,
        totals.bytes.values.sum)
    MapPassResult(totals, digests, Seq(output), writer.largestSplitRows, writer.largestSplitBytes)
  }

  override def merge(left: MapPassResult, right: MapPassResult): MapPassResult =
    MapPassResult(
      left.totals.add(right.totals),
      left.digests ++ right.digests,
      left.outputs ++ right.outputs,
      left.largestSplitRows.max(right.largestSplitRows),
      left.largestSplitBytes.max(right.largestSplitBytes)
    )
}
