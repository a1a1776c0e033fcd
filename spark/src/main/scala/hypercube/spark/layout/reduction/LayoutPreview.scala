package hypercube.spark.layout.reduction

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import hypercube.core.layout.LocalLayout.TableSummary
import hypercube.core.reduce._
import hypercube.core.report.{BatchPlan, ReductionFigures}
import hypercube.core.tile._
import hypercube.spark.layout.{ClusterLayout, LaidOutTable}
import hypercube.spark.logical.scans.ScanGraph
import hypercube.spark.runtime.{DriverRuntime, HypercubeConf}
import hypercube.spark.runtime.codegen.{KeyWords, SessionSettings}
import hypercube.spark.runtime.scope.PlanningLimit
import org.apache.spark.TaskContext
import org.apache.spark.sql.classic.SparkSession

/**
 * The reduction that one block would have.
 *
 * @param cost by [[BatchCostModel]], without that of the cover
 * @param hubTuples by [[HubForecast]]
 */
private[spark] final case class BlockPreview(
    ceilings: ReductionFigures,
    cover: Option[CoveringQuery],
    cost: Double,
    hubTuples: Double)

/**
 * What a layout would make of a batch's joins. If it has not been built, a sample of its tables stands in for it, so the
 * covering queries may differ a little from those that the batch will get.
 *
 * @param sampledSplits how many of each table's splits give that sample
 */
private[spark] final class LayoutPreview(
    session: SparkSession,
    chosen: ClusterLayout,
    joins: Seq[ScanGraph],
    conf: HypercubeConf,
    sampledSplits: Int = LayoutPreview.SampledSplits) {
  private val definition = chosen.definition
  private val built = chosen.ready
  private val samples = built.fold(definition.tables.map(sample))(_.samples)
  private val tables = built.fold(samples.zip(definition.tables).map { case (rows, table) =>
    TableSummary.of(rows, table.copies.spec.orderColumn)
  })(_.tables)
  private val selectivity = new SampledSelectivity(samples.asJava, PlanningLimit.within(PlanningLimit.ForABatch, _))
  private val keysOfSamples = mutable.Map.empty[(Int, Int), Array[java.lang.Long]]
  private val hubs = new HubForecast(selectivity, (table, copy) => sampledKeys(table, copy))
  private val settings = SessionSettings.of(session)

  /** It numbers the filters, so that those of a batch that is running on the layout keep their numbers. */
  private val standIn = new ClusterLayout(DriverRuntime.of(session.sparkContext), definition)

  private val covers = Option.when(conf.share) {
    val plans = joins.flatMap(planOf).asJava
    new CoverSelector(plans, selectivity, LayoutPreview.AnyLimits, tables.asJava, conf.features.eager)
  }

  def description: BatchPlan.Layout = {
    val described = definition.tables.map(_.copies).map { copies =>
      def nameOf(column: Int) = copies.table.columns(column).name
      val keys = copies.keys.map(_.columns.map { case (column, _) => nameOf(column) }.asJava)
      new BatchPlan.Table(copies.table.name, copies.table.rows, keys.asJava, copies.orderColumn.map(nameOf).toJava)
    }
    new BatchPlan.Layout(
      described.asJava,
      definition.spec.shards,
      definition.estimate,
      built.isDefined,
      definition.shortfall.toJava)
  }

  def buildingCost: Double = if (built.isDefined) 0 else BatchCostModel.layout(definition.movedRows)

  def costOf(cover: CoveringQuery): Double = BatchCostModel.reduction(cover.plan, selectivity)

  /** None if the layout has none of the keys that the block joins on. */
  def reductionOf(join: ScanGraph): Option[BlockPreview] = planOf(join).map { plan =>
    val cover = covers.flatMap(_.coverFor(plan).toScala)
    val cost = if (cover.isDefined) BatchCostModel.coveredBlock(plan) else BatchCostModel.block(plan, selectivity)
    BlockPreview(ReductionCeilings.of(plan, cover.toJava, definition.spec.shards), cover, cost, hubs.tuples(plan))
  }

  private def planOf(join: ScanGraph): Option[ReductionPlan] =
    Some(new ReductionPlanner(join, standIn, standIn.definition, settings))
      .filter(_.hasLinks)
      .map(_.plan(tables, LayoutPreview.AnyLimits))

  private def sampledKeys(table: Int, copy: Int): Array[java.lang.Long] = keysOfSamples.getOrElseUpdate(
    (table, copy), {
      val (copies, rows) = (definition.tables(table).copies, samples(table))
      val key = copies.keys(copy)
      val parts = key.columns.map { case (column, _) => rows.columns()(copies.columns.indexOf(column)) }
      val words = KeyWords.of(key.word(copies.columns.indexOf), rows)
      Array.tabulate(rows.size)(row => if (parts.exists(_.isNull(row))) null else Long.box(words(row)))
    }
  )

  /** By a Spark job, which reads the first chunk of splits from all over the table. */
  private def sample(table: LaidOutTable): ColumnarRows = {
    val splits = RowSets.evenlySpaced(sampledSplits, table.scan.getNumPartitions).toSeq
    val columns = table.copies.columns.indices.toArray
    val sampler = LayoutPreview.sampler(LayoutPreview.SampledRows / splits.size.max(1), columns)
    val blocks = session.sparkContext.runJob(table.scan, sampler, splits).toSeq.flatten
    TileBlockReader.read(blocks.map(TileBlock.of(_, 0)).asJava, columns, 0)
  }
}

private[spark] object LayoutPreview {
  private val SampledSplits = 32
  private val SampledRows = 4096

  /** Limits say when a reduction stops. Neither ceilings nor covers depend on them. */
  private val AnyLimits = new ReductionPlan.Limits(0, 0, 0, false)

  private type Sampler = (TaskContext, Iterator[ColumnarRows]) => Option[Array[Byte]]

  /** @param columns a scan may have more, which say where each row is stored */
  private def sampler(count: Int, columns: Array[Int]): Sampler = (_, chunks) =>
    chunks.find(_.size > 0).map { rows =>
      val picks = RowSets.evenlySpaced(count, rows.size)
      new TileBlockWriter().write(0, rows, columns, picks, new Array(picks.length), 0, picks.length)
    }
}
