package hypercube.spark.layout

import java.util.Optional
import java.util.concurrent.CompletableFuture
import java.util.function.{Function => JavaFunction}

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.core.layout.{LayoutDesign, LayoutSpec}
import hypercube.spark.logical.{TableKey, TableSnapshot}
import hypercube.spark.runtime.HypercubeSettings
import org.apache.spark.SparkContext
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.connector.catalog.Table

/**
 * A design, applied to one version of its tables. Whatever those no longer have is left out: a table, a column with that
 * name and type, or a copy whose key needs one.
 *
 * @param relationOf the analysed plan that reads a table of the design, if the version has it
 */
final class StandingLayout(
    session: SparkSession,
    design: LayoutDesign,
    relationOf: JavaFunction[String, Optional[LogicalPlan]]) {
  private val cache = LayoutCache.of(session.sparkContext)

  private val (wanted, keyUses) = (for {
    named <- design.tables.asScala.toSeq.distinctBy(_.name)
    table <- relationOf(named.name).toScala.flatMap(_.collectLeaves().headOption).flatMap(TableSnapshot.of)
    copies <- StandingLayout.copiesOf(named, table)
  } yield copies).unzip

  /** Whether the version has none of the design's tables, so that there is nothing to lay out. */
  def isEmpty: Boolean = wanted.isEmpty

  /** What the layout that has exactly these tables takes, if one is built and whole. */
  def bytes: Optional[java.lang.Long] =
    cache.all
      .filter(_.definition.wasDesignedFor(wanted))
      .flatMap(_.ready)
      .headOption
      .map(own => Long.box(own.bytes))
      .toJava

  /** Whether a layout has these tables but for a few appended rows, which queries lay out beside it. */
  def lacksOnlyAppends: Boolean = cache.all.exists(layout => layout.ready.isDefined && hasAllButAppends(layout))

  /** Whether a layout lacks no more than a few appended rows of any one of these tables. */
  def hasAppends: Boolean =
    cache.all.exists(layout => layout.ready.isDefined && wanted.exists(wish => layout.appends.to(wish.table).isDefined))

  /** Whether a layout is being built that will have these tables, or from which most of them can be made. */
  def isUnderWay: Boolean =
    cache.all.exists(layout => layout.isBeingBuilt && hasAllButAppends(layout) || layout.isBuildingMostOf(wanted))

  /**
   * Surveys what has changed by a Spark job, and starts to lay it out. All else is kept. Empty if nights leave no
   * room for it now. The result also completes if the building is stopped because it is no longer wanted.
   *
   * @param takesInAppends whether a table that has only had a few rows appended counts as changed
   */
  def build(takesInAppends: Boolean): Optional[CompletableFuture[Void]] = session.withActive {
    val earlier = cache.all.filter(layout => !takesInAppends && layout.ready.isDefined)
    val wishes = wanted.map { wish =>
      val asLaidOut = earlier.iterator.map(layout => layout -> layout.appends.inLaidOutTerms(wish)).collectFirst {
        case (layout, grown) if layout.definition.tableFor(grown).isDefined => grown
      }
      asLaidOut.getOrElse(wish)
    }
    val uses = wishes.lazyZip(keyUses).flatMap((wish, counts) => wish.keys.map(wish.table -> _).zip(counts)).toMap
    cache.buildStanding(session, wishes, uses, HypercubeSettings.tuning(session.sessionState.conf)) match {
      case Left(reason) => throw new CodedException(ErrorCode.LIMIT_REACHED, s"Nothing was laid out: $reason.")
      case Right(placed) =>
        placed.map { case (layout, building) =>
          building.handle[Void] { (_, failure) =>
            if (failure == null) cache.retireStandingBut(layout) else if (!layout.wasAbandoned) throw failure
            null
          }
        }.toJava
    }
  }

  private def hasAllButAppends(layout: ClusterLayout): Boolean =
    layout.definition.wasDesignedFor(wanted.map(layout.appends.inLaidOutTerms))
}

object StandingLayout {

  /** Until the result is run, no standing layout takes the place of the night's. If it has priority, its own is standing. */
  def attend(night: SparkSession): Runnable = LayoutCache.of(night.sparkContext).attend(night)

  /** Whether the night's queries ask only what is new, and so are content with a layout that lacks a few appended rows. */
  def toleratesAppends(night: SparkSession): Boolean = {
    val cache = LayoutCache.of(night.sparkContext)
    cache.batchOf(night).map(_.plannedJoins).forall(cache.asksWhatIsNew)
  }

  /** Whether the driver has any layout, built or not. */
  def existsIn(context: SparkContext): Boolean = !LayoutCache.of(context).isEmpty

  def isAnyReady(context: SparkContext): Boolean = LayoutCache.of(context).all.exists(_.ready.isDefined)

  /** Stops the building in the background, unless a batch waits for it. */
  def stopBuilding(context: SparkContext): Unit = LayoutCache.of(context).stopUnchosen()

  /**
   * That of the layout which the night has chosen, if it has, and if it has priority.
   *
   * @param nameOf leaves a table out by giving no name
   */
  def designOf(night: SparkSession, nameOf: JavaFunction[Table, Optional[String]]): Optional[LayoutDesign] = {
    val layout = LayoutCache.of(night.sparkContext).batchOf(night).filter(_.hasPriority).flatMap(_.latestLayout)
    val tables = for {
      definition <- layout.map(_.definition).toSeq
      copies <- definition.wanted
      name <- nameOf(copies.table.relation.get.table).toScala
    } yield {
      def column(ordinal: Int) = columnOf(copies.table, ordinal)
      val keys = copies.keys.map { key =>
        new LayoutDesign.Key(
          key.columns.map(part => column(part._1)).asJava,
          definition.keyUses.getOrElse(copies.table -> key, 1))
      }
      new LayoutDesign.Table(
        name,
        copies.columns.map(column).asJava,
        keys.asJava,
        copies.orderColumn.map(column).orNull)
    }
    Option.when(tables.nonEmpty)(new LayoutDesign(tables.distinctBy(_.name).asJava)).toJava
  }

  private def columnOf(table: TableSnapshot, ordinal: Int): LayoutDesign.Column =
    new LayoutDesign.Column(table.columns(ordinal).name, table.columns(ordinal).dataType.sql)

  /** With the number of queries for each of its keys. None if no key is left. */
  private def copiesOf(named: LayoutDesign.Table, table: TableSnapshot): Option[(TableCopies, Seq[Int])] = {
    val ordinals = table.columns.indices.map(ordinal => columnOf(table, ordinal) -> ordinal).toMap
    val columns = named.columns.asScala.toSeq.flatMap(ordinals.get).distinct.sorted
    val keys = for {
      key <- named.keys.asScala.toSeq
      parts = key.columns.asScala.toSeq.flatMap(ordinals.get).filter(columns.contains)
      if parts.nonEmpty && parts.size == key.columns.size
    } yield TableKey(parts.map(ordinal => ordinal -> table.columns(ordinal).dataType)) -> key.queries.max(1)
    val (own, uses) = keys.distinctBy(_._1).take(LayoutSpec.MOST_COPIES).unzip
    Option.when(own.nonEmpty)(TableCopies(table, columns, own, ordinals.get(named.order)) -> uses)
  }
}
