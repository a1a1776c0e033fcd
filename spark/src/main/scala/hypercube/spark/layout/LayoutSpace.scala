package hypercube.spark.layout

import java.nio.file.Path

import hypercube.core.layout.LayoutStorage
import hypercube.core.shuffle.MemoryBudget
import org.apache.spark.sql.hypercube.ExecutorStorage

/** Gives a layout some of the memory that Spark manages, and files among the executor's other scratch files. */
private[layout] final class LayoutSpace(memory: MemoryBudget, executor: ExecutorStorage) extends LayoutStorage.Host {
  override def tryReserve(bytes: Long): Boolean = memory.tryReserve(bytes)

  override def release(bytes: Long): Unit = memory.release(bytes)

  override def scratchFile(): Path = executor.scratchFile()
}
