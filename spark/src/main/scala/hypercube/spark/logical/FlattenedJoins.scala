package hypercube.spark.logical

import hypercube.spark.runtime.codegen.MayRepeat
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.hypercube.PlanInternals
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
final case class FlattenedJoins(
    inputs: Seq[LogicalPlan],
    conditions: Seq[Expression],
    afterwards: Seq[Expression],
    aliases: Map[ExprId, Expression],
    alternatives: Seq[Seq[Expression]] = Nil) {

  /** The keys and the filters, which a block evaluates on an input's rows before it joins them. */
  def earlyConditions: Seq[Expression] = {
    def readsOneInput(value: Expression) = inputs.exists(input => value.references.subsetOf(input.outputSet))
    conditions.filter {
      case Equality(left, right) => readsOneInput(left) && readsOneInput(right)
      case other => readsOneInput(other)
    }
  }

  def expand(expression: Expression): Expression = FlattenedJoins.substitute(expression, aliases)

  private def where(condition: Expression): FlattenedJoins =
    FlattenedJoins.conjuncts(condition).foldLeft(this)(_.and(_))

  /**
   * A condition that can fail may rely on an earlier one as its guard. If that one is tested afterwards, so is this, and
   * the cells use only its bounds. A key they cannot do without.
   */
  private def and(condition: Expression): FlattenedJoins = {
    lazy val parts = FlattenedJoins.conjuncts(expand(condition))
    if (!FlattenedJoins.isPlain(condition)) copy(afterwards = afterwards :+ condition)
    else if (afterwards.isEmpty || parts.forall(part => FlattenedJoins.cannotFail(part) || isKey(part))) {
      copy(conditions = conditions ++ parts)
    } else copy(afterwards = afterwards :+ condition, alternatives = alternatives ++ parts.map(Seq(_)))
  }

  private def isKey(condition: Expression): Boolean = condition match {
    case Equality(left, right) => readsOneInput(left) && readsOneInput(right)
    case _ => false
  }

  private def readsOneInput(value: Expression): Boolean =
    value.references.nonEmpty && inputs.exists(input => value.references.subsetOf(input.outputSet))
}

object FlattenedJoins extends PredicateHelper {
  private val MostInlinedNodes = 1000

  /** The block at `root`, if there is one that a round can run. */
  def blockAt(root: LogicalPlan): Option[FlattenedJoins] =
    Option.when(startAt(root))(of(root)).filter(FallbackPolicy.ofBlock(root, _).isEmpty)

  /** Whether the plan is an inner join, or only filters and projections away from one. */
  def startAt(plan: LogicalPlan): Boolean = plan match {
    case join: Join => FallbackPolicy.ofJoin(join).isEmpty
    case Filter(condition, child) => condition.deterministic && startAt(child)
    case project @ Project(columns, child) => columns.forall(canBeInlined) && startAt(child) && isCheapToInline(project)
    case _ => false
  }

  private[spark] def of(plan: LogicalPlan): FlattenedJoins = plan match {
    case _ if !startAt(plan) => FlattenedJoins(Seq(plan), Nil, Nil, Map.empty)
    case Join(left, right, _, condition, _) =>
      val (l, r) = (of(left), of(right))
      val both = FlattenedJoins(
        l.inputs ++ r.inputs,
        l.conditions ++ r.conditions,
        l.afterwards ++ r.afterwards,
        l.aliases ++ r.aliases,
        l.alternatives ++ r.alternatives)
      condition.foldLeft(both)(_.where(_))
    case Filter(condition, child) => of(child).where(condition)
    case _ =>
      val below = of(plan.children.head)
      below.copy(aliases = below.aliases ++ defined(plan.expressions, below.aliases))
  }

  /**
   * The same joins, with every column of their inputs in the output. A condition that might decide otherwise a second
   * time, or that reads a WITH outside the joins, is left out, since it is among those that are tested afterwards.
   */
  def withEveryColumn(plan: LogicalPlan): LogicalPlan = {
    def canRunAgain(test: LogicalPlan) = Repeatability.isRepeatable(test) && PlanInternals.isSelfContained(test)
    def repeatable(condition: Expression) =
      conjuncts(condition).filter(part => canRunAgain(Filter(part, OneRowRelation()))).reduceOption(And)
    if (!startAt(plan)) plan
    else
      plan.mapChildren(withEveryColumn) match {
        case Project(columns, child) => Project((columns ++ child.output).distinctBy(_.exprId), child)
        case Filter(condition, child) => repeatable(condition).foldRight(child)(Filter)
        case join: Join => join.copy(condition = join.condition.flatMap(repeatable))
      }
  }

  /**
   * Has each side of an inner join compute those of its keys that a cell cannot, as with a subquery or a user's function.
   * Tested after the round, such an equality would leave the join a Cartesian product.
   */
  def withKeysComputedBelow(plan: LogicalPlan): LogicalPlan = withKeysComputedBelow(plan, startAt)

  /** The same for any join with a random key, which Spark can compute in a broadcast join and not in a shuffle. */
  def withRandomKeysComputedBelow(plan: LogicalPlan): LogicalPlan =
    withKeysComputedBelow(plan, !_.condition.forall(_.deterministic))

  private def withKeysComputedBelow(plan: LogicalPlan, appliesTo: Join => Boolean): LogicalPlan = plan.transformUp {
    case join @ Join(left, right, _, Some(condition), _) if appliesTo(join) && !canBeInlined(condition) =>
      def side(value: Expression) = sideOf(join, value)
      val keys = conjuncts(condition).flatMap {
        case Equality(x, y) if Set(side(x), side(y)) == Set(0, 1) =>
          Seq(x, y).filterNot(canBeInlined).map(Alias(_, "key")())
        case _ => Nil
      }
      val computed = condition.transformDown { case value => keys.find(_.child eq value).fold(value)(_.toAttribute) }
      val sides = Seq(left, right).zipWithIndex.map { case (rows, index) =>
        Some(keys.filter(side(_) == index)).filter(_.nonEmpty).fold(rows)(own => Project(rows.output ++ own, rows))
      }
      if (keys.isEmpty) join else Project(join.output, join.copy(condition = Some(computed)).withNewChildren(sides))
  }

  /**
   * Ends a block at a side of a join whose key reads several of that side's inputs, as `coalesce(t.payee, a.holder)` does.
   * No cell can be found for such a key until those inputs are joined, and without it the join is a product. A join
   * that has an ordinary key too stays in the block, where the equality is tested as a condition, unless that key has
   * so few values that nearly every pair would be tested.
   *
   * @param haveFewValues tells that of some expressions over an input, if it can be told
   */
  def withBlocksEndedAtKeys(
      plan: LogicalPlan,
      haveFewValues: (LogicalPlan, Seq[Expression]) => Option[Boolean]): LogicalPlan = plan.transformUp {
    case join @ Join(_, _, _, Some(condition), _) if startAt(join) && join.children.exists(startAt) =>
      lazy val sides = join.children.map(of)
      def inputsRead(value: Expression) =
        sides.map(side =>
          side.inputs.indices.filter(at => side.expand(value).references.exists(side.inputs(at).outputSet.contains)))
      val equal = conjuncts(condition).collect {
        case Equality(x, y) if Set(x, y).map(sideOf(join, _)) == Set(0, 1) => Seq(x, y).sortBy(sideOf(join, _))
      }
      val keys = equal.map(_.zipWithIndex.map { case (value, at) => inputsRead(value)(at) })
      val ordinary = equal.zip(keys).filter(_._2.forall(_.size == 1))
      lazy val isWeak = {
        val parts =
          for ((values, read) <- ordinary; at <- 0 to 1) yield (at, read(at).head) -> sides(at).expand(values(at))
        val verdicts = parts.groupMap(_._1)(_._2).flatMap { case ((at, input), values) =>
          haveFewValues(sides(at).inputs(input), values)
        }
        verdicts.nonEmpty && verdicts.forall(identity)
      }
      join.withNewChildren(join.children.zipWithIndex.map { case (side, at) =>
        if (keys.exists(_(at).size > 1) && (ordinary.isEmpty || isWeak)) OptimizerBarrier(side) else side
      })
  }

  /** Which side of the join has all the columns that the value reads, or -1. */
  private def sideOf(join: Join, value: Expression): Int =
    if (value.references.isEmpty) -1 else join.children.indexWhere(value.references subsetOf _.outputSet)

  /** The most blocks that must run one after another to compute the plan. */
  def rounds(plan: LogicalPlan): Int = plan match {
    case cube: CubeJoin => cube.block.round
    case joins: BroadcastJoins => joins.block.round
    case Materialized(_, shared) => rounds(shared.plan)
    case _ if startAt(plan) => 1 + of(plan).inputs.map(rounds).max
    case _ => (plan.children ++ plan.subqueries).map(rounds).maxOption.getOrElse(0)
  }

  /** Whether any executor can evaluate it on a row alone, any number of times. */
  def isPlain(expression: Expression): Boolean =
    expression.deterministic && !expression.exists {
      case _: Attribute | _: Alias => false
      case _: PlanExpression[_] | _: Unevaluable => true
      case _ => false
    }

  /** Whether each pass over an input may compute it anew. A user's function may ask a database, whatever it declares. */
  private[logical] def canBeInlined(expression: Expression): Boolean =
    isPlain(expression) && !expression.exists(_.isInstanceOf[UserDefinedExpression])

  /** Each projection that uses a computed column twice doubles its expression, so a deep stack cannot be laid flat. */
  private[logical] def isCheapToInline(project: Project): Boolean = {
    def inlinedNodes(plan: LogicalPlan): Map[ExprId, Int] = plan match {
      case _: Project | _: Filter | _: Join =>
        val below = plan.children.flatMap(inlinedNodes).toMap
        below ++ plan.expressions.collect { case alias: Alias =>
          val nodes = alias.collect {
            case column: Attribute => below.getOrElse(column.exprId, 1)
            case _ => 1
          }
          alias.exprId -> nodes.sum.min(MostInlinedNodes)
        }
      case _ => Map.empty
    }
    lazy val nodes = inlinedNodes(project)
    project.projectList.forall(column =>
      column.isInstanceOf[Attribute] || nodes.get(column.exprId).forall(_ < MostInlinedNodes))
  }

  /** Whether it raises no error on any row, and so needs no other condition before it. */
  def cannotFail(expression: Expression): Boolean = !expression.exists(mayRaise)

  /** Whether one operator may raise an error, given that its operands do not. */
  private[logical] def mayRaise(operator: Expression): Boolean = operator match {
    case _: Attribute | _: Literal | _: BinaryComparison | _: And | _: Or | _: Not | _: IsNull | _: IsNotNull => false
    case _: BoundReference | _: Alias | _: In | _: InSet | _: StringPredicate | _: GetDateField => false
    case _: Coalesce | _: Least | _: Greatest | _: MayRepeat | _: CollationAwareXxHash64 => false
    case cast: Cast => !Cast.canUpCast(cast.child.dataType, cast.dataType) || cast.child.dataType == DateType
    case _ => true
  }

  def conjuncts(condition: Expression): Seq[Expression] = splitConjunctivePredicates(condition)

  private[logical] def defined(columns: Seq[Expression], below: Map[ExprId, Expression]): Map[ExprId, Expression] =
    columns.collect { case alias: Alias => alias.exprId -> substitute(alias.child, below) }.toMap

  private[logical] def substitute(expression: Expression, definitions: Map[ExprId, Expression]): Expression =
    expression.transformUp { case attribute: Attribute => definitions.getOrElse(attribute.exprId, attribute) }
}
