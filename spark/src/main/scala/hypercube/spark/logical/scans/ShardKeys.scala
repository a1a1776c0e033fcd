package hypercube.spark.logical.scans

import hypercube.spark.logical.FlattenedJoins.conjuncts
import hypercube.spark.logical.{JoinEquality, OptimizerBarrier}
import org.apache.spark.sql.catalyst.expressions.{Alias, Attribute, Equality, Expression, ExprId}
import org.apache.spark.sql.catalyst.plans.logical._

/**
 * Follows the keys by which rows lie in a layout's shards up through a plan. Nothing but speed depends on it, since the
 * physical plan gets an exchange wherever its rows do not lie as an operator needs them.
 */
private[spark] object ShardKeys {

  /** Its columns, in the order in which they are hashed. */
  type Key = Seq[ExprId]

  /** For any step but a join, given the keys of each of its children. */
  def above(step: LogicalPlan, below: Seq[Seq[Key]]): Seq[Key] = {
    def served = below.head.filter(key => groupingOf(step).forall(own => key.forall(own.contains)))
    val keys = step match {
      case Project(columns, _) => renamed(served, columns.map(as => as.exprId -> as))
      case Aggregate(_, columns, _, _) => renamed(served, columns.map(as => as.exprId -> as))
      case Expand(projections, output, _) =>
        val common = output.zip(projections.transpose.map(_.distinct)).collect { case (as, Seq(only)) =>
          as.exprId -> only
        }
        renamed(served, common)
      case union: Union =>
        val each = union.children.lazyZip(below).map { (branch, keys) =>
          renamed(keys, union.output.map(_.exprId).zip(branch.output))
        }
        each.reduce(_.intersect(_))
      case _: Filter | _: Generate | _: Window | _: WindowGroupLimit | _: OptimizerBarrier => served
      case _ => Nil
    }
    val output = step.output.map(_.exprId).toSet
    keys.filter(_.forall(output))
  }

  /** The plain columns among those that the step groups its rows by, if it does. */
  def groupingOf(step: LogicalPlan): Option[Key] = PartialFunction
    .condOpt(step) {
      case total: Aggregate => total.groupingExpressions
      case window: Window => window.partitionSpec
      case top: WindowGroupLimit => top.partitionSpec
    }
    .map(_.collect { case column: Attribute => column.exprId })

  /** The plain columns that the conditions equate, each pair both ways round. */
  def equalIn(conditions: Seq[Expression]): Seq[(ExprId, ExprId)] = conditions.flatMap(conjuncts).flatMap {
    case equal @ Equality(_, _) =>
      val columns = equal.children.map(JoinEquality.narrow).collect { case column: Attribute => column.exprId }
      if (columns.size == 2) columns.zip(columns.reverse) else Nil
    case _ => Nil
  }

  /** Whether rows that are joined on these equalities have the same value of the two keys. */
  def meet(one: Key, other: Key, equal: Seq[(ExprId, ExprId)]): Boolean =
    one.size == other.size && one.zip(other).forall(equal.contains)

  /** The key with its columns replaced by equal ones among these, if there are such. */
  def translated(key: Key, equal: Seq[(ExprId, ExprId)], among: Seq[Attribute]): Option[Key] =
    Some(key.flatMap(part => among.map(_.exprId).find(own => equal.contains(part -> own)))).filter(_.size == key.size)

  private def renamed(keys: Seq[Key], columns: Seq[(ExprId, Expression)]): Seq[Key] = {
    val names = columns
      .collect {
        case (as, own: Attribute) => own.exprId -> as
        case (as, Alias(own: Attribute, _)) => own.exprId -> as
      }
      .groupMap(_._1)(_._2)
    keys.flatMap(_.foldLeft(Seq[Key](Nil)) { (starts, part) =>
      for (start <- starts; name <- names.getOrElse(part, Nil).take(2)) yield start :+ name
    })
  }
}
