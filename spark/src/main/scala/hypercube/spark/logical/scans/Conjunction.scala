package hypercube.spark.logical.scans

import scala.collection.mutable

import hypercube.spark.logical.LookedUp
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression, ExprId}

/**
 * A conjunctive query that contains a part of a plan: for every row that is needed of that part, each witness has a row,
 * and those rows together meet the conditions.
 */
private final class Conjunction {
  val witnesses = mutable.ArrayBuffer.empty[Witness]

  /** Over the witnesses' symbols. One that also reads anything else says nothing. */
  val conditions = mutable.ArrayBuffer.empty[Expression]

  /** Each over scans that have a witness here. */
  val icebergs = mutable.ArrayBuffer.empty[Iceberg]
}

/** Stands for one row that a row of a plan comes from. */
private sealed trait Witness {

  /** Its columns, under ids that no plan and no other witness has. */
  def symbols: Seq[Attribute]
}

/** @param isRead whether the scan is to give the rows that can be this witness. Each scan has one such witness */
private final class TableWitness(val scan: NumberedScan, val isRead: Boolean) extends Witness {
  override val symbols: Seq[Attribute] = scan.output.map(_.newInstance().withNullability(true))
}

/** A row of any one of the branches of a UNION ALL. */
private final class UnionWitness(val symbols: Seq[Attribute], val branches: Seq[UnionBranch]) extends Witness

/** @param values for those of the union's symbols that are known in this branch, over the branch's own symbols */
private final case class UnionBranch(conjunction: Conjunction, values: Map[ExprId, Expression])

/**
 * What is known of a plan's columns, by their ids.
 *
 * @param values over the symbols of the plan's conjunction
 * @param origins for some of the others, a symbol of any conjunction that has their value unless they are null. They are
 *   good for looking rows up, and for nothing else
 */
private final case class KnownColumns(values: Map[ExprId, Expression], origins: Map[ExprId, Expression] = Map.empty) {
  def ++(other: KnownColumns): KnownColumns = KnownColumns(values ++ other.values, origins ++ other.origins)

  def traced: Map[ExprId, Expression] =
    origins ++ values.filterNot { case (id, value) => value.isInstanceOf[LookedUp] && origins.contains(id) }

  def only(ids: Set[ExprId]): KnownColumns =
    KnownColumns(values.view.filterKeys(ids).toMap, origins.view.filterKeys(ids).toMap)

  /** No condition on the other columns can then thin the rows that they come from. */
  def vouchingOnlyFor(ids: Set[ExprId]): KnownColumns = KnownColumns(only(ids).values, traced)
}
