package hypercube.spark.exec.vector.pipeline

import hypercube.spark.exec.BlockExec
import hypercube.spark.exec.vector.grouping.GroupingTranslator
import hypercube.spark.exec.vector.joining.PlacedJoinExec
import hypercube.spark.layout.ShardPartitioning
import hypercube.spark.logical.FallbackPolicy
import hypercube.spark.runtime.{ClusterModel, HypercubeSettings}
import hypercube.spark.runtime.columnar.{BatchReaderExec, BatchSourceExec}
import org.apache.spark.sql.catalyst.expressions.SortOrder
import org.apache.spark.sql.catalyst.plans.physical.SinglePartition
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.adaptive.{AQEShuffleReadExec, ShuffleQueryStageExec}
import org.apache.spark.sql.execution.exchange.{Exchange, ReusedExchangeExec, ShuffleExchangeExec}
import org.apache.spark.sql.hypercube.{ChecksummedShuffleExec, WordExchangeExec}

/**
 * Marks the parts of a finished plan that vector operators will run: from a [[VectorPipelineExec]] down to the sources of
 * batches and the [[VectorInputExec]]s. Any operator that cannot be translated stays Spark's, and ends a pipeline.
 *
 * @param appliesTo whether a pipeline may read this plan of Spark's
 * @param report is told of each operator: None if it is a vector operator, or else why it works row by row
 */
final class PlanVectorPipelines(appliesTo: SparkPlan => Boolean, report: Option[String] => Unit)
    extends Rule[SparkPlan] {
  import PlanVectorPipelines._

  def this(appliesTo: SparkPlan => Boolean) = this(appliesTo, _ => ())

  override def apply(plan: SparkPlan): SparkPlan = {
    val sorted =
      if (HypercubeSettings.areVectorsEnabled(conf)) SortWithinKeys(new SpareSlidingWindows(appliesTo)(plan)) else plan
    mark(sorted, areBatchesWanted = false).under(None)
  }

  /** @param areBatchesWanted whether a vector operator will read the plan's rows, if only at the cost of packing them */
  private def mark(plan: SparkPlan, areBatchesWanted: Boolean): Marked = plan match {
    case _: VectorPipelineExec => Marked(plan, Some("it is a pipeline already"))
    case _ if isSource(plan) && HypercubeSettings.areVectorsEnabled(conf) => Marked(markBelowSource(plan), None)
    case exchange: ShuffleExchangeExec => markExchange(exchange)
    case _ if !HypercubeSettings.areVectorsEnabled(conf) => leftToSpark(plan, "vector operators are turned off")
    case _ if plan.expressions.exists(_.exists(FallbackPolicy.asksForItsFile)) =>
      if (appliesTo(plan)) report(Some(s"${plan.nodeName}: $AsksForItsFile"))
      Marked(inStepWithScans(plan), Some(AsksForItsFile))
    case _: ColumnarToRowExec if areBatchesWanted => Marked(plan, None)
    case _: BatchReaderExec if appliesTo(plan.children.head) =>
      val others = plan.children.tail.map(mark(_, areBatchesWanted = false).under(Some(plan)))
      val rows = mark(plan.children.head, areBatchesWanted = true).under(None)
      Marked(plan.withNewChildren(rows +: others), Some("it gives rows"))
    case top: TakeOrderedAndProjectExec if !SortOrder.orderingSatisfies(top.child.outputOrdering, top.sortOrder) =>
      val thinned = mark(PartitionTopExec(top.sortOrder, top.limit, top.child), areBatchesWanted = false)
      val child = if (thinned.givesBatches) thinned.under(Some(top)) else thinned.plan.children.head
      Marked(top.withNewChildren(Seq(child)), Some("Spark merges the first rows of the partitions"))
    case _ =>
      PipelineTranslator.translate(plan) match {
        case Right(step) => markAbove(plan, step, areBatchesWanted)
        case Left(reason) =>
          if (computesRows(plan) && appliesTo(plan)) report(Some(s"${plan.nodeName}: $reason"))
          leftToSpark(plan, reason)
      }
  }

  private def leftToSpark(plan: SparkPlan, reason: String): Marked =
    Marked(plan.mapChildren(mark(_, areBatchesWanted = false).under(Some(plan))), Some(reason))

  /** Leaves the rest of the stage to Spark too. A pipeline reads ahead, so the task would be at a later file, or at none. */
  private def inStepWithScans(plan: SparkPlan): SparkPlan = plan.mapChildren {
    case rows @ (_: Exchange | _: PlacedJoinExec | _: VectorPipelineExec) =>
      mark(rows, areBatchesWanted = false).under(Some(plan))
    case rows if isSource(rows) => mark(rows, areBatchesWanted = false).under(Some(plan))
    case rows => inStepWithScans(rows)
  }

  private def markBelowSource(source: SparkPlan): SparkPlan = source match {
    case _: AQEShuffleReadExec => source
    case _ => source.mapChildren(mark(_, areBatchesWanted = true).under(None))
  }

  /** Spark's plain shuffle cannot send rows to a layout's partitions. */
  private def markExchange(exchange: ShuffleExchangeExec): Marked = {
    val isToShards = exchange.outputPartitioning.isInstanceOf[ShardPartitioning]
    val isPossible = WordExchangeExec.canReplace(exchange) && (isToShards || HypercubeSettings.areVectorsEnabled(conf))
    val pays = isPossible && (isToShards || exchange.outputPartitioning != SinglePartition && appliesTo(exchange.child))
    exchange.child.setTagValue(GroupingTranslator.OrderIsUnused, ())
    val rows = mark(exchange.child, pays)
    if (pays || isPossible && rows.givesBatches) Marked(WordExchangeExec.of(exchange, rows.under(None)), None)
    else {
      val shuffle =
        if (isToShards)
          ChecksummedShuffleExec.of(exchange, ClusterModel.of(exchange.session.sparkContext).canLoseExecutors)
        else exchange
      shuffle.copyTagsFrom(exchange)
      Marked(shuffle.withNewChildren(Seq(rows.under(None))), Some("Spark shuffles these rows"))
    }
  }

  private def markAbove(plan: SparkPlan, step: PipelineStep, areBatchesWanted: Boolean): Marked = {
    val pays = plan.isInstanceOf[PlacedJoinExec] || step.paysForBatches && step.inputs.exists(appliesTo)
    val readsColumns = areBatchesWanted || pays || step.gainsFromColumns && step.inputs.exists(appliesTo)
    val inputs = step.inputs.map(mark(_, readsColumns))
    val isVector = pays || inputs.exists(_.givesBatches) || areBatchesWanted && reshapesTuples(plan)
    if (isVector) report(None)

    // A child that leads to none of the step's inputs, as a broadcast does, is a plan of its own.
    def rebuilt(part: SparkPlan): SparkPlan = step.inputs.indexWhere(_ eq part) match {
      case -1 if part.exists(below => step.inputs.exists(_ eq below)) => part.mapChildren(rebuilt)
      case -1 => mark(part, areBatchesWanted = false).under(None)
      case index => if (isVector) inputs(index).asBatches else inputs(index).plan
    }
    Marked(rebuilt(plan), Option.unless(isVector)(inputs.flatMap(_.whyRows).head))
  }
}

private object PlanVectorPipelines {
  private val AsksForItsFile: String = "input_file_name and its like must be computed while their row is read"

  /** Whether executing the plan gives batches. */
  def isSource(plan: SparkPlan): Boolean = plan match {
    case read: AQEShuffleReadExec => isSource(read.child)
    case reused: ReusedExchangeExec => isSource(reused.child)
    case stage: ShuffleQueryStageExec => isSource(stage.shuffle)
    case _ => plan.isInstanceOf[BatchSourceExec]
  }

  /** Spark would compile a loop for this alone, whose rows would then be packed just as the join's can be. */
  private def reshapesTuples(plan: SparkPlan): Boolean = plan match {
    case _: ProjectExec | _: ExpandExec =>
      plan.children.forall(rows => rows.isInstanceOf[BlockExec] && rows.children.isEmpty)
    case _ => false
  }

  /** The others read, move or write rows, or are marks of ours. */
  private def computesRows(plan: SparkPlan): Boolean = plan match {
    case _: Exchange | _: AQEShuffleReadExec | _: TakeOrderedAndProjectExec | _: LimitExec => false
    case _ => plan.children.nonEmpty && plan.expressions.nonEmpty && plan.getClass.getName.startsWith("org.apache.")
  }

  /** @param whyRows why the plan's top operator is Spark's, or None if it gives batches */
  private final case class Marked(plan: SparkPlan, whyRows: Option[String]) {
    def givesBatches: Boolean = whyRows.isEmpty

    def asBatches: SparkPlan = whyRows.fold(plan)(VectorInputExec(plan, _))

    /** What an operator of Spark's, or whoever executes the whole plan, is to read. */
    def under(reader: Option[SparkPlan]): SparkPlan = {
      val feedsLoop = reader.exists(PartialFunction.cond(_) { case loop: CodegenSupport => loop.supportCodegen })
      if (givesBatches && (feedsLoop || !isSource(plan))) VectorPipelineExec(plan, feedsLoop) else plan
    }
  }
}
