package hypercube.spark

import java.util.function.Consumer

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.report.{Estimate, Report}
import hypercube.spark.round.Progress

/** One query's progress and report. Any thread may read it, also after a failure and after closing. */
final class Watch private[spark] (onEstimate: Consumer[Estimate], onClose: () => Unit) extends AutoCloseable {
  private var rounds = Vector.empty[Progress]
  private var fallbacks = Vector.empty[String]
  private val exchangeRows = mutable.Map.empty[Int, Long]
  private var furthest = 0.0

  def report(): Report = {
    val (followed, otherRows) = synchronized((rounds, exchangeRows.values.sum))
    new Report(estimate, followed.flatMap(_.report).asJava, otherRows)
  }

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

  private[spark] def follow(round: Progress): Unit = synchronized(rounds :+= round)

  private[spark] def announce(): Unit = onEstimate.accept(estimate)

  private[spark] def leftToSpark(join: String): Unit = synchronized { fallbacks = (fallbacks :+ join).distinct }

  private[spark] def exchanged(exchange: Int, rows: Long): Unit = synchronized(exchangeRows(exchange) = rows)

  private[spark] def hasJoin: Boolean = synchronized(rounds.nonEmpty || fallbacks.nonEmpty)

  private def estimate: Estimate = {
    val (followed, left) = synchronized((rounds, fallbacks))
    new Estimate(followed.flatMap(_.estimate).asJava, left.asJava, java.util.List.of())
  }
}
