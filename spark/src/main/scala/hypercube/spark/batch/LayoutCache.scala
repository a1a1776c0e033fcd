package hypercube.spark.batch

import java.util.WeakHashMap
import java.util.concurrent.locks.ReentrantLock

import scala.jdk.CollectionConverters._
import scala.util.Using

import hypercube.core.cache.AccountedCache
import hypercube.core.reduce.SemiJoinReducer
import hypercube.spark.driver.{DriverRuntime, HypercubeConf}
import hypercube.spark.executor.{ExecutorCommand, ExecutorRuntime}
import hypercube.spark.recognise.TableSnapshot
import hypercube.spark.recognise.scans.ScanGraph
import hypercube.spark.scope.QueryScopes
import org.apache.spark.SparkContext
import org.apache.spark.sql.classic.SparkSession

/**
 * The executors that a layout can reckon with.
 *
 * @param executorBytes the memory that Spark manages on the smallest
 * @param scratchBytes what their disks have free
 */
private final case class ClusterSize(executors: Int, cores: Int, executorBytes: Long, scratchBytes: Long) {
  def bytesPerCore: Long = executorBytes * executors / cores

  /** What layouts may have of the heaps, even without one executor. The rest is for cells and for Spark. */
  def heapBytes: Long = ExecutorRuntime.layoutBytes(executorBytes) * (if (executors > 2) executors - 1 else 1)

  /** What they may take with their files. Rows that wait while a copy is built need the disks too, and so do rounds. */
  def layoutBytes: Long = heapBytes + scratchBytes / 3

  /** What one layout may take under these settings. */
  def layoutBytesUnder(conf: HypercubeConf): Long = {
    def onAll(each: Option[Long]) = each.map(bytes => (bytes.toDouble * executors).toLong)
    onAll(conf.layoutBytes).foldLeft(heapBytes)(_ min _) + onAll(conf.layoutScratchBytes).fold(scratchBytes / 3)(
      _ min scratchBytes)
  }

  /** Reductions work in the part of the heap that Spark leaves to its users, which is two thirds of what it manages. */
  def workingBytes: Long = heapBytes / 2
}

/**
 * A driver's layouts, and the batches that want them.
 *
 * Layouts, covers and temporary tables are of use only while every member holds its part. So the driver keeps their one
 * account for the whole cluster, and no executor evicts any of them by itself.
 */
private final class LayoutCache private (private val runtime: DriverRuntime) {
  private val batches = new WeakHashMap[SparkSession, Batch]
  private val designing = new ReentrantLock
  @volatile private var latest: Option[ClusterLayout] = None
  @volatile private var capacity = ClusterSize(1, 1, 0, 0)

  val cache = new AccountedCache(0)

  def batchOf(session: SparkSession): Option[Batch] = batches.synchronized(Option(batches.get(session)))

  /**
   * While a batch is being checked, the executors have nothing to do. So they warm up, and its tables are sampled. No layout
   * is built yet, since that must give its estimate before its rows move.
   */
  def expect(session: SparkSession, join: ScanGraph): Unit =
    batches.synchronized(batches.computeIfAbsent(session, _ => new Batch)).expect(join) { (joins, sampler) =>
      ChildThreads.start {
        runtime.greetExecutors()
        runtime.tellAll(ExecutorCommand.WarmUp)
      }
      QueryScopes.of(runtime.context).outside {
        ChildThreads.map(LayoutDesigner.copies(session, sampler, joins))(sampler.sampled(session, _))
      }
    }

  def endBatch(session: SparkSession): Unit = batches.synchronized(batches.remove(session))

  /** Of those that are built, the one that has most of these tables. */
  def readyFor(tables: Set[TableSnapshot]): Option[ClusterLayout] = {
    def held(layout: ClusterLayout) = tables.toSeq.flatMap(layout.definition.indexOf).size
    layouts.filter(layout => layout.ready.isDefined && held(layout) > 0).maxByOption(held)
  }

  def isEmpty: Boolean = layouts.isEmpty

  /** One that serves these joins, though it may have yet to be built; or why there can be none. */
  def layoutFor(
      session: SparkSession,
      sampler: TableSampler,
      joins: Seq[ScanGraph],
      conf: HypercubeConf): Either[String, ClusterLayout] = {
    designing.lockInterruptibly()
    try {
      val cluster = clusterSize
      capacity = cluster
      cache.resize(cluster.heapBytes + SemiJoinReducer.coverBytes(cluster.workingBytes))
      val layout = findOrDesign(session, sampler, joins, cluster, conf)
      layout.foreach(admit(_, conf))
      layout
    } finally designing.unlock()
  }

  /** What [[layoutFor]] would give now. It gets no place in memory, and takes none from another. */
  def preview(session: SparkSession, joins: Seq[ScanGraph], conf: HypercubeConf): Either[String, ClusterLayout] =
    findOrDesign(session, new TableSampler, joins, clusterSize, conf)

  /**
   * Whether the layout has a place. It has none if other batches' running queries hold too much, since no layout is taken
   * from under a query. A batch that has precedence counts only those that have it too.
   */
  def admit(wanted: ClusterLayout, conf: HypercubeConf): Boolean = synchronized {
    val rivals = layouts.filter(other => cache.isLeased(other) && (other.hasPrecedence || !conf.hasPrecedence))
    val fits = rivals.size < LayoutCache.MostLayoutsInUse &&
      (wanted +: rivals).map(_.definition.bytes).sum <= capacity.layoutBytes
    Option.when(cache.holds(wanted) || rivals.isEmpty || fits) {
      if (conf.hasPrecedence) wanted.claimPrecedence()
      latest = Some(wanted)
      cache.lease(wanted)
    }
  }.map(Using.resource(_)(_ => cache.charge(wanted, chargeFor(wanted.definition)))).isDefined

  def isLatest(layout: ClusterLayout): Boolean = latest.contains(layout)

  /** What the heaps cannot hold is in files. A small layout is charged for the memory that its reductions work in. */
  def chargeFor(layout: LayoutDefinition): Long = layout.bytes.max(capacity.workingBytes).min(capacity.heapBytes)

  private def layouts: Seq[ClusterLayout] = cache.items.asScala.toSeq.collect { case layout: ClusterLayout => layout }

  private def findOrDesign(
      session: SparkSession,
      sampler: TableSampler,
      joins: Seq[ScanGraph],
      cluster: ClusterSize,
      conf: HypercubeConf) = {
    val wanted = LayoutDesigner.copies(session, sampler, joins)
    val known = layouts.filter(_.isWorthAwaiting).find { layout =>
      wanted.forall(copies => layout.definition.wanted.exists(_.serves(copies))) &&
      conf.shards.forall(_ == layout.definition.spec.shards)
    }
    known.toRight(()).left.flatMap { _ =>
      if (wanted.isEmpty) Left("no two tables of the batch are joined on plain columns")
      else
        LayoutDesigner.define(session, sampler, joins, wanted, cluster, conf).map(new ClusterLayout(runtime, _, this))
    }
  }

  private def clusterSize: ClusterSize = {
    val memory = runtime.greetExecutors()
    val executors = memory.size.max(1)
    ClusterSize(
      executors,
      runtime.sparkScheduler.slots.max(executors),
      memory.values.minOption.getOrElse(1L << 30),
      runtime.freeScratchBytes)
  }
}

private object LayoutCache {

  /** Each has working memory of its own. Two nights may overlap, each on its own version. */
  private val MostLayoutsInUse = 2

  private var current: Option[LayoutCache] = None

  def of(context: SparkContext): LayoutCache = synchronized {
    if (!current.exists(_.runtime.context eq context)) current = Some(new LayoutCache(DriverRuntime.of(context)))
    current.get
  }
}
