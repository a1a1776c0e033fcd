package hypercube.spark.driver

import scala.collection.mutable
import scala.util.control.NonFatal

import hypercube.spark.recognise.{BroadcastPlanner, TableSnapshot}
import org.apache.spark.SparkException
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PlanInternals

/** Learns by a Spark job how large the rows of a plain plan are. No row leaves its task. */
private object MeasuredSizes {

  /** A query is planned several times, and a snapshot never changes. */
  private val known = mutable.WeakHashMap.empty[LogicalPlan, Map[Seq[Int], Option[BroadcastPlanner.Size]]]

  /**
   * A task stops once it has seen more than could be copied.
   *
   * @param columns the places of those to be measured
   * @return None if a row raises an error, which the query itself may never meet
   */
  def of(session: SparkSession)(plan: LogicalPlan, columns: Seq[Int]): Option[BroadcastPlanner.Size] =
    synchronized(known.get(plan)).flatMap(_.get(columns)).getOrElse {
      val size = measure(session, Project(columns.map(plan.output), plan))
      if (plan.collectLeaves().forall(TableSnapshot.of(_).isDefined)) {
        synchronized(known(plan) = known.getOrElse(plan, Map.empty) + (columns -> size))
      }
      size
    }

  private def measure(session: SparkSession, plan: LogicalPlan): Option[BroadcastPlanner.Size] = try {
    val rows = PlanInternals.resume(session, plan).executedPlan.execute()
    Some(session.sparkContext.runJob(rows, sizeOf _).foldLeft(BroadcastPlanner.Size(0, 0))(_ + _))
  } catch {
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
