package hypercube.spark.since

import hypercube.spark.logical.{ColumnRanges, FlattenedJoins, RowOrigins, ValueBounds, ValueRange}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.optimizer.PropagateEmptyRelation
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, LocalRelation, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.types.{DateType, IntegerType}

/**
 * Uses that new rows are mostly late ones. A test of a row's version is given the range of times that such rows really
 * have, and the join's bounds carry that range to the other hops. If hops follow each other in time, a branch with an old
 * hop after a new one is then seen to be empty, and only the branch whose last hop is new remains.
 */
private[spark] object NarrowByVersions extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = {
    val narrowed = plan.transformUp { case filter @ Filter(condition, table: DataSourceV2Relation) =>
      val tests = FlattenedJoins.conjuncts(condition)
      val inTime =
        RowOrigins.columnOf(table).fold(tests)(origin => tests.flatMap(inTermsOfTime(_, tests, table, origin)))
      if (inTime.toSet == tests.toSet) filter else Filter(inTime.distinct.reduce(And), table)
    }
    if (narrowed eq plan) plan else PropagateEmptyRelation(withoutEmptyJoins(narrowed))
  }

  /**
   * A test of the version, with the ranges that it implies. If old and new rows share no time, the range says the same and
   * takes its place. The layout then needs no column of versions.
   */
  private def inTermsOfTime(
      test: Expression,
      all: Seq[Expression],
      table: DataSourceV2Relation,
      origin: Attribute): Seq[Expression] = test match {
    case BinaryComparison(tested, version: Literal)
        if origin.semanticEquals(tested) && (test.isInstanceOf[GreaterThan] || test.isInstanceOf[LessThanOrEqual]) =>
      val newer = RowOrigins.extremes(table, GreaterThan(origin, version))
      val older = RowOrigins.extremes(table, LessThanOrEqual(origin, version))
      // A range says nothing of NULLs, so only the columns that must have a value serve.
      val rising = for {
        column <- all.collect { case IsNotNull(column: Attribute) if !column.semanticEquals(origin) => column }
        (late, early) <- newer.get(column.name).zip(older.get(column.name)) if isLater(late, early)
      } yield (column, late, early)
      val ranges = rising.map { case (column, late, early) =>
        if (test.isInstanceOf[GreaterThan]) GreaterThanOrEqual(column, valueOf(late.low, column))
        else LessThanOrEqual(column, valueOf(early.high, column))
      }
      if (rising.exists { case (_, late, early) => late.low > early.high }) ranges else test +: ranges
    case _ => Seq(test)
  }

  /** Whether the new rows all lie beyond the middle of the old ones. */
  private def isLater(late: ValueRange, early: ValueRange): Boolean = late.low > early.low / 2 + early.high / 2

  private def valueOf(word: Long, column: Attribute): Literal = column.dataType match {
    case DateType | IntegerType => Literal(word.toInt, column.dataType)
    case other => Literal(word, other)
  }

  private def withoutEmptyJoins(plan: LogicalPlan): LogicalPlan = plan.transformDown {
    case join: Join if FlattenedJoins.blockAt(join).exists(contradictsItself) => LocalRelation(join.output)
  }

  private def contradictsItself(block: FlattenedJoins): Boolean = {
    val conditions = block.conditions ++ block.inputs.flatMap(_.constraints).filter(FlattenedJoins.isPlain)
    val stated = ColumnRanges.of(conditions)
    ValueBounds
      .ranges(conditions, column => block.inputs.indexWhere(_.outputSet.contains(column)))
      .map { case (column, carried) => carried.and(stated(column)) }
      .exists(range => range.low > range.high)
  }
}
