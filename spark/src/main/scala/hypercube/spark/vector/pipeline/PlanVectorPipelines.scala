package hypercube.spark.vector.pipeline

import hypercube.spark.batch.SurvivorScanExec
import hypercube.spark.driver.HypercubeSettings
import org.apache.spark.sql.catalyst.expressions.SortOrder
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{SparkPlan, TakeOrderedAndProjectExec}

/**
 * Marks the parts of a finished plan that vector operators will run: from a [[VectorPipelineExec]] down to the scans of
 * survivors and the [[VectorInputExec]]s. Any operator that cannot be translated stays Spark's, and ends a pipeline.
 *
 * @param appliesTo whether a pipeline may read this plan of Spark's
 */
final class PlanVectorPipelines(appliesTo: SparkPlan => Boolean) extends Rule[SparkPlan] {
  import PlanVectorPipelines.Marked

  override def apply(plan: SparkPlan): SparkPlan =
    if (HypercubeSettings.areVectorsEnabled(conf)) mark(plan).asRows else plan

  private def mark(plan: SparkPlan): Marked = plan match {
    case _: SurvivorScanExec => Marked(plan, None)
    case _: VectorPipelineExec => Marked(plan, Some("it is a pipeline already"))
    case top: TakeOrderedAndProjectExec if !SortOrder.orderingSatisfies(top.child.outputOrdering, top.sortOrder) =>
      val thinned = mark(PartitionTopExec(top.sortOrder, top.limit, top.child))
      val child = if (thinned.givesBatches) thinned.asRows else thinned.plan.children.head
      Marked(top.withNewChildren(Seq(child)), Some("Spark merges the first rows of the partitions"))
    case _ =>
      PipelineTranslator.translate(plan) match {
        case Left(reason) => Marked(plan.mapChildren(mark(_).asRows), Some(reason))
        case Right(step) => markAbove(plan, step)
      }
  }

  private def markAbove(plan: SparkPlan, step: PipelineStep): Marked = {
    val inputs = step.inputs.map(mark)
    val isVector = inputs.exists(_.givesBatches) || step.paysForBatches && step.inputs.exists(appliesTo)

    // A child that leads to none of the step's inputs, as a broadcast does, is a plan of its own.
    def rebuilt(part: SparkPlan): SparkPlan = step.inputs.indexWhere(_ eq part) match {
      case -1 if part.exists(below => step.inputs.exists(_ eq below)) => part.mapChildren(rebuilt)
      case -1 => mark(part).asRows
      case index => if (isVector) inputs(index).asBatches else inputs(index).asRows
    }
    Marked(rebuilt(plan), Option.unless(isVector)(inputs.flatMap(_.whyRows).head))
  }
}

private object PlanVectorPipelines {

  /** @param whyRows why the plan's top operator is Spark's, or None if it is a vector operator */
  private final case class Marked(plan: SparkPlan, whyRows: Option[String]) {
    def givesBatches: Boolean = whyRows.isEmpty

    def asBatches: SparkPlan = whyRows.fold(plan)(VectorInputExec(plan, _))

    def asRows: SparkPlan = if (givesBatches && plan.children.nonEmpty) VectorPipelineExec(plan) else plan
  }
}
