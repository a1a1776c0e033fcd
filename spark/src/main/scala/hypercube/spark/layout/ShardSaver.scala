package hypercube.spark.layout

import java.io.IOException
import java.nio.file.Path
import java.util.concurrent.{CancellationException, Executors, ThreadFactory, TimeUnit}

import scala.jdk.CollectionConverters._

import hypercube.core.layout.{LocalLayout, ShardFolder}
import org.apache.spark.SparkConf
import org.slf4j.LoggerFactory

/** Keeps an executor's folder at the latest standing layout, on one thread that nothing but the executor's end waits for. */
private[layout] final class ShardSaver(conf: SparkConf, threads: ThreadFactory) {

  /** None unless the engine or the worker has named one. */
  val folder: Option[ShardFolder] = conf
    .getOption(ShardSaver.FolderSetting)
    .orElse(sys.env.get(ShardSaver.FolderVariable))
    .map(name => new ShardFolder(Path.of(name)))

  private val writer = Executors.newSingleThreadExecutor(threads)

  def save(layout: LocalLayout, command: LayoutCommand.Save): Unit = for (own <- folder) writer.execute { () =>
    try {
      own.keepOnly(command.names.values.toSet.asJava, layout)
      for ((table, name) <- command.names.toSeq.sorted) {
        command.descriptions.get(table).foreach(own.describe(name, _))
        own.save(name, layout, table)
      }
    } catch {
      case _: CancellationException => // A later layout has taken its place.
      case failure: IOException => ShardSaver.log.warn(s"A layout's shards were not saved: ${failure.getMessage}")
    }
  }

  /** An embedded engine ends with its command, which may be sooner than its files are written. */
  def finish(): Unit = {
    writer.shutdown()
    writer.awaitTermination(ShardSaver.LongestFinishSeconds, TimeUnit.SECONDS)
  }
}

private[layout] object ShardSaver {
  private val FolderSetting = "spark.hypercube.layoutFolder"

  /** A cluster's machines have different folders, so there each worker tells its executors. */
  private val FolderVariable = "HYPERCUBE_LAYOUT_FOLDER"

  private val LongestFinishSeconds = 10L
  private val log = LoggerFactory.getLogger(classOf[ShardSaver])
}
