package hypercube.spark.layout.reduction

import java.util.concurrent.ExecutionException

import scala.collection.mutable

import hypercube.core.layout.KeyDegrees
import hypercube.spark.layout.CountedKey
import hypercube.spark.logical.TableKey

/**
 * Asks a layout how the survivors of one reduction are spread over keys. The members count them by bucket, and add up the counts, so
 * no row moves. All the keys that have been announced are counted in one trip.
 */
private[reduction] final class SurvivorDegrees(planner: ReductionPlanner, run: ReductionRun, onSent: Long => Unit) {
  private val announced = mutable.LinkedHashSet.empty[(Int, TableKey)]
  private val known = mutable.Map.empty[(Int, TableKey), Option[KeyDegrees]]
  private var trips = 0

  def announce(atom: Int, key: TableKey): Unit = synchronized {
    if (!known.contains(atom -> key) && rowsOf(atom) <= SurvivorDegrees.MostRows) announced += atom -> key
  }

  /** None if they are too many to count, or have been lost. */
  def of(atom: Int, key: TableKey): Option[KeyDegrees] = synchronized {
    announce(atom, key)
    if (announced(atom -> key)) countAnnounced()
    known.get(atom -> key).flatten
  }

  private def countAnnounced(): Unit = {
    val wanted = announced.toSeq
    announced.clear()
    trips += 1
    val counts =
      try run.generation.countKeys(run.id, trips, wanted.map((counted _).tupled), onSent).map(Some(_))
      catch { case _: ExecutionException => wanted.map(_ => None) }
    known ++= wanted.zip(counts.map(_.map(rows => KeyDegrees.counted(rows, rows))))
  }

  private def counted(atom: Int, key: TableKey): CountedKey = {
    val columns = key.columns.map(_._1).distinct
    val inLayout = planner.atoms(atom).read.columns.zip(planner.columns(atom)).toMap
    val buckets = java.lang.Long.highestOneBit(4 * rowsOf(atom) + 1).toInt.min(SurvivorDegrees.MostBuckets)
    CountedKey(atom, columns.map(inLayout).toArray, key.word(columns.indexOf), buckets)
  }

  private def rowsOf(atom: Int): Long = run.result.atoms.get(atom).rows
}

private[reduction] object SurvivorDegrees {
  private val MostBuckets = 1 << 13

  /** Counting these takes milliseconds. More would fill each bucket with more rows than most keys have in their table. */
  private val MostRows = 250000L
}

/** One of the atoms of a reduction, as a scan of its survivors knows it. */
private[spark] final class SurvivingAtom private[spark] (degrees: SurvivorDegrees, private[reduction] val atom: Int) {

  /** Says that its degrees will soon be asked for. */
  def announce(key: TableKey): Unit = degrees.announce(atom, key)

  def degreesOf(key: TableKey): Option[KeyDegrees] = degrees.of(atom, key)
}
