package org.apache.spark.sql.hypercube

import java.lang.management.ManagementFactory

import hypercube.core.schedule.CoreThrottle
import org.apache.spark.TaskContext
import org.apache.spark.scheduler.hypercube.QueryPool

/** On an executor, pauses the threads of the queries that the scheduler holds to their shares. */
object HeldTasks {

  /** Reading a thread's CPU time is a system call, so a thread pays only this often. */
  private val PayEveryNanos = 5000000L
  private val PauseMillis = 20L

  private final class Account {
    var task = -1L
    var paidAtNanos = 0L
    var paidCpuNanos = 0L
  }

  private val accounts = ThreadLocal.withInitial[Account](() => new Account)

  val throttle = new CoreThrottle(() => System.nanoTime, () => processCpuNanos)

  def processCpuNanos: Long =
    ManagementFactory.getOperatingSystemMXBean.asInstanceOf[com.sun.management.OperatingSystemMXBean].getProcessCpuTime

  /** Returns when the task's query may use this core again, or throws if the task is killed. */
  private[hypercube] def pace(task: TaskContext): Unit = {
    val query = task.getLocalProperty(QueryPool.LeaseProperty)
    if (query != null && throttle.holds(query)) {
      val account = accounts.get
      if (System.nanoTime - account.paidAtNanos > PayEveryNanos) {
        val cpuNanos = ManagementFactory.getThreadMXBean.getCurrentThreadCpuTime
        var owed = if (account.task == task.taskAttemptId()) cpuNanos - account.paidCpuNanos else 0
        account.task = task.taskAttemptId()
        account.paidCpuNanos = cpuNanos
        while (!throttle.pay(query, owed)) {
          owed = 0
          Thread.sleep(PauseMillis)
          task.killTaskIfInterrupted()
        }
        account.paidAtNanos = System.nanoTime
      }
    }
  }
}
