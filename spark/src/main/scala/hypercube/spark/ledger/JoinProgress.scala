package hypercube.spark.ledger

import java.util.{Collections, LinkedHashMap}

import scala.jdk.CollectionConverters._

import hypercube.core.report.{JoinEstimate, JoinReport}
import hypercube.core.schedule.JoinStageScheduler

/** The phase, estimate and timings of one join. It holds no object of Spark's, so a report can outlive the query. */
final class JoinProgress(round: Int) {
  private val phaseMillis = new LinkedHashMap[String, java.lang.Long]
  private var current = "survey"
  private var sinceNanos = System.nanoTime
  private var planned: Option[JoinEstimate] = None
  private var grid: Option[JoinStageScheduler] = None
  private var counts: () => JoinProgress.Counts = () => JoinProgress.Counts()
  private var reduction = (0L, 0)
  private var remoteFraction = 0.0
  private var overheadBytes = 0L
  private var notes = Seq.empty[String]
  private var isCharged = false
  private var lookedUpRows: Option[Long] = None

  def estimate: Option[JoinEstimate] = synchronized(planned.map(_.after(reduction._1, reduction._2, notes.asJava)))

  /** The tiles that went from one executor to another, if cells lie as evenly as their mappers, and their overhead. */
  def networkBytes: Long =
    (report.fold(0L)(_.bytes) * synchronized(remoteFraction)).toLong + synchronized(overheadBytes)

  def addNote(note: String): Unit = synchronized(notes :+= note)

  def phase: String = synchronized {
    def reached(step: String) = current == step || phaseMillis.containsKey(step)
    if (reached("join")) "joining" else if (reached("map")) "packing" else "surveying"
  }

  def fraction: Double = synchronized(current) match {
    case "survey" => 0
    case "plan" | "turn" | "map" => 0.3
    case "join" => 0.5 + 0.5 * synchronized(grid).fold(0.0)(_.progress)
    case _ => 1
  }

  def report: Option[JoinReport] = {
    val (estimate, scheduler, count, millis) = synchronized((planned, grid, counts, millisSoFar))
    def withoutGrid(workers: Int) = {
      val now = count()
      def ofEachCell(figure: java.lang.Long) = Collections.nCopies(now.cells, figure)
      val (cellRows, cellMillis) = (ofEachCell(now.cellRows), ofEachCell(millis.getOrDefault("join", 0L)))
      new JoinReport(workers, round, now.rows, now.bytes, cellRows, cellMillis, millis, now.events.asJava)
    }
    estimate.map(block => scheduler.fold(withoutGrid(block.workers))(_.report(block.workers, round, millis)))
  }

  /** A single cell's join lasts as long as its query, whose report is published before either has ended. */
  private def millisSoFar: LinkedHashMap[String, java.lang.Long] = {
    val millis = new LinkedHashMap(phaseMillis)
    if (current == "join") millis.put(current, (System.nanoTime - sinceNanos) / 1000000)
    millis
  }

  private[spark] def reduced(filterBytes: Long, passes: Int, millis: Long, remarks: Seq[String]): Unit = synchronized {
    reduction = (reduction._1 + filterBytes, reduction._2 + passes)
    phaseMillis.merge("reduce", millis, (sum, more) => sum + more)
    notes ++= remarks
  }

  /** The estimate, for the first caller who asks once there is one, and otherwise 0. */
  private[spark] def takeCharge(): Long = synchronized {
    val rows = planned.filterNot(_ => isCharged).fold(0L)(_.rows)
    isCharged ||= planned.isDefined
    rows
  }

  /** A grid gives up to so many rows of its retry budget to the query's other fetches, and returns how many. */
  private[spark] def lend(rows: Long): Long = synchronized(grid).fold(0L)(_.lend(rows))

  /** For a round whose estimate may be loose, so that it must not be held against a limit. */
  private[spark] def chargesByTasks(): Unit = synchronized { isCharged = true }

  /** The block itself counts only so many rows. The rest of its estimate is for exchanges, which count their own. */
  private[spark] def runsAsProbes(rows: Long): Unit = synchronized {
    lookedUpRows = Some(rows)
    chargesByTasks()
  }

  private[spark] def isOfProbes: Boolean = synchronized(lookedUpRows.isDefined)

  /** The most rows that the block may come to count. */
  private[spark] def mostCountedRows: Double =
    synchronized(lookedUpRows.fold(1.5 * planned.fold(0L)(_.rows))(_.toDouble))

  private[spark] def addOverhead(bytes: Long): Unit = synchronized(overheadBytes += bytes)

  private[spark] def spreadOver(executors: Int): Unit = synchronized { remoteFraction = 1 - 1.0 / executors }

  private[spark] def enter(phase: String): Unit = synchronized {
    val now = System.nanoTime
    phaseMillis.put(current, (now - sinceNanos) / 1000000)
    current = phase
    sinceNanos = now
  }

  private[spark] def fetched(millis: Long): Unit =
    synchronized(phaseMillis.merge("fetch, summed over tasks", millis, (sum, more) => sum + more))

  private[spark] def estimated(estimate: JoinEstimate, scheduler: Option[JoinStageScheduler]): Unit = synchronized {
    planned = Some(estimate)
    grid = scheduler
  }

  /** For a block that moves rows without a grid. `count` must not refer to the block's plan. */
  private[spark] def countedBy(count: () => JoinProgress.Counts): Unit = synchronized { counts = count }
}

private[spark] object JoinProgress {

  /** What a block without a grid has moved so far. Each of its cells has the same rows. */
  final case class Counts(
      rows: Long = 0,
      bytes: Long = 0,
      cells: Int = 0,
      cellRows: Long = 0,
      events: Seq[JoinReport.Event] = Nil)
}
