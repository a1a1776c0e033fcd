package hypercube.spark.executor

import java.lang.management.ManagementFactory

import com.sun.management.OperatingSystemMXBean

/**
 * How busy a JVM has been since it was last asked.
 *
 * @param busyCores its own CPU time for each second that has passed
 * @param machineLoad of its whole machine, from 0 to 1
 */
final case class CpuLoad(busyCores: Double, machineLoad: Double)

/** Measures this JVM's [[CpuLoad]]. The JDK keeps one interval for the machine's load, so a JVM has only one meter. */
object LoadMeter {
  private val ShortestNanos = 200e6
  private val system = ManagementFactory.getPlatformMXBean(classOf[OperatingSystemMXBean])
  private var (sinceNanos, cpuNanos) = (System.nanoTime, system.getProcessCpuTime)
  private var latest = CpuLoad(0, 0)

  /** The clocks are too coarse for a very short interval, which therefore gives the last one's figures again. */
  def read(): CpuLoad = synchronized {
    val (now, used) = (System.nanoTime, system.getProcessCpuTime)
    if (now - sinceNanos >= ShortestNanos) {
      val machine = system.getCpuLoad
      latest = CpuLoad((used - cpuNanos).toDouble / (now - sinceNanos), if (machine > 0) machine else 0)
      sinceNanos = now
      cpuNanos = used
    }
    latest
  }
}
