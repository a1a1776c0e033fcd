package hypercube.spark.planner.rules

import hypercube.spark.logical.{CubeJoin, FlattenedJoins, SubplanCopy}
import hypercube.spark.logical.Repeatability.{isChoice, makesAChoice}
import org.apache.spark.sql.catalyst.optimizer.{RemoveNoopOperators, RemoveRedundantAliases}
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * In a query that has a block, marks the copies that Spark's optimiser makes of an arbitrary choice, such as a LIMIT
 * through ties. To decorrelate a subquery, for one, Spark joins it with a second copy of the outer rows.
 * In a batch it also marks the copies of [[PathSteps]], which would agree but are costly.
 *
 * The rule runs at the end of each pass of the optimiser. In the pass that makes the copies, Spark has already pushed
 * filters into the original and pruned its columns, and has not yet done so differently for each copy.
 */
private[spark] object MarkCopiedSubplans extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = {
    val isEnabled = RecogniseMultiJoins.appliesTo(plan)
    lazy val identities = plan.collect { case copy: SubplanCopy => copy.identity }
    def isAlone(copy: SubplanCopy) = identities.count(_ eq copy.identity) == 1
    // The table of rings() is marked before it is known whether it makes a choice, and whether Spark will copy it.
    val needed =
      unmarking(plan)(copy => !isEnabled || isAlone(copy) || !makesAChoice(copy.child) && !listsPaths(copy.child))
    if (isEnabled && hasCopies(needed) && choices(needed).size > 1 && needed.exists(isBlock)) marked(needed) else needed
  }

  /** Removes the marks that meet the condition. */
  def unmarking(plan: LogicalPlan)(isNeedless: SubplanCopy => Boolean): LogicalPlan =
    plan.transformUp { case copy: SubplanCopy if isNeedless(copy) => copy.child }

  /** Marks the topmost choices, for a plan that Spark has yet to copy. */
  def markingChoices(plan: LogicalPlan): LogicalPlan = plan match {
    case _: SubplanCopy => plan
    case _ if isStorableChoice(plan) => SubplanCopy(plan)(new Object)
    case _ => plan.mapChildren(markingChoices)
  }

  /** Only the optimiser's own copies are equal, since whatever a query reads twice has new column ids the second time. */
  private def marked(plan: LogicalPlan): LogicalPlan = {
    val identities = choices(plan).groupBy(normalised).collect { case (form, Seq(_, _, _*)) => form -> new Object }
    def mark(part: LogicalPlan): LogicalPlan =
      if (part.isInstanceOf[SubplanCopy]) part
      else
        Option.when(isStorableChoice(part))(normalised(part)).flatMap(identities.get) match {
          case Some(identity) => SubplanCopy(marked(part))(identity)
          case None => part.mapChildren(mark)
        }
    if (identities.isEmpty) plan else mark(plan)
  }

  /** A cheap first test, since a copy has its original's column ids, down to the scans. */
  private def hasCopies(plan: LogicalPlan): Boolean = {
    val leaves = plan.collectLeaves().map(_.output.map(_.exprId))
    leaves.distinct.size < leaves.size
  }

  /** Those that have no mark yet. */
  private def choices(plan: LogicalPlan): Seq[LogicalPlan] =
    if (plan.isInstanceOf[SubplanCopy]) Nil else Seq(plan).filter(isStorableChoice) ++ plan.children.flatMap(choices)

  /** Two copies may differ in an alias that only renames, which Spark has added to one or removed from the other. */
  def normalised(part: LogicalPlan): LogicalPlan = RemoveNoopOperators(RemoveRedundantAliases(part))

  private def isStorableChoice(step: LogicalPlan): Boolean =
    !step.isInstanceOf[InMemoryRelation] && (isChoice(step) || listsPaths(step)) && PlanInternals.holdsNoJvmObjects(
      step)

  private def listsPaths(step: LogicalPlan): Boolean = step.isInstanceOf[Join] && StageChoice.sharesPaths(step)

  private def isBlock(step: LogicalPlan): Boolean = step.isInstanceOf[CubeJoin] || FlattenedJoins.blockAt(step).nonEmpty
}
