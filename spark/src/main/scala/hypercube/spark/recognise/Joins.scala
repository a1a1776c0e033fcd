package hypercube.spark.recognise

import hypercube.core.query.Query
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.{ExistenceJoin, InnerLike}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.trees.TreePattern
import org.apache.spark.sql.types.DateType

/**
 * A tree of inner joins laid flat.
 *
 * @param conditions over the inputs' columns
 * @param afterwards conditions that a cell cannot evaluate, as they were written
 * @param aliases the columns that are computed between the joins, in terms of the inputs'
 * @param alternatives groups of conditions, of which a tuple that is wanted meets at least one. They are never tested,
 *   and serve only for the bounds that a whole group implies
 */
final case class Joins(
    inputs: Seq[LogicalPlan],
    conditions: Seq[Expression],
    afterwards: Seq[Expression],
    aliases: Map[ExprId, Expression],
    alternatives: Seq[Seq[Expression]] = Nil) {

  def expand(expression: Expression): Expression = Joins.substitute(expression, aliases)

  private def where(condition: Expression): Joins = {
    val (plain, others) = Joins.conjuncts(condition).partition(Joins.isPlain)
    copy(conditions = conditions ++ plain.flatMap(c => Joins.conjuncts(expand(c))), afterwards = afterwards ++ others)
  }
}

object Joins extends PredicateHelper {

  /** Whether the plan is an inner join, or only filters and projections away from one. */
  def startAt(plan: LogicalPlan): Boolean = plan match {
    case join: Join => join.joinType.isInstanceOf[InnerLike] && !isHinted(join)
    case Filter(condition, child) => condition.deterministic && startAt(child)
    case Project(columns, child) => columns.forall(isPlain) && startAt(child)
    case _ => false
  }

  def of(plan: LogicalPlan): Joins = plan match {
    case _ if !startAt(plan) => Joins(Seq(plan), Nil, Nil, Map.empty)
    case Join(left, right, _, condition, _) =>
      val (l, r) = (of(left), of(right))
      val both =
        Joins(l.inputs ++ r.inputs, l.conditions ++ r.conditions, l.afterwards ++ r.afterwards, l.aliases ++ r.aliases)
      condition.foldLeft(both)(_.where(_))
    case Filter(condition, child) => of(child).where(condition)
    case _ =>
      val below = of(plan.children.head)
      below.copy(aliases = below.aliases ++ defined(plan.expressions, below.aliases))
  }

  /** Why the join is not in a round. */
  def leftToSpark(join: Join): String = {
    val reason =
      if (!join.joinType.isInstanceOf[InnerLike]) "only inner joins run in the cube"
      else if (isHinted(join)) "a hint asks for one of Spark's joins"
      else if (join.isStreaming) "it joins a stream"
      else if (of(join).inputs.size > Query.MAX_ATOMS) s"one round joins at most ${Query.MAX_ATOMS} tables"
      else
        "an input depends on the rest of the query, as in a correlated subquery, a recursion or a shared, non-deterministic WITH"
    s"${describe(join)}: $reason"
  }

  def describe(join: Join): String = {
    val kind = if (join.joinType.isInstanceOf[ExistenceJoin]) "EXISTENCE" else join.joinType.sql
    s"$kind JOIN${join.condition.fold("")(on => s" ON ${on.sql}")}"
  }

  /** The most blocks that must run one after another to compute the plan. */
  def rounds(plan: LogicalPlan): Int =
    if (!plan.containsPattern(TreePattern.JOIN)) 0
    else if (startAt(plan)) 1 + of(plan).inputs.map(rounds).max
    else plan.children.map(rounds).maxOption.getOrElse(0)

  /** Whether any executor can evaluate it on a row alone, any number of times. */
  private[recognise] def isPlain(expression: Expression): Boolean =
    expression.deterministic && !expression.exists {
      case _: Attribute | _: Alias => false
      case _: PlanExpression[_] | _: Unevaluable => true
      case _ => false
    }

  /** Whether it raises no error on any row, and so needs no other condition before it. */
  private[recognise] def cannotFail(expression: Expression): Boolean = !expression.exists {
    case _: Attribute | _: Literal | _: BinaryComparison | _: And | _: Or | _: Not | _: IsNull | _: IsNotNull => false
    case _: In | _: InSet | _: StringPredicate | _: GetDateField => false
    case cast: Cast => !Cast.canUpCast(cast.child.dataType, cast.dataType) || cast.child.dataType == DateType
    case _ => true
  }

  private[recognise] def conjuncts(condition: Expression): Seq[Expression] = splitConjunctivePredicates(condition)

  private[recognise] def defined(columns: Seq[Expression], below: Map[ExprId, Expression]): Map[ExprId, Expression] =
    columns.collect { case alias: Alias => alias.exprId -> substitute(alias.child, below) }.toMap

  private[recognise] def substitute(expression: Expression, definitions: Map[ExprId, Expression]): Expression =
    expression.transformUp { case attribute: Attribute => definitions.getOrElse(attribute.exprId, attribute) }

  private def isHinted(join: Join): Boolean = (join.hint.leftHint ++ join.hint.rightHint).exists(_.strategy.nonEmpty)
}
