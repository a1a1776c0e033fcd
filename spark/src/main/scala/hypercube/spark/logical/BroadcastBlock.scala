package hypercube.spark.logical

import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.trees.TreeNodeTag

/**
 * A block of inner joins whose largest input stays where it is, while the others are copied to every executor. It is a
 * grid whose shares are all 1, and Spark's own broadcast hash joins run it.
 *
 * @param names of the inputs, the one that stays first
 * @param keys the equalities that join them
 * @param streamedRows about how many rows the input that stays has, before its filters
 * @param copied the other inputs
 * @param round 1, or one more than the longest chain of blocks that feeds this one
 */
final class BroadcastBlock(
    val names: Seq[String],
    val keys: Seq[String],
    val streamedRows: Long,
    val copied: Seq[LogicalPlan],
    val round: Int,
    grid: => CubeJoin)
    extends ReplaceableBlock {

  /** The `BroadcastExecution` of a package above this one. It is guarded by this block, and ends with it. */
  private[spark] var latestRun: Option[AnyRef] = None

  /** The same block on a grid, from which it can be planned anew. */
  lazy val onAGrid: CubeJoin = grid

  override def toString: String = names.mkString("[", ", ", "]")
}

object BroadcastBlock {

  /** On a block's form on a grid: the place among its inputs of the one that could stay. */
  val CouldStay: TreeNodeTag[Int] = TreeNodeTag("hypercube.couldStay")
}

/** Marks the output of a [[BroadcastBlock]]. Its joins stay in the plan, so Spark still prunes partitions by them. */
final case class BroadcastJoins(child: LogicalPlan)(val block: BroadcastBlock) extends UnaryNode with JoinBlock {
  override def output: Seq[Attribute] = child.output

  /** None if Spark has given the columns other ids since. */
  def onAGrid: Option[LogicalPlan] = Some(block.onAGrid).filter(outputSet subsetOf _.outputSet).map(Project(output, _))

  override protected def withNewChildInternal(other: LogicalPlan): LogicalPlan = copy(child = other)(block)

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(block)
}

/** Marks the input of a [[BroadcastBlock]] that has this place among the copied ones. */
final case class BroadcastInput(child: LogicalPlan)(val block: BroadcastBlock, val index: Int) extends UnaryNode {
  override def output: Seq[Attribute] = child.output

  override protected def withNewChildInternal(other: LogicalPlan): LogicalPlan = copy(child = other)(block, index)

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(block, Int.box(index))
}

object BroadcastInput {

  /** Whether the join belongs to a [[BroadcastBlock]]. */
  def isCopiedBy(join: Join): Boolean = isAt(join.right)

  private def isAt(plan: LogicalPlan): Boolean = plan match {
    case _: Project | _: Filter => isAt(plan.children.head)
    case _ => plan.isInstanceOf[BroadcastInput]
  }
}
