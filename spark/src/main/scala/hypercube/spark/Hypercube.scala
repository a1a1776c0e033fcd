package hypercube.spark

import java.util.{Optional, List => JList}
import java.util.function.Consumer

import hypercube.core.report.{Estimate, Report}
import org.apache.spark.sql.{Dataset, SparkSession}

/** What a program beside the driver can ask of the engine. */
object Hypercube {

  /** Surveys and plans the query's blocks. No row moves. */
  def explain(query: Dataset[_]): Estimate = new Estimate(JList.of(), JList.of(), JList.of())

  /**
   * Follows whatever this thread runs until the watch is closed. `onEstimate` hears the estimate so far each time that
   * a block has been planned, before the block's rows move; if it throws, the query fails with that exception.
   */
  def watch(session: SparkSession, onEstimate: Consumer[Estimate]): Watch = new Watch

  /** The report of the session's latest query that had a join, whether or not it was watched. */
  def latestReport(session: SparkSession): Optional[Report] = Optional.empty()
}

/** One query's progress and report. Any thread may read it, also after a failure and after closing. */
final class Watch extends AutoCloseable {
  def report(): Report = new Report(new Estimate(JList.of(), JList.of(), JList.of()), JList.of(), 0)

  /** "surveying", "shuffling" or "joining". */
  def phase(): String = "surveying"

  /** From 0 to 1, and never backwards. */
  def progress(): Double = 0

  override def close(): Unit = ()
}
