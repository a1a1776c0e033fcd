package hypercube.spark.site

import java.util.UUID

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.route.Routing
import hypercube.core.shuffle.{TileTotals, TileWriter}
import hypercube.core.survey.{Probe, Sketch}
import hypercube.core.tile.Chunk

/** What is done with the chunks of some splits. Results merge in any order. */
sealed trait Pass[R <: AnyRef] extends Serializable {

  /** The atoms whose rows it looks at. */
  def atoms: Long

  def run(errand: Errand, round: RoundSite, splits: Iterator[(Int, Iterator[Chunk])]): R

  def merge(left: R, right: R): R

  final def mergeAll(results: Iterable[AnyRef]): Option[R] = results.map(_.asInstanceOf[R]).reduceOption(merge)
}

/** Sketches, by the index of their probe. */
final case class SurveyPass(probes: Seq[Probe]) extends Pass[Map[Int, Sketch]] {
  override def atoms: Long = probes.map(_.twins).sum

  override def run(errand: Errand, round: RoundSite, splits: Iterator[(Int, Iterator[Chunk])]): Map[Int, Sketch] = {
    val sketches = mutable.Map.empty[Int, Sketch]
    for ((split, chunks) <- splits) {
      val source = errand.sourceOf(split)
      val reading = errand.readings(source)
      val open =
        for ((probe, index) <- probes.zipWithIndex if errand.query.atom(probe.atom).source == source)
          yield sketches
            .getOrElseUpdate(index, new Sketch(errand.query, probe))
            .split(errand.query, split - reading.firstSplit, reading.splits, reading.selection.name)
      chunks.foreach(chunk => open.foreach(_.add(chunk)))
      open.foreach(_.close())
    }
    sketches.toMap
  }

  override def merge(left: Map[Int, Sketch], right: Map[Int, Sketch]): Map[Int, Sketch] =
    left ++ right.transform((index, sketch) => left.get(index).fold(sketch)(_.add(sketch)))
}

/** @param digests by split */
final case class Mapped(totals: TileTotals, digests: Map[Int, Long], outputs: Seq[Output]) {
  def bytes: Long = totals.bytes.values.sum

  def bytesByExecutor: Map[String, Long] = outputs.groupMapReduce(_.server.executor)(_.bytes)(_ + _)
}

/** The map side. As a `rehearsal` it packs the same tiles and throws them away, which makes an estimate exact. */
final case class MapPass(routing: Routing, blockRows: Int, rehearsal: Boolean) extends Pass[Mapped] {
  override def atoms: Long = -1

  override def run(errand: Errand, round: RoundSite, splits: Iterator[(Int, Iterator[Chunk])]): Mapped =
    round.buffers.lend(write(errand, round, splits, _))

  private def write(errand: Errand, round: RoundSite, splits: Iterator[(Int, Iterator[Chunk])], bufferBytes: Int) = {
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
      Output(UUID.randomUUID.toString, digests.keys.toArray, round.server, segments.result(), totals.bytes.values.sum)
    Mapped(totals, digests, Seq(output))
  }

  override def merge(left: Mapped, right: Mapped): Mapped =
    Mapped(left.totals.add(right.totals), left.digests ++ right.digests, left.outputs ++ right.outputs)
}
