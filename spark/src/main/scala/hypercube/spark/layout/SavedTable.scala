package hypercube.spark.layout

import java.io.{ByteArrayInputStream, ObjectInputFilter, ObjectInputStream}
import java.nio.file.{Files, Path}
import java.util.UUID

import scala.util.Try

import com.google.common.hash.Hashing
import hypercube.core.layout.ShardFolder
import hypercube.spark.logical.FiledTable
import org.apache.commons.lang3.SerializationUtils
import org.apache.spark.{SPARK_VERSION, SparkContext}

/**
 * The description that lies beside a table's shards in a [[ShardFolder]].
 *
 * @param checksum of all its shards, so that those of two buildings never mix unless they are equal
 */
private[layout] final case class SavedTable(
    outline: TableOutline,
    shards: Int,
    heavyKeys: Vector[Long],
    checksum: Long) {

  /** Each build of the engine gives another, since it may pack or hash rows differently. */
  def name: String = TableOutline.digestOf(SavedTable.build, outline.id, shards, heavyKeys, checksum)

  def bytes: Array[Byte] = SerializationUtils.serialize(this)
}

private[layout] object SavedTable {
  private val LeastRowsSetting = "spark.hypercube.leastSavedRows"

  /** Fewer are laid out again in about the time that it takes to look for them. */
  private val DefaultLeastRows = 1000000L

  private val Classes = ObjectInputFilter.Config.createFilter(
    "!scala.collection.immutable.LazyList*;!java.lang.invoke.*;hypercube.spark.layout.SavedTable;hypercube.spark.layout.Table*;" +
      "hypercube.spark.logical.DataFile;hypercube.core.layout.*;scala.collection.**;scala.Tuple2*;scala.Option;scala.Some;" +
      "scala.None$;scala.runtime.ModuleSerializationProxy;java.lang.*;java.util.*;!*")

  /**
   * The jars of the core, the extension and the store. Where classes lie in folders, it only tells those apart. A process whose
   * jars have been deleted shares its files with no other.
   */
  private lazy val build: String = Try {
    val store = Try[Class[_]](Class.forName("hypercube.store.Store", false, getClass.getClassLoader)).toOption
    val sources = (Seq[Class[_]](classOf[ShardFolder], classOf[FiledTable]) ++ store).map { own =>
      Path.of(own.getProtectionDomain.getCodeSource.getLocation.toURI)
    }
    val contents = sources.distinct.map { path =>
      if (Files.isDirectory(path)) path else Hashing.farmHashFingerprint64.hashBytes(Files.readAllBytes(path))
    }
    (SPARK_VERSION +: contents).mkString(" ")
  }.getOrElse(UUID.randomUUID.toString)

  /** Whether a layout that moves so many rows is worth its files. */
  def isWorthIt(context: SparkContext, movedRows: Long): Boolean =
    movedRows >= context.getConf.getLong(LeastRowsSetting, DefaultLeastRows)

  /** None if it is not one, as when another build has written it. */
  def read(bytes: Array[Byte]): Option[SavedTable] = Try {
    val in = new ObjectInputStream(new ByteArrayInputStream(bytes))
    in.setObjectInputFilter(Classes)
    in.readObject().asInstanceOf[SavedTable]
  }.toOption
}
