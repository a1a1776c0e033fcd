package hypercube.spark.rings

import org.apache.spark.sql.catalyst.analysis.UnresolvedAttribute
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.{LeftAnti, LeftSemi}
import org.apache.spark.sql.catalyst.plans.logical._

/** The accounts that a search is asked to follow. */
private[spark] sealed trait AccountList {
  def has(account: Expression): Expression
}

private[spark] object AccountList {

  /** None is NULL. */
  final case class Written(accounts: Seq[Literal]) extends AccountList {
    override def has(account: Expression): Expression =
      if (accounts.isEmpty) Literal.FalseLiteral else In(account, accounts)
  }

  /** The one column of a query. Its test can only be one of a block's conditions, or be negated as a whole. */
  final case class Queried(query: CTERelationDef) extends AccountList {
    override def has(account: Expression): Expression = IsListed(account, query)
  }

  /**
   * Joins one hop's table with the lists that the conditions ask about for it. A subquery in each place would make its own
   * choice of a list that has a LIMIT.
   */
  private[rings] def narrowed(hop: SubqueryAlias, conditions: Seq[Expression]): LogicalPlan = conditions
    .collect {
      case test: IsListed => test -> LeftSemi
      case Not(test: IsListed) => test -> LeftAnti
    }
    .foldLeft[LogicalPlan](hop) {
      case (rows, (IsListed(account @ UnresolvedAttribute(Seq(alias, _)), query), kind)) if alias == hop.alias =>
        val list = CTERelationRef(query.id, _resolved = true, query.output, query.isStreaming)
        val isEqual = EqualTo(account, UnresolvedAttribute(Seq("listed", query.output.head.name)))
        Join(rows, SubqueryAlias("listed", list), kind, Some(isEqual), JoinHint.NONE)
      case (rows, _) => rows
    }

  private[rings] def isMetByAJoin(condition: Expression): Boolean = condition.exists(_.isInstanceOf[IsListed])

  private final case class IsListed(child: Expression, query: CTERelationDef)
      extends UnaryExpression
      with Predicate
      with Unevaluable {
    override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
  }
}
