package org.apache.spark.sql.hypercube

import java.io.File

import scala.collection.mutable

import org.apache.spark.{SparkEnv, TaskFailedReason}
import org.apache.spark.api.plugin.{DriverPlugin, ExecutorPlugin, PluginContext, SparkPlugin}

/**
 * Deletes the spill that a shuffle's writer was writing when its task was cancelled or failed. Spark remembers a spill only
 * once it is whole, and would keep a broken one for as long as the executor lives.
 *
 * A spill's name does not say whose it is. But no spill outlives its task, so one that was there when a task failed is
 * abandoned if it is still there when all the tasks of that moment have ended. Lanes count as tasks.
 */
final class AbandonedSpillsPlugin extends SparkPlugin {
  override def driverPlugin: DriverPlugin = null

  /** Spark calls these on the task's thread. */
  override def executorPlugin: ExecutorPlugin = new ExecutorPlugin {
    private val running = mutable.Set.empty[Thread]
    private val possibleOwners = mutable.Map.empty[File, mutable.Set[Thread]]

    override def init(plugin: PluginContext, extra: java.util.Map[String, String]): Unit = LaneTask.plugins.add(this)

    override def shutdown(): Unit = LaneTask.plugins.remove(this)

    override def onTaskStart(): Unit = synchronized(running += Thread.currentThread)

    override def onTaskSucceeded(): Unit = ended(suspects = Nil)

    override def onTaskFailed(reason: TaskFailedReason): Unit =
      ended(SparkEnv.get.blockManager.diskBlockManager.getAllFiles().filter(_.getName.startsWith("temp_shuffle_")))

    private def ended(suspects: Seq[File]): Unit = synchronized {
      suspects.foreach(possibleOwners.getOrElseUpdate(_, running.clone()))
      running -= Thread.currentThread
      possibleOwners.filterInPlace { (spill, owners) =>
        owners -= Thread.currentThread
        if (owners.isEmpty) spill.delete()
        owners.nonEmpty
      }
    }
  }
}
