package hypercube.spark.executor

import java.io.BufferedOutputStream
import java.nio.file.{Files, Path}

import scala.collection.mutable
import scala.util.{Try, Using}

import hypercube.core.tile.TileBlock

/**
 * Keeps on an executor's disk the inputs that it has fetched for a single cell. What cannot be written, or read back
 * whole, is not kept, and is fetched again if it is needed.
 */
private final class CellInputStore(scratchFile: () => Path) {
  private final class Stored(val file: Path, val bytes: Long)

  private val stored = mutable.Map.empty[Int, Stored]
  private var isClosed = false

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
