package org.apache.spark.scheduler.hypercube

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.SparkContext
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend
import org.apache.spark.scheduler.local.LocalEndpoint

/**
 * Lets executors run more tasks than they have cores. Spark cannot take a slot from a task without losing its work, so
 * this is how a paused task's slot gets to another.
 *
 * A loan changes the backend's count of free cores. One that is taken back may leave that count below zero, and the
 * next tasks to end then make it good. Only the thread that makes the backend's offers may call this.
 */
private final class SlotLoans(context: SparkContext) {
  private val freeCores = mutable.Map.empty[Class[_], java.lang.reflect.Field]
  private var lent = Map.empty[String, Int]

  /** What holds the count, by executor. */
  private lazy val counts: String => Option[AnyRef] = context.schedulerBackend match {
    case cluster: CoarseGrainedSchedulerBackend =>
      val executors = SlotLoans.read[mutable.Map[String, AnyRef]](cluster, "executorDataMap")
      executor => cluster.synchronized(executors.get(executor))
    case _ =>
      val dispatcher = SlotLoans.read[AnyRef](context.env.rpcEnv, "dispatcher")
      val endpoints = SlotLoans.read[java.util.Map[AnyRef, AnyRef]](dispatcher, "endpointRefs").keySet.asScala
      val local = endpoints.find(_.isInstanceOf[LocalEndpoint])
      _ => local
  }

  /** Makes these the loans, from the next offer on. Returns whether any has grown. */
  def set(slotsByExecutor: Map[String, Int]): Boolean = {
    val changes = (lent.keySet ++ slotsByExecutor.keySet).toSeq
      .map(executor => executor -> (slotsByExecutor.getOrElse(executor, 0) - lent.getOrElse(executor, 0)))
    for ((executor, change) <- changes if change != 0; owner <- counts(executor)) {
      val free = freeCores.getOrElseUpdate(owner.getClass, SlotLoans.field(owner, "freeCores"))
      free.setInt(owner, free.getInt(owner) + change)
    }
    lent = slotsByExecutor
    changes.exists(_._2 > 0)
  }
}

private object SlotLoans {
  private def read[T](owner: AnyRef, name: String): T = field(owner, name).get(owner).asInstanceOf[T]

  /** Scala puts the class's name before that of a private field which an inner class uses. */
  private def field(owner: AnyRef, name: String): java.lang.reflect.Field = {
    val found = FieldUtils.getAllFields(owner.getClass).find(_.getName.split('$').last == name).get
    found.setAccessible(true)
    found
  }
}
