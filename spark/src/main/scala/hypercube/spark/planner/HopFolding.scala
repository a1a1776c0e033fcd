package hypercube.spark.planner

import hypercube.spark.logical.{MultiJoinBuilder, OptimizerBarrier}
import hypercube.spark.logical.scans.{OpenBlock, PossibleErrors}
import org.apache.spark.sql.catalyst.expressions.{Alias, AttributeSet, Expression}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project}
import scala.collection.mutable

/**
 * Some inputs of a block that have been joined where the first of them lies.
 *
 * @param tested the block's conditions that the plan has tested
 */
private[planner] final case class JoinedHop(members: Seq[Int], plan: LogicalPlan, tested: Seq[Expression])

/**
 * Makes one atom of each hop of a block.
 *
 * @param inputs the block's, over survivors
 */
private[planner] final class HopFolding(
    written: OpenBlock,
    inputs: Seq[LogicalPlan],
    hops: Seq[JoinedHop],
    errors: PossibleErrors) {

  /** For each atom of the new block, those of the written one that it stands for. */
  val atoms: Seq[Seq[Int]] =
    inputs.indices.map(atom => hops.find(_.members.contains(atom)).fold(Seq(atom))(_.members)).distinct

  private val computed = mutable.LinkedHashMap.empty[Expression, Alias]

  val block: OpenBlock = {
    val conditions = written.joins.conditions.diff(hops.flatMap(_.tested)).map(overColumns)
    val needed = AttributeSet(written.block.output ++ conditions)
    val folded = atoms.map(own => hops.find(_.members == own).fold(inputs(own.head))(asInput(_, needed)))
    val joins = written.joins.copy(inputs = folded, conditions = conditions, alternatives = Nil)
    val join = MultiJoinBuilder.read(joins, written.block.output, apart = true)
    OpenBlock(join.sources.map(_.plan))(written.cube, join)
  }

  /** Whether a condition that may fail has become a hop's key or filter, and so is computed for all its rows. */
  def mayFailEarly: Boolean = errors.existIn(block.joins.earlyConditions ++ hops.flatMap(_.tested), written.inputs)

  /** A value that several members of a hop give becomes a column, which a bound can be on. */
  private def overColumns(value: Expression): Expression = {
    def isOfAHop(part: Expression) =
      hops.exists(part.references subsetOf _.plan.outputSet) && !inputs.exists(part.references subsetOf _.outputSet)
    if (isOfAHop(value) && !value.children.exists(isOfAHop) &&
      !errors.existIn(Seq(value), written.inputs))
      computed.getOrElseUpdate(value, Alias(value, "computed")()).toAttribute
    else value.mapChildren(overColumns)
  }

  /** The barrier leaves the hop's filters and columns to its pipeline. */
  private def asInput(hop: JoinedHop, needed: AttributeSet): LogicalPlan = {
    val columns = hop.plan.output ++ computed.values.filter(_.references.subsetOf(hop.plan.outputSet))
    OptimizerBarrier(Project(columns.filter(needed.contains), hop.plan))
  }
}
