package hypercube.spark

import java.util.concurrent.TimeUnit

import scala.collection.mutable

import hypercube.spark.driver.{ExecutionFigure, ExecutionProgress}
import org.apache.spark.{Partition, SparkContext, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.SQLExecution
import org.apache.spark.sql.execution.metric.{SQLMetric, SQLMetrics}

/**
 * What one of our operators shows in Spark's SQL tab. Its tasks count their output and their time. The driver knows all
 * else, and the figures of several reductions or joins add up.
 */
private final class OperatorMetrics(context: SparkContext, figures: Seq[ExecutionFigure]) {
  private val ofDriver: Map[ExecutionFigure, SQLMetric] = figures.map {
    case figure: ExecutionFigure.Count => figure -> SQLMetrics.createMetric(context, figure.name)
    case figure: ExecutionFigure.Millis => figure -> SQLMetrics.createTimingMetric(context, figure.name)
  }.toMap

  private val outputRows = SQLMetrics.createMetric(context, "number of output rows")
  private val taskMillis = SQLMetrics.createTimingMetric(context, "time in tasks")

  def driverSide: Map[String, SQLMetric] = ofDriver.map { case (figure, metric) => figure.name -> metric }

  /** For an operator whose rows are [[counted]]. */
  def all: Map[String, SQLMetric] = driverSide ++ Map("numOutputRows" -> outputRows, "taskTime" -> taskMillis)

  /**
   * Shows the figures, as they grow, in the SQL execution that this thread works for. Spark adds up whatever a driver
   * posts, so only each increase is posted.
   */
  def follow(progress: ExecutionProgress): Unit = {
    val execution = context.getLocalProperty(SQLExecution.EXECUTION_ID_KEY)
    val posted = mutable.Map.empty[ExecutionFigure, Long]
    progress.observe { () =>
      val now = progress.figures
      val increases = synchronized {
        for ((figure, value) <- now.toSeq; metric <- ofDriver.get(figure) if posted.get(figure).forall(_ < value))
          yield {
            val increase = value - posted.put(figure, value).getOrElse(0L)
            metric.add(increase)
            metric.id -> increase
          }
      }
      if (increases.nonEmpty) SQLMetrics.postDriverMetricsUpdatedByValue(context, execution, increases)
    }
  }

  def counted(rows: RDD[InternalRow]): RDD[InternalRow] = new OperatorMetrics.CountedRdd(rows, outputRows, taskMillis)
}

private object OperatorMetrics {
  private final class CountedRdd(parent: RDD[InternalRow], outputRows: SQLMetric, taskMillis: SQLMetric)
      extends RDD[InternalRow](parent) {
    override protected def getPartitions: Array[Partition] = parent.partitions

    override def compute(split: Partition, task: TaskContext): Iterator[InternalRow] = {
      val startNanos = System.nanoTime
      task.addTaskCompletionListener[Unit](_ =>
        taskMillis.add(TimeUnit.NANOSECONDS.toMillis(System.nanoTime - startNanos)))
      outputRows.add(0L)
      parent.iterator(split, task).tapEach(_ => outputRows.add(1L))
    }
  }
}
