package hypercube.spark.layout

import java.util.concurrent.locks.ReentrantLock

import hypercube.core.layout.{LayoutBuilder, LayoutStorage}
import hypercube.spark.logical.{RowOrigins, TableSnapshot}
import hypercube.spark.logical.scans.ScanGraph
import hypercube.spark.runtime.{DriverRuntime, ExecutorRuntime, HypercubeConf}
import hypercube.spark.runtime.scope.SessionLocal
import org.apache.spark.SparkContext
import org.apache.spark.sql.classic.SparkSession

/**
 * The executors that a layout can reckon with.
 *
 * @param executorBytes the memory that Spark manages on the smallest
 * @param scratchBytes what their disks have free
 */
private[layout] final case class ClusterSize(executors: Int, cores: Int, executorBytes: Long, scratchBytes: Long) {

  /** What a shard is meant to take while it is built. Every core builds one at once, in a quarter of the memory. */
  def shardBytes: Long = (executorBytes * executors / cores / 4).min(executorBytes / 8).min(1L << 29)

  /** What the largest shard may take while it is built. */
  def workspaceBytes: Long = LayoutBuilder.workspaceBytes(executorBytes)

  /**
   * What is left for building a layout again after one fault. A broken link rules out the executors at both its ends.
   * A tenth of their disks is kept for others.
   */
  def rebuildingBytes: Long = (executors - 2).max(1) *
    (ExecutorRuntime.layoutBytes(executorBytes) + LayoutStorage.heldByFiles(scratchBytes / executors / 10 * 9))

  /** What layouts may have of the heaps, even without one executor. The rest is for cells and for Spark. */
  def heapBytes: Long = ExecutorRuntime.layoutBytes(executorBytes) * (if (executors > 2) executors - 1 else 1)

  /** What they may take with their files. Rows that wait while a copy is built need the disks too, and so do rounds. */
  def layoutBytes: Long = heapBytes + LayoutStorage.heldByFiles(scratchBytes / 3)

  /** What one layout may take under these settings. */
  def layoutBytesUnder(conf: HypercubeConf): Long = {
    def onAll(each: Option[Long]) = each.map(bytes => (bytes.toDouble * executors).toLong)
    val fileBytes = onAll(conf.layoutScratchBytes).fold(scratchBytes / 3)(_ min scratchBytes)
    onAll(conf.layoutBytes).foldLeft(heapBytes)(_ min _) + LayoutStorage.heldByFiles(fileBytes)
  }

  /** Reductions work in the part of the heap that Spark leaves to its users, which is two thirds of what it manages. */
  def workingBytes: Long = heapBytes / 2
}

/** A driver's layouts, and the batches that want them. */
private[spark] final class LayoutCache private (private val runtime: DriverRuntime) {
  private val batches = new SessionLocal[Batch]
  private val designing = new ReentrantLock
  @volatile private var layouts = List.empty[ClusterLayout]

  /** Those that have lost their place while a query used them. Each is freed when its last query ends. */
  private var displaced = List.empty[ClusterLayout]
  @volatile private var capacity = ClusterSize(1, 1, 0, 0)

  def batchOf(session: SparkSession): Option[Batch] = batches.get(session)

  def expect(session: SparkSession, join: ScanGraph, hasPriority: Boolean): Unit =
    batches.getOrElseUpdate(session, new Batch(hasPriority)).expect(join)

  /** Of those that are built, the one that has most of these tables. */
  def readyFor(tables: Set[TableSnapshot]): Option[ClusterLayout] = {
    def held(layout: ClusterLayout) = tables.toSeq.flatMap(layout.definition.indexOf).size
    layouts.filter(layout => layout.ready.isDefined && held(layout) > 0).maxByOption(held)
  }

  /** The same, where a table also counts if it has only been appended to since it was laid out. */
  def readyForOrBefore(tables: Set[TableSnapshot]): Option[ClusterLayout] = {
    def held(layout: ClusterLayout) = {
      val same = tables.count(layout.definition.indexOf(_).isDefined)
      (same + tables.count(layout.appends.to(_).isDefined), same)
    }
    layouts.filter(layout => layout.ready.isDefined && held(layout)._1 > 0).maxByOption(held)
  }

  def isEmpty: Boolean = layouts.isEmpty

  /** One that serves these joins, though it may have yet to be built; or why there can be none. */
  def layoutFor(session: SparkSession, joins: Seq[ScanGraph], conf: HypercubeConf): Either[String, ClusterLayout] = {
    designing.lockInterruptibly()
    try {
      val cluster = clusterSize
      capacity = cluster
      val layout = findOrDesign(session, joins, cluster, conf, takesAppends = asksWhatIsNew(joins))
      layout.foreach(keep(_, batchOf(session).forall(_.hasPriority), batchOf(session).flatMap(_.layoutOfSample)))
      layout
    } finally designing.unlock()
  }

  /** What [[layoutFor]] would give now, if no layout took in appends. It gets no place in memory, and takes none from another. */
  def preview(session: SparkSession, joins: Seq[ScanGraph], conf: HypercubeConf): Either[String, ClusterLayout] =
    findOrDesign(session, joins, clusterSize, conf, takesAppends = false)

  /**
   * Whether the layout has a place. Those that were wanted longest ago make room for it on the heap, but none that a
   * query is using, so that one batch cannot take the layout from under another.
   *
   * A batch that has priority gives way only to others that have it, and its layout keeps its place between its queries.
   * The queries on a layout that it displaces go on, and until they end the batches without priority get no new layout.
   *
   * @param replaced one that the same batch has no more use for, beyond the queries that are running
   */
  def keep(wanted: ClusterLayout, hasPriority: Boolean, replaced: Option[ClusterLayout] = None): Boolean =
    synchronized {
      displaced = displaced.filter(layout => layout.isInUse && !layouts.contains(layout))
      val (used, idle) = layouts.filter(_ ne wanted).partition { layout =>
        !replaced.contains(layout) && (if (hasPriority) layout.isUsedWithPriority
                                       else layout.isInUse || layout.isClaimed)
      }
      val all = wanted :: used ::: idle.sortBy(!_.isInUse)
      def within(bytes: Long) = all.map(_.definition.bytes).scanLeft(0L)(_ + _).tail.count(_ <= bytes)
      val fitting = within(capacity.heapBytes).max(within(capacity.layoutBytes).min(1 + used.size))
      val (kept, dropped) = all.splitAt(fitting.min(LayoutCache.MostLayouts).max(1))
      val hasRoom = kept.size > used.size && (hasPriority || displaced.isEmpty)
      if (hasRoom) {
        layouts = kept
        wanted.reinstate()
        dropped.foreach(_.retire())
        displaced ++= dropped.filter(_.isInUse)
      }
      if (hasPriority) wanted.claim()
      layouts.contains(wanted)
    }

  /** Such queries touch few rows, so building a layout again would be much of their work. For others it soon pays. */
  private def asksWhatIsNew(joins: Seq[ScanGraph]): Boolean =
    2 * joins.count(_.atoms.exists(_.read.table.columns.exists(RowOrigins.isAskedSince))) >= joins.size

  private def findOrDesign(
      session: SparkSession,
      joins: Seq[ScanGraph],
      cluster: ClusterSize,
      conf: HypercubeConf,
      takesAppends: Boolean) = {
    val wanted = LayoutDesigner.copies(session, joins)
    def serves(layout: ClusterLayout, all: Seq[TableCopies]) = layout.isWorthAwaiting &&
      all.forall(copies => layout.definition.wanted.exists(_.serves(copies))) &&
      conf.shards.forall(_ == layout.definition.spec.shards) && conf.magnify == layout.definition.magnify
    val known = layouts.find(serves(_, wanted)).orElse {
      layouts.find { layout =>
        takesAppends && layout.ready.isDefined && serves(layout, wanted.map(layout.appends.inLaidOutTerms))
      }
    }
    known.toRight(()).left.flatMap { _ =>
      if (wanted.isEmpty) Left("no two tables of the batch are joined on plain columns")
      else LayoutDesigner.define(session, joins, wanted, cluster, conf).map(new ClusterLayout(runtime, _))
    }
  }

  private def clusterSize: ClusterSize = {
    val memory = runtime.greetExecutors()
    val executors = memory.size.max(1)
    ClusterSize(
      executors,
      runtime.scheduler.slots.max(executors),
      memory.values.minOption.getOrElse(1L << 30),
      runtime.freeScratchBytes)
  }
}

private[spark] object LayoutCache {

  /** Two nights may overlap, each on its own version. */
  private val MostLayouts = 2

  private var current: Option[LayoutCache] = None

  def of(context: SparkContext): LayoutCache = synchronized {
    if (!current.exists(_.runtime.context eq context)) current = Some(new LayoutCache(DriverRuntime.of(context)))
    current.get
  }
}
