package hypercube.spark.limits

import hypercube.spark.logical.OptimizerBarrier
import scala.collection.mutable

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.PLAN_EXPRESSION

/**
 * Spark pushes a filter below a projection by replacing each alias with its definition. If every alias reads the one before
 * it twice, the filter doubles at each step, and thirty steps fill any heap. Such a condition stays where it was written, and
 * so do those that Spark derives from a join or from a subquery.
 */
private object KeepFilterAboveDoubling extends Rule[LogicalPlan] with PredicateHelper {
  private val MostNodes = 20000

  override def apply(plan: LogicalPlan): LogicalPlan = new Visit().of(plan)

  private final class Visit {
    private val nodesOfColumn = mutable.Map.empty[ExprId, Double]
    private val columnsOfCte = mutable.Map.empty[Long, Seq[Attribute]]

    def of(plan: LogicalPlan): LogicalPlan = plan.transformUp { case written =>
      val operator = written.transformExpressionsUpWithPruning(_.containsPattern(PLAN_EXPRESSION)) {
        case list: ListQuery => list.withNewPlan(shielded(of(list.plan), list.plan.outputSet))
        case subquery: SubqueryExpression => subquery.withNewPlan(of(subquery.plan))
      }
      noteColumnsOf(operator)
      guarded(operator)
    }

    private def nodesOf(expression: Expression): Double = expression match {
      case column: Attribute => nodesOfColumn.getOrElse(column.exprId, 1)
      case scalar: ScalarSubquery => 1 + (scalar.children ++ scalar.plan.output).map(nodesOf).sum
      case _ => 1 + expression.children.map(nodesOf).sum
    }

    private def grows(column: Attribute): Boolean = nodesOf(column) > MostNodes

    private def noteColumnsOf(operator: LogicalPlan): Unit = {
      def note(values: Seq[Expression]): Unit = for ((column, value) <- operator.output.zip(values))
        nodesOfColumn(column.exprId) = nodesOf(value).max(nodesOf(column))
      operator match {
        case project: Project => note(project.projectList)
        case Aggregate(_, values, _, _) =>
          note(values.map(value => if (AggregateExpression.containsAggregate(value)) value.toAttribute else value))
        case union: Union => union.children.foreach(branch => note(branch.output))
        case definition: CTERelationDef => columnsOfCte(definition.id) = definition.output
        case reader: CTERelationRef => columnsOfCte.get(reader.cteId).foreach(note)
        case _ =>
      }
    }

    private def guarded(operator: LogicalPlan): LogicalPlan = operator match {
      case Filter(condition, child) =>
        // A condition that is large as it is written, such as a long IN list, does not grow.
        val (growing, others) = splitConjunctivePredicates(condition).partition(_.references.exists(grows))
        val (correlated, own) = others.partition(SubExprUtils.containsOuter)
        if (growing.isEmpty) operator
        else {
          val rows = own.reduceOption(And).fold(child)(Filter(_, child))
          Filter((correlated ++ growing).reduce(And), shielded(rows, condition.references))
        }
      case join: Join => join.mapChildren(shielded(_, join.references))
      case _: SetOperation => operator.mapChildren(side => shielded(side, side.outputSet))
      case _ => operator
    }

    /** Spark cannot decorrelate through a barrier, so a condition that would need one there is refused if it cannot fit. */
    private def shielded(rows: LogicalPlan, tested: AttributeSet): LogicalPlan = {
      val growing = tested.filter(column => grows(column) && rows.outputSet.contains(column))
      if (growing.isEmpty) rows
      else if (!rows.exists(_.expressions.exists(SubExprUtils.containsOuter))) OptimizerBarrier(rows)
      else {
        LimitPlanSize.requireRoomFor(growing.toSeq.map(nodesOf).sum * LimitPlanSize.CallBytes, conf)
        rows
      }
    }
  }
}
