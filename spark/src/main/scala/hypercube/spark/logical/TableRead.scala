package hypercube.spark.logical

import hypercube.core.tile.RangeFilter
import hypercube.spark.runtime.codegen.{AtomFilters, ExactSubstring, MayRepeat, WordTypes}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.objects.InvokeLike
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation
import org.apache.spark.sql.types.DecimalType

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

  /** The ranges that ask for more than a value. */
  def narrowRanges: Seq[RangeFilter] = ranges.filter(range => range.low > Long.MinValue || range.high < Long.MaxValue)

  /** Likewise. */
  def narrowPredicates: Seq[Expression] = predicates.filterNot(_.isInstanceOf[IsNotNull])

  /**
   * With those of the filters that read only the table's own columns.
   *
   * @param ordinalOf finds the table's column for one of those that the filters are bound to
   */
  private def filtered(filters: AtomFilters, ordinalOf: Int => Option[Int]): TableRead = {
    val more = (filters.stated ++ filters.derived).flatMap { range =>
      ordinalOf(range.column).map(new RangeFilter(_, range.low, range.high))
    }
    val tests = filters.residual.toSeq.flatMap(FlattenedJoins.conjuncts).filter(TableRead.isQuick)
    copy(
      ranges = (ranges ++ more).groupMapReduce(_.column)(identity)(_.and(_)).values.toSeq.sortBy(_.column),
      predicates = predicates ++ tests.flatMap(TableRead.rebound(_, ordinalOf))
    )
  }
}

object TableRead {
  private val LongestConstant = 1000

  /** @param columns some of the table's, which the filters are over */
  def of(table: TableSnapshot, columns: Seq[Attribute], filters: Seq[Expression]): TableRead = {
    val builder = new SourceBuilder(LocalRelation(columns))
    builder.filter(0, filters)
    val source = builder.result(1)
    TableRead(table, columns.flatMap(table.ordinalOf), Nil, Nil)
      .filtered(source.selection.filters(0), at => table.ordinalOf(source.scanned(at)))
  }

  /**
   * Whether a row takes little time and memory, whatever the constants are. All queries' reductions share a few threads,
   * and nothing can stop one of those inside a user's function, a regular expression or a loop over an array.
   */
  def isQuick(expression: Expression): Boolean = !expression.exists {
    case _: UserDefinedExpression | _: InvokeLike => true
    case constant: Literal => constant.toString.length > LongestConstant
    case rounding: RoundBase =>
      !PartialFunction.cond(rounding.right) { case IntegerLiteral(scale) => scale.toLong.abs <= DecimalType.MAX_SCALE }
    case _: LeafExpression | _: BinaryComparison | _: In | _: InSet | _: IsNull | _: IsNotNull | _: Cast => false
    case _: ConditionalExpression | _: StringPredicate | _: Substring | _: ExactSubstring | _: Upper | _: Lower |
        _: Length =>
      false
    case hash: CollationAwareXxHash64 => !hash.children.forall(part => MayRepeat.canHash(part.dataType))
    case other =>
      !(other +: other.children).map(_.dataType).forall(kind => WordTypes.hold(kind) || kind.isInstanceOf[DecimalType])
  }

  /** The expression over other numbers for its columns, if each has one. */
  def rebound(expression: Expression, ordinalOf: Int => Option[Int]): Option[Expression] =
    Option.when(columnsOf(expression).forall(ordinalOf(_).isDefined)) {
      expression.transformUp { case column: BoundReference => column.copy(ordinal = ordinalOf(column.ordinal).get) }
    }

  def columnsOf(expression: Expression): Seq[Int] =
    expression.collect { case column: BoundReference => column.ordinal }.distinct
}
