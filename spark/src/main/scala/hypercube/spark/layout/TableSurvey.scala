package hypercube.spark.layout

import java.util.SplittableRandom

import scala.jdk.CollectionConverters._

import hypercube.core.layout.{LayoutBuilder, TableSample}
import hypercube.core.tile.ColumnarRows
import hypercube.spark.runtime.MessageSerializer
import hypercube.spark.runtime.codegen.KeyWords
import org.apache.spark.rdd.{PartitionPruningRDD, RDD}
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.internal.SQLConf

/**
 * Reads the tables of a layout before it is built, for their samples and censuses.
 *
 * A small table is read whole. A large one is cut into short splits, and one is drawn at random from each run of a few. A hub
 * whose rows fill two such runs is always seen. One that is too large for a shard fills so many splits that it is seen wherever they lie,
 * but for a chance of about one in a billion.
 */
private[layout] object TableSurvey {
  private val LeastRowsToDrawFrom = 2000000L
  private val ShortSplitBytes = 2L << 20
  private val LongestRun = 8
  private val LeastDrawnSplits = 16

  /** How many splits are drawn, on average, from those of a hub that is too large for a shard. */
  private val DrawsOfAHub = 20
  private val SampledTasks = 4

  /** All tables are read in one job, so that the cores are not idle beside a small one. */
  def of(session: SparkSession, wanted: Seq[TableCopies], cluster: ClusterSize): Seq[LaidOutTable] = {
    val scans = wanted.map(scanOf(session, _))
    val surveys = wanted.lazyZip(scans).map { (copies, whole) =>
      val read = drawnFrom(session, copies, cluster).getOrElse(whole)
      val sampled = (0 until SampledTasks).map(_ * read.getNumPartitions / SampledTasks).toSet
      read.mapPartitionsWithIndex(surveyor(copies.keys.map(_.word(copies.columnOf(_).get)), sampled))
    }
    val replies = java.util.Arrays
      .stream(session.sparkContext.union(surveys).collect())
      .parallel
      .map(MessageSerializer.read[(Option[TableSample], TableCensus)](_))
      .toList
      .iterator
    wanted.lazyZip(scans).lazyZip(surveys).map { (copies, scan, survey) =>
      val tasks = Seq.fill(survey.getNumPartitions)(replies.next())
      val sample = tasks.flatMap(_._1).foldLeft(TableSample.none(copies.columns.size))(_.and(_))
      val census = tasks.map(_._2).foldLeft(TableCensus.Empty)(_.and(_))
      LaidOutTable(copies, scan, sample, census.scaledTo(copies.table.rows))
    }
  }

  /**
   * The same arguments always give the same splits.
   *
   * @param splitsOfAHub how many the rows of a key fill if its shard cannot be built
   */
  def draw(splits: Int, splitsOfAHub: Double): Set[Int] = {
    val run = (splitsOfAHub / DrawsOfAHub).toInt.min(splits / LeastDrawnSplits).min(LongestRun).max(1)
    val random = new SplittableRandom(0)
    (0 until splits by run).map(first => first + random.nextInt(run.min(splits - first))).toSet
  }

  private def scanOf(session: SparkSession, copies: TableCopies): RDD[ColumnarRows] =
    InputScans.rows(session, copies.table.relation.get, copies.columns.map(copies.table.columns), None)

  private def drawnFrom(session: SparkSession, copies: TableCopies, cluster: ClusterSize): Option[RDD[ColumnarRows]] =
    Option.when(copies.table.rows >= LeastRowsToDrawFrom)(inShortSplits(session, copies)).flatMap { scan =>
      val splits = scan.getNumPartitions
      val splitBytes = copies.table.rows.toDouble * LayoutBuilder.rowBytes(copies.columns.size) / splits
      val drawn = draw(splits, cluster.workspaceBytes / splitBytes)
      Option.when(drawn.size < splits)(PartitionPruningRDD.create(scan, drawn).coalesce(cluster.cores))
    }

  private def inShortSplits(session: SparkSession, copies: TableCopies): RDD[ColumnarRows] = {
    val conf = session.sessionState.conf.clone()
    conf.setConfString(SQLConf.FILES_MAX_PARTITION_BYTES.key, ShortSplitBytes.min(conf.filesMaxPartitionBytes).toString)
    SQLConf.withExistingConf(conf)(scanOf(session, copies))
  }

  /** @param sampled the tasks whose first chunks are the sample */
  private def surveyor(
      keys: Seq[Expression],
      sampled: Set[Int]): (Int, Iterator[ColumnarRows]) => Iterator[Array[Byte]] =
    (number, rows) => {
      val chunks = rows.buffered
      val sample = chunks.headOption.filter(_ => sampled(number)).map { first =>
        TableSample.of(first, keys.map(KeyWords.of(_, first)).asJava)
      }
      // Spark may send results by Kryo, which cannot write a record.
      Iterator(MessageSerializer.write((sample, TableCensus.ofSplit(chunks, keys))))
    }
}
