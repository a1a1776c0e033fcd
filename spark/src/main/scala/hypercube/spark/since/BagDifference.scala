package hypercube.spark.since

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{First, Sum}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.{BooleanType, IntegerType, StringType}

/** `EXCEPT ALL` for columns of any type. Maps, variants and collated text are compared as they are printed. */
private object BagDifference {

  /** Its columns have new ids. */
  def of(left: LogicalPlan, right: LogicalPlan): LogicalPlan = {
    def counted(rows: LogicalPlan, each: Long) =
      Project(rows.output.map(column => Alias(column, column.name)()) :+ Alias(Literal(each), "count")(), rows)
    val both = Union(counted(left, 1), counted(right, -1))
    val (keys, values) = both.output.init.map(keyAndValue).unzip
    val surplus = Alias(Sum(both.output.last).toAggregateExpression(), "surplus")()
    val groups = Filter(GreaterThan(surplus.toAttribute, Literal(0L)), Aggregate(keys, values :+ surplus, both))
    val copies = Explode(ArrayRepeat(Literal.TrueLiteral, Cast(surplus.toAttribute, IntegerType, None, EvalMode.ANSI)))
    val copy = AttributeReference("copy", BooleanType, nullable = false)()
    Project(values.map(_.toAttribute), Generate(copies, Nil, outer = false, None, Seq(copy), groups))
  }

  private def keyAndValue(column: Attribute): (Expression, NamedExpression) =
    if (RowOrdering.isOrderable(column.dataType) && UnsafeRowUtils.isBinaryStable(column.dataType)) column -> column
    else
      Cast(column, StringType, Some(SQLConf.get.sessionLocalTimeZone)) ->
        Alias(First(column, ignoreNulls = false).toAggregateExpression(), column.name)()
}
