package hypercube.spark.planner

import scala.collection.mutable
import scala.util.control.NonFatal

import hypercube.core.error.CodedException
import hypercube.spark.logical.{Repeatability, SharedSubplan, TableSnapshot}
import hypercube.spark.runtime.scope.QueryScopes
import org.apache.spark.SparkException
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Alias, Expression, UnsafeRow}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PlanInternals

/** Learns by a Spark job how large the rows of a plain plan are, or how its keys repeat. No row leaves its task. */
private[spark] object MeasuredSizes {
  private val SampledSplits = 8
  private val SampledRows = 10000
  private val ManyRowsOfAValue = 50

  /** A query is planned several times, and a snapshot never changes. */
  private val known = mutable.WeakHashMap.empty[LogicalPlan, Map[Seq[Int], Option[BroadcastPlanner.Size]]]

  /** Whether this thread has guessed a size, if it is to guess them. */
  private val guessed = ThreadLocal.withInitial[Option[Boolean]](() => None)

  /**
   * Takes every plan for small while this thread does the work, and so runs no job. Says whether it has had to, in which case no
   * plan that the work has made may be run.
   */
  def guessing(work: => Unit): Boolean = {
    guessed.set(Some(false))
    try {
      work
      guessed.get.contains(true)
    } finally guessed.remove()
  }

  /**
   * A task stops once it has seen more than could be copied.
   *
   * @param columns the places of those to be measured
   * @return None if a row raises an error, which the query itself may never meet
   */
  def of(session: SparkSession)(plan: LogicalPlan, columns: Seq[Int]): Option[BroadcastPlanner.Size] =
    if (readsAStage(plan)) None
    else if (mustGuess()) Some(BroadcastPlanner.Size(0, 0))
    else measuredOnce(session, plan, columns)

  /**
   * Whether the key's values each have many of the plan's first rows.
   *
   * @return None if the plan is not plain, or if a row raises an error
   */
  def hasFewValues(session: SparkSession, plan: LogicalPlan, key: Seq[Expression]): Option[Boolean] =
    if (!Repeatability.isPlain(plan) || !PlanInternals.isSelfContained(plan) || readsAStage(plan) || mustGuess()) None
    else {
      inAJob(session, Project(key.map(Alias(_, "key")()), plan)) { rows =>
        val splits = (0 until SampledSplits).map(_ * rows.getNumPartitions / SampledSplits).distinct
        val sample = session.sparkContext.runJob(rows, hashesOf _, splits.take(rows.getNumPartitions)).flatten
        sample.length >= ManyRowsOfAValue * sample.distinct.length.max(1)
      }
    }

  /** If so, it notes that a guess is made. */
  private[planner] def mustGuess(): Boolean = {
    guessed.set(guessed.get.map(_ => true))
    guessed.get.isDefined
  }

  private def measuredOnce(session: SparkSession, plan: LogicalPlan, columns: Seq[Int]) =
    synchronized(known.get(plan)).flatMap(_.get(columns)).getOrElse {
      val size = measure(session, Project(columns.map(plan.output), plan))
      if (plan.collectLeaves().forall(TableSnapshot.of(_).isDefined)) {
        synchronized(known(plan) = known.getOrElse(plan, Map.empty) + (columns -> size))
      }
      size
    }

  private def measure(session: SparkSession, plan: LogicalPlan): Option[BroadcastPlanner.Size] =
    inAJob(session, plan)(session.sparkContext.runJob(_, sizeOf _).foldLeft(BroadcastPlanner.Size(0, 0))(_ + _))

  private def hashesOf(split: Iterator[InternalRow]): Array[Int] = split.take(SampledRows).map(_.hashCode).toArray

  /** Computing a stage moves rows, which must wait for the query's estimate. */
  private def readsAStage(plan: LogicalPlan): Boolean = SharedSubplan.allIn(plan).nonEmpty

  private def inAJob[T](session: SparkSession, plan: LogicalPlan)(job: RDD[InternalRow] => T): Option[T] =
    apart(session)(job(PlanInternals.resume(session, plan).executedPlan.execute()))

  /** None if the job fails. It has a scope of its own, since its failure would otherwise stop the rest of the query. */
  private[planner] def apart[T](session: SparkSession)(job: => T): Option[T] = try
    Some(QueryScopes.of(session.sparkContext).apart(_ => job))
  catch {
    case stopped: CodedException => throw stopped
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
