package hypercube.spark.site

import hypercube.core.query.Query
import hypercube.core.survey.KeyFilter
import hypercube.spark.columns.Selection
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.sql.internal.SQLConf

/** Where a source's rows wait between passes. */
sealed trait Keeping extends Serializable

object Keeping {

  /** Selected, in the executors' memory, for this round. */
  final case class ForRound(family: Int) extends Keeping

  /**
   * As scanned, in the executors' memory, for any query. `columns` are those that this one reads, and `rows`
   * how many each split must have.
   */
  final case class Shared(family: Int, columns: Seq[Int], rows: Array[Long]) extends Keeping

  /** As scanned, in Spark's own cache, because computing them again would be costly or give other rows. */
  case object BySpark extends Keeping
}

/** One source of a round. Splits are numbered through all the sources, and this one has `splits` from `firstSplit` on. */
final case class Reading(selection: Selection, keeping: Keeping, firstSplit: Int, splits: Int)

/** A key filter on an atom. A large one travels as a broadcast, which only a pass that needs it reads. */
final case class Restriction(atom: Int, column: Int, filter: Either[KeyFilter, Broadcast[KeyFilter]])

/**
 * One pass over a round's inputs, with all that an executor needs for it.
 *
 * @param settings the session's, which some expressions read as they run
 */
final case class Errand(
    round: Int,
    query: Query,
    readings: Seq[Reading],
    restrictions: Seq[Restriction],
    pass: Pass[_ <: AnyRef],
    settings: Map[String, String]) {
  @transient private lazy val conf = {
    val conf = new SQLConf
    settings.foreach { case (name, value) => conf.setConfString(name, value) }
    conf
  }

  /** Spark does this for its tasks, and for no other thread. */
  def underSettings[T](work: => T): T = SQLConf.withExistingConf(conf)(work)

  def sourceOf(split: Int): Int = readings.indexWhere(reading => split < reading.firstSplit + reading.splits)
}
