package hypercube.spark.exec.grid

import scala.collection.mutable

import hypercube.core.schedule.TaskAttempt
import hypercube.spark.runtime.{TaskPlace, TaskRedirector}
import org.apache.spark.sql.hypercube.SparkSchedulerState

/**
 * Sends a further reader of a join's partition to the executor that keeps its cells, so that no row is fetched for it.
 *
 * A reader that has had work once is not sent again. Its task may also read another join that wants it elsewhere, and the
 * two would send it to and fro. The caller must hold one lock for all calls.
 */
private[grid] final class ReaderPlacement(scheduler: SparkSchedulerState) {
  private val keepers: mutable.Map[Int, String] = mutable.Map.empty
  private val redirectors: mutable.Map[Int, TaskRedirector] = mutable.Map.empty
  private val served: mutable.Set[Long] = mutable.Set.empty

  /** True if the attempt is to decline. */
  def redirect(attempt: TaskAttempt): Boolean =
    !served(attempt.execution) && keepers.get(attempt.partition).filter(_ != attempt.executor).exists { keeper =>
      redirectors
        .getOrElseUpdate(attempt.partition, new TaskRedirector(scheduler))
        .redirect(TaskPlace(attempt.executor, attempt.task), Set(keeper))
    }

  def wasGivenWork(attempt: TaskAttempt): Unit = {
    keepers(attempt.partition) = attempt.executor
    if (served.add(attempt.execution)) redirectors -= attempt.partition
  }

  /** The executors have deleted their cells. */
  def dropped(): Unit = Seq(keepers, redirectors, served).foreach(_.clear())
}
