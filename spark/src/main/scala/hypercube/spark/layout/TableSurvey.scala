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

  /** Some rows of a table. Its scan is planned once, and again if it is wanted in short splits. */
  private final class Part(val copies: TableCopies, val rows: Long, val plan: () => RDD[ColumnarRows]) {
    val scan: RDD[ColumnarRows] = plan()
  }

  /** @param wanted each table anew, or as a change of one that is laid out. Of that, only the added files are read as a rule */
  def of(
      session: SparkSession,
      wanted: Seq[Either[TableCopies, TableChange]],
      cluster: ClusterSize): Seq[LaidOutTable] = {
    val (read, results) = wanted.map { wish =>
      val (copies, change) = (wish.fold(identity, _.copies), wish.toOption)
      val files = change.map(_.files).orElse(TableFiles.of(copies.table))
      val whole = new Part(copies, copies.table.rows, () => scanOf(session, copies, files))
      val added = change.filter(_.addedFiles.nonEmpty).map { own =>
        new Part(copies, own.addedRows, () => own.files.scan(session, copies.columns, own.addedFiles))
      }
      val slight = change.filterNot(_.needsWholeSurvey)
      def result(survey: Option[(TableSample, TableCensus)]) = LaidOutTable(
        copies,
        whole.scan,
        slight.fold(survey.get._1)(_.earlier.sample),
        slight.fold(survey.get._2) { own =>
          TableCensus.sum(own.earlier.census.scaledTo(own.keptRows) +: survey.map(_._2).toSeq)
        },
        files,
        change.map(_.merge(added.map(_.scan))),
        slight.fold(0L)(_.unsurveyedRows)
      )
      (if (slight.isDefined) added else Some(whole), result _)
    }.unzip
    val surveys = (if (read.forall(_.isEmpty)) Nil else survey(session, read.flatten, cluster)).iterator
    read.lazyZip(results).map((part, result) => result(part.map(_ => surveys.next())))
  }

  /** All parts are read in one job, so that the cores are not idle beside a small one. */
  private def survey(session: SparkSession, parts: Seq[Part], cluster: ClusterSize): Seq[(TableSample, TableCensus)] = {
    val surveys = parts.map { part =>
      val read = drawnFrom(session, part, cluster).getOrElse(part.scan)
      val sampled = (0 until SampledTasks).map(_ * read.getNumPartitions / SampledTasks).toSet
      read.mapPartitionsWithIndex(surveyor(part.copies.columns.size, part.copies.keyWords, sampled))
    }
    val replies = java.util.Arrays
      .stream(session.sparkContext.union(surveys).collect())
      .parallel
      .map(MessageSerializer.read[(Option[TableSample], TableCensus)](_))
      .toList
      .iterator
    parts.lazyZip(surveys).map { (part, survey) =>
      val tasks = Seq.fill(survey.getNumPartitions)(replies.next())
      val sample = tasks.flatMap(_._1).foldLeft(TableSample.none(part.copies.columns.size))(_.and(_))
      sample -> TableCensus.sum(tasks.map(_._2)).scaledTo(part.rows)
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

  private def scanOf(session: SparkSession, copies: TableCopies, files: Option[TableFiles]): RDD[ColumnarRows] =
    files.map(own => own.scan(session, copies.columns, own.all.indices)).getOrElse {
      InputScans.rows(session, copies.table.relation.get, copies.columns.map(copies.table.columns), None)
    }

  private def drawnFrom(session: SparkSession, part: Part, cluster: ClusterSize): Option[RDD[ColumnarRows]] =
    Option.when(part.rows >= LeastRowsToDrawFrom)(inShortSplits(session, part)).flatMap { scan =>
      val splits = scan.getNumPartitions
      val splitBytes = part.rows.toDouble * LayoutBuilder.rowBytes(part.copies.columns.size) / splits
      val drawn = draw(splits, cluster.workspaceBytes / splitBytes)
      Option.when(drawn.size < splits)(PartitionPruningRDD.create(scan, drawn).coalesce(cluster.cores))
    }

  private def inShortSplits(session: SparkSession, part: Part): RDD[ColumnarRows] = {
    val conf = session.sessionState.conf.clone()
    conf.setConfString(SQLConf.FILES_MAX_PARTITION_BYTES.key, ShortSplitBytes.min(conf.filesMaxPartitionBytes).toString)
    SQLConf.withExistingConf(conf)(part.plan())
  }

  /** @param sampled the tasks whose first chunks are the sample */
  private def surveyor(
      columns: Int,
      keys: Seq[Expression],
      sampled: Set[Int]): (Int, Iterator[ColumnarRows]) => Iterator[Array[Byte]] =
    (number, rows) => {
      val chunks = rows.map(chunk => new ColumnarRows(chunk.size, chunk.columns.take(columns))).buffered
      val sample = chunks.headOption.filter(_ => sampled(number)).map { first =>
        TableSample.of(first, keys.map(KeyWords.of(_, first)).asJava)
      }
      // Spark may send results by Kryo, which cannot write a record.
      Iterator(MessageSerializer.write((sample, TableCensus.ofSplit(chunks, keys))))
    }
}
