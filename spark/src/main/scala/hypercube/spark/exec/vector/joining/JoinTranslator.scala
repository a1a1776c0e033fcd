package hypercube.spark.exec.vector.joining

import hypercube.core.vector.join.JoinKind
import hypercube.core.vector.{Operator, OperatorContext, ValueKind}
import hypercube.spark.logical.scans.ImpliedKeys
import hypercube.spark.runtime.columnar.ValueKinds
import org.apache.spark.sql.catalyst.optimizer.{BuildLeft, BuildRight, BuildSide}
import org.apache.spark.sql.catalyst.plans._
import org.apache.spark.sql.execution.joins.{
  BaseJoinExec,
  BroadcastHashJoinExec,
  BroadcastNestedLoopJoinExec,
  ShuffledHashJoinExec,
  SortMergeJoinExec
}
import org.apache.spark.sql.execution.{SortExec, SparkPlan}

/**
 * Vector operators that stand for a join above these inputs, and keep its partitioning and its order.
 *
 * @param savesWork whether it does less than Spark's join would: no sort, or fewer pairs
 * @param prepare runs on the driver, and waits for any broadcast. Its result opens the join in a task
 */
final case class JoinStep(
    inputs: Seq[SparkPlan],
    savesWork: Boolean,
    prepare: () => (Seq[Operator], Int, OperatorContext) => Operator)

/** Translates Spark's joins to vector operators that give the same rows. */
object JoinTranslator {

  /** None if the operator is of another kind, and a reason if it is such a join but is not covered. */
  def translate(plan: SparkPlan): Option[Either[String, JoinStep]] = PartialFunction.condOpt(plan) {
    case join: ShuffledHashJoinExec => describe(join, join.buildSide).map(zipped(_, inputs(join, join.buildSide)))
    case join: SortMergeJoinExec =>
      val side = if (join.joinType == RightOuter) BuildLeft else BuildRight
      val (probe, build) = inputs(join, side)
      describe(join, side).map(
        zipped(_, (if (join.outputOrdering.isEmpty) unsorted(probe) else probe, unsorted(build))))
    case join: PlacedJoinExec =>
      join.copied.fold(describe(join, join.buildSide).map(zipped(_, inputs(join, join.buildSide)))) { rows =>
        withSharedTable(join, join.buildSide)(BroadcastProbe.ofBlocks(_, rows))
      }
    case join: BroadcastHashJoinExec => broadcast(join, join.buildSide)
    // The assembler runs its jobs.
    case KeptBroadcastJoin(join) =>
      Right(JoinStep(Seq(join.streamed), savesWork = true, () => throw new IllegalStateException(plan.nodeName)))
    case join: BroadcastNestedLoopJoinExec => broadcast(join, join.buildSide)
  }

  private def zipped(join: VectorJoin, inputs: (SparkPlan, SparkPlan)): JoinStep = JoinStep(
    Seq(inputs._1, inputs._2),
    savesWork = true,
    () => (rows, partition, context) => join.open(rows.head, rows.last, partition, context))

  private def broadcast(plan: BaseJoinExec, side: BuildSide): Either[String, JoinStep] =
    withSharedTable(plan, side)(BroadcastProbe.ofRows(_, inputs(plan, side)._2))

  private def withSharedTable(plan: BaseJoinExec, side: BuildSide)(
      prepare: VectorJoin => BroadcastProbe): Either[String, JoinStep] = describe(plan, side)
    .filterOrElse(!_.kind.keepsLoneBuildRows, "no one task sees all the partners of a broadcast row")
    .map(join => JoinStep(Seq(inputs(plan, side)._1), join.skipsPairs, () => prepare(join)))

  private def describe(join: BaseJoinExec, side: BuildSide): Either[String, VectorJoin] = {
    val opaqueKey = join.leftKeys.map(_.dataType).find(ValueKinds.of(_) == ValueKind.OPAQUE)
    for {
      _ <- opaqueKey.map(dataType => s"only Spark can join on values of type ${dataType.sql}").toLeft(())
      kind <- kindOf(join, side).toRight(s"a ${join.joinType} join with $side has no vector operator")
    } yield described(join, side, kind)
  }

  private[joining] def described(join: BaseJoinExec, side: BuildSide, kind: JoinKind): VectorJoin = {
    val (probe, build) = inputs(join, side)
    val (probeKeys, buildKeys) = probeFirst(side, join.leftKeys, join.rightKeys)
    val alternatives = new ImpliedKeys(probe.output, build.output).in(join.condition)
    VectorJoin(
      kind,
      KeyedInput(probe.output, probeKeys, alternatives.map(_.map(_._1))),
      KeyedInput(build.output, buildKeys, alternatives.map(_.map(_._2))),
      join.condition,
      join.output
    )
  }

  private def kindOf(join: BaseJoinExec, side: BuildSide): Option[JoinKind] = join match {
    case notIn: BroadcastHashJoinExec if notIn.isNullAwareAntiJoin => Some(JoinKind.NULL_AWARE_ANTI)
    case notIn: PlacedJoinExec if notIn.isNotIn => Some(JoinKind.NULL_AWARE_ANTI)
    case _ =>
      PartialFunction.condOpt((join.joinType, side)) {
        case (_: InnerLike, _) => JoinKind.INNER
        case (LeftOuter, BuildRight) | (RightOuter, BuildLeft) => JoinKind.PROBE_OUTER
        case (LeftOuter | RightOuter, _) => JoinKind.BUILD_OUTER
        case (FullOuter, _) => JoinKind.FULL_OUTER
        case (LeftSemi, BuildRight) => JoinKind.SEMI
        case (LeftAnti, BuildRight) => JoinKind.ANTI
        case (_: ExistenceJoin, BuildRight) => JoinKind.EXISTENCE
      }
  }

  private def inputs(join: BaseJoinExec, side: BuildSide): (SparkPlan, SparkPlan) =
    probeFirst(side, join.left, join.right)

  private def probeFirst[T](side: BuildSide, left: T, right: T): (T, T) =
    if (side == BuildRight) (left, right) else (right, left)

  private def unsorted(plan: SparkPlan): SparkPlan = plan match {
    case sort: SortExec => sort.child
    case _ => plan
  }
}
