package hypercube.spark.exec.vector.pipeline

import java.util.IdentityHashMap

import scala.collection.mutable

import hypercube.core.vector.RowBatch
import hypercube.spark.exec.{CountedLoopExec, FurtherFetches}
import hypercube.spark.exec.vector.joining.KeptBroadcastJoin
import hypercube.spark.exec.vector.pipeline.PipelineRdd.{Branch, Counted, Leaf, Tree}
import hypercube.spark.runtime.HypercubeSettings
import hypercube.spark.runtime.columnar.{BatchRows, Batches}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.exchange.Exchange
import org.apache.spark.sql.execution.metric.SQLMetric

/** Makes the RDD for a plan that [[PlanVectorPipelines]] has marked. Each of Spark's operators in it has its rows counted. */
private final class PipelineAssembler(marked: SparkPlan) {
  private val outputRows = new IdentityHashMap[SparkPlan, SQLMetric]

  def batches: RDD[RowBatch] = batchesOf(readyToTranslate(marked))

  private def batchesOf(plan: SparkPlan): RDD[RowBatch] = {
    val inputs = mutable.ArrayBuffer.empty[RDD[RowBatch]]
    def tree(part: SparkPlan): Tree = {
      val operators = input.lift(part).map(rows => Leaf((inputs += rows).size - 1)).getOrElse {
        val step = PipelineTranslator.translate(part).fold(reason => throw new IllegalStateException(reason), identity)
        Branch(step.prepare(), step.inputs.toList.map(tree))
      }
      Option(outputRows.get(part)).fold[Tree](operators)(Counted(operators, _))
    }
    tree(plan) match {
      case _: Leaf => inputs.head
      case operators => new PipelineRdd(inputs.toList, operators, HypercubeSettings.vectorMemory(marked.conf))
    }
  }

  /** The plans whose partitions are not computed from one partition of each of their inputs. */
  private val input: PartialFunction[SparkPlan, RDD[RowBatch]] = {
    case source if source.isInstanceOf[VectorInputExec] || PlanVectorPipelines.isSource(source) =>
      BatchRows.batchesOf(source.execute(), source.output.map(_.dataType))
    case ColumnarToRowExec(scan) =>
      val types = scan.output.map(_.dataType)
      scan.executeColumnar().flatMap(Batches.fromVectors(_, types))
    case loop @ KeptBroadcastJoin(join) =>
      if (loop.isInstanceOf[CountedLoopExec]) FurtherFetches.charge(loop)
      val (streamed, mostBytes) = (batchesOf(join.streamed), HypercubeSettings.vectorMemory(marked.conf))
      join.batches(opener => new PipelineRdd(List(streamed), Branch(opener, List(Leaf(0))), mostBytes))
    case UnionExec(branches) => marked.session.sparkContext.union(branches.map(batchesOf))
    case CoalesceExec(partitions, child) =>
      val all = batchesOf(child)
      if (all.partitions.isEmpty && partitions == 1) all.context.parallelize(Seq.empty[RowBatch], 1)
      else all.coalesce(partitions)
  }

  /** Takes away the marks of generated loops, and waits for the subqueries, as each operator would before it ran. */
  private def readyToTranslate(plan: SparkPlan): SparkPlan = plan match {
    case _: WholeStageCodegenExec | _: InputAdapter => readyToTranslate(plan.children.head)
    case _: PipelineEndExec | _: Exchange => plan
    case _ if plan.children.isEmpty || PlanVectorPipelines.isSource(plan) => plan
    case _ =>
      plan.expressions
        .flatMap(_.collect { case subquery: ExecSubqueryExpression => subquery })
        .foreach(_.updateResult())
      val ready = plan.mapChildren(readyToTranslate)
      plan.metrics.get("numOutputRows").foreach(outputRows.put(ready, _))
      ready
  }
}
