package hypercube.spark.fixes

import hypercube.spark.planner.rules.PlanInputs.mapBelow
import scala.collection.mutable

import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.CTE
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * Gives each copy of a WITH that Spark does not inline ids of its own. A DataFrame or a stored view that is read twice
 * has the same ids twice, and Spark then prunes both copies to the columns that the last one needs.
 */
private final class NumberCopiedWithsApart(session: SparkSession) extends Rule[LogicalPlan] {

  /** Beyond the ids that Spark gives one query's definitions. */
  private val Step = 1L << 20

  /** It works from below, so that a cached DataFrame has the same ids by itself and in a query over it. */
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan) || !plan.containsPattern(CTE) || !hasCopies(plan)) plan
    else plan.transformUpWithSubqueriesAndPruning(_.containsPattern(CTE)) { case step => withInputsApart(step) }

  private def hasCopies(plan: LogicalPlan): Boolean = {
    val ids = keptIds(plan)
    ids.distinct.size < ids.size
  }

  private def keptIds(plan: LogicalPlan): Seq[Long] =
    plan.collectWithSubqueries { case whole: WithCTE if mayBeKept(whole) => whole }.flatMap(_.cteDefs.map(_.id))

  /**
   * The join may have moved a draw out into a WITH of its own. Spark would count the readers of that in only one of the
   * copies, and so put it back.
   */
  private def mayBeKept(whole: WithCTE): Boolean = !whole.deterministic ||
    whole.cteDefs.exists(_.collectWithSubqueries { case reader: CTERelationRef => reader.cteId }.exists(_ < 0))

  private def withInputsApart(step: LogicalPlan): LogicalPlan = {
    val taken = mutable.Set.empty[Long]
    mapBelow(step) { input =>
      val own =
        if (!keptIds(input).exists(taken)) input
        else {
          val (moved, distance) = (definedIds(input), (taken.max / Step + 1) * Step)
          renumbered(input, id => if (moved(id)) id + distance else id)
        }
      taken ++= definedIds(own)
      own
    }
  }

  /** The negative ids are the join's own, and are given once for a whole query. */
  private def definedIds(plan: LogicalPlan): Set[Long] =
    plan.collectWithSubqueries { case whole: WithCTE => whole.cteDefs.map(_.id) }.flatten.filter(_ >= 0).toSet

  private def renumbered(part: LogicalPlan, newId: Long => Long): LogicalPlan =
    if (PlanInternals.isCached(session, part, this)) part
    else
      mapBelow(part)(renumbered(_, newId)) match {
        case definition: CTERelationDef => definition.copy(id = newId(definition.id))
        case reader: CTERelationRef => reader.copy(cteId = newId(reader.cteId))
        case loop: UnionLoop => loop.copy(id = newId(loop.id))
        case level: UnionLoopRef => level.copy(loopId = newId(level.loopId))
        case other => other
      }
}
