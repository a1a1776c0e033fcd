package hypercube.spark.exec.vector.pipeline

import hypercube.spark.exec.vector.grouping.SizeOfSet
import hypercube.spark.exec.WindowSizeCheckExec
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.execution.window.WindowExec
import org.apache.spark.sql.execution.{FilterExec, ProjectExec, SortExec, SparkPlan}

/**
 * Spark computes each frame of a sliding window afresh, which is quadratic in a busy key's rows. This rule leaves it as
 * little as it can. A set that is only ever counted is counted in its window, which vector operators can do without
 * listing it. And the functions that have a vector form get a window of their own, apart from those that have none.
 */
private final class SpareSlidingWindows(appliesTo: SparkPlan => Boolean) {
  def apply(plan: SparkPlan): SparkPlan =
    if (!plan.exists(_.isInstanceOf[WindowExec])) plan
    else
      plan
        .transformUp { case project: ProjectExec => withSetsCounted(project) }
        .transformUp { case window: WindowExec if appliesTo(window) && !isVector(window) => split(window) }

  private def withSetsCounted(top: ProjectExec): SparkPlan = {
    val steps =
      Seq.unfold[SparkPlan, SparkPlan](top)(step => Option.when(passesColumns(step))(step -> step.children.head))
    val sets = steps.collect { case window: WindowExec => window.windowExpression }.flatten
    sets.foldLeft[SparkPlan](top) {
      case (plan, set @ Alias(window: WindowExpression, _))
          if SizeOfSet.canCount(window) && isOnlyCounted(set.toAttribute, steps) && appliesTo(top) =>
        counted(plan, set, Alias(Size(window, legacySizeOfNull = true), set.name)())
      case (plan, _) => plan
    }
  }

  private def passesColumns(step: SparkPlan): Boolean = PartialFunction.cond(step) {
    case _: ProjectExec | _: FilterExec | _: WindowExec | _: SortExec | _: WindowSizeCheckExec => true
  }

  private def isOnlyCounted(set: Attribute, steps: Seq[SparkPlan]): Boolean = {
    def needsTheSet(value: Expression): Boolean = value match {
      case Size(_: Attribute, _) => false
      case _ => set.semanticEquals(value) || value.children.exists(needsTheSet)
    }
    !steps.head.outputSet.contains(set) && !steps.exists {
      case ProjectExec(columns, _) => columns.filterNot(_.isInstanceOf[Attribute]).exists(needsTheSet)
      case step => step.expressions.exists(needsTheSet)
    }
  }

  private def counted(step: SparkPlan, set: Alias, count: Alias): SparkPlan =
    if (!passesColumns(step)) step
    else
      step.mapChildren(counted(_, set, count)).transformExpressionsDown {
        case alias: Alias if alias.exprId == set.exprId => count
        case Size(column: Attribute, _) if column.exprId == set.exprId => count.toAttribute
        case column: Attribute if column.exprId == set.exprId => count.toAttribute
      }

  /** A window keeps its rows' order, so the second needs no sort. Only Spark's needs the check of its size. */
  private def split(window: WindowExec): SparkPlan = {
    val (ours, sparks) = window.windowExpression.partition(one => isVector(window.copy(windowExpression = Seq(one))))
    def below(rows: SparkPlan): SparkPlan = rows match {
      case check: WindowSizeCheckExec => check.copy(child = below(check.child))
      case _ => window.copy(windowExpression = ours, child = rows)
    }
    if (sparks.isEmpty || !ours.exists(_.exists(slides))) window
    else ProjectExec(window.output, window.copy(windowExpression = sparks, child = below(window.child)))
  }

  private def slides(part: Expression): Boolean = PartialFunction.cond(part) {
    case WindowExpression(_: aggregate.AggregateExpression, WindowSpecDefinition(_, _, frame: SpecifiedWindowFrame)) =>
      frame.lower != UnboundedPreceding
  }

  private def isVector(window: WindowExec): Boolean = PipelineTranslator.translate(window).isRight
}
