package hypercube.spark.since

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._

/** Finds the columns whose values may decide which tuples a plan has. It merely shows or sorts by the others. */
private object TestedColumns {
  def in(plan: LogicalPlan, testedAbove: AttributeSet): AttributeSet = below(plan, testedAbove)

  /** For a step that sums up, sorts or cuts the tuples. A test of a group's key is one of its tuples. */
  def handedOn(step: LogicalPlan, testedAbove: AttributeSet): AttributeSet = step match {
    case Aggregate(_, columns, _, _) => AttributeSet(columns.filter(testedAbove.contains))
    case _: Project | _: Union | _: Filter | _: Generate => ofInputs(step, testedAbove)
    case _ => testedAbove
  }

  private def below(step: LogicalPlan, testedAbove: AttributeSet): AttributeSet = {
    val tested = ofInputs(step, testedAbove)
    val inSubqueries = step.expressions.flatMap(_.collect {
      case exists: Exists => below(exists.plan, AttributeSet.empty)
      case other: SubqueryExpression => below(other.plan, other.plan.outputSet)
    })
    AttributeSet.fromAttributeSets(tested +: (step.children.map(below(_, tested)) ++ inSubqueries))
  }

  private def ofInputs(step: LogicalPlan, testedAbove: AttributeSet): AttributeSet = step match {
    case Project(columns, _) => AttributeSet(columns.filter(testedAbove.contains))
    case union: Union =>
      val places = union.output.indices.filter(place => testedAbove.contains(union.output(place)))
      AttributeSet(union.children.flatMap(branch => places.map(branch.output)))
    case rollup: Expand =>
      val places = rollup.output.indices.filter(place => testedAbove.contains(rollup.output(place)))
      AttributeSet(rollup.projections.flatMap(places.map(_)))
    case _: Filter | _: Join | _: Generate => testedAbove ++ step.references
    case _: SubqueryAlias | _: View | _: ResolvedHint | _: Sort | _: RepartitionOperation | _: RebalancePartitions =>
      testedAbove
    case _ => step.inputSet
  }
}
