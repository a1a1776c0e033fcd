package hypercube.spark.layout

import java.util.Arrays
import java.util.stream.IntStream

import hypercube.core.tile.ColumnarRows
import hypercube.spark.logical.{TableKey, TableSnapshot}
import hypercube.spark.logical.scans.TableProbe
import hypercube.spark.runtime.codegen.KeyWords
import org.apache.commons.collections4.map.LRUMap
import org.apache.spark.rdd.{PartitionPruningRDD, RDD}
import org.apache.spark.sql.classic.SparkSession
import scala.collection.mutable

/** Learns by a small Spark job how a table's rows are spread over the values of a key. */
private[spark] object KeyStatistics {

  /** The driver holds a word for each, or a few objects if it has a period. */
  private val MostCountedRows = 8000000L
  private val MostCountedPeriods = 200000L

  private val ManyValues = 1000
  private val MostRowsForManyValues = 500000

  /** A layout is designed for a sample of a batch and then for all of it, and its queries wait meanwhile. */
  private val hasManyValues = new LRUMap[(String, TableKey), java.lang.Boolean](1000)

  /** Those that have so many values in their table's first rows that shards by them would be even. One job reads all the tables. */
  def withManyValues(session: SparkSession, keys: Seq[(TableSnapshot, TableKey)]): Set[(TableSnapshot, TableKey)] = {
    val asked = keys.distinct
    val known = hasManyValues.synchronized {
      asked.flatMap { case (table, key) => Option(hasManyValues.get(table.id -> key)).map((table, key) -> _) }.toMap
    }
    val unknown = asked.filterNot(known.contains).groupMap(_._1)(_._2).toSeq
    val verdicts = unknown.map { case (table, own) => words(session, table, own).mapPartitions(areMany) }
    val found = for {
      ((table, own), first) <- unknown.zip(firstOfEach(session, verdicts))
      (key, isMany) <- own.zip(first.getOrElse(Nil))
    } yield (table, key) -> Boolean.box(isMany)
    hasManyValues.synchronized(for (((table, key), isMany) <- found) hasManyValues.put(table.id -> key, isMany))
    (known ++ found).filter(_._2.booleanValue).keySet
  }

  private def firstOfEach(session: SparkSession, all: Seq[RDD[Seq[Boolean]]]): Seq[Option[Seq[Boolean]]] = {
    val firstSplits = all.zipWithIndex.map { case (verdicts, number) =>
      PartitionPruningRDD.create(verdicts, _ == 0).mapPartitions(_.take(1).map(number -> _))
    }
    lazy val found = session.sparkContext.union(firstSplits).collect().toMap
    all.indices.map(number => found.get(number).orElse(all(number).take(1).headOption))
  }

  /** By key. A table that is sorted by a key has few of its values in one chunk, so more are read. */
  private def areMany(chunks: Iterator[Seq[Array[Long]]]): Iterator[Seq[Boolean]] =
    chunks.nextOption().iterator.map { first =>
      val seen = first.map(_ => mutable.LongMap.empty[Unit])
      def note(chunk: Seq[Array[Long]]): Unit = for ((words, own) <- chunk.zip(seen))
        Arrays.stream(words).takeWhile(_ => own.size < ManyValues).forEach(own.update(_, ()))
      note(first)
      val inFirst = first.zip(seen).map { case (words, own) => own.size >= ManyValues.min(words.length / 16) }
      def verdicts = inFirst.zip(seen).map { case (isMany, own) => isMany || own.size >= ManyValues }
      var rows = 0L
      while (rows < MostRowsForManyValues && verdicts.contains(false) && chunks.hasNext) {
        val chunk = chunks.next()
        note(chunk)
        rows += chunk.map(_.length).max.max(1)
      }
      verdicts
    }

  /** A column's distinct values, with one for null. Infinite if they are many, which its first rows mostly tell. */
  def fewValues(session: SparkSession, table: TableSnapshot, column: Int): Double = {
    val key = TableKey(Seq(column -> table.columns(column).dataType))
    lazy val bySplit = words(session, table, Seq(key))
      .mapPartitions { chunks =>
        val seen = mutable.LongMap.empty[Unit]
        for (chunk <- chunks.takeWhile(_ => seen.size <= ManyValues))
          Arrays.stream(chunk.head).forEach(seen.update(_, ()))
        Iterator(Option.when(seen.size <= ManyValues)(seen.keys.toArray))
      }
      .collect()
    if (withManyValues(session, Seq(table -> key)).nonEmpty || bySplit.contains(None)) Double.PositiveInfinity
    else bySplit.flatMap(_.get).distinct.length + 1.0
  }

  def canCount(probe: TableProbe): Boolean = !probe.table.isComputed && probe.table.rows <= MostCountedRows

  /** A ceiling on the rows that the probe finds for any one row. It is 1 for a unique key, and never 0. */
  def mostPartners(session: SparkSession, probe: TableProbe): Int = probe.period
    .filter(_ => probe.table.rows <= MostCountedPeriods)
    .fold(mostRowsOfAWord(words(session, probe.table, Seq(probe.key))))(mostOverlapping(session, probe, _))

  /** Sweeps over each key's periods. One that ends at a word overlaps one that begins there. */
  private def mostOverlapping(session: SparkSession, probe: TableProbe, period: TableProbe.Period): Int = {
    val columns = (probe.key.columns.map(_._1) :+ period.first :+ period.last).distinct
    val (word, first, last) =
      (probe.key.word(columns.indexOf), columns.indexOf(period.first), columns.indexOf(period.last))
    val scan = InputScans.rows(session, probe.table.relation.get, columns.map(probe.table.columns), None)
    val events = scan.flatMap { (rows: ColumnarRows) =>
      def end(column: Int, row: Int) = Option.unless(rows.columns()(column).isNull(row))(rows.words(column)(row))
      val keys = KeyWords.of(word, rows)
      for {
        row <- 0 until rows.size
        from = end(first, row).getOrElse(Long.MinValue)
        to = end(last, row).fold(Long.MaxValue)(_ - (if (period.excludesLast) 1 else 0)) if from <= to
        event <- Seq((keys(row), from, false), (keys(row), to, true))
      } yield event
    }
    events.collect().sorted.scanLeft(0) { case (open, (_, _, isEnd)) => if (isEnd) open - 1 else open + 1 }.max.max(1)
  }

  /** The same as [[mostPartners]] for stored rows, whose columns the key numbers. */
  def mostPartnersAmong(rows: RDD[ColumnarRows], key: TableKey): Int = mostRowsOfAWord(
    words(rows, Seq(key), identity[Int] _))

  private def mostRowsOfAWord(words: RDD[Seq[Array[Long]]]): Int = {
    val all = words.collect().flatMap(_.head)
    Arrays.sort(all)
    var most = 1
    for (row <- all.indices) if (row >= most && all(row - most) == all(row)) most += 1
    most
  }

  /** For each chunk and key, the words of the rows in which no part of the key is null. */
  private def words(session: SparkSession, table: TableSnapshot, keys: Seq[TableKey]): RDD[Seq[Array[Long]]] = {
    val columns = keys.flatMap(_.columns.map(_._1)).distinct
    words(InputScans.rows(session, table.relation.get, columns.map(table.columns), None), keys, columns.indexOf(_: Int))
  }

  private def words(chunks: RDD[ColumnarRows], keys: Seq[TableKey], ordinalOf: Int => Int): RDD[Seq[Array[Long]]] = {
    val parts = keys.map(key => key.word(ordinalOf) -> key.columns.map(part => ordinalOf(part._1)))
    chunks.map { (rows: ColumnarRows) =>
      parts.map { case (word, own) =>
        val all = KeyWords.of(word, rows)
        val nullable = own.map(rows.columns()(_)).filter(_.nulls != null)
        if (nullable.isEmpty) all
        else IntStream.range(0, rows.size).filter(row => !nullable.exists(_.isNull(row))).mapToLong(all(_)).toArray
      }
    }
  }
}
