package hypercube.spark.rings

import org.apache.spark.sql.catalyst.expressions.{Expression, In, Literal}

/** The accounts that a search is asked to follow. None is NULL. */
private[rings] final case class AccountList(accounts: Seq[Literal]) {
  def has(account: Expression): Expression = if (accounts.isEmpty) Literal.FalseLiteral else In(account, accounts)
}
