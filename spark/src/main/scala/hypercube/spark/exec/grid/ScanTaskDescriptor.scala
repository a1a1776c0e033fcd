package hypercube.spark.exec.grid

import hypercube.core.query.JoinQuery
import hypercube.core.stats.KeyFilter
import hypercube.spark.layout.SurvivorSet
import hypercube.spark.runtime.codegen.{SessionSettings, SourceSelection}
import org.apache.spark.broadcast.Broadcast

/** How a source's rows are cached between passes. */
sealed trait InputCaching extends Serializable

object InputCaching {

  /**
   * Selected, in the executors' memory, for this round.
   *
   * @param survivors if the source is these, a split is a shard, and its owner can read it without a task
   * @param keepsItsOrder whether another scan gives the rows in the same order. Otherwise equal rows are not combined
   */
  final case class ForJoin(cacheId: Int, survivors: Option[SurvivorSet], keepsItsOrder: Boolean = true)
      extends InputCaching

  /** As scanned, in blocks of an RDD that have these numbers. A holder can read those in its memory without a task. */
  final case class InBlocks(rdd: Int, numbers: Array[Int]) extends InputCaching

  /** As scanned, in Spark's own cache, because computing them again would move rows, run a user's code or give other rows. */
  case object BySpark extends InputCaching
}

/** One source of a round. Splits are numbered through all the sources, and this one has `splits` from `firstSplit` on. */
final case class SourceScan(selection: SourceSelection, caching: InputCaching, firstSplit: Int, splits: Int)

/** A key filter on an atom. A large one travels as a broadcast, which only a pass that needs it reads. */
final case class AppliedKeyFilter(atom: Int, column: Int, filter: Either[KeyFilter, Broadcast[KeyFilter]])

/** One pass over a round's inputs, with all that an executor needs for it. */
final case class ScanTaskDescriptor(
    round: Int,
    query: JoinQuery,
    sourceScans: Seq[SourceScan],
    keyFilters: Seq[AppliedKeyFilter],
    pass: ScanPass[_ <: AnyRef],
    settings: SessionSettings) {

  def sourceOf(split: Int): Int =
    sourceScans.indexWhere(sourceScan => split < sourceScan.firstSplit + sourceScan.splits)
}
