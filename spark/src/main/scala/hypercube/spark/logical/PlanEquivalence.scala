package hypercube.spark.logical

import org.apache.spark.sql.catalyst.expressions.{Attribute, BoundReference, ExprId, Expression, Literal}
import org.apache.spark.sql.catalyst.plans.logical.{LocalRelation, LogicalPlan}
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2Relation, DataSourceV2ScanRelation, FileTable}
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation, PartitioningAwareFileIndex}

/**
 * Tells when two expressions, or two plans, may stand for each other.
 *
 * Spark's `semanticEquals` and `sameResult` are too generous for that. They ignore the order of the terms of a sum or a
 * conjunction, which decides how doubles round, whether integers overflow, and which condition guards which. So the
 * operands must also come in the same order. They also take two listings of one folder for the same, whatever files
 * each has found, so those must be the same too.
 */
private[spark] object PlanEquivalence {

  /** Equal for expressions that compute the same from the same columns. */
  def key(expression: Expression): Any = expression.canonicalized -> operands(expression, identity)

  def holds(one: Expression, other: Expression): Boolean = key(one) == key(other)

  /** Equal for plans that compute the same, but for any random values that they draw. */
  def key(plan: LogicalPlan): Any = (plan.canonicalized, operands(plan), files(plan))

  def holds(one: LogicalPlan, other: LogicalPlan): Boolean =
    (one eq other) || one.deterministic && key(one) == key(other)

  /** What a scan of a folder has found there. */
  def listing(node: LogicalPlan): Option[PartitioningAwareFileIndex] = {
    val source = node match {
      case table: LogicalRelation => table.relation
      case table: DataSourceV2Relation => table.table
      case scan: DataSourceV2ScanRelation => scan.relation.table
      case _ => ()
    }
    Some(source)
      .collect {
        case relation: HadoopFsRelation => relation.location
        case table: FileTable => table.fileIndex
      }
      .collect { case index: PartitioningAwareFileIndex => index }
  }

  /** Equal for listings that have found the same files. */
  def key(listing: PartitioningAwareFileIndex): Any =
    listing.allFiles().map(file => (file.getPath, file.getLen, file.getModificationTime)).toSet

  private def files(plan: LogicalPlan): Seq[Any] = plan.collectWithSubqueries(Function.unlift(listing)).map(key(_))

  /** Constants are taken as text, since Spark's 0.0 and -0.0 are equal. */
  private def operands(expression: Expression, name: ExprId => Any): Seq[Any] = expression.collect {
    case column: Attribute => name(column.exprId)
    case column: BoundReference => column.ordinal
    case constant: Literal => constant.toString
    case operator => operator.nodeName -> operator.children.size
  }

  /**
   * Each copy of a plan has columns of its own, so they are named by their place among what an operator reads. VALUES
   * are taken as text, since Spark's equality of rows overlooks the sign of a zero.
   */
  private def operands(plan: LogicalPlan): Seq[Any] = plan.collectWithSubqueries {
    case local: LocalRelation => local.data.map(_.toString)
    case node =>
      val read = (node.children ++ node.subqueries :+ node).flatMap(_.output).map(_.exprId)
      node.expressions.map(operands(_, read.indexOf(_)))
  }
}
