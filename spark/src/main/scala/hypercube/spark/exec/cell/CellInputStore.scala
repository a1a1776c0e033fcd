package hypercube.spark.exec.cell

import java.io.BufferedOutputStream
import java.nio.file.{Files, Path}
import java.util.concurrent.TimeUnit
import java.util.concurrent.locks.ReentrantLock

import scala.collection.mutable
import scala.util.{Try, Using}

import hypercube.core.tile.TileBlock
import hypercube.spark.layout.reduction.SurvivorFetcher
import org.apache.spark.TaskContext
import org.apache.spark.sql.hypercube.SparkSchedulerState

/**
 * Keeps on an executor's disk the inputs that it has fetched for a single cell. What cannot be written, or read back
 * whole, is not kept, and is fetched again if it is needed.
 */
private[exec] final class CellInputStore(scratchFile: () => Path) {
  private final class Stored(val file: Path, val bytes: Long)

  private val stored = mutable.Map.empty[Int, Stored]
  private val turns = mutable.Map.empty[Int, ReentrantLock]
  private var isClosed = false

  /** Lets one task at a time at an input, so that a second waits for the first one's fetch and makes none of its own. */
  def inTurn[T](input: Int, task: TaskContext)(work: => T): T = {
    val turn = synchronized(turns.getOrElseUpdate(input, new ReentrantLock))
    while (!turn.tryLock(CellInputStore.KillCheckMillis, TimeUnit.MILLISECONDS)) SparkSchedulerState.stopIfKilled(task)
    try work
    finally turn.unlock()
  }

  def get(input: Int): Option[Seq[TileBlock]] = synchronized(stored.get(input)).flatMap { kept =>
    Try(Files.readAllBytes(kept.file)).filter(_.length == kept.bytes).map(SurvivorFetcher.blocksIn).toOption
  }

  /** Returns whether the blocks are kept. */
  def put(input: Int, blocks: Seq[TileBlock]): Boolean = Try(scratchFile()).toOption.exists { file =>
    val written = Using(new BufferedOutputStream(Files.newOutputStream(file))) { out =>
      for (block <- blocks; bytes = block.bytes.get) out.write(bytes.array, bytes.position, block.header.length)
    }
    synchronized {
      remove(input)
      stored(input) = new Stored(file, blocks.map(_.header.length.toLong).sum)
      if (isClosed || written.isFailure) remove(input)
      stored.contains(input)
    }
  }

  def remove(input: Int): Unit = synchronized(stored.remove(input).foreach(_.file.toFile.delete()))

  def close(): Unit = synchronized {
    isClosed = true
    stored.keys.toSeq.foreach(remove)
  }
}

private[exec] object CellInputStore {
  private val KillCheckMillis = 100L
}
