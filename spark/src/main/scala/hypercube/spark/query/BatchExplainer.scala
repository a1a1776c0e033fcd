package hypercube.spark.query

import java.util.Optional

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import hypercube.core.reduce.BatchCostModel
import hypercube.core.report.{BatchPlan, QueryEstimate}
import hypercube.spark.layout.LayoutCache
import hypercube.spark.layout.reduction.{BlockPreview, LayoutPreview}
import hypercube.spark.planner.QueryReducer
import hypercube.spark.runtime.{DriverRuntime, HypercubeConf}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.classic.SparkSession

/**
 * Works out how a batch would be run. It runs no join, builds no layout, and does not make its session a batch.
 *
 * @param queries each query's name and optimised plan
 * @param digests by name, a text that only equal queries have in common
 * @param isEnabled whether the joins are the engine's at all
 * @param estimate surveys a query that is not reduced
 */
private[spark] final class BatchExplainer(
    session: SparkSession,
    queries: Seq[(String, LogicalPlan)],
    digests: Map[String, String],
    conf: HypercubeConf,
    isEnabled: Boolean,
    estimate: LogicalPlan => QueryEstimate) {
  import BatchExplainer.Explained

  private val joins = queries.toMap.transform((_, optimised) => QueryReducer.graphsOf(session, optimised))

  def plan(): BatchPlan = {
    val preview = previewLayout()
    val groups = equalGroups
    val optimised = queries.toMap
    val explained = groups.map(names => explain(names.head, optimised(names.head), preview.toOption))
    val covered = explained.flatMap(query => query.blocks.flatMap(_.cover).distinct.map(_ -> query.plan.name))
    val covers = covered.groupMap(_._1)(_._2)
    val cores = DriverRuntime.of(session.sparkContext).scheduler.slots.max(1)
    val seconds = BatchCostModel.seconds(
      preview.fold(_ => 0.0, _.buildingCost),
      explained.map(_.cost).sum + preview.toSeq.flatMap(layout => covers.keys.toSeq.map(layout.costOf)).sum,
      groups.size,
      cores
    )
    val mostTuples = seconds.max(BatchExplainer.RunawaySeconds) * cores * BatchExplainer.TuplesPerCoreSecond
    val runaways = for {
      (names, query) <- groups.zip(explained)
      tuples = query.blocks.map(_.hubTuples).sum if tuples > mostTuples
      name <- names
    } yield name -> Double.box(tuples)
    new BatchPlan(
      preview.toOption.map(_.description).toJava,
      preview.left.toOption.toJava,
      covers.values.toSeq.sortBy(_.head).map(_.asJava).asJava,
      groups.filter(_.size > 1).map(_.asJava).asJava,
      groups.zip(explained).flatMap { case (names, first) => names.map(first.plan.named) }.sortBy(_.name).asJava,
      new java.util.TreeMap(runaways.toMap.asJava),
      cores,
      Option.when(isEnabled)(seconds).toJavaPrimitive
    )
  }

  private def previewLayout(): Either[String, LayoutPreview] = {
    val all = queries.flatMap { case (name, _) => joins(name) }
    for {
      _ <- Either.cond(isEnabled, (), "the joins are left to Spark")
      _ <- Either.cond(conf.reduce, (), "reduction is turned off")
      _ <- Either.cond(
        conf.workers.isEmpty || conf.features.eager,
        (),
        "the grids are laid out for a given number of workers")
      _ <- Either.cond(all.nonEmpty, (), "the batch has no join of loaded tables")
      layout <- LayoutCache.of(session.sparkContext).preview(session, all, conf)
    } yield new LayoutPreview(session, layout, all, conf)
  }

  /** Every query is in one, and most are alone. */
  private def equalGroups: Seq[Seq[String]] =
    queries
      .map(_._1)
      .groupBy(name => digests.get(name).filter(_ => conf.share).toRight(name))
      .values
      .toSeq
      .sortBy(_.head)

  private def explain(name: String, optimised: LogicalPlan, preview: Option[LayoutPreview]): Explained = {
    val (unreduced, blocks) = joins(name).partitionMap(join => preview.flatMap(_.reductionOf(join)).toRight(join))
    if (blocks.nonEmpty) {
      val ceilings = blocks.map(_.ceilings).reduce(_ plus _)
      val otherRows = unreduced.flatMap(_.atoms).map(_.read.table.rows).sum
      val cost = blocks.map(_.cost).sum + BatchCostModel.unreducedJoin(otherRows.toDouble)
      Explained(new BatchPlan.Query(name, Optional.of(ceilings), Optional.empty), blocks, cost)
    } else {
      val known = estimate(optimised)
      val rows = known.blocks.asScala.flatMap(_.atoms.asScala).map(_.rows).sum
      Explained(
        new BatchPlan.Query(name, Optional.empty, Optional.of(known)),
        Nil,
        BatchCostModel.unreducedJoin(rows.toDouble))
    }
  }
}

private[query] object BatchExplainer {

  /** A query is warned of if it would take the whole cluster for this long, and for longer than all the others. */
  private val RunawaySeconds = 60.0
  private val TuplesPerCoreSecond = 1e8

  private final case class Explained(plan: BatchPlan.Query, blocks: Seq[BlockPreview], cost: Double)
}
