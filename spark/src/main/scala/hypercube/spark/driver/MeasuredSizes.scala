package hypercube.spark.driver

import scala.collection.mutable
import scala.util.control.NonFatal

import hypercube.core.report.JoinException
import hypercube.spark.recognise.{BroadcastPlanner, TableSnapshot}
import hypercube.spark.scope.QueryScopes
import org.apache.spark.SparkException
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PlanInternals

/** Learns by a Spark job how large the rows of a plain plan are. No row leaves its task. */
private[spark] object MeasuredSizes {

  /** A query is planned several times, and a snapshot never changes. */
  private val known = mutable.WeakHashMap.empty[LogicalPlan, Map[Seq[Int], Option[BroadcastPlanner.Size]]]

  private val isGuessing = ThreadLocal.withInitial[Boolean](() => false)

  /** Takes every plan for small while this thread does the work, and so runs no job. No plan that it makes may be run. */
  def guessing[T](work: => T): T = {
    isGuessing.set(true)
    try work
    finally isGuessing.remove()
  }

  /**
   * A task stops once it has seen more than could be copied.
   *
   * @param columns the places of those to be measured
   * @return None if a row raises an error, which the query itself may never meet
   */
  def of(session: SparkSession)(plan: LogicalPlan, columns: Seq[Int]): Option[BroadcastPlanner.Size] =
    if (isGuessing.get) Some(BroadcastPlanner.Size(0, 0)) else measuredOnce(session, plan, columns)

  private def measuredOnce(session: SparkSession, plan: LogicalPlan, columns: Seq[Int]) =
    synchronized(known.get(plan)).flatMap(_.get(columns)).getOrElse {
      val size = measure(session, Project(columns.map(plan.output), plan))
      if (plan.collectLeaves().forall(TableSnapshot.of(_).isDefined)) {
        synchronized(known(plan) = known.getOrElse(plan, Map.empty) + (columns -> size))
      }
      size
    }

  /** The job has a scope of its own, since its failure would otherwise stop the rest of the query. */
  private def measure(session: SparkSession, plan: LogicalPlan): Option[BroadcastPlanner.Size] = try {
    val rows = PlanInternals.resume(session, plan).executedPlan.execute()
    val sizes = QueryScopes.of(session.sparkContext).apart(_ => session.sparkContext.runJob(rows, sizeOf _))
    Some(sizes.foldLeft(BroadcastPlanner.Size(0, 0))(_ + _))
  } catch {
    case stopped: JoinException => throw stopped
    case stopped: SparkException if Option(stopped.getCondition).exists(_.endsWith("CANCELLED")) => throw stopped
    case NonFatal(_) => None
  }

  private def sizeOf(split: Iterator[InternalRow]): BroadcastPlanner.Size = {
    var (rows, bytes) = (0L, 0L)
    while (rows <= BroadcastPlanner.MostRows && bytes <= BroadcastPlanner.MostBytes && split.hasNext) {
      rows += 1
      bytes += split.next().asInstanceOf[UnsafeRow].getSizeInBytes
    }
    BroadcastPlanner.Size(rows, bytes)
  }
}
