package hypercube.spark

import java.util.function.Consumer

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.report.{Estimate, Report}
import hypercube.spark.round.{Audience, Progress}

/** One query's progress and report. Any thread may read it, also after a failure and after closing. */
final class Watch private[spark] (onEstimate: Consumer[Estimate], onClose: () => Unit) extends AutoCloseable {
  private var rounds = Vector.empty[Progress]
  private var fallbacks = Vector.empty[String]
  private val exchangeRows = mutable.Map.empty[Int, Long]
  private var borrowed = Vector.empty[Progress]
  private var siftedRows = 0L
  private var furthest = 0.0

  def report(): Report = {
    val (followed, lent, otherRows) = synchronized((rounds, borrowed, exchangeRows.values.sum + siftedRows))
    new Report(estimate, followed.flatMap(_.report).asJava, otherRows, lent.flatMap(_.report).map(_.rows).sum)
  }

  /** Until it has, the phase and the progress say nothing. */
  def hasRounds(): Boolean = synchronized(rounds.nonEmpty)

  /** "surveying", "packing" or "joining". Rows move only in the last, after the estimate. */
  def phase(): String = synchronized(rounds).lastOption.fold("surveying")(_.phase)

  /** From 0 to 1, and never backwards. */
  def progress(): Double = {
    val fractions = synchronized(rounds).map(_.fraction)
    synchronized {
      furthest = math.max(furthest, fractions.sum / math.max(1, fractions.size))
      furthest
    }
  }

  override def close(): Unit = onClose()

  private[spark] object audience extends Audience {
    override def follow(round: Progress): Unit = Watch.this.synchronized(rounds :+= round)

    override def announce(): Unit = onEstimate.accept(estimate)

    override def borrow(round: Progress): Unit = Watch.this.synchronized {
      rounds :+= round
      borrowed :+= round
    }

    override def forget(round: Progress): Unit = Watch.this.synchronized {
      rounds = rounds.diff(Seq(round))
      borrowed = borrowed.diff(Seq(round))
    }

    override def moved(otherRows: Long): Unit = Watch.this.synchronized(siftedRows += otherRows)
  }

  private[spark] def leftToSpark(join: String): Unit = synchronized { fallbacks = (fallbacks :+ join).distinct }

  private[spark] def exchanged(exchange: Int, rows: Long): Unit = synchronized(exchangeRows(exchange) = rows)

  private[spark] def hasJoin: Boolean = synchronized(rounds.nonEmpty || fallbacks.nonEmpty)

  private def estimate: Estimate = {
    val (followed, left) = synchronized((rounds, fallbacks))
    new Estimate(followed.flatMap(_.estimate).asJava, left.asJava, java.util.List.of())
  }
}
