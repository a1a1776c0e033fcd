package hypercube.spark.logical

import scala.collection.mutable

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression
import org.apache.spark.sql.catalyst.plans.{InnerLike, RightOuter}
import org.apache.spark.sql.catalyst.plans.logical._

/**
 * A plan split into its rows and those of its computed columns that may raise an error.
 *
 * Spark's generated code computes a column only when an operator reads it, and so not for the rows that a filter or a
 * join above drops. Storing the plan's output would compute it for them all. Random values and aggregates stay in the rows.
 *
 * @param deferred each is over the columns of `rows` and those before it
 */
private[spark] final case class DeferredColumns(rows: LogicalPlan, deferred: Seq[Alias]) {
  def canTest(condition: Expression): Boolean = condition.references.subsetOf(rows.outputSet)

  /** The columns of `rows` that the wanted ones are computed from. */
  def neededFor(wanted: Seq[Attribute]): Seq[Attribute] =
    rows.output.distinctBy(_.exprId).filter(readBy(wanted).contains)

  /** The wanted columns, from a plan that gives those which are needed for them. */
  def over(stored: LogicalPlan, wanted: Seq[Attribute]): LogicalPlan = {
    val computed = deferred.filter(readBy(wanted).contains).foldLeft(stored) { (below, column) =>
      Project(below.output :+ column, below)
    }
    if (computed.output.map(_.exprId) == wanted.map(_.exprId)) computed else Project(wanted, computed)
  }

  private def columns: AttributeSet = rows.outputSet ++ AttributeSet(deferred.map(_.toAttribute))

  private def readBy(wanted: Seq[Attribute]): AttributeSet = deferred.foldRight(AttributeSet(wanted)) {
    (column, read) =>
      if (read.contains(column)) read ++ column.references else read
  }
}

private[spark] object DeferredColumns {
  def of(plan: LogicalPlan): DeferredColumns = split(plan, AttributeSet.empty)

  /** The same join, with the columns that may fail computed after it, if they belong to groups that it never pads. */
  def afterJoin(join: Join): LogicalPlan = {
    val side = if (join.joinType == RightOuter) 1 else 0
    if (!isGrouped(join.children(side))) join
    else {
      val groups = split(join.children(side), join.references)
      if (groups.deferred.isEmpty || groups.columns.intersect(join.children(1 - side).outputSet).nonEmpty) join
      else groups.over(join.withNewChildren(join.children.updated(side, groups.rows)), join.output)
    }
  }

  private def isGrouped(plan: LogicalPlan): Boolean = plan match {
    case _: Project | _: Filter => isGrouped(plan.children.head)
    case _ => plan.isInstanceOf[Aggregate] || plan.isInstanceOf[Window]
  }

  /** @param read the columns that the operators above read within the plan, and which therefore stay */
  private def split(plan: LogicalPlan, read: AttributeSet): DeferredColumns = plan match {
    case Project(columns, child) =>
      val (late, early) = columns.collect { case column: Alias => column }.partition(canWait(_, read))
      val below = split(child, read ++ AttributeSet(early.flatMap(_.references)))
      if (late.isEmpty && below.deferred.isEmpty) DeferredColumns(plan, Nil)
      else DeferredColumns(Project(below.rows.output ++ early, below.rows), below.deferred ++ late)
    case _: Filter | _: Sample | Join(_, _, _: InnerLike, _, _) =>
      val below = plan.children.map(split(_, read ++ plan.references))
      // The optimiser's copies of a subplan have the same column ids, which only their projections keep apart.
      val columns = below.map(_.columns)
      if (columns.map(_.size).sum > columns.reduce(_ ++ _).size) DeferredColumns(plan, Nil)
      else DeferredColumns(plan.withNewChildren(below.map(_.rows)), below.flatMap(_.deferred))
    case aggregate: Aggregate => ofGroups(aggregate, read)
    case _ => DeferredColumns(plan, Nil)
  }

  /** Defers what is computed from the groups' keys and aggregate functions. A constant stays one, even if it is a key. */
  private def ofGroups(aggregate: Aggregate, read: AttributeSet): DeferredColumns = {
    val parts = mutable.LinkedHashMap.empty[Expression, Alias]
    def overParts(value: Expression): Expression =
      if (value.foldable) value
      else if (value.isInstanceOf[AggregateExpression] || PlanEquivalence.isKeyOf(aggregate, value)) {
        parts.getOrElseUpdate(value, Alias(value, "part")()).toAttribute
      } else value.mapChildren(overParts)
    val (early, late) = aggregate.aggregateExpressions.partitionMap {
      case column: Alias =>
        val afterwards = column.withNewChild(overParts(column.child)).asInstanceOf[Alias]
        val readsOnlyParts = afterwards.references.subsetOf(AttributeSet(parts.values.map(_.toAttribute)))
        Either.cond(readsOnlyParts && canWait(afterwards, read), afterwards, column)
      case column => scala.Left(column)
    }
    val used = parts.values.filter(part => late.exists(_.references.contains(part)))
    DeferredColumns(aggregate.copy(aggregateExpressions = early ++ used), late)
  }

  private def canWait(column: Alias, read: AttributeSet): Boolean =
    !read.contains(column) && FlattenedJoins.isPlain(column) && !FlattenedJoins.cannotFail(column)
}
