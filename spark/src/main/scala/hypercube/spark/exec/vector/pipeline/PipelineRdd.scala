package hypercube.spark.exec.vector.pipeline

import scala.jdk.CollectionConverters._

import hypercube.core.vector.stream.{CountingOperator, ScanOperator}
import hypercube.core.vector.{Operator, OperatorContext, RowBatch}
import hypercube.spark.runtime.SharedCores
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.execution.metric.SQLMetric
import org.apache.spark.sql.hypercube.TaskResources
import org.apache.spark.{OneToOneDependency, Partition, TaskContext}

/** Runs a tree of vector operators over the same partition of each of its inputs. */
private final class PipelineRdd(inputs: Seq[RDD[RowBatch]], operators: PipelineRdd.Tree, mostBytes: Option[Long])
    extends RDD[RowBatch](inputs.head.context, inputs.map(new OneToOneDependency(_))) {
  import PipelineRdd.InputParts

  override protected def getPartitions: Array[Partition] = {
    require(inputs.map(_.getNumPartitions).distinct.size == 1, "A pipeline's inputs must have equally many partitions")
    Array.tabulate(inputs.head.getNumPartitions)(index => InputParts(index, inputs.map(_.partitions(index))))
  }

  override def compute(partition: Partition, task: TaskContext): Iterator[RowBatch] = {
    val context = TaskResources.of(task, mostBytes).withCores(new SharedCores(task))
    val scans = inputs.lazyZip(partition.asInstanceOf[InputParts].parts).map { (input, part) =>
      new ScanOperator(() => input.iterator(part, task).asJava, context)
    }
    val top = operators.open(scans, partition.index, context)
    task.addTaskCompletionListener[Unit](_ => top.close())
    Iterator.continually(top.next()).takeWhile { batch =>
      if (batch == null) top.close()
      batch != null
    }
  }
}

private object PipelineRdd {
  private final case class InputParts(index: Int, parts: Seq[Partition]) extends Partition

  sealed trait Tree {
    def open(scans: Seq[Operator], partition: Int, context: OperatorContext): Operator = this match {
      case Leaf(input) => scans(input)
      case Branch(opener, below) => opener(below.map(_.open(scans, partition, context)), partition, context)
      case Counted(operators, rows) => new CountingOperator(operators.open(scans, partition, context), rows.add(_))
    }
  }

  final case class Leaf(input: Int) extends Tree

  final case class Branch(opener: PipelineStep.Opener, below: Seq[Tree]) extends Tree

  final case class Counted(operators: Tree, rows: SQLMetric) extends Tree
}
