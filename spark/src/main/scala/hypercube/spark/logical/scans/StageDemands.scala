package hypercube.spark.logical.scans

import hypercube.spark.logical.SharedSubplan
import java.util.IdentityHashMap

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project}
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * A stage's groups are needed only if a witness of one of its readers has their keys.
 *
 * @param readers for each, the grouping's keys over its witnesses' symbols, as far as they are known
 * @param groups the same keys, over the symbols of the rows that are grouped
 * @param worth as in [[HopLookup]]
 */
private final case class StageLookup(
    readers: Seq[Seq[Option[Expression]]],
    groups: Seq[Option[Expression]],
    worth: Double)

/** Keeps track, for [[WitnessRules]], of what each reader wants of the stages around a [[WantedGroups]]. */
private final class StageDemands(opened: LogicalPlan) {
  private val wanted = Some(opened).collect { case own: WantedGroups => own }
  private val plans = wanted.fold(Map.empty[SharedSubplan, LogicalPlan]) { own =>
    own.readers.stages.toMap + (own.stage -> own.child)
  }
  private val awaited = new IdentityHashMap[LogicalPlan, SharedSubplan].asScala
  private val readers = mutable.Map.empty[SharedSubplan, Int].withDefaultValue(0)
  private val demands = mutable.Map.empty[SharedSubplan, Vector[Seq[Option[Expression]]]].withDefaultValue(Vector.empty)
  private val numbers = Iterator.from(-1, -1)

  /** The stages that may read the wanted one, each before those that it reads. */
  def stagesAbove: Seq[(SharedSubplan, LogicalPlan)] =
    wanted.toSeq.flatMap(own => own.readers.stages.takeWhile(_._1 ne own.stage))

  /** The plan with scans of its own, from which nothing will be read. */
  def asWitnesses(plan: LogicalPlan): LogicalPlan = plan.transformUp { case scan: NumberedScan =>
    NumberedScan(numbers.next(), scan.output)(scan.table, scan.written, scan.computed)
  }

  /**
   * What stands for a reader of a stage: a copy of its plan, under the reader's columns.
   *
   * @param isRead whether the reader's needs count, and so the copy's grouping is to be awaited
   */
  def copyFor(scan: NumberedScan, isRead: Boolean): Option[LogicalPlan] = for {
    stage <- scan.computed
    _ = if (isRead) readers(stage) += 1
    copy <- plans.get(stage).map(asWitnesses)
    grouping <- WantedGroups.groupingOf(copy) if OpenedPlan.scansOf(grouping).nonEmpty
  } yield {
    if (isRead) awaited(grouping) = stage
    Project(PlanInternals.asColumns(copy.output, scan.written.output), copy)
  }

  def isAwaitedAt(grouping: LogicalPlan): Boolean = awaited.contains(grouping)

  def add(grouping: LogicalPlan, keys: Seq[Option[Expression]]): Unit =
    awaited.remove(grouping).foreach(demands(_) :+= keys)

  /** By reader. None if one of them may need any group, or has not been seen. */
  def keysOf(stage: SharedSubplan): Option[Seq[Seq[Option[Expression]]]] = Some(demands(stage)).filter { all =>
    all.size == readers(stage) && stage.readers.exists(_ <= all.size) && !wanted.exists(_.readers.hidden(stage)) &&
    all.transpose.exists(_.forall(_.nonEmpty))
  }
}

private object StageDemands {
  def isOnlyAWitness(scan: NumberedScan): Boolean = scan.number < 0
}
