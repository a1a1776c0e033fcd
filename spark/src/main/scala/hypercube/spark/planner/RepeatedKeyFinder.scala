package hypercube.spark.planner

import java.util.Arrays
import java.util.concurrent.locks.ReentrantLock

import scala.collection.mutable

import com.google.common.cache.{Cache, CacheBuilder}
import hypercube.core.tile.{ColumnarRows, RadixSorter}
import hypercube.spark.layout.InputScans
import hypercube.spark.ledger.QueryListener
import hypercube.spark.logical.TableSnapshot
import hypercube.spark.runtime.ClusterModel
import hypercube.spark.runtime.codegen.{KeyWords, MayRepeat, RepeatedKeys}
import hypercube.spark.runtime.scope.QueryScopes
import org.apache.spark.HashPartitioner
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.expressions.BoundReference
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.util.sketch.BloomFilter

/** Finds by a Spark job which values of a nearly unique key repeat. A snapshot never changes, so the answer is kept. */
private[spark] object RepeatedKeyFinder {

  /** A table, and the places of the key's columns in it. */
  type Source = (TableSnapshot, Seq[Int])

  /** With this many, a filter takes 24 MB at most. */
  private val MostRows: Long = 200000000L
  private val MostRepeatedShare: Double = 0.2
  private val FalsePositives: Double = 0.01
  private val SampledRows: Long = 50000L
  private val TaskRows: Long = 500000L
  private val KeptAnswers: Long = 32L

  private val known: Cache[(String, Seq[Source]), Option[RepeatedKeys]] =
    CacheBuilder.newBuilder().maximumSize(KeptAnswers).build[(String, Seq[Source]), Option[RepeatedKeys]]()
  private val finding: ReentrantLock = new ReentrantLock

  private final case class Repeats(hashes: Array[Long], theirRows: Long, allRows: Long)

  /**
   * Among the rows of all the sources together. None if many rows share their keys, or if that is not known and
   * no query is being run.
   *
   * @param query gives the listener of this thread's query. Like a reduction's filters, the hashes travel before any
   *   estimate, and the query that first asks counts their bytes
   */
  def of(session: SparkSession, sources: Seq[Source], query: () => QueryListener): Option[RepeatedKeys] = {
    val question = session.sparkContext.applicationId -> sources
    def answer = Option(known.getIfPresent(question))
    if (sources.map(_._1.rows).sum > ClusterModel.planned(session).magnify.rowLimit(MostRows)) None
    else
      answer.getOrElse {
        if (MeasuredSizes.mustGuess() || !QueryScopes.of(session.sparkContext).isInQuery) None
        else {
          finding.lockInterruptibly()
          try
            answer
              .orElse(
                MeasuredSizes
                  .apart(session)(find(session, sources, query()))
                  .tapEach(known.put(question, _))
                  .headOption)
              .flatten
          finally finding.unlock()
        }
      }
  }

  /** A sample by hash has all the rows of its keys, so it tells cheaply whether the rest is worth sorting. */
  private def find(session: SparkSession, sources: Seq[Source], listener: QueryListener): Option[RepeatedKeys] = {
    val rows = sources.map(_._1.rows).sum
    val hashes = session.sparkContext.union(sources.map(hashesOf(session, _)))
    val oneIn = 1 + rows / SampledRows
    val cluster = ClusterModel.of(session.sparkContext)
    def sent(words: Long): Unit = listener.sent(0, words * java.lang.Long.BYTES)
    def ifFewRepeat(some: RDD[Array[Long]], tasks: Int): Option[Seq[Array[Long]]] = {
      val found = repeatsIn(some, tasks)
      val sorted = found.map(_.allRows).sum
      sent(sorted - sorted / cluster.executors + cluster.movesToDriver * found.map(_.hashes.length.toLong).sum)
      Option.when(found.map(_.theirRows).sum <= MostRepeatedShare * sorted)(found.map(_.hashes))
    }
    for {
      _ <- ifFewRepeat(hashes.map(Arrays.stream(_).filter(_ % oneIn == 0).toArray), tasks = 1)
      repeated <- ifFewRepeat(hashes, tasks = (1 + rows / TaskRows).toInt)
    } yield {
      val filter = BloomFilter.create(1L + repeated.map(_.length).sum, FalsePositives)
      repeated.foreach(_.foreach(filter.putLong))
      if (!cluster.sharesDriversProcess) sent(filter.bitSize / java.lang.Long.SIZE * cluster.executors)
      RepeatedKeys(sources.map { case (table, key) => table.id -> key })(session.sparkContext.broadcast(filter))
    }
  }

  private def hashesOf(session: SparkSession, source: Source): RDD[Array[Long]] = {
    val (table, key) = source
    val read = key.distinct
    val hash =
      MayRepeat.hashOf(key.map(at => BoundReference(read.indexOf(at), table.columns(at).dataType, nullable = true)))
    InputScans
      .rows(session, table.relation.get, read.map(table.columns), None)
      .map((rows: ColumnarRows) => KeyWords.of(hash, rows))
  }

  private def repeatsIn(hashes: RDD[Array[Long]], tasks: Int): Seq[Repeats] =
    hashes
      .flatMap(byTask(_, tasks))
      .partitionBy(new HashPartitioner(tasks))
      .mapPartitions(parts => Iterator(repeatsAmong(Array.concat(parts.map(_._2).toSeq: _*))))
      .collect()
      .toSeq

  private def byTask(hashes: Array[Long], tasks: Int): Seq[(Int, Array[Long])] = {
    val parts = Array.fill(tasks)(new mutable.ArrayBuilder.ofLong)
    for (at <- hashes.indices) parts(((hashes(at) >>> Integer.SIZE) * tasks >>> Integer.SIZE).toInt).addOne(hashes(at))
    parts.indices.map(task => task -> parts(task).result())
  }

  private def repeatsAmong(unsorted: Array[Long]): Repeats = {
    val sorter = new RadixSorter(unsorted.length)
    sorter.sortBy(unsorted, null)
    val hashes = sorter.words
    val repeated = new mutable.ArrayBuilder.ofLong
    var (first, rows) = (0, 0L)
    while (first < hashes.length) {
      var end = first + 1
      while (end < hashes.length && hashes(end) == hashes(first)) end += 1
      if (end - first > 1) {
        repeated.addOne(hashes(first))
        rows += end - first
      }
      first = end
    }
    Repeats(repeated.result(), rows, hashes.length.toLong)
  }
}
