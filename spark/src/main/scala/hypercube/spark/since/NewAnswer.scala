package hypercube.spark.since

import hypercube.spark.logical.Repeatability
import org.apache.spark.sql.catalyst.expressions.{AttributeSet, SubqueryExpression}
import org.apache.spark.sql.catalyst.plans.logical._

/**
 * A query's answer over its new tuples. The plan has two parts: below, the steps that make tuples out of rows, and
 * above, those that sum up, sort or cut the tuples. Only the lower part is rewritten.
 */
private final class NewAnswer(version: Long) {
  def of(query: LogicalPlan): LogicalPlan = {
    if (!TuplesByAge.readsVersions(query)) Since.refuse("it reads no table that has versions")
    answer(query, AttributeSet.empty)
  }

  /** @param tested those of the plan's columns that the steps above test */
  private def answer(plan: LogicalPlan, tested: AttributeSet): LogicalPlan = {
    def testedBelow = TestedColumns.handedOn(plan, tested)
    plan match {
      case _ if !TuplesByAge.readsVersions(plan) => LocalRelation(plan.output)
      case step: UnaryNode if comesAfterTuples(step) && !sumsUp(step.child) && !isSorted(step.child) =>
        requireClear(step)
        step.withNewChildren(Seq(newTuples(step.child, step.references, testedBelow)))
      case _ if sumsUp(plan) =>
        requireClear(plan)
        plan.mapChildren(answer(_, testedBelow))
      case _ if isSorted(plan) => plan.mapChildren(answer(_, testedBelow))
      case _ => newTuples(plan, plan.outputSet, tested)
    }
  }

  /** What a query draws for its rows, such as an alert's `uuid()`, is no part of the tuples that are compared. */
  private def comesAfterTuples(step: LogicalPlan): Boolean = step match {
    case Project(columns, _) => !columns.forall(_.deterministic)
    case _ => step.isInstanceOf[Aggregate]
  }

  /** @param read the columns that the steps above read. Another's update makes no tuple new, and it may be left out */
  private def newTuples(plan: LogicalPlan, read: AttributeSet, tested: AttributeSet): LogicalPlan = {
    val changed = new ChangedTables(plan, version, tested)
    val tuples = new TuplesByAge(changed.lastOldVersionOf)
    val fresh = tuples.allFresh(changed.marked(plan))
    if (copiesAChoice(plan) || changed.exist && !plan.deterministic)
      Since.refuse("its tuples depend on chance, or on an arbitrary choice such as a LIMIT in a subquery")
    if (!changed.exist) fresh
    else
      TuplesByAge.withEachColumnOnce(plan.output.filterNot((changed.updatedColumns -- read).contains)) { columns =>
        val rows = RowDigests.addedTo(plan, changed)
        def compared(own: LogicalPlan) = ExpandSince.renewed(Project(columns ++ rows.digests, KnownRows.revealed(own)))
        // Whether a tuple passes a test above depends on these values, so they are compared.
        val ignored = columns.indices.filter(at => (rows.changing -- tested).contains(columns(at)))
        val gained = BagDifference.of(
          compared(tuples.old(changed.marked(rows.plan))),
          compared(changed.earlier(rows.plan)),
          ignored)
        val made = Project(gained.output.take(columns.size), gained)
        Union(Project(columns, fresh), made)
      }
  }

  /** Each branch has its own copy of what is joined and looked up, and would choose for itself. */
  private def copiesAChoice(plan: LogicalPlan): Boolean = plan.exists {
    case join: Join => Repeatability.makesAChoice(join)
    case step => step.subqueries.exists(Repeatability.makesAChoice)
  }

  /** Whether the plan's rows are groups of tuples, or a selection of them, and no longer the tuples themselves. */
  private def sumsUp(plan: LogicalPlan): Boolean = plan match {
    case _: Aggregate | _: Distinct | _: Deduplicate | _: GlobalLimit | _: LocalLimit | _: Offset | _: Tail => true
    case _: Union => plan.children.exists(sumsUp)
    case _: LateralJoin => false
    case step: UnaryNode => sumsUp(step.child)
    case _ => false
  }

  private def isSorted(plan: LogicalPlan): Boolean = plan match {
    case _: Sort => true
    case _ if plan.expressions.exists(SubqueryExpression.hasSubquery) => false
    case _: Project | _: Filter | _: SubqueryAlias | _: View | _: ResolvedHint => isSorted(plan.children.head)
    case _ => false
  }

  private def requireClear(step: LogicalPlan): Unit = step match {
    case _: Window if !step.exists(below => below.isInstanceOf[Aggregate] || below.isInstanceOf[GlobalLimit]) =>
      Since.refuse("a new row changes what a window function gives for old ones, also after a DISTINCT")
    // Here a subquery can only read all rows, which would overlook an old group that a new row lets through.
    case Filter(condition, _) if TuplesByAge.witnessesIn(condition).nonEmpty =>
      Since.refuse("it tests groups, or rows after a DISTINCT or LIMIT, with EXISTS or IN; test the rows before that")
    case Filter(condition, _) => val _ = TuplesByAge.checkedWitnesses(condition)
    case _ => step.expressions.foreach(TuplesByAge.requirePlain)
  }
}
