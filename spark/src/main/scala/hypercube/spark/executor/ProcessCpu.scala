package hypercube.spark.executor

import java.lang.management.ManagementFactory

import com.sun.management.OperatingSystemMXBean

/** The CPU time that a JVM has used on all its threads, and how long it has lived. */
final case class ProcessCpu(cpuNanos: Long, uptimeMillis: Long)

object ProcessCpu {
  private lazy val system = ManagementFactory.getPlatformMXBean(classOf[OperatingSystemMXBean])

  def now(): ProcessCpu = ProcessCpu(system.getProcessCpuTime, ManagementFactory.getRuntimeMXBean.getUptime)
}
