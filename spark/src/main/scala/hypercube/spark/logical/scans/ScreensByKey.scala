package hypercube.spark.logical.scans

import hypercube.spark.logical.{FlattenedJoins, PlanEquivalence, ReadersGuards, Repeatability, TableSnapshot}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.Literal.{FalseLiteral, TrueLiteral}
import org.apache.spark.sql.catalyst.planning.ExtractEquiJoinKeys
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.plans.{ExistenceJoin, LeftAnti, LeftExistence}
import org.apache.spark.sql.types.BooleanType

/**
 * Splits an EXISTS, a NOT EXISTS or a NOT IN that has only a choice of keys into one join for each key. Each can then look
 * its rows up, and read them in the copy that has its key. The right side is read again for each, so it may only scan tables.
 */
private object ScreensByKey extends PredicateHelper {
  private val MostReadings = 6

  /** None if the join is of another kind, or if its right side reads at most so many rows. */
  def of(join: Join, fewRows: Long): Option[LogicalPlan] = join match {
    case Join(left, right, LeftExistence(_), Some(condition), JoinHint.NONE)
        if ExtractEquiJoinKeys.unapply(join).isEmpty && FlattenedJoins.isPlain(condition) && join.duplicateResolved &&
          canReadAgain(right) && OpenedPlan.tablesOf(right).map(_.rows).sum > fewRows =>
      val alternatives = if (ReadersGuards.canFail(condition)) Seq(condition) else alternativesIn(condition)
      val (ofLeft, others) = alternatives.partition(canEvaluate(_, left))
      val (ofRight, ofBoth) = others.partition(canEvaluate(_, right))
      val paired = Option.when(ofBoth.nonEmpty)(any(ofBoth))
      val keys = new ImpliedKeys(left.output, right.output).in(paired).map(_.filter(ImpliedKeys.joinsSides)).distinct
      Option.when(keys.nonEmpty && keys.size <= MostReadings && keys.forall(_.nonEmpty)) {
        val keyed =
          keys.map(key => right -> (key.map(EqualTo.tupled) ++ paired).distinctBy(PlanEquivalence.key).reduce(And))
        screened(join, keyed ++ Option.when(ofBoth.size < alternatives.size)(summary(right, ofLeft, ofRight)))
      }
    case _ => None
  }

  private def canReadAgain(rows: LogicalPlan): Boolean =
    Repeatability.isPlain(rows) && !Repeatability.runsUsersCode(rows) &&
      rows.collectLeaves().forall(TableSnapshot.of(_).nonEmpty)

  private def alternativesIn(condition: Expression): Seq[Expression] = splitDisjunctivePredicates(condition).flatMap {
    case IsNull(equal: EqualTo) => equal.children.map(IsNull)
    case other => Seq(other)
  }

  /** A chain of a long list would overflow the stack. */
  private def any(tests: Seq[Expression]): Expression =
    if (tests.isEmpty) FalseLiteral else buildBalancedPredicate(tests, Or)

  /** One row that decides all the alternatives which test only one side. */
  private def summary(right: LogicalPlan, ofLeft: Seq[Expression], ofRight: Seq[Expression]) = {
    val counts = Seq(TrueLiteral, any(ofRight)).map(test => Alias(KeyChoice.countOf(test), "rows")())
    val exist = counts.map(count => GreaterThan(count.toAttribute, Literal(0L)))
    Aggregate(Nil, counts, right) -> Or(And(exist.head, any(ofLeft)), exist.last)
  }

  /** @param screens each a right side and a condition. A row has a partner if it has one in any of them */
  private def screened(join: Join, screens: Seq[(LogicalPlan, Expression)]): LogicalPlan = {
    val flags = screens.map(_ => AttributeReference("found", BooleanType, nullable = false)())
    val rows = screens.zip(flags).foldLeft(join.left) { case (left, ((right, condition), flag)) =>
      Join(
        left,
        right,
        if (join.joinType == LeftAnti) LeftAnti else ExistenceJoin(flag),
        Some(condition),
        JoinHint.NONE)
    }
    if (join.joinType == LeftAnti) rows else KeyChoice.decided(join, flags.reduce[Expression](Or), rows)
  }
}
