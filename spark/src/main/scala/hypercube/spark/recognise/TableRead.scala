package hypercube.spark.recognise

import hypercube.core.tile.RangeFilter
import hypercube.spark.codegen.AtomFilters
import org.apache.spark.sql.catalyst.expressions.{BoundReference, Expression, UserDefinedExpression}
import org.apache.spark.sql.catalyst.expressions.objects.InvokeLike

/**
 * The rows and columns of a table that one atom can need. Columns are numbered as in the [[TableSnapshot]].
 *
 * @param columns those that are to be given for each row, in order
 * @param predicates to be evaluated in this order, after the ranges
 */
final case class TableRead(
    table: TableSnapshot,
    columns: Seq[Int],
    ranges: Seq[RangeFilter],
    predicates: Seq[Expression]) {

  /**
   * With those of the filters that read only the table's own columns.
   *
   * @param ordinalOf finds the table's column for one of those that the filters are bound to
   */
  private[recognise] def filtered(filters: AtomFilters, ordinalOf: Int => Option[Int]): TableRead = {
    val more = (filters.stated ++ filters.derived).flatMap { range =>
      ordinalOf(range.column).map(new RangeFilter(_, range.low, range.high))
    }
    val tests = filters.residual.toSeq.flatMap(FlattenedJoins.conjuncts).filter(TableRead.isBuiltIn)
    copy(
      ranges = (ranges ++ more).groupMapReduce(_.column)(identity)(_.and(_)).values.toSeq.sortBy(_.column),
      predicates = predicates ++ tests.flatMap(TableRead.rebound(_, ordinalOf))
    )
  }
}

object TableRead {

  /** What the path's leaf must give, if that is a table. */
  def of(path: RowPath): Option[TableRead] = TableSnapshot.of(path.leaf).flatMap { table =>
    val builder = new SourceBuilder(path.leaf)
    builder.filter(0, path.filters)
    val source = builder.result(1)
    val columns = path.leaf.output.flatMap(table.ordinalOf)
    Option.when(columns.size == path.leaf.output.size) {
      TableRead(table, columns, Nil, Nil)
        .filtered(source.selection.filters(0), at => table.ordinalOf(source.scanned(at)))
    }
  }

  /** A user's function may take any time, and must not hold up the threads that all queries' reductions share. */
  def isBuiltIn(expression: Expression): Boolean =
    !expression.exists(part => part.isInstanceOf[UserDefinedExpression] || part.isInstanceOf[InvokeLike])

  /** The expression over other numbers for its columns, if each has one. */
  def rebound(expression: Expression, ordinalOf: Int => Option[Int]): Option[Expression] =
    Option.when(columnsOf(expression).forall(ordinalOf(_).isDefined)) {
      expression.transformUp { case column: BoundReference => column.copy(ordinal = ordinalOf(column.ordinal).get) }
    }

  def columnsOf(expression: Expression): Seq[Int] =
    expression.collect { case column: BoundReference => column.ordinal }.distinct
}
