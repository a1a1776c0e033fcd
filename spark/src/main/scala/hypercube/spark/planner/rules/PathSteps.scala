package hypercube.spark.planner.rules

import hypercube.spark.logical.scans.OpenedPlan
import org.apache.spark.sql.catalyst.expressions.{BinaryComparison, Equality, Expression}
import org.apache.spark.sql.catalyst.plans.InnerLike
import org.apache.spark.sql.catalyst.plans.logical._

/**
 * Finds the steps whose rows are paths, such as a hunt's rings or chains: a table joined to itself under an inequality. Each
 * path must be listed to be tested, so storing them costs less than finding them a second time.
 */
private object PathSteps {

  /** The rows may have been screened or looked up since, but not grouped. */
  def listsPaths(step: LogicalPlan): Boolean = {
    val steps = joinedSteps(step, _ => true)
    def joinsATableToItself(join: Join) = {
      val sides = join.children.map(OpenedPlan.tablesOf)
      sides.flatten.maxByOption(_.rows).exists(largest => sides.forall(_.contains(largest)))
    }
    steps.exists(PartialFunction.cond(_) { case join @ Join(_, _, _: InnerLike, _, _) => joinsATableToItself(join) }) &&
    steps.exists(PartialFunction.cond(_) { case test @ (_: Join | _: Filter) =>
      test.expressions.exists(_.exists(isInequality))
    })
  }

  /** The step, and those below it down to the inputs of its joins. */
  def joinedSteps(step: LogicalPlan, isOpen: Join => Boolean): Seq[LogicalPlan] = step +: (step match {
    case _: Project | _: Filter | _: SubqueryAlias | _: View => joinedSteps(step.children.head, isOpen)
    case join: Join if isOpen(join) => join.children.flatMap(joinedSteps(_, isOpen))
    case _ => Nil
  })

  private def isInequality(test: Expression): Boolean = test match {
    case Equality(_, _) => false
    case _ => test.isInstanceOf[BinaryComparison] && test.references.size > 1
  }
}
