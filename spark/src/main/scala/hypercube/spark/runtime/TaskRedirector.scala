package hypercube.spark.runtime

import scala.jdk.CollectionConverters._

import hypercube.core.schedule.DeclineTimer
import org.apache.spark.sql.hypercube.SparkSchedulerState

/** Has Spark start a join's tasks again on other executors, for as long as a [[DeclineTimer]] allows. */
private[spark] final class TaskRedirector(scheduler: SparkSchedulerState) {
  private val timer = new DeclineTimer

  /** True if the task is to decline. False if none of those executors is alive, or if they have taken none for too long. */
  def redirect(task: TaskPlace, executors: Set[String]): Boolean = {
    val living = executors.intersect(scheduler.executors)
    val isAllowed = living.nonEmpty &&
      synchronized(timer.allows(task.executor, living.asJava, scheduler.isFull(_), System.nanoTime / 1000000))
    if (isAllowed) scheduler.holdBack(task.id, living)
    isAllowed
  }

  /** A task has been allowed to run. */
  def accepted(): Unit = synchronized(timer.reset())
}
