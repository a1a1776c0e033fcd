package hypercube.spark.layout

import hypercube.core.layout.LayoutStorage
import hypercube.spark.runtime.ExecutorRuntime

/**
 * A forecast of what some tables take in a layout.
 *
 * @param waitingBytes what they take beyond that while they are built in one wave, since rows wait unpacked for their shards
 */
private[layout] final case class LayoutSize(bytes: Long, waitingBytes: Long) {
  def +(other: LayoutSize): LayoutSize = LayoutSize(bytes + other.bytes, waitingBytes + other.waitingBytes)

  def -(other: LayoutSize): LayoutSize = LayoutSize(bytes - other.bytes, waitingBytes - other.waitingBytes)
}

private[layout] object LayoutSize {
  val Zero: LayoutSize = LayoutSize(0, 0)

  def of(tables: Seq[LaidOutTable]): LayoutSize =
    tables.map(table => ofTable(table.copyBytes, table.census.parcelBytes)).foldLeft(Zero)(_ + _)

  /** The rows of one copy wait at a time, and that copy's shards take their place. */
  def ofTable(copyBytes: Seq[Long], parcelBytes: Long): LayoutSize =
    copyBytes.lastOption.fold(Zero)(last => LayoutSize(copyBytes.sum, (parcelBytes - last).max(0)))
}

/**
 * The room that one layout has.
 *
 * @param heapLimit like the next, a setting for each executor
 * @param spansAFault whether the layout must be one that can be built again after a fault. A night's need not be, since a
 *   night then fits a smaller one and runs its interrupted queries again
 */
private[layout] final case class LayoutRoom(
    cluster: ClusterSize,
    heapLimit: Option[Long],
    scratchLimit: Option[Long],
    spansAFault: Boolean) {
  import LayoutRoom._

  def on(executors: Int): LayoutRoom = copy(cluster = cluster.on(executors))

  def heapBytes: Long =
    heapLimit.foldLeft(ExecutorRuntime.layoutBytes(cluster.executorBytes))(_ min _) * cluster.executors

  def holds(size: LayoutSize): Boolean = lackingBytes(size) <= 0

  /** By how much a layout of this size is too large to be chosen. */
  def lackingBytes(size: LayoutSize): Long = {
    val fileBytes = scratchLimit.fold(cluster.scratchBytes / LayoutsInScratch) { each =>
      (each.toDouble * cluster.executors).toLong.min(cluster.scratchBytes)
    }
    val builders = if (spansAFault) on(cluster.executors - ExecutorsOfAFault) else this
    (size.bytes - heapBytes - LayoutStorage.heldByFiles(fileBytes)).max(builders.lackingToBuild(size))
  }

  /** Whether a layout that has been chosen can be built at all, if it takes nearly all of the disks. */
  def canBuild(size: LayoutSize): Boolean = lackingToBuild(size) <= 0

  def wavesFor(size: LayoutSize): Int = {
    val spare = (mostBytes - size.bytes).max(1)
    if (size.waitingBytes <= spare) 1 else ((WavesAtOnce * size.waitingBytes - 1) / spare + 1).min(MostWaves).toInt
  }

  /** Whether a table may also be saved for later executors. An executor cannot tell that by itself if it shares its disk. */
  def canSave(tableBytes: Long, layoutFileBytes: Long): Boolean =
    tableBytes <= (cluster.scratchBytes - layoutFileBytes) / SavedTablesInScratch

  private def lackingToBuild(size: LayoutSize): Long =
    size.bytes + size.waitingBytes * WavesAtOnce / MostWaves - mostBytes

  /** A tenth of the disks is kept for others. */
  private def mostBytes: Long = heapBytes + LayoutStorage.heldByFiles(cluster.scratchBytes / 10 * 9)
}

private[layout] object LayoutRoom {

  /** A broken link rules out the executors at both its ends. */
  val ExecutorsOfAFault: Int = 2

  /** A layout's files get one part in so many of the scratch space. Rounds and spills need the rest. */
  private val LayoutsInScratch = 3

  private val SavedTablesInScratch = 4

  /** Each wave reads the tables again. */
  private val MostWaves = 16

  /** The rows of the next wave may reach a member that is still building this one. */
  private val WavesAtOnce = 2
}
