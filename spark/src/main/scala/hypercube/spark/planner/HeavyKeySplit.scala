package hypercube.spark.planner

import hypercube.spark.layout.ShardPartitioning
import hypercube.spark.layout.reduction.{SurvivorScan, Survivors}
import hypercube.spark.logical.scans.{PossibleErrors, ShardKeys}
import hypercube.spark.logical.{FlattenedJoins, JoinMethod, OptimizerBarrier}
import hypercube.spark.runtime.ClusterModel
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.catalyst.optimizer.{BuildLeft, BuildRight}
import org.apache.spark.sql.catalyst.planning.ExtractEquiJoinKeys
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, LogicalPlan, Project, Union, UnionLoop}
import org.apache.spark.sql.catalyst.plans.physical.ClusteredDistribution
import org.apache.spark.sql.catalyst.plans.{LeftExistence, LeftOuter, RightOuter}

/**
 * Shares out the heavy keys of an outer, semi or anti join whose sides lie together. One task would fetch all the rows of such a
 * key. Here they stay in their shards and meet a copy of their few partners, while the other keys are joined in place as before.
 * Partners have the same key, so the two joins' rows together are those of the whole.
 */
private[planner] final class HeavyKeySplit(
    cluster: ClusterModel,
    costs: CopyCosts,
    errors: PossibleErrors,
    spread: RowSpread,
    survivors: Survivors) {

  /** The split's rows lie by no key, so a join whose key a later join or window may need is left whole. */
  def apply(plan: LogicalPlan): LogicalPlan = if (cluster.executors > 1) within(plan, isKeyNeeded = false) else plan

  private def within(plan: LogicalPlan, isKeyNeeded: Boolean): LogicalPlan = plan match {
    case join: Join => Option.unless(isKeyNeeded)(join).flatMap(split).getOrElse(join)
    case _: UnionLoop => plan
    case _ =>
      def isGroupedInPlace(by: ShardKeys.Key) = spread.keys(plan.children.head).exists(_.forall(by.contains))
      plan.mapChildren(within(_, ShardKeys.groupingOf(plan).fold(isKeyNeeded)(isGroupedInPlace)))
  }

  private def split(join: Join): Option[LogicalPlan] = for {
    method <- JoinMethod.of(join) if !method.isCopied && join.condition.forall(FlattenedJoins.isPlain)
    side <- PartialFunction.condOpt(join.joinType) {
      case LeftOuter | LeftExistence(_) => BuildRight
      case RightOuter => BuildLeft
    }
    (kept, partners) = if (side == BuildRight) (join.left, join.right) else (join.right, join.left)
    (keptScan, partnerScan) <- scanOf(kept).zip(scanOf(partners))
    if keptScan.count >= leastRows && lieTogether(join)
    (keptDegree, partnerDegree) <- survivors.largestDegree(keptScan).zip(survivors.largestDegree(partnerScan))
    likelyRows = keptDegree.toDouble * keptScan.count / keptScan.table.rows
    if likelyRows >= leastRows && likelyRows * cluster.cores > HeavyKeySplit.SharesOfAStraggler * keptScan.count
    (ordinaryKept, heavyKept) = apart(kept, keptScan, keptDegree)
    (ordinaryPartners, heavyPartners) = apart(partners, partnerScan, partnerDegree)
    (copiedRows, copiedBytes) <- spread.size(heavyPartners)
    if costs.fits(copiedBytes) && costs.pays(copiedRows, likelyRows)
  } yield {
    def joined(rows: LogicalPlan, others: LogicalPlan) =
      if (side == BuildRight) join.copy(left = rows, right = others) else join.copy(left = others, right = rows)
    Union(
      joined(ordinaryKept, ordinaryPartners),
      JoinMethod(side, isCopied = true).applyTo(joined(heavyKept, heavyPartners)))
  }

  private def leastRows: Long = cluster.magnify.rowLimit(HeavyKeySplit.LeastRows)

  /** A union computes every column of its rows, also of those that a later filter drops. So none may fail. */
  private def scanOf(side: LogicalPlan): Option[SurvivorScan] = side match {
    case scan: SurvivorScan => Some(scan).filter(heavyKeysOf(_) > 0)
    case _: Project | _: Filter | _: OptimizerBarrier
        if side.expressions.forall(FlattenedJoins.isPlain) && !errors.existAt(side) =>
      scanOf(side.children.head)
    case _ => None
  }

  private def heavyKeysOf(scan: SurvivorScan): Int =
    ShardPartitioning.in(scan.partitioning).map(_.placement.heavyKeys.size).sum

  private def apart(side: LogicalPlan, scan: SurvivorScan, degree: Long): (LogicalPlan, LogicalPlan) = {
    val (ordinary, heavy) = survivors.apart(scan, scan.count.min(degree * heavyKeysOf(scan)))
    side.transformUp { case _: SurvivorScan => ordinary } -> side.transformUp { case _: SurvivorScan => heavy }
  }

  /** The answer depends on it, so this is the test by which Spark leaves out the join's exchanges. */
  private def lieTogether(join: Join): Boolean = ExtractEquiJoinKeys.unapply(join).exists { keys =>
    def specsOf(side: LogicalPlan, joinKeys: Seq[Expression]) = for {
      rows <- scanOf(side).toSeq.flatMap(scan => ShardPartitioning.in(scan.partitioning))
      key <- spread.keys(side)
    } yield rows
      .copy(key = key.flatMap(id => side.output.find(_.exprId == id)))
      .createShuffleSpec(ClusteredDistribution(joinKeys))
    specsOf(join.left, keys._2).exists(own => specsOf(join.right, keys._3).exists(own.isCompatibleWith))
  }
}

private object HeavyKeySplit {

  /** One task fetches and joins fewer in well under a second. */
  private val LeastRows = 1000000L

  /** A key is shared out if it has more rows than so many cores have on average. */
  private val SharesOfAStraggler = 2
}
