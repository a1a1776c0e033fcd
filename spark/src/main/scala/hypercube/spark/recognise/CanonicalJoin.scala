package hypercube.spark.recognise

import org.apache.spark.sql.catalyst.expressions.{Attribute, AttributeReference, ExprId, Expression}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation

/**
 * A block over tables that never change, with each column named by its atom and its place. Two queries that ask the
 * same of the same rows have equal canonical joins.
 *
 * @param snapshots what each atom reads
 * @param conditions each atom's filters, and then the joins' conditions, in the order that lets one guard the next
 */
final case class CanonicalJoin(snapshots: Seq[String], conditions: Seq[Expression], output: Seq[Expression])(
    tables: Seq[LogicalPlan]) {

  /** Another block over the same tables. See [[FlattenedJoins]] for `alternatives`. */
  def block(conditions: Seq[Expression], alternatives: Seq[Seq[Expression]], output: Seq[Attribute]): MultiJoin =
    MultiJoinBuilder.read(FlattenedJoins(tables, conditions, Nil, Map.empty, alternatives), output)
}

object CanonicalJoin {
  private val ColumnsPerAtom = 1L << 20

  def of(block: MultiJoin): Option[CanonicalJoin] = {
    val written = block.joins.inputs.map(JoinInput.of)
    val tables = written.map(_.base).zipWithIndex.collect { case (table: DataSourceV2Relation, atom) =>
      table.copy(output = table.output.zipWithIndex.map { case (column, place) =>
        AttributeReference(column.name, column.dataType, column.nullable, column.metadata)(
          ExprId(-1 - (atom * ColumnsPerAtom + place)))
      })
    }
    val snapshots = tables.flatMap(snapshot)
    Option.when(snapshots.size == written.size) {
      val inputs = written.zip(tables).map { case (input, table) => input.rebased(table) }
      val columns = inputs.flatMap(_.columns).toMap
      def overTables(expressions: Seq[Expression]) = expressions.map(FlattenedJoins.substitute(_, columns))
      val conditions = inputs.flatMap(_.filters) ++ overTables(block.joins.conditions)
      CanonicalJoin(snapshots, conditions.distinct, overTables(block.output))(tables)
    }
  }

  /** A table that never changes says so, with a text that only tables of the same rows have. */
  def snapshot(table: DataSourceV2Relation): Option[String] = Option(table.table.properties.get("hypercube.snapshot"))

  /** Whether, as `alternatives`, the conditions give the join a bound, which costs less than testing each of them. */
  def shareABound(conditions: Seq[Expression]): Boolean = Inequality.ofAny(conditions).nonEmpty

  def atomsOf(expression: Expression): Set[Int] =
    expression.references.map(column => ((-1 - column.exprId.id) / ColumnsPerAtom).toInt).toSet
}
