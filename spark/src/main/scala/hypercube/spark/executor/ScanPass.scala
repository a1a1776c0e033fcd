package hypercube.spark.executor

import java.util.UUID

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.route.TileRouting
import hypercube.core.shuffle.{TileTotals, TileWriter}
import hypercube.core.stats.{AtomSketch, StatisticsRequest}
import hypercube.core.tile.InputChunk

/** What is done with the chunks of some splits. Results merge in any order. */
sealed trait ScanPass[R <: AnyRef] extends Serializable {

  /** The atoms whose rows it looks at. */
  def atoms: Long

  def run(errand: ScanTaskDescriptor, round: ExecutorJoinState, splits: Iterator[(Int, Iterator[InputChunk])]): R

  def merge(left: R, right: R): R

  final def mergeAll(results: Iterable[AnyRef]): Option[R] = results.map(_.asInstanceOf[R]).reduceOption(merge)
}

/** Sketches, by the index of their probe. */
final case class StatisticsPass(probes: Seq[StatisticsRequest]) extends ScanPass[Map[Int, AtomSketch]] {
  override def atoms: Long = probes.map(_.twins).sum

  override def run(
      errand: ScanTaskDescriptor,
      round: ExecutorJoinState,
      splits: Iterator[(Int, Iterator[InputChunk])]): Map[Int, AtomSketch] = {
    val sketches = mutable.Map.empty[Int, AtomSketch]
    for ((split, chunks) <- splits) {
      val source = errand.sourceOf(split)
      val reading = errand.readings(source)
      val open =
        for ((probe, index) <- probes.zipWithIndex if errand.query.atom(probe.atom).source == source)
          yield sketches
            .getOrElseUpdate(index, new AtomSketch(errand.query, probe))
            .split(errand.query, split - reading.firstSplit, reading.splits, reading.selection.name)
      chunks.foreach(chunk => open.foreach(_.add(chunk)))
      open.foreach(_.close())
    }
    sketches.toMap
  }

  override def merge(left: Map[Int, AtomSketch], right: Map[Int, AtomSketch]): Map[Int, AtomSketch] =
    left ++ right.transform((index, sketch) => left.get(index).fold(sketch)(_.add(sketch)))
}

/** @param digests by split */
final case class MapPassResult(totals: TileTotals, digests: Map[Int, Long], outputs: Seq[MapOutput]) {
  def bytes: Long = totals.bytes.values.sum

  def bytesByExecutor: Map[String, Long] = outputs.groupMapReduce(_.server.executor)(_.bytes)(_ + _)
}

/** The map side. As a `rehearsal` it packs the same tiles and throws them away, which makes an estimate exact. */
final case class MapPass(routing: TileRouting, blockRows: Int, rehearsal: Boolean) extends ScanPass[MapPassResult] {
  override def atoms: Long = -1

  override def run(
      errand: ScanTaskDescriptor,
      round: ExecutorJoinState,
      splits: Iterator[(Int, Iterator[InputChunk])]): MapPassResult =
    round.buffers.lend(write(errand, round, splits, _))

  private def write(
      errand: ScanTaskDescriptor,
      round: ExecutorJoinState,
      splits: Iterator[(Int, Iterator[InputChunk])],
      bufferBytes: Int) = {
    val segments = Array.newBuilder[Long]
    val writer = new TileWriter(
      routing,
      blockRows,
      bufferBytes,
      (tileBytes, blocks) => if (!rehearsal) segments += round.writeSegment(tileBytes, blocks.asScala))
    val digests = splits.map { case (split, chunks) =>
      split -> writer.write(errand.sourceOf(split), split, chunks.asJava)
    }.toMap
    val totals = writer.finish()
    val output =
      MapOutput(
        UUID.randomUUID.toString,
        digests.keys.toArray,
        round.server,
        segments.result(),
        totals.bytes.values.sum)
    MapPassResult(totals, digests, Seq(output))
  }

  override def merge(left: MapPassResult, right: MapPassResult): MapPassResult =
    MapPassResult(left.totals.add(right.totals), left.digests ++ right.digests, left.outputs ++ right.outputs)
}
