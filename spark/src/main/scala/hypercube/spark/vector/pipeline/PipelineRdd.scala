package hypercube.spark.vector.pipeline

import scala.jdk.CollectionConverters._

import hypercube.core.vector.stream.ScanOperator
import hypercube.core.vector.{Operator, OperatorContext, RowBatch}
import hypercube.spark.batch.SurvivorScanExec
import hypercube.spark.driver.HypercubeSettings
import hypercube.spark.vector.Batches
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.exchange.Exchange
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
    val context = TaskResources.of(task, mostBytes)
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
    }
  }

  private final case class Leaf(input: Int) extends Tree

  private final case class Branch(opener: PipelineStep.Opener, below: Seq[Tree]) extends Tree

  /** The batches of a plan that [[PlanVectorPipelines]] has marked. */
  def of(plan: SparkPlan): RDD[RowBatch] = {
    val inputs = collection.mutable.ArrayBuffer.empty[RDD[RowBatch]]
    def leaf(batches: RDD[RowBatch]) = Leaf((inputs += batches).size - 1)
    def tree(part: SparkPlan): Tree = {
      val types = part.output.map(_.dataType)
      part match {
        case scan: SurvivorScanExec => leaf(scan.rows.flatMap(Batches.fromColumnar(_, types)))
        case rows: VectorInputExec => leaf(rows.execute().mapPartitions(Batches.fromRows(_, types)))
        case _ =>
          val step =
            PipelineTranslator.translate(part).fold(reason => throw new IllegalStateException(reason), identity)
          Branch(step.prepare(), step.inputs.toList.map(tree))
      }
    }
    val operators = tree(readyToTranslate(plan))
    new PipelineRdd(inputs.toList, operators, HypercubeSettings.vectorMemory(plan.conf))
  }

  /** Takes away the marks of generated loops, and waits for the subqueries, as each operator would before it ran. */
  private def readyToTranslate(plan: SparkPlan): SparkPlan = plan match {
    case _: WholeStageCodegenExec | _: InputAdapter => readyToTranslate(plan.children.head)
    case _: PipelineEndExec | _: Exchange => plan
    case _ =>
      plan.expressions
        .flatMap(_.collect { case subquery: ExecSubqueryExpression => subquery })
        .foreach(_.updateResult())
      plan.mapChildren(readyToTranslate)
  }
}
