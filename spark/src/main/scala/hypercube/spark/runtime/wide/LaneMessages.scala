package hypercube.spark.runtime.wide

import java.io.NotSerializableException
import java.util.Properties

import hypercube.spark.runtime.{DriverRequest, MessageSerializer}
import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.util.AccumulatorV2

/**
 * What every executor is sent of a wide job.
 *
 * @param work a [[LaneWork]], of which each lane reads a copy for itself
 * @param partitions how many the job's RDD has
 * @param meanResultBytes what an executor's results may take on average. Further ones are left to Spark, which counts
 *   them before they reach the driver
 */
final case class WideJobSpec(id: Int, work: Array[Byte], partitions: Int, properties: Properties, meanResultBytes: Long)

/** @param result its number in the job */
final case class LaneAssignment(result: Int, taskId: Long, partition: Partition) {
  def index: Int = partition.index
}

/**
 * An executor's one answer to a wide job. It has those results, by their numbers, that its lanes have finished.
 *
 * @param accumulators what the lanes of those results have added up together
 * @param fetchedRows what each lane has read from Spark's shuffles, if anything, also if it gave no result
 * @param notes what the lanes have had to tell the driver, each with the number of its handler
 */
final case class LaneResults(
    byNumber: Map[Int, Array[Byte]],
    accumulators: Seq[AccumulatorV2[_, _]],
    fetchedRows: Map[Int, Long],
    notes: Seq[(Int, DriverRequest)])

/** An executor's lanes of a job that it has yet to answer. */
final case class LaneCount(running: Int, finished: Int) {
  def +(more: LaneCount): LaneCount = LaneCount(running + more.running, finished + more.finished)
}

private final case class LaneWork(rdd: RDD[_], function: (TaskContext, Iterator[_]) => Any) {
  def run(partition: Partition, task: TaskContext): Any = function(task, rdd.iterator(partition, task))
}

private object LaneWork {

  /** Lanes know only these classes. A session's jars and its Python are sent to executors with Spark's tasks. */
  val Loader: ClassLoader = getClass.getClassLoader

  /** Throws a [[NotSerializableException]] if the value holds code that a lane cannot run. */
  def write(value: Any): Array[Byte] = MessageSerializer.writeChecking(value) { found =>
    if (!MessageSerializer.isOwn(found) || found.getName.startsWith("org.apache.spark.api.python."))
      throw new NotSerializableException(found.getName)
  }
}
