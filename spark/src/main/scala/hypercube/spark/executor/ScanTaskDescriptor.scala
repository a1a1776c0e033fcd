package hypercube.spark.executor

import hypercube.core.query.JoinQuery
import hypercube.core.stats.KeyFilter
import hypercube.spark.codegen.SourceSelection
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.sql.internal.SQLConf

/** How a source's rows are cached between passes. */
sealed trait InputCaching extends Serializable

object InputCaching {

  /** Selected, in the executors' memory, for this round. */
  final case class ForJoin(cacheId: Int) extends InputCaching

  /**
   * As scanned, in the executors' memory, for any query. `columns` are those that this one reads, and `rows`
   * how many each split must have.
   */
  final case class Shared(cacheId: Int, columns: Seq[Int], rows: Array[Long]) extends InputCaching

  /** As scanned, in Spark's own cache, because computing them again would be costly or give other rows. */
  case object BySpark extends InputCaching
}

/** One source of a round. Splits are numbered through all the sources, and this one has `splits` from `firstSplit` on. */
final case class SourceScan(selection: SourceSelection, caching: InputCaching, firstSplit: Int, splits: Int)

/** A key filter on an atom. A large one travels as a broadcast, which only a pass that needs it reads. */
final case class AppliedKeyFilter(atom: Int, column: Int, filter: Either[KeyFilter, Broadcast[KeyFilter]])

/**
 * One pass over a round's inputs, with all that an executor needs for it.
 *
 * @param settings the session's, which some expressions read as they run
 */
final case class ScanTaskDescriptor(
    round: Int,
    query: JoinQuery,
    sourceScans: Seq[SourceScan],
    keyFilters: Seq[AppliedKeyFilter],
    pass: ScanPass[_ <: AnyRef],
    settings: Map[String, String]) {
  @transient private lazy val conf = {
    val conf = new SQLConf
    settings.foreach { case (name, value) => conf.setConfString(name, value) }
    conf
  }

  /** Spark does this for its tasks, and for no other thread. */
  def underSettings[T](work: => T): T = SQLConf.withExistingConf(conf)(work)

  def sourceOf(split: Int): Int =
    sourceScans.indexWhere(sourceScan => split < sourceScan.firstSplit + sourceScan.splits)
}
