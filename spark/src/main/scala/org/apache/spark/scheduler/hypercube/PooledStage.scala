package org.apache.spark.scheduler.hypercube

import org.apache.spark.scheduler.TaskSetManager

/** A stage in the [[QueryPool]]. Its properties are read once, since the pool needs them for every task that ends. */
private final class PooledStage(val tasks: TaskSetManager) {
  val lease: String = PooledStage.property(tasks, QueryPool.LeaseProperty)
  val isInteractive: Boolean = PooledStage.property(tasks, QueryPool.InteractiveProperty) == "true"

  /** What an analyst asks by hand does not wait behind the same analyst's part of a batch. */
  val analyst: String = s"$isInteractive ${PooledStage.property(tasks, QueryPool.AnalystProperty)}"

  def waitingTasks: Int = tasks.numTasks - tasks.tasksSuccessful - tasks.runningTasks

  /**
   * Whether an offer could start a task. Spark clears its list of waiting tasks only when it looks for one that may run
   * anywhere, and until then would offer every slot to a stage whose tasks have all started. So this clears it too.
   */
  def wantsSlots(): Boolean = {
    val waiting = tasks.pendingTasks.all
    while (waiting.nonEmpty && (tasks.copiesRunning(waiting.last) > 0 || tasks.successful(waiting.last))) {
      waiting.dropRightInPlace(1)
    }
    tasks.isSchedulable
  }
}

private object PooledStage {
  def property(tasks: TaskSetManager, name: String): String =
    Option(tasks.taskSet.properties).fold("")(_.getProperty(name, ""))
}
