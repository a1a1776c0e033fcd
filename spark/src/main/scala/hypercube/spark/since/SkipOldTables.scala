package hypercube.spark.since

import hypercube.spark.logical.RowOrigins
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.optimizer.{BooleanSimplification, PropagateEmptyRelation, PruneFilters}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation

/**
 * Decides the tests of a row's version in a table that has no row so new, and drops the branches that are then empty.
 * This waits for the optimiser, because only then is the query bound to the version that it reads.
 */
private[spark] object SkipOldTables extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = {
    val decided = plan.transformWithPruning(_.containsPattern(TreePattern.FILTER)) {
      case filter @ Filter(_, table: DataSourceV2Relation) =>
        RowOrigins.columnOf(table).fold(filter)(decide(filter, table, _))
    }
    // Spark would drop them only after their joins had been recognised as blocks.
    if (decided eq plan) plan else PropagateEmptyRelation(PruneFilters(BooleanSimplification(decided)))
  }

  private def decide(filter: Filter, table: DataSourceV2Relation, origin: Attribute): Filter = {
    def allAreOld(column: Expression, version: Long) =
      origin.semanticEquals(column) && RowOrigins.newestIn(table).exists(_ <= version)
    filter.transformExpressions {
      case GreaterThan(column, Literal(version: Long, _)) if allAreOld(column, version) => Literal.FalseLiteral
      case LessThanOrEqual(column, Literal(version: Long, _)) if allAreOld(column, version) => Literal.TrueLiteral
    }
  }
}
