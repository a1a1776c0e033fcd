package hypercube.spark.recognise

import hypercube.spark.recognise.FlattenedJoins.{cannotFail, conjuncts}
import org.apache.spark.sql.catalyst.expressions.{ExprId, Expression, NamedExpression}
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression
import org.apache.spark.sql.catalyst.plans.{InnerLike, LeftSemi}
import org.apache.spark.sql.catalyst.plans.logical._

/**
 * Finds the GROUP BYs whose sums, counts and extremes a join compares with its other side. No filter on the rows of a
 * table can stand for such a condition, so it thins nothing until the groups have been computed.
 */
private[spark] object ComparedAggregates {

  /**
   * A condition above a part of a plan.
   *
   * @param columns those of the part that it depends on
   * @param joins whether it is between the two sides of a join
   */
  private final case class Test(columns: Set[ExprId], canFail: Boolean, joins: Boolean = false) {
    def reads(plan: LogicalPlan): Boolean = plan.output.exists(column => columns(column.exprId))

    def below(defined: Seq[NamedExpression]): Test = {
      val read = defined.filter(column => columns(column.exprId))
      Test(read.flatMap(idsIn).toSet, canFail || !read.forall(cannotFail), joins)
    }
  }

  /** @param part a GROUP BY, or a filter with nothing but filters and projections between it and one */
  private final case class Use(part: LogicalPlan, aggregate: Aggregate, tests: Seq[Test]) {
    private val onValues = tests.filter(_.columns.exists(valuesOf(part)))

    def isCompared: Boolean = onValues.exists(_.joins)

    /** Spark tests a group's keys before it computes the group, which may be all that guards a filter on its values. */
    def mayNeedAGuard: Boolean = onValues.exists(test => test.canFail && !test.joins)
  }

  def existIn(plan: LogicalPlan): Boolean = uses(plan, Nil).exists(_.isCompared)

  /**
   * The keys, as by [[PlanEquivalence]], of the parts to compute once: each such GROUP BY, with the filters above it that
   * all its readers have.
   *
   * @param plan with each WITH inlined, and not yet optimised, so that its copies are still alike
   */
  def keysIn(plan: LogicalPlan): Set[Any] =
    uses(plan, Nil)
      .groupBy(use => PlanEquivalence.key(use.aggregate))
      .values
      .flatMap { all =>
        val readers = all.count(use => use.part eq use.aggregate)
        val common = all.groupBy(use => PlanEquivalence.key(use.part)).filter(_._2.size == readers)
        val (key, highest) = common.maxBy(_._2.head.part.height)
        Option.when(highest.exists(_.isCompared) && !highest.exists(_.mayNeedAGuard))(key)
      }
      .toSet

  /** The columns that come from the aggregate functions of the GROUP BY that the part is, or filters and projects. */
  def valuesOf(part: LogicalPlan): Set[ExprId] = part match {
    case aggregate: Aggregate => aggregate.aggregateExpressions.filter(aggregates).map(_.exprId).toSet
    case Filter(_, child) => valuesOf(child)
    case Project(columns, child) =>
      val values = valuesOf(child)
      columns.filter(idsIn(_).exists(values)).map(_.exprId).toSet
    case _ => Set.empty
  }

  private def uses(plan: LogicalPlan, tests: Seq[Test]): Seq[Use] = {
    val own = groupedIn(plan).filterNot(_ => plan.isInstanceOf[Project]).map(Use(plan, _, tests))
    own.toSeq ++ (plan match {
      case cube: CubeJoin => uses(cube.written, Nil)
      case Filter(condition, child) => uses(child, tests ++ testsIn(condition))
      case Project(columns, child) => uses(child, tests.map(_.below(columns)))
      case Aggregate(_, columns, child, _) => uses(child, tests.map(_.below(columns.filterNot(aggregates))))
      case Join(left, right, _: InnerLike | LeftSemi, condition, _) =>
        val all = (tests ++ condition.toSeq.flatMap(testsIn)).map { test =>
          test.copy(joins = test.joins || test.reads(left) && test.reads(right))
        }
        plan.children.flatMap(uses(_, all))
      case join: Join => plan.children.flatMap(uses(_, tests ++ join.condition.toSeq.flatMap(testsIn)))
      case union: Union =>
        union.children.flatMap { branch =>
          val own = union.output.map(_.exprId).zip(branch.output.map(_.exprId)).toMap
          uses(branch, tests.map(test => test.copy(columns = test.columns.flatMap(own.get))))
        }
      case limit: GlobalLimit => uses(limit.child, Nil)
      case _ => plan.children.flatMap(uses(_, tests))
    })
  }

  private def groupedIn(plan: LogicalPlan): Option[Aggregate] = plan match {
    case aggregate: Aggregate => Some(aggregate).filter(_.groupingExpressions.nonEmpty)
    case _: Filter | _: Project => groupedIn(plan.children.head)
    case _ => None
  }

  private def testsIn(condition: Expression): Seq[Test] =
    conjuncts(condition).map(test => Test(idsIn(test), !cannotFail(test)))

  private def aggregates(column: Expression): Boolean = column.exists(_.isInstanceOf[AggregateExpression])

  private def idsIn(expression: Expression): Set[ExprId] = expression.references.map(_.exprId).toSet
}
