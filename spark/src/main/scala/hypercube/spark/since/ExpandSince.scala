package hypercube.spark.since

import hypercube.spark.logical.{SinceMarks, SubplanCopy}
import org.apache.spark.sql.catalyst.analysis.DeduplicateRelations
import org.apache.spark.sql.catalyst.expressions.Alias
import org.apache.spark.sql.catalyst.plans.Inner
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation

/** Replaces each [[Since]] by plain operators, once the query is resolved. */
private[spark] object ExpandSince extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!plan.resolved || !holdsSince(plan)) plan
    else
      AnalysisHelper.allowInvokingTransformsInAnalyzer {
        val definitions = plan.collectWithSubqueries { case cte: CTERelationDef => cte.id -> cte.child }.toMap
        // A subquery is analysed by itself first. If it reads a WITH from outside, it is expanded with the whole query.
        val isWhole =
          plan.collectWithSubqueries { case read: CTERelationRef => read.cteId }.forall(definitions.contains)
        if (isWhole) DeduplicateRelations(expanded(plan, definitions, None)) else plan
      }

  private def holdsSince(plan: LogicalPlan): Boolean =
    plan.exists(step => step.isInstanceOf[Since] || step.subqueries.exists(holdsSince))

  /** @param outer the version of the `since` around the plan, if there is one */
  private def expanded(plan: LogicalPlan, definitions: Map[Long, LogicalPlan], outer: Option[Long]): LogicalPlan =
    plan.transformDownWithSubqueries { case Since(version, query) =>
      StoredCalls.asBodies(inlined(query, definitions)) { whole =>
        new AggregateTests(version).requireNoneIn(ResultsByAge.hiddenIn(whole, version))
        val inner = expanded(whole, definitions, Some(version))
        val tuples = KnownRows.revealed(new NewAnswer(version).of(ResultsByAge.hiddenIn(inner, version)))
        // The versions of their rows would not tell the outer one that the compared tuples are new.
        if (outer.exists(_ <= version) && compares(tuples)) KnownRows(tuples, areNew = true) else tuples
      }
    }

  private def compares(tuples: LogicalPlan): Boolean =
    tuples.collectWithSubqueries { case read: DataSourceV2Relation => SinceMarks.changeOf(read) }.exists(_.isPresent)

  /** Each reader of a WITH takes other rows from it, so each gets its own copy. */
  private def inlined(plan: LogicalPlan, definitions: Map[Long, LogicalPlan]): LogicalPlan =
    plan.transformDownWithSubqueries {
      case WithCTE(body, _) => inlined(body, definitions)
      case SubplanCopy(copied) => inlined(copied, definitions)
      case read: CTERelationRef =>
        val copy = renewed(definitions(read.cteId))
        if (copy.exists(_.isInstanceOf[UnionLoop]))
          Since.refuse("it is recursive; paths() follows chains of any length")
        if (!copy.deterministic) Since.refuse("one of its WITH clauses depends on chance")
        Project(copy.output.zip(read.output).map { case (own, as) => Alias(own, as.name)(as.exprId) }, copy)
    }

  /** A copy whose columns have new ids. */
  private[since] def renewed(plan: LogicalPlan): LogicalPlan =
    DeduplicateRelations(Join(plan, plan, Inner, None, JoinHint.NONE)).children.last
}
