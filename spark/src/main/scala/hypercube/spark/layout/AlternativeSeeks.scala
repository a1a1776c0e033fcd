package hypercube.spark.layout

import hypercube.spark.logical.{FlattenedJoins, TableRead, TableSnapshot}
import hypercube.spark.logical.scans.{NumberedScan, OpenedPlan}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan, Project, Union}
import org.apache.spark.sql.hypercube.PlanInternals

/** Turns a filter such as `src = 7 OR dst = 7` into a seek in each of those copies. A row that passes twice is given once. */
private[spark] object AlternativeSeeks extends PredicateHelper {

  /** The same plan if it has no such filter. */
  def split(opened: LogicalPlan, layout: ClusterLayout): LogicalPlan = {
    val numbers = Iterator.from(OpenedPlan.scansOf(opened).map(_.number).maxOption.getOrElse(0) + 1)
    def inParts(plan: LogicalPlan): LogicalPlan = plan match {
      case Filter(condition, scan: NumberedScan) =>
        layout.appends.copiesOf(scan.table).map(of(scan.table, scan.output, condition, _)) match {
          case Some(first +: others) =>
            Union(Filter(first, scan) +: others.map(onAnotherScan(_, scan, numbers.next())))
          case _ => plan
        }
      case _ => plan.mapChildren(inParts)
    }
    inParts(opened)
  }

  /**
   * Conditions that each have a seek, and of which exactly one holds wherever the given one does. Empty if there are none, or if
   * the condition has a seek by itself.
   */
  def of(table: TableSnapshot, columns: Seq[Attribute], condition: Expression, copies: TableCopies): Seq[Expression] = {
    def read(test: Expression) = TableRead.of(table, columns, FlattenedJoins.conjuncts(test))
    def seekOf(test: Expression) = KeySeeks.of(read(test), copies)
    def byCopy(either: Expression) =
      splitDisjunctivePredicates(either)
        .groupBy(seekOf(_).map(_.copy))
        .toSeq
        .sortBy(_._1)
        .map(own => buildBalancedPredicate(own._2, Or))
    val conjuncts = FlattenedJoins.conjuncts(condition)
    val choices = conjuncts.filter(part => part.isInstanceOf[Or] && FlattenedJoins.cannotFail(part))
    val isPlain = choices.nonEmpty && condition.deterministic && !SubqueryExpression.hasSubquery(condition) &&
      condition.references.subsetOf(AttributeSet(columns))
    val found = for {
      either <- choices.iterator if isPlain && copies.serves(read(condition)) && seekOf(condition).isEmpty
      options = byCopy(either) if options.forall(seekOf(_).isDefined)
    } yield options.indices.map { own =>
      val notEarlier = options.take(own).map(earlier => Not(EqualNullSafe(earlier, Literal.TrueLiteral)))
      (options(own) +: notEarlier ++: conjuncts.filter(_ ne either)).reduce(And)
    }
    found.nextOption().getOrElse(Nil)
  }

  private def onAnotherScan(condition: Expression, scan: NumberedScan, number: Int): LogicalPlan = {
    val output = scan.output.map(_.newInstance())
    val renamed = AttributeMap(scan.output.zip(output))
    Filter(
      condition.transform { case column: Attribute => renamed(column) },
      NumberedScan(number, output)(
        scan.table,
        Project(PlanInternals.asColumns(scan.output, output), scan.written),
        None)
    )
  }
}
