package hypercube.spark.night

import scala.collection.mutable
import scala.concurrent.{Await, ExecutionContext, Future}
import scala.concurrent.duration._
import scala.util.Try

import hypercube.spark.driver.DriverRuntime
import hypercube.spark.executor.{ExecutorCommand, MessageSerializer, ProcessCpu}
import org.apache.spark.SparkContext

/**
 * Adds up the CPU time that the executors' processes use after this meter was made. In local mode that is the driver's own.
 * An executor that is lost counts until its last reading, and one that was there before counts from its first.
 */
private[night] final class ExecutorCpuMeter(context: SparkContext) {
  private val runtime = DriverRuntime.of(context)
  private val made = Deadline.now
  private val firstNanos = mutable.Map.empty[String, Long]
  private val usedNanos = mutable.Map.empty[String, Long]
  private val nextReading = mutable.Map.empty[String, Deadline]
  private var cores = 0

  if (context.isLocal) sample()

  /** Asks the executors whose reading is due, and returns what is known without their answers. */
  def sample(): CpuUse = {
    read(executor => nextReading.get(executor).forall(_.isOverdue()))
    total
  }

  /** Asks every executor, and waits briefly for the answers. */
  def lastSample(): CpuUse = {
    val patience = 1.second.fromNow
    read(_ => true).foreach(reading => Try(Await.ready(reading, patience.timeLeft)))
    total
  }

  private def read(isDue: String => Boolean): Seq[Future[Unit]] =
    if (context.isStopped) Nil
    else if (context.isLocal) {
      cores = context.defaultParallelism
      Seq(Future.successful(enter("driver", ProcessCpu.now())))
    } else {
      cores = cores.max(runtime.sparkScheduler.slots)
      runtime.executorMemory.keys.toSeq.filter(isDue).map { executor =>
        nextReading(executor) = ExecutorCpuMeter.BetweenReadings.fromNow
        runtime
          .ask(executor, ExecutorCommand.MeasureCpu)
          .map(bytes => enter(executor, MessageSerializer.read[ProcessCpu](bytes)))(ExecutionContext.parasitic)
      }
    }

  private def enter(executor: String, reading: ProcessCpu): Unit = synchronized {
    val isNew = reading.uptimeMillis.millis < Deadline.now - made
    usedNanos(executor) = reading.cpuNanos - firstNanos.getOrElseUpdate(executor, if (isNew) 0 else reading.cpuNanos)
  }

  private def total: CpuUse = synchronized(new CpuUse(usedNanos.values.sum / 1e9, cores))
}

private object ExecutorCpuMeter {
  private val BetweenReadings = 5.seconds
}
