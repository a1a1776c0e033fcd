package hypercube.spark.planner

import hypercube.spark.layout.{ClusterLayout, KeyStatistics, LaidOutDegrees, LayoutDefinition}
import hypercube.spark.logical.scans.{
  CopyChoice,
  HopLookups,
  NumberedScan,
  OpenBlock,
  OpenedPlan,
  PossibleErrors,
  TableProbe
}
import hypercube.spark.runtime.{HypercubeConf, HypercubeSettings}
import scala.collection.mutable

import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.classic.SparkSession

/** The ways of joining that a query's settings, its cluster and its layout allow. */
private[planner] final class JoinOptions(session: SparkSession, conf: HypercubeConf, layout: ClusterLayout) {
  private val sql = session.sessionState.conf
  private val cluster = layout.definition.plannedCluster(session)
  private val costs = new CopyCosts(cluster, sql.autoBroadcastJoinThreshold >= 0)

  private val mayProbe = HypercubeSettings.mayProbe(sql)

  private val mostCountedRows = conf.magnify.rowLimit(JoinOptions.MostCountedRows)
  private val counted = mutable.Map.empty[TableProbe, Int]

  /** So many rows are cheaper to read where they lie than to gather. */
  private val stayingRows =
    conf.magnify.rowLimit(
      conf.stayRows.foldLeft(JoinOptions.RowsWorthATask * (JoinOptions.TasksInAStage + cluster.movesToAll))(_ min _))

  /** By scan, the copy to read. It is chosen before the reduction, by the sizes of the tables. */
  def copiesFor(opened: LogicalPlan, tables: LayoutDefinition): Map[Int, CopyChoice.Choice] =
    new CopyChoice(opened, tables.keysOf, orderOf, (rows, otherRows) => costs.pays(rows, otherRows.toDouble)).result

  /**
   * By scan, for those that feed no multiway join: how many of its rows one task had better gather.
   *
   * @param keyed the scans that are read by a key
   */
  def mostGatheredRows(plan: LogicalPlan, keyed: Set[Int]): Map[Int, Long] = plan match {
    case _ if !mayProbe => Map.empty
    case scan: NumberedScan => Map(scan.number -> stayingRows)
    case block: OpenBlock if !willProbe(block, keyed) => Map.empty
    case _ => plan.children.flatMap(mostGatheredRows(_, keyed)).toMap
  }

  private def willProbe(block: OpenBlock, keyed: Set[Int]): Boolean =
    orderOf(block)
      .flatMap(_.fromLargest)
      .exists(_.forall { step =>
        def liesByAKey = OpenedPlan.scansOf(block.children(step.guest)).exists(scan => keyed(scan.number))
        !step.multiplies || step.keys.isEmpty || liesByAKey && !step.isCountedIn(block)
      })

  /** Whether neither probes nor lookups could do any of the block's joins where its rows lie. */
  def isLeftToAGrid(block: OpenBlock): Boolean =
    orderOf(block).forall(order => order.fromLargest.isEmpty && HopLookups.in(block, order).isEmpty)

  def placement(errors: PossibleErrors, spread: RowSpread): Option[JoinPlacement] =
    Option.when(mayProbe)(
      new JoinPlacement(
        costs,
        orderOf,
        errors,
        stayingRows,
        layout.definition.spec.heavyKeys.nonEmpty,
        spread,
        conf.magnify))

  def withHeavyKeysApart(reduced: ReducedPlan, errors: PossibleErrors): ReducedPlan =
    if (!mayProbe || layout.definition.spec.heavyKeys.isEmpty) reduced
    else reduced.copy(plan = new HeavyKeySplit(cluster, costs, errors, new RowSpread, reduced.survivors)(reduced.plan))

  private def orderOf(block: OpenBlock): Option[ProbeOrder] =
    Option.when(ProbeOrder.isAllowedIn(session))(new ProbeOrder(block, mostPartnersIn(block)))

  /** A stage's plan may tell how its rows are spread. Otherwise a job counts them, if they are stored and few. */
  private def mostPartnersIn(block: OpenBlock)(probe: TableProbe): Double =
    OpenedPlan.scansOf(block).flatMap(_.computed).find(_.id == probe.table.id).fold(mostPartners(probe)) { stage =>
      val byPlan = probe.into(stage.optimised).fold(Double.PositiveInfinity)(_.map(mostPartners).product)
      stage.rowsIfStored.filter(byPlan > 1 && _.rows <= mostCountedRows).fold(byPlan) { rows =>
        counted.getOrElseUpdate(probe, KeyStatistics.mostPartnersAmong(rows, probe.key)).toDouble
      }
    }

  /** A copy's index tells at once. Otherwise a job counts them, once for all the queries. */
  private def mostPartners(probe: TableProbe): Double = {
    val hasCopy = layout.definition.keysOf(probe.table).contains(probe.key)
    val mayCount = !probe.table.isComputed && probe.table.rows <= mostCountedRows
    if (mayCount && (!hasCopy || probe.period.isDefined)) layout.mostPartners(session, probe).toDouble
    else LaidOutDegrees.of(session, probe.table).fold(Double.PositiveInfinity)(_.of(probe.key).largest)
  }
}

private[planner] object JoinOptions {

  /** Gathering so many rows costs as much as starting a task, and a stage of its own as much as so many tasks. */
  private val RowsWorthATask = 20000L
  private val TasksInAStage = 6

  private val MostCountedRows = 1000000L
}
