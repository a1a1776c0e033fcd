package hypercube.spark.layout

import java.nio.file.Path
import java.util.concurrent.{CancellationException, Executors, ThreadFactory, TimeUnit}

import scala.jdk.CollectionConverters._
import scala.util.control.NonFatal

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

  def save(layout: LocalLayout, command: LayoutCommand.Save): Unit = {
    inTurn(_.keepOnly(command.names.values.toSet.asJava, layout))
    for ((table, name) <- command.names.toSeq.sorted) inTurn { own =>
      command.descriptions.get(table).foreach(own.describe(name, _))
      own.save(name, layout, table)
    }
  }

  def keepOnly(names: Set[String]): Unit = inTurn(_.keepOnly(names.asJava))

  /** An embedded engine ends with its command, which may be sooner than its files are written. */
  def finish(): Unit = {
    writer.shutdown()
    writer.awaitTermination(ShardSaver.LongestFinishSeconds, TimeUnit.SECONDS)
  }

  /** Spark would end an executor for any exception that left the thread. */
  private def inTurn(work: ShardFolder => Unit): Unit = for (own <- folder) writer.execute { () =>
    try work(own)
    catch {
      case _: CancellationException => // A later layout has taken its place.
      case NonFatal(failure) => ShardSaver.log.warn(s"A table's shards were not saved: $failure")
    }
  }
}

private[layout] object ShardSaver {
  private val FolderSetting = "spark.hypercube.layoutFolder"

  /** A cluster's machines have different folders, so there each worker tells its executors. */
  private val FolderVariable = "HYPERCUBE_LAYOUT_FOLDER"

  private val LongestFinishSeconds = 10L
  private val log = LoggerFactory.getLogger(classOf[ShardSaver])
}
