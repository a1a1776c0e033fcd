package hypercube.spark.since

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{CollectList, First, Sum}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.{IntegerType, StringType}

/** `EXCEPT ALL` for columns of any type. Maps, variants and collated text are compared as they are printed. */
private object BagDifference {

  /**
   * Its columns have new ids.
   *
   * @param ignored the places of columns that are not compared. Rows that differ only in those are all given if any is
   */
  def of(left: LogicalPlan, right: LogicalPlan, ignored: Seq[Int]): LogicalPlan = {
    def counted(rows: LogicalPlan, each: Long) =
      Project(rows.output.map(column => Alias(column, column.name)()) :+ Alias(Literal(each), "count")(), rows)
    val both = Union(counted(left, 1), counted(right, -1))
    val (columns, count) = (both.output.init, both.output.last)
    val compared = columns.diff(ignored.map(columns))
    val values = compared.map(valueOf)
    val surplus = Alias(Sum(count).toAggregateExpression(), "surplus")()
    val isLeft = Some(GreaterThan(count, Literal(0L)))
    val rest = Option.when(ignored.nonEmpty)(
      Alias(
        CollectList(CreateStruct(ignored.map(columns))).toAggregateExpression(isDistinct = false, isLeft),
        "rest")())
    val groups = Aggregate(compared.map(keyOf), values ++ rest :+ surplus, both)
    val copies = Explode(
      rest.fold[Expression](
        ArrayRepeat(Literal.TrueLiteral, Cast(surplus.toAttribute, IntegerType, None, EvalMode.ANSI)))(_.toAttribute))
    val copy = AttributeReference("copy", copies.elementSchema.head.dataType, copies.elementSchema.head.nullable)()
    val result = columns.zipWithIndex.map { case (column, at) =>
      if (ignored.contains(at)) Alias(GetStructField(copy, ignored.indexOf(at)), column.name)()
      else values(compared.indexOf(column)).toAttribute
    }
    val gained = Filter(GreaterThan(surplus.toAttribute, Literal(0L)), groups)
    Project(result, Generate(copies, Nil, outer = false, None, Seq(copy), gained))
  }

  def keyOf(column: Attribute): Expression =
    if (RowOrdering.isOrderable(column.dataType) && UnsafeRowUtils.isBinaryStable(column.dataType)) column
    else Cast(column, StringType, Some(SQLConf.get.sessionLocalTimeZone))

  private def valueOf(column: Attribute): NamedExpression =
    if (keyOf(column) eq column) column
    else Alias(First(column, ignoreNulls = false).toAggregateExpression(), column.name)()
}
