package hypercube.spark.logical

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, LocalRelation, LogicalPlan}
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2Relation, DataSourceV2ScanRelation, FileTable}
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation, PartitioningAwareFileIndex}
import org.apache.spark.sql.types.LongType

/**
 * The one definition of "the same computation": it tells when two expressions, or two plans, may stand for each other.
 * `ImportsTest` allows Spark's own comparisons elsewhere only on attributes.
 *
 * Spark's `semanticEquals` and `sameResult` are too generous. They ignore the order of the terms of a sum or a
 * conjunction, which decides how doubles round, whether integers overflow, and which condition guards which. They take
 * -0.0 for 0.0, a written cast, which may round, for an implicit one, which may not, and two listings of one folder for
 * the same, whatever files each has found. All of these must agree too.
 *
 * A table's version is a part of its relation, and an expression holds its own time zone and ANSI mode. Whoever keeps a
 * result from one query to the next must add the session's other settings to the key.
 */
object PlanEquivalence {

  /** Equal for expressions that compute the same from the same columns, but for any random values that they draw. */
  def key(expression: Expression): Any =
    (expression.canonicalized, operands(expression, (column: ExprId) => column), files(expression))

  def holds(one: Expression, other: Expression): Boolean = one.semanticEquals(other) && key(one) == key(other)

  /** Equal for plans that compute the same, but for any random values that they draw. */
  def key(plan: LogicalPlan): Any = (plan.canonicalized, operands(plan, (_: ExprId) => ()), files(plan))

  def holds(one: LogicalPlan, other: LogicalPlan): Boolean =
    (one eq other) || one.deterministic && key(one) == key(other)

  /** Whether a part of a GROUP BY's column is read from a key. Spark has accepted the query by this, its own comparison. */
  def isKeyOf(aggregate: Aggregate, value: Expression): Boolean =
    aggregate.groupingExpressions.exists(value.semanticEquals)

  /** The sets of these values in which no two of the plan's rows agree, as far as Spark knows. */
  def uniqueKeysAmong(rows: LogicalPlan, values: Seq[Expression]): Seq[Seq[Expression]] =
    rows.distinctKeys.toSeq.map(_.toSeq).collect {
      case parts if parts.forall(part => values.exists(holds(part, _))) =>
        values.filter(value => parts.exists(holds(_, value)))
    }

  /** A number to sort by, which does not depend on how columns are spelled. It says nothing of equality. */
  def rank(expression: Expression): Int = expression.semanticHash()

  /** The canonical form that an operator of ours gives to Spark, if its two operands may change places. */
  def commuted(operator: BinaryOperator): Expression =
    operator.withNewChildren(operator.children.map(_.canonicalized).sortBy(_.hashCode))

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

  private def files(expression: Expression): Seq[Any] =
    expression.collect { case subquery: SubqueryExpression => files(subquery.plan) }

  /**
   * Lists the parts in the order in which they are written. Constants are taken as text, since Spark's 0.0 and -0.0 are equal.
   *
   * @param name names a column of this row, or of the outer row
   */
  private def operands(expression: Expression, name: ExprId => Any): Seq[Any] = expression match {
    case GreaterThan(high, low) => operands(LessThan(low, high), name)
    case GreaterThanOrEqual(high, low) => operands(LessThanOrEqual(low, high), name)
    case Equality(constant: Literal, value) if !value.isInstanceOf[Literal] =>
      operands(expression.withNewChildren(Seq(value, constant)), name)
    case _ => (label(expression, name), expression.children.size) +: expression.children.flatMap(operands(_, name))
  }

  private def label(part: Expression, name: ExprId => Any): Any = part match {
    case column: Attribute => name(column.exprId)
    case column: OuterReference => name(column.exprId)
    case column: BoundReference => column.ordinal
    case variable: NamedLambdaVariable => variable.name
    case constant: LeafExpression if constant.foldable => constant.toString
    case subquery: SubqueryExpression => operands(subquery.plan, name)
    case cast: Cast => (cast.dataType, cast.evalMode, WrittenCast.is(cast) && !widensAnInteger(cast))
    case call: UserDefinedExpression => call.name
    case column: NamedExpression => column.nodeName
    case operator => operator.nodeName +: operator.productIterator.filter(tellsOperatorsApart).toSeq
  }

  private def widensAnInteger(cast: Cast): Boolean =
    cast.dataType == LongType && cast.child.dataType != LongType && Cast.canUpCast(cast.child.dataType, LongType)

  /** Such as the place of a struct's field, or the method that is invoked. */
  private def tellsOperatorsApart(field: Any): Boolean = PartialFunction.cond(field) {
    case _: Int | _: String | _: Class[_] => true
  }

  /**
   * Each copy of a plan has columns of its own, so they are named by their place among what an operator reads. VALUES
   * are taken as text, since Spark's equality of rows overlooks the sign of a zero.
   */
  private def operands(plan: LogicalPlan, outer: ExprId => Any): Seq[Any] = plan.map {
    case local: LocalRelation => local.data.map(_.toString)
    case node =>
      val read = (node.children ++ node.subqueries :+ node).flatMap(_.output).map(_.exprId)
      def name(column: ExprId): Any = if (read.contains(column)) read.indexOf(column) else Some(outer(column))
      node.expressions.map(operands(_, name _))
  }
}
