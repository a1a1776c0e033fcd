package hypercube.spark.exec.vector.grouping

import hypercube.core.vector.spill.RowBuffer
import java.nio.{ByteBuffer, ByteOrder}
import java.util.{List => JavaList}

import hypercube.core.tile.{WordColumn, WordColumnBuilder}
import hypercube.core.vector.aggregate.{Accumulator, Aggregate}
import hypercube.core.vector.sort.{RowSorter, SortKey}
import hypercube.core.vector.{RowBatch, ValueKind}
import hypercube.spark.runtime.codegen.WordTypes
import hypercube.spark.runtime.columnar.ValueKinds
import org.apache.spark.sql.catalyst.expressions.aggregate.Percentile
import org.apache.spark.sql.catalyst.expressions.{DoubleLiteral, Literal}
import org.apache.spark.sql.types.{DataType, Decimal, DecimalType, DoubleType}

/**
 * One phase of an exact percentile.
 *
 * @param merges whether the column has Spark's buffers, and not values
 * @param fraction is given in the last phase, which yields the percentile and not a buffer
 */
private final case class PercentilePhase(
    column: Int,
    valueType: DataType,
    merges: Boolean,
    fraction: Option[Double],
    isDescending: Boolean)
    extends Aggregate.Hosted {
  override def resultKinds(inputKinds: JavaList[ValueKind]): JavaList[ValueKind] =
    JavaList.of(if (fraction.isDefined) ValueKind.FLOATING else ValueKind.BYTES)

  override def newAccumulator(): Accumulator = new PercentileAccumulator(this)
}

private object PercentilePhase {

  /** The fraction of a percentile that is covered: one of numbers that fit a word, each of which counts once. */
  def fractionOf(call: Percentile): Option[Double] = {
    val isWord = call.child.dataType match {
      case decimal: DecimalType => WordTypes.areExact(decimal)
      case other => other == DoubleType || WordTypes.areIntegers(other)
    }
    PartialFunction.condOpt(call.percentageExpression) {
      case DoubleLiteral(fraction) if isWord && call.frequencyExpression == Literal(1L) => fraction
    }
  }
}

/**
 * Lists each group's values with their counts, and merges the equal ones by sorting whenever the list has doubled.
 * Spark's buffer has a row of a value and its count after each row's length, and ends with the length -1.
 */
private final class PercentileAccumulator(phase: PercentilePhase) extends Accumulator {
  import PercentileAccumulator._

  private val unusedBits = java.lang.Long.SIZE - java.lang.Byte.SIZE * phase.valueType.defaultSize
  private var pairs = new RowBuffer(Kinds)
  private var mergedPairs = 0

  /** The pairs that are yet to be listed. */
  private val (groups, values, weights) = (newWords, newWords, newWords)
  private var waiting = 0

  /** The pairs by group and value, and how many of them have gone into results. A buffer must have each value once. */
  private lazy val order =
    if (phase.fraction.isEmpty) {
      mergeEqualPairs()
      Array.range(0, pairs.size)
    } else {
      val byValue = new SortKey(1, ValueKinds.of(phase.valueType), phase.isDescending, true)
      RowSorter.order(pairs, JavaList.of(ByGroup, byValue, ByWord), () => ())
    }
  private var done = 0

  override def grow(capacity: Int): Unit = ()

  override def bytesPerGroup: Int = 0

  override def wideBytes: Long =
    2 * pairs.bytes + RowSorter.bytesFor(pairs.size)

  override def add(batch: RowBatch, ofRows: Array[Int]): Unit = {
    val column = batch.values(phase.column)
    var row = 0
    while (row < batch.size) {
      if (!column.isNull(row)) {
        if (phase.merges) merge(ofRows(row), ByteBuffer.wrap(column.heap, column.offset(row), column.length(row)))
        else add(ofRows(row), column.words()(row), 1)
      }
      row += 1
    }
    listWaiting()
    if (pairs.size >= math.max(FewPairs, 2L * mergedPairs)) mergeEqualPairs()
  }

  override def results(first: Int, count: Int): JavaList[WordColumn] = {
    val (results, pairOf) = (new WordColumnBuilder(count), order)
    val groupOfPair = pairs.column(0).view.words
    for (group <- first until first + count) {
      val from = done
      while (done < pairOf.length && groupOfPair(pairOf(done)) == group) done += 1
      phase.fraction match {
        case None => writeBuffer(from, results)
        case Some(_) if from == done => results.addNull()
        case Some(fraction) => results.add(java.lang.Double.doubleToRawLongBits(percentile(from, fraction)))
      }
    }
    JavaList.of(results.build())
  }

  private def merge(group: Int, buffer: ByteBuffer): Unit = {
    buffer.order(ByteOrder.LITTLE_ENDIAN)
    while (buffer.getInt() != End) {
      buffer.getLong()
      val value = buffer.getLong()
      add(group, if (isDecimal) value else value << unusedBits >> unusedBits, buffer.getLong())
    }
  }

  private def writeBuffer(from: Int, to: WordColumnBuilder): Unit = {
    val length = Math.addExact(Math.multiplyExact(done - from, Integer.BYTES + RowBytes), Integer.BYTES)
    val buffer = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN)
    val (pairOf, valueOf) = (order, pairs.column(1).view.words)
    val valueBits = if (isDecimal) -1L else -1L >>> unusedBits
    var at = from
    while (at < done) {
      val pair = pairOf(at)
      buffer.putInt(Integer.reverseBytes(RowBytes)).putLong(0).putLong(valueOf(pair) & valueBits).putLong(counts(pair))
      at += 1
    }
    to.add(buffer.putInt(End).array, 0, length)
  }

  /** It lies between the two values around its position, by their distances from that. */
  private def percentile(from: Int, fraction: Double): Double = {
    var total = 0L
    for (at <- from until done) total += counts(order(at))
    val position = (total - 1) * fraction
    val (below, above) = (position.floor.toLong, position.ceil.toLong)
    var (at, seen) = (from, counts(order(from)))
    def reach(rank: Long): Long = {
      while (seen <= rank) {
        at += 1
        seen += counts(order(at))
      }
      valueAt(at)
    }
    val (low, high) = (reach(below), reach(above))
    if (low == high) number(low) else (above - position) * number(low) + (position - below) * number(high)
  }

  private def isDecimal: Boolean = phase.valueType.isInstanceOf[DecimalType]

  private def valueAt(place: Int): Long = pairs.column(1).view.words()(order(place))
  private def counts: Array[Long] = pairs.column(2).view.words

  private def number(word: Long): Double = phase.valueType match {
    case DoubleType => java.lang.Double.longBitsToDouble(word)
    case decimal: DecimalType => Decimal.createUnsafe(word, decimal.precision, decimal.scale).toDouble
    case _ => word.toDouble
  }

  private def add(group: Int, value: Long, weight: Long): Unit = {
    groups(waiting) = group.toLong
    values(waiting) = value
    weights(waiting) = weight
    waiting += 1
    if (waiting == RowBatch.MOST_ROWS) listWaiting()
  }

  private def listWaiting(): Unit = {
    pairs.add(RowBatch.of(waiting, Seq(groups, values, weights).map(new WordColumn(_, null, null)): _*))
    waiting = 0
  }

  private def mergeEqualPairs(): Unit = {
    val sorted = RowSorter.order(pairs, JavaList.of(ByGroup, ByWord), () => ())
    val (groupOf, valueOf, countOf) = (pairs.column(0).view.words, pairs.column(1).view.words, counts)
    pairs = new RowBuffer(Kinds)
    var at = 0
    while (at < sorted.length) {
      val first = sorted(at)
      var count = 0L
      while (at < sorted.length && valueOf(sorted(at)) == valueOf(first) && groupOf(sorted(at)) == groupOf(first)) {
        count += countOf(sorted(at))
        at += 1
      }
      add(groupOf(first).toInt, valueOf(first), count)
    }
    listWaiting()
    mergedPairs = pairs.size
  }
}

private object PercentileAccumulator {
  private val RowBytes = 24
  private val End = -1
  private val FewPairs = 1L << 19

  /** A pair's group, its value and its count. */
  private val Kinds = JavaList.of(ValueKind.EXACT, ValueKind.EXACT, ValueKind.EXACT)
  private val ByGroup = SortKey.ascending(0, ValueKind.EXACT)
  private val ByWord = SortKey.ascending(1, ValueKind.EXACT)

  private def newWords = new Array[Long](RowBatch.MOST_ROWS)
}
