package hypercube.spark.since

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._

/** Finds the columns whose values may decide which tuples a plan has. It merely shows or sorts by the others. */
private object TestedColumns {
  def in(plan: LogicalPlan): AttributeSet = below(plan, AttributeSet.empty)

  private def below(step: LogicalPlan, testedAbove: AttributeSet): AttributeSet = {
    val tested = step match {
      case Project(columns, _) => AttributeSet(columns.filter(testedAbove.contains))
      case union: Union =>
        val places = union.output.indices.filter(place => testedAbove.contains(union.output(place)))
        AttributeSet(union.children.flatMap(branch => places.map(branch.output)))
      case _: Filter | _: Join | _: Generate => testedAbove ++ step.references
      case _: SubqueryAlias | _: View | _: ResolvedHint | _: Sort | _: RepartitionOperation | _: RebalancePartitions =>
        testedAbove
      case _ => step.inputSet
    }
    val inSubqueries = step.expressions.flatMap(_.collect {
      case exists: Exists => in(exists.plan)
      case other: SubqueryExpression => below(other.plan, other.plan.outputSet)
    })
    AttributeSet.fromAttributeSets(tested +: (step.children.map(below(_, tested)) ++ inSubqueries))
  }
}
