package hypercube.spark.logical

import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.plans.logical.statsEstimation.EstimationUtils
import org.apache.spark.sql.catalyst.plans.{LeftExistence, LeftOuter}
import org.apache.spark.sql.catalyst.trees.TreePattern.LIMIT

/**
 * A round counts all of its inputs before it joins a row. So where a LIMIT wants only the first rows of a block that reads
 * another block, the later joins are left to Spark, if it can broadcast their other inputs and stop as soon as it has enough.
 *
 * @param canStay whether a block will be broadcast joins anyway
 */
private[spark] final class StreamingLimits(canStay: FlattenedJoins => Boolean) {
  def appliedTo(plan: LogicalPlan): LogicalPlan = plan.transformDownWithPruning(_.containsPattern(LIMIT)) {
    case limit: LocalLimit if streamedBlock(limit.child).flatMap(earlierBlock).nonEmpty => limit.mapChildren(streaming)
  }

  /** Broadcasts the other inputs of the joins above the earliest block. */
  private def streaming(plan: LogicalPlan): LogicalPlan =
    if (!FlattenedJoins.startAt(plan)) passingOn(plan)(streaming)
    else {
      def later(part: LogicalPlan): LogicalPlan = part match {
        case _ if !FlattenedJoins.startAt(part) => if (streamedBlock(part).isEmpty) part else streaming(part)
        case join: Join =>
          val hinted = join.copy(hint = JoinHint(hintFor(join.left), hintFor(join.right))).mapChildren(later)
          FallbackPolicy.leaveUnderALimit(hinted)
          hinted
        case _ => part.mapChildren(later)
      }
      if (earlierBlock(plan).isEmpty) plan else later(plan)
    }

  private def passingOn(step: LogicalPlan)(below: LogicalPlan => LogicalPlan): LogicalPlan = step match {
    case join: Join if join.hint == JoinHint.NONE =>
      join.copy(left = below(join.left), hint = JoinHint(None, hintFor(join.right)))
    case _ => step.withNewChildren(below(step.children.head) +: step.children.tail)
  }

  /** The one block that this block would wait for, if all its other inputs are small. */
  private def earlierBlock(root: LogicalPlan): Option[LogicalPlan] = FlattenedJoins.blockAt(root).flatMap { joins =>
    val (streamed, others) = joins.inputs.partition(streamedBlock(_).nonEmpty)
    streamed.headOption.filter(_ => streamed.size == 1 && others.forall(isSmall) && !canStay(joins))
  }

  /** The top of the block whose rows the plan passes on one by one. */
  private def streamedBlock(plan: LogicalPlan): Option[LogicalPlan] = plan match {
    case _ if FlattenedJoins.startAt(plan) => Some(plan)
    case Join(left, right, LeftOuter | LeftExistence(_), _, _) if isSmall(right) => streamedBlock(left)
    case _: Project | _: Filter | _: LocalLimit => streamedBlock(plan.children.head)
    case _ => None
  }

  /** Nobody has measured the strings of an input that has any, so Spark decides about that by its files. */
  private def hintFor(input: LogicalPlan): Option[HintInfo] =
    Option.when(isSmall(input) && input.output.map(_.dataType).forall(UnsafeRow.isMutable))(HintInfo(Some(BROADCAST)))

  private def isSmall(input: LogicalPlan): Boolean = RowBound.of(input)(RowBound.certain).exists { rows =>
    EstimationUtils.getOutputSize(input.output, rows) <= input.conf.autoBroadcastJoinThreshold
  }
}
