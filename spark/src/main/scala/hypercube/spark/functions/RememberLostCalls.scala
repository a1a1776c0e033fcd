package hypercube.spark.functions

import org.apache.spark.sql.catalyst.expressions.{Alias, Attribute, Expression, Literal}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule

/**
 * Spark's analyser computes some values and drops their expressions, as it does for a PIVOT, `range`, `IDENTIFIER` or the
 * schema of `from_json`. This rule marks a plan with each definition that was used for it and no longer shows in it.
 */
private object RememberLostCalls extends Rule[LogicalPlan] {

  /** Holds the calls until the resolution has ended. They are no expressions of the plan, so no other rule sees them. */
  private final case class Noted(child: LogicalPlan)(val calls: Seq[ExpandedCall]) extends UnaryNode {
    override def output: Seq[Attribute] = child.output
    override protected def otherCopyArgs: Seq[AnyRef] = Seq(calls)
    override protected def withNewChildInternal(other: LogicalPlan): LogicalPlan = Noted(other)(calls)
  }

  /** @param values have just taken the places of calls in the plan */
  def noting(plan: LogicalPlan, values: Seq[Expression]): LogicalPlan = plan match {
    case _ if values.isEmpty || isStatement(plan) => plan
    case noted: Noted => Noted(noted.child)(noted.calls ++ values.flatMap(callsIn))
    case _ => Noted(plan)(values.flatMap(callsIn))
  }

  override def apply(plan: LogicalPlan): LogicalPlan = plan.resolveOperatorsUp {
    case Noted(child) if isStatement(child) => child
    case noted @ Noted(child) =>
      def version(call: ExpandedCall) = call.function -> call.definition
      val shown = child.collectWithSubqueries(_.expressions.flatMap(callsIn)).flatten.map(version).toSet
      noted.calls.distinctBy(version).filterNot(call => shown(version(call))).foldLeft(child)(marked)
  }

  /** The body of a function that gives a value must stay one expression. */
  private def marked(plan: LogicalPlan, call: ExpandedCall): LogicalPlan = plan match {
    case Project(Seq(only: Alias), row: OneRowRelation) =>
      Project(Seq(only.withNewChild(call.withNewChildren(Seq(only.child)))), row)
    case _ => Filter(call.withNewChildren(Seq(Literal.TrueLiteral)), plan)
  }

  private def callsIn(value: Expression): Seq[ExpandedCall] = value.collect { case call: ExpandedCall => call }

  /** It runs at once, so nobody keeps its plan. */
  private def isStatement(plan: LogicalPlan): Boolean = plan.exists {
    case _: Command | _: ParsedStatement | _: ExecutableDuringAnalysis => true
    case _ => false
  }
}
