package hypercube.spark.logical

import hypercube.core.query.{AtomColumn, JoinQuery}
import hypercube.spark.runtime.codegen.SourceSelection
import org.apache.spark.sql.catalyst.expressions.{Attribute, BoundReference, Expression}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

/**
 * Rows that one or more atoms read.
 *
 * @param scanned the columns of `plan` that the selection is bound to
 * @param hint passes at least the rows that any atom keeps, so a scan may skip the others
 */
final case class JoinSource(
    plan: LogicalPlan,
    scanned: Seq[Attribute],
    hint: Option[Expression],
    selection: SourceSelection)

/** What a cell evaluates. The expressions are bound to `fields`, and `conditions` are those of the query, in order. */
final case class TupleExpressions(fields: Seq[AtomColumn], conditions: Seq[Expression], output: Seq[BoundReference])

/**
 * A block of inner joins, ready for one round.
 *
 * @param round 1, or one more than the longest chain of blocks that feeds this one
 * @param joins what it was read from, with `output`
 */
class MultiJoin(val query: JoinQuery, val sources: Seq[JoinSource], val tuples: TupleExpressions, val round: Int)(
    private[spark] val joins: FlattenedJoins,
    private[spark] val output: Seq[Attribute])
    extends ReplaceableBlock {
  def sharesSources: Boolean = sources.size < query.size

  override def toString: String = query.atoms.stream.map(_.name).toList.toString
}
