package hypercube.spark.planner.rules

import hypercube.spark.logical.{FlattenedJoins, Materialized, RowBound}
import hypercube.spark.logical.scans.{KeyChoice, OpenedPlan}
import org.apache.spark.sql.catalyst.expressions.{AttributeSet, EqualTo}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, LogicalPlan, Project}
import scala.annotation.tailrec

/** Gives a key to each large inner join that has only a [[KeyChoice]]. */
private object KeyDisjunctions {

  /** So many pairs are tested in about a second. */
  private val FewPairs = 1e7

  /**
   * @param ties the columns of each equality and of each other side of the block's later joins, through which a join's sides
   *   may yet have a key
   */
  def appliedTo(plan: LogicalPlan, ties: Seq[AttributeSet] = Nil): LogicalPlan = plan match {
    case join @ Join(left, right, _, condition, _) if FlattenedJoins.startAt(join) =>
      val equal = condition.toSeq.flatMap(FlattenedJoins.conjuncts).filter(_.isInstanceOf[EqualTo]).map(_.references)
      val sides = Seq(left -> right, right -> left).map { case (own, other) =>
        appliedTo(own, ties ++ equal :+ other.outputSet)
      }
      val below = join.withNewChildren(sides).asInstanceOf[Join]
      KeyChoice
        .of(below)
        .filter(_.areAllKeyed && !areTied(left.outputSet, right.outputSet, ties))
        .filter(_ => mostRows(left) * mostRows(right) > FewPairs)
        .fold[LogicalPlan](below)(_.plan)
    case Project(columns, _) =>
      val renamed =
        columns.filter(_.children.nonEmpty).map(column => column.references ++ AttributeSet(column.toAttribute))
      plan.mapChildren(appliedTo(_, if (ties.isEmpty) Nil else ties ++ renamed.filter(_.size == 2)))
    case _: Filter => plan.mapChildren(appliedTo(_, ties))
    case _ => plan.mapChildren(appliedTo(_, Nil))
  }

  @tailrec private def areTied(reached: AttributeSet, other: AttributeSet, ties: Seq[AttributeSet]): Boolean = {
    val (touching, apart) = ties.partition(_.exists(reached.contains))
    reached.exists(other.contains) || touching.nonEmpty && areTied(touching.fold(reached)(_ ++ _), other, apart)
  }

  private def mostRows(plan: LogicalPlan): Double = RowBound
    .of(plan)(RowBound.stated)
    .orElse(
      OpenedPlan
        .leavesOf(plan.transformUp { case Materialized(_, stage) => stage.plan })
        .flatMap(leaf => RowBound.stated(leaf).orElse(RowBound.guessed(leaf, Long.MaxValue)))
        .maxOption)
    .fold(0.0)(_.toDouble)
}
