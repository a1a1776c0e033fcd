package hypercube.spark.logical.scans

import hypercube.spark.logical.TableKey
import hypercube.spark.logical.scans.OpenedPlan.tableRows
import scala.collection.mutable

import org.apache.spark.sql.catalyst.expressions.{Alias, Attribute, ExprId, Expression}
import org.apache.spark.sql.catalyst.plans.{LeftExistence, LeftOuter}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.types.DataType

/**
 * The aggregates and windows above a scan that could run where its rows lie.
 *
 * @param lowest is equal for scans that meet in their lowest grouping, as the branches of a union do
 * @param keys for each grouping from the lowest up, those of its keys that are columns of the table
 */
final case class Groupings(lowest: Int, keys: Seq[Seq[(Int, DataType)]]) {

  /** Of these keys, the one that lets most of the groupings run in place, if any does. */
  def best(offered: Seq[TableKey]): Option[TableKey] = {
    def served(key: TableKey) = keys.segmentLength(own => key.columns.forall(own.contains))
    offered.filter(served(_) > 0).minByOption(key => (-served(key), key.columns.map(keys.head.indexOf).min))
  }

  /** The columns that most of the groupings have in common. */
  def common: TableKey = TableKey(keys.scanLeft(keys.head)(_.intersect(_)).takeWhile(_.nonEmpty).last.sortBy(_._1))
}

/** Nothing but speed depends on what is found here, since a scan says truly how its rows lie. */
object Groupings {

  /** A quorum above a block is counted on an input whose table has so many times the rows of the others'. */
  private val LookupRatio = 4

  /** By scan, for those that have any. */
  def of(opened: LogicalPlan): Map[Int, Groupings] = {
    val found = mutable.Map.empty[Int, Groupings]
    var met = 0
    def visit(plan: LogicalPlan, lowest: Int, above: List[Seq[ExprId]]): Unit = {
      def pass(child: LogicalPlan, sources: Seq[(Attribute, Expression)]) = visit(child, lowest, traced(above, sources))
      def group(keys: Seq[Expression], outer: List[Seq[ExprId]]) = {
        met += 1
        visit(plan.children.head, met, keys.collect { case key: Attribute => key.exprId } :: outer)
      }
      def passOnly(streamed: Option[LogicalPlan]) =
        plan.children.foreach(child => visit(child, lowest, if (streamed.exists(_ eq child)) above else Nil))
      plan match {
        case scan: NumberedScan =>
          val columns = scan.output.map(own => own.exprId -> (scan.table.ordinalOf(own).get, own.dataType)).toMap
          val keys = above.map(_.flatMap(columns.get).distinct).takeWhile(_.nonEmpty)
          if (keys.nonEmpty) found(scan.number) = Groupings(lowest, keys)
        case Project(columns, child) => pass(child, definitions(columns))
        case Expand(projections, output, child) =>
          pass(child, output.zip(projections.transpose.map(_.distinct)).collect { case (as, Seq(only)) => as -> only })
        case union: Union => union.children.foreach(branch => pass(branch, union.output.zip(branch.output)))
        case total: Aggregate =>
          group(total.groupingExpressions, traced(above, definitions(total.aggregateExpressions)))
        case window: Window => group(window.partitionSpec, above)
        case top: WindowGroupLimit => group(top.partitionSpec, above)
        case _: Filter | _: Generate | Join(_, _, LeftOuter | LeftExistence(_), _, _) =>
          passOnly(plan.children.headOption)
        case block: OpenBlock =>
          for ((input, atom) <- block.inputs.zipWithIndex) {
            val others = block.children.patch(atom, Nil, 1).map(tableRows).sum
            visit(input, lowest, if (tableRows(input) >= LookupRatio * others) above else Nil)
          }
        case _ => passOnly(None)
      }
    }
    visit(opened, 0, Nil)
    found.toMap
  }

  private def definitions(columns: Seq[Expression]): Seq[(Attribute, Expression)] = columns.collect {
    case alias: Alias => alias.toAttribute -> alias.child
    case column: Attribute => column -> column
  }

  private def traced(groupings: List[Seq[ExprId]], sources: Seq[(Attribute, Expression)]): List[Seq[ExprId]] = {
    val renamed = sources.collect { case (as, column: Attribute) => as.exprId -> column.exprId }.toMap
    groupings.map(_.flatMap(renamed.get))
  }
}
