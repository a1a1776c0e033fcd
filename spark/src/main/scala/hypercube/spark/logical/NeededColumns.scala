package hypercube.spark.logical

import org.apache.spark.sql.catalyst.expressions.{AttributeSet, NamedExpression}
import org.apache.spark.sql.catalyst.plans.logical._

/** Tells which columns an answer may depend on, for a plan that has yet to be optimised. */
private object NeededColumns {

  /** Each operator of the plan, with the places of those of its columns. */
  def of(plan: LogicalPlan): Seq[(LogicalPlan, Set[Int])] = below(plan, plan.outputSet)

  private def below(plan: LogicalPlan, needed: AttributeSet): Seq[(LogicalPlan, Set[Int])] = {
    val places = plan.output.indices.filter(at => needed.contains(plan.output(at)))
    def read(columns: Seq[NamedExpression]) = AttributeSet(places.map(columns))
    (plan -> places.toSet) +: plan.children.flatMap { child =>
      val ofChild = plan match {
        case Project(columns, _) => read(columns)
        case Aggregate(keys, columns, _, _) => AttributeSet(keys) ++ read(columns)
        case _: Union => read(child.output)
        case window: Window => needed ++ AttributeSet(window.windowExpressions.filter(needed.contains))
        case _: Filter | _: Join | _: Sort | _: GlobalLimit | _: LocalLimit => needed ++ plan.references
        case _: SubqueryAlias | _: View | _: Sample | _: Offset => needed
        case _ => child.outputSet
      }
      below(child, ofChild)
    }
  }
}
