package org.apache.spark.scheduler.hypercube

import java.util.Properties

import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.SparkContext
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.scheduler.{BeginEvent, DAGSchedulerEvent, DAGSchedulerEventProcessLoop}

/** A stage's code is a broadcast, which each executor fetches for its first task of that stage. No listener hears of it. */
object TaskCode {

  /**
   * @param onLaunch is given each task's local properties, the number of its code's broadcast, and its executor. It runs
   *   under the scheduler's lock, before the task is sent
   */
  def observe(context: SparkContext)(onLaunch: (Properties, Long, String) => Unit): Unit = {
    val scheduler = context.dagScheduler
    val loop = scheduler.eventProcessLoop
    scheduler.eventProcessLoop = new DAGSchedulerEventProcessLoop(scheduler) {
      override def stop(): Unit = loop.stop()

      override def post(event: DAGSchedulerEvent): Unit = {
        event match {
          case BeginEvent(task, launched) if task.localProperties != null =>
            val code = FieldUtils.readField(task, "taskBinary", true).asInstanceOf[Broadcast[_]]
            onLaunch(task.localProperties, code.id, launched.executorId)
          case _ =>
        }
        loop.post(event)
      }
    }
  }
}
