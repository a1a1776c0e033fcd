package hypercube.spark.query

import hypercube.spark.layout.{Batch, ClusterLayout, LayoutCache, LayoutCommand, LayoutDesigner}
import hypercube.spark.layout.reduction.LayoutPreview
import hypercube.spark.ledger.LayoutBudget
import hypercube.spark.logical.scans.ScanGraph
import hypercube.spark.runtime.{DriverRuntime, ExecutorCommand, HypercubeConf}
import hypercube.spark.runtime.scope.QueryScopes
import scala.util.{Try, Using}

import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PeerEndpoint

/**
 * Shortens the two steps of a batch's start for which all its queries wait: the design of the layout, and the choice of the
 * covering queries. Each is tried out beside the step before it, which fills caches and loads and compiles its code.
 */
private[spark] object BatchLookahead {

  /** Over smaller tables there is too little waiting to save. */
  private val LeastRows = 2000000L
  private val UsualParcelRowBytes = 20
  private val NoGeneration = -1

  def beforeDesign(session: SparkSession): Unit = {
    val runtime = DriverRuntime.of(session.sparkContext)
    val joins = LayoutCache.of(session.sparkContext).batchOf(session).toSeq.flatMap(_.joinsSoFar)
    if (areLarge(joins) && runtime.scheduler.executors.nonEmpty) {
      val executors = runtime.greetExecutors().size
      runtime.tellAll(ExecutorCommand.ForLayout(NoGeneration, LayoutCommand.WarmUp))
      val grid = PeerEndpoint.grid(session.sparkContext.getConf, executors)
      if (executors > 1 && grid.linksAllPairsFor(mostRows(joins) * UsualParcelRowBytes))
        runtime.tellAll(ExecutorCommand.ConnectToPeers)
      LayoutDesigner.copies(session, joins)
    }
  }

  /** No query need get through its planning first. If the design fails, the first query tries again. */
  def startBuilding(session: SparkSession, conf: HypercubeConf): Unit = {
    val cache = LayoutCache.of(session.sparkContext)
    for {
      batch <- cache.batchOf(session) if areLarge(batch.joinsSoFar)
      layout <- batch.layout(cache.layoutFor(session, _, conf)).toOption
      if layout.isWorthAwaiting && cache.keep(layout, batch.hasPriority)
    } Using.resource(layout.use(batch.hasPriority))(_ => layout.generation(new LayoutBudget))
  }

  /** It runs in a query that would only wait. A failure is left for the queries to meet when they come to it. */
  private[spark] def whileBuilding(
      session: SparkSession,
      batch: Batch,
      layout: ClusterLayout,
      conf: HypercubeConf): Unit =
    if (conf.share && areLarge(batch.plannedJoins) && batch.claimWarmUp()) {
      Try(
        QueryScopes
          .of(session.sparkContext)
          .apart(_ => new LayoutPreview(session, layout, batch.plannedJoins, conf, sampledSplits = 2)))
    }

  private def areLarge(joins: Seq[ScanGraph]): Boolean = mostRows(joins) >= LeastRows

  private def mostRows(joins: Seq[ScanGraph]): Long =
    joins.iterator.flatMap(_.atoms).map(_.read.table).filterNot(_.isComputed).map(_.rows).maxOption.getOrElse(0L)
}
