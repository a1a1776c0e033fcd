package hypercube.spark.since

import hypercube.spark.logical.{FlattenedJoins, ListedRings, RowOrigins}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation

/**
 * Splits a plan's tuples into the fresh ones, which use a row added after a version, and the old ones.
 *
 * A fresh tuple of `A JOIN B JOIN C` has a last new row, so it is in exactly one of three branches: `A, B, new C`;
 * `A, new B, old C`; and `new A, old B, old C`. Each branch is an ordinary block with one small input, from which its
 * reduction starts. The branches are united only at the top, so that they run side by side in one round.
 *
 * Every plan that is returned has the columns of the one that was given, with the same ids.
 *
 * @param lastOldVersionOf a table's rows are new if a later version added them
 */
private final class TuplesByAge(lastOldVersionOf: DataSourceV2Relation => Long) {
  import TuplesByAge.{rowsOf => _, _}

  def allFresh(plan: LogicalPlan): LogicalPlan = united(fresh(plan), plan)

  /** Branches that have no tuple in common. */
  def fresh(plan: LogicalPlan): Seq[LogicalPlan] = plan match {
    case _ if !readsVersions(plan) => Nil
    case table: DataSourceV2Relation if table.timeTravelSpec.isDefined =>
      Since.refuse("it reads a table as of another version")
    case table: DataSourceV2Relation => Seq(rowsOf(table, GreaterThan))
    case _: KnownRows => Seq(plan)
    case ListedRings(block) => new RingsThroughList(this, block).fresh
    case Filter(condition, child) =>
      val witnesses = checkedWitnesses(condition)
      // An old tuple is fresh if some EXISTS is met by new rows alone. It belongs to the first such.
      fresh(child).map(Filter(condition, _)) ++ witnesses.indices.map { first =>
        val tests = witnesses.take(first).map(metByOld) :+ metOnlyByNew(witnesses(first))
        val others = FlattenedJoins.conjuncts(condition).filterNot(witnesses.take(first + 1).contains)
        Filter((others ++ tests).reduce(And), old(child))
      }
    case union: Union => Seq(union.withNewChildren(union.children.map(allFresh)))
    case join: Join => freshOf(join)
    case RowByRow(child) => fresh(child).map(branch => plan.withNewChildren(Seq(branch)))
    case _ => refuse(plan)
  }

  private def freshOf(join: Join): Seq[LogicalPlan] = {
    join.condition.foreach(requirePlain)
    def lefts = fresh(join.left).map(branch => join.copy(left = branch))
    def rights = fresh(join.right).map(branch => join.copy(right = branch))
    if (join.joinType == LeftOuter) ResultsByAge.requireWhole(join.right)
    if (join.joinType == RightOuter) ResultsByAge.requireWhole(join.left)
    join.joinType match {
      case LeftOuter =>
        lefts ++ fresh(join.right).map(branch => join.copy(left = old(join.left), right = branch, joinType = Inner))
      case _: InnerLike | RightOuter =>
        rights ++ fresh(join.left).map(branch => join.copy(left = branch, right = old(join.right), joinType = Inner))
      case LeftAnti =>
        Exclusions.requireGrowing(join.right)
        lefts
      case LeftSemi if !readsVersions(join.right) => lefts
      case LeftSemi =>
        val metByNew = join.copy(left = old(join.left), right = allFresh(join.right))
        lefts :+ join.copy(left = metByNew, right = old(join.right), joinType = LeftAnti)
      case _ => refuse(join)
    }
  }

  def old(plan: LogicalPlan): LogicalPlan = plan match {
    case _ if !readsVersions(plan) => plan
    case table: DataSourceV2Relation => rowsOf(table, LessThanOrEqual)
    case _: KnownRows => LocalRelation(plan.output)
    case ListedRings(block) => new RingsThroughList(this, block).old
    case Filter(condition, child) =>
      val witnesses = checkedWitnesses(condition)
      val tests =
        FlattenedJoins.conjuncts(condition).map(test => if (witnesses.contains(test)) metByOld(test) else test)
      Filter(tests.reduce(And), old(child))
    case join @ Join(left, right, kind, _, _) =>
      kind match {
        case _: InnerLike | LeftSemi => join.mapChildren(old)
        case LeftAnti => join.copy(left = old(left))
        case LeftOuter => withoutNewPartners(join, right)(partners => join.copy(left = old(left), right = partners))
        case RightOuter => withoutNewPartners(join, left)(partners => join.copy(left = partners, right = old(right)))
        case _ => refuse(join)
      }
    case _: Union | RowByRow(_) => plan.mapChildren(old)
    case _ => refuse(plan)
  }

  /** Joining only the old partners would be wrong: a row whose partners are all new would come out padded with NULLs. */
  private def withoutNewPartners(join: Join, partners: LogicalPlan)(joined: LogicalPlan => Join): LogicalPlan = {
    def marked(part: LogicalPlan, isNew: Boolean) = Project(part.output :+ Alias(Literal(isNew), "is_new")(), part)
    val all = Union(marked(old(partners), isNew = false), marked(allFresh(partners), isNew = true))
    val isNew = all.output.last.withNullability(true)
    Project(join.output, Filter(Or(IsNull(isNew), Not(isNew)), joined(all)))
  }

  private def rowsOf(table: DataSourceV2Relation, compare: Comparison): LogicalPlan =
    TuplesByAge.rowsOf(table, compare, lastOldVersionOf(table))

  private def metByOld(witness: Expression): Expression = over(witness, old)

  private def metOnlyByNew(witness: Expression): Expression = {
    // Spark cannot always decorrelate a union, and the other test implies that the witness is new.
    val met = over(witness, rows => Some(fresh(rows)).filter(_.size == 1).fold(rows)(_.head))
    metByOld(witness) match {
      case exists: Exists => And(met, Not(exists))
      case in => And(met, Not(Coalesce(Seq(in, Literal.FalseLiteral))))
    }
  }

  /** The same EXISTS or IN over some of its rows. It cannot tell how often it finds a value, so DISTINCT is left out. */
  private def over(witness: Expression, part: LogicalPlan => LogicalPlan): Expression = {
    def rows(plan: LogicalPlan): LogicalPlan = plan match {
      case Distinct(child) => rows(child)
      case _ => part(plan)
    }
    witness.transformUp {
      case exists: Exists => exists.copy(plan = rows(exists.plan), exprId = NamedExpression.newExprId)
      case list: ListQuery => list.copy(plan = rows(list.plan), exprId = NamedExpression.newExprId)
    }
  }
}

private object TuplesByAge {
  type Comparison = (Expression, Expression) => Expression

  def rowsOf(table: DataSourceV2Relation, compare: Comparison, version: Long): LogicalPlan = {
    val (exposed, origin) = RowOrigins.exposedBy(table).get
    val marked = RowOrigins.askedSince(origin).asInstanceOf[AttributeReference]
    val scan = exposed.copy(output = exposed.output.map(column => if (column == origin) marked else column))
    Project(table.output, Filter(compare(marked, Literal(version)), scan))
  }

  def readsVersions(plan: LogicalPlan): Boolean = plan.exists {
    case table: DataSourceV2Relation => RowOrigins.exposedBy(table).isDefined
    case known: KnownRows => known.areNew
    case step => step.subqueries.exists(readsVersions)
  }

  /** The conjuncts that a new row can make true: EXISTS and IN, over tables that have versions. */
  def witnessesIn(condition: Expression): Seq[Expression] = FlattenedJoins.conjuncts(condition).filter {
    case exists: Exists => readsVersions(exists.plan)
    case InSubquery(values, list) => readsVersions(list.plan) && !values.exists(SubqueryExpression.hasSubquery)
    case _ => false
  }

  /** Whether a load can change the plan's rows, which it cannot do to those of a table as of a version. */
  def followsLoads(plan: LogicalPlan): Boolean = plan.exists {
    case table: DataSourceV2Relation => readsVersions(table) && table.timeTravelSpec.isEmpty
    case known: KnownRows => known.areNew
    case step => step.subqueries.exists(followsLoads)
  }

  /** NOT EXISTS and NOT IN read all rows. A new row must only be able to make them false. */
  def checkedWitnesses(condition: Expression): Seq[Expression] = {
    val witnesses = witnessesIn(condition)
    FlattenedJoins.conjuncts(condition).foreach {
      case Not(exists: Exists) => Exclusions.requireGrowing(exists.plan)
      case Not(InSubquery(values, list)) =>
        values.foreach(requirePlain)
        Exclusions.requireGrowing(list.plan)
      case test => if (!witnesses.contains(test)) requirePlain(test)
    }
    witnesses
  }

  def requirePlain(value: Expression): Unit = value.foreach {
    case subquery: SubqueryExpression if followsLoads(subquery.plan) =>
      Since.refuse(
        "a new row may change what a subquery gives for an old one. Write it as a join, or as an EXISTS or IN that " +
          "is joined to the rest of the WHERE clause by AND, or fix its tables with VERSION AS OF")
    case _ => ()
  }

  /** A step whose rows each come from one row of its child, whatever the others are. */
  private object RowByRow {
    def unapply(step: LogicalPlan): Option[LogicalPlan] = step match {
      case _: Project | _: Generate | _: Expand | _: SubqueryAlias | _: View | _: ResolvedHint | _: Sort |
          _: RepartitionOperation | _: RebalancePartitions =>
        step.expressions.foreach(requirePlain)
        step.children.headOption
      case _ => None
    }
  }

  private def united(branches: Seq[LogicalPlan], like: LogicalPlan): LogicalPlan = branches match {
    case Seq() => LocalRelation(like.output)
    case Seq(one) => one
    case _ => withEachColumnOnce(like.output)(columns => Union(branches.map(only(columns, _))))
  }

  /** Spark cannot resolve a union whose branches have the same ids, and one of them twice. */
  def withEachColumnOnce(columns: Seq[Attribute])(rows: Seq[Attribute] => LogicalPlan): LogicalPlan =
    only(columns, rows(columns.distinctBy(_.exprId)))

  private def only(columns: Seq[Attribute], rows: LogicalPlan): LogicalPlan =
    if (columns.size == rows.output.size) rows else Project(columns, rows)

  private def refuse(step: LogicalPlan): Nothing = {
    val advice = "Put since(TABLE(...), V) around the part whose new tuples you mean"
    Since.refuse(step match {
      case _: Aggregate => s"it joins or looks up groups, and a group can have both old and new rows. $advice"
      case _: Distinct | _: Deduplicate =>
        s"it joins the rows of a DISTINCT or UNION, each of which can stand for both old and new rows. $advice"
      case _: Window => s"a new row changes what a window function gives for old ones. $advice"
      case _: GlobalLimit | _: Offset => s"it joins the rows of a LIMIT, and new rows change which those are. $advice"
      case join: Join => s"it has a ${join.joinType.sql} JOIN. $advice"
      case _ => s"it has a step that does not work row by row (${step.nodeName}). $advice"
    })
  }
}
