package hypercube.spark.query

import hypercube.spark.layout.reduction.{SurvivorScan, SurvivorScanExec}
import hypercube.spark.planner.rules.RecogniseMultiJoins
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.datasources.WriteFiles
import org.apache.spark.sql.execution.{CoalesceExec, SparkPlan, SparkStrategy, UnionExec}
import org.apache.spark.sql.hypercube.PlanInternals

/** Puts a [[QueryExec]] in the place of a query that may be reduced, and plans the scans of one that has been. */
private[spark] final class PlanQueryRoots(session: SparkSession) extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case ReturnAnswer(root) => rooted(root, isCollected = true).map(planLater).toSeq
    case root: QueryRoot => Seq(QueryExec(root.output, root.query))
    case scan: SurvivorScan => Seq(SurvivorScanExec(scan.output, scan.rows, scan.partitioning))
    case union: Union if SurvivorScan.isOneTask(union) => Seq(CoalesceExec(1, UnionExec(union.children.map(planLater))))
    case _ => Nil
  }

  private def rooted(plan: LogicalPlan, isCollected: Boolean): Option[LogicalPlan] = plan match {
    case _ if !RecogniseMultiJoins.appliesTo(plan) => None
    case _: Tail => StagedQuery.leaveUnrooted(plan)
    case _ if !consumesRows(plan) =>
      StagedQuery.of(session, plan, isCollected).map(QueryRoot(plan.output, _))
    case _ if plan.children.size == 1 && plan.subqueries.isEmpty =>
      rooted(plan.children.head, isCollected = false).map(query => plan.withNewChildren(Seq(query)))
    case _ => StagedQuery.leaveUnrooted(plan)
  }

  /** A command that writes the rows, or a step that makes objects of them. */
  private def consumesRows(step: LogicalPlan): Boolean = step match {
    case _: Command | _: WriteFiles => true
    case _ => step.children.nonEmpty && !PlanInternals.holdsNoJvmObjects(step)
  }
}
