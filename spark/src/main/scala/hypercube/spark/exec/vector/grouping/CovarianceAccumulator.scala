package hypercube.spark.exec.vector.grouping

import java.lang.Double.{doubleToLongBits, longBitsToDouble}
import java.util.{Arrays, Collections, List => JavaList}

import hypercube.core.tile.WordColumn
import hypercube.core.vector.aggregate.{Accumulator, Aggregate, FloatingTotals}
import hypercube.core.vector.{RowBatch, ValueKind}

/**
 * One phase of a covariance or a correlation. Its state is the count, both means and the sum of the products of the
 * distances from them. A correlation also has each side's sum of squared distances.
 *
 * @param columns those of the two values, or else those of the states that are merged
 */
private final case class CovariancePhase(columns: Seq[Int], stateWidth: Int) extends Aggregate.Hosted {
  override def resultKinds(inputKinds: JavaList[ValueKind]): JavaList[ValueKind] =
    Collections.nCopies(stateWidth, ValueKind.FLOATING)

  override def newAccumulator(): Accumulator = new CovarianceAccumulator(this)
}

/** Follows Welford's recurrence, and merges by that of Chan, Golub and LeVeque, rounding at the steps where Spark does. */
private final class CovarianceAccumulator(phase: CovariancePhase) extends Accumulator {
  import CovarianceAccumulator._

  private var states = new Array[Double](0)

  override def grow(capacity: Int): Unit = states = Arrays.copyOf(states, capacity * Width)

  override def bytesPerGroup: Int = Width * java.lang.Double.BYTES

  override def add(batch: RowBatch, groups: Array[Int]): Unit = {
    val columns = phase.columns.map(batch.values).toArray
    var row = 0
    while (row < batch.size) {
      if (columns.length == phase.stateWidth) {
        if (!copyIfHuge(groups(row) * Width, columns, row)) merge(groups(row) * Width, columns, row)
      } else if (!columns(0).isNull(row) && !columns(1).isNull(row)) {
        update(groups(row) * Width, value(columns(0), row), value(columns(1), row))
      }
      row += 1
    }
  }

  override def results(first: Int, count: Int): JavaList[WordColumn] =
    JavaList.of(Seq.tabulate(phase.stateWidth) { part =>
      new WordColumn(
        Array.tabulate(count)(group => doubleToLongBits(states((first + group) * Width + part))),
        null,
        null)
    }: _*)

  private def update(at: Int, x: Double, y: Double): Unit = {
    val xDistance = x - states(at + MeanOfX)
    val yDistance = y - states(at + MeanOfY)
    states(at + Count) += 1
    states(at + MeanOfX) += xDistance / states(at + Count)
    states(at + MeanOfY) += yDistance / states(at + Count)
    states(at + Products) += xDistance * (y - states(at + MeanOfY))
    states(at + SquaresOfX) += xDistance * (x - states(at + MeanOfX))
    states(at + SquaresOfY) += yDistance * (y - states(at + MeanOfY))
  }

  /** As `GuardedMoments` does. False if the states are still to be merged. */
  private def copyIfHuge(at: Int, parts: Array[WordColumn], row: Int): Boolean = {
    def sum(part: Int): Double = states(at + part) + value(parts(part), row)
    val copies = states(at + Count) * value(parts(Count), row) == 0 &&
      parts.indices.exists(part => FloatingTotals.isHuge(sum(part)))
    if (copies) parts.indices.foreach(part => states(at + part) = sum(part))
    copies
  }

  private def merge(at: Int, parts: Array[WordColumn], row: Int): Unit = {
    val before = states(at + Count)
    val added = value(parts(Count), row)
    def join(part: Int, product: Double): Unit =
      if (part < parts.length)
        states(at + part) = states(at + part) + value(parts(part), row) + product * before * added
    val xDistance = value(parts(MeanOfX), row) - states(at + MeanOfX)
    val yDistance = value(parts(MeanOfY), row) - states(at + MeanOfY)
    val xStep = if (before + added == 0) 0 else xDistance / (before + added)
    val yStep = if (before + added == 0) 0 else yDistance / (before + added)
    states(at + Count) += added
    states(at + MeanOfX) += xStep * added
    states(at + MeanOfY) += yStep * added
    join(Products, xDistance * yStep)
    join(SquaresOfX, xDistance * xStep)
    join(SquaresOfY, yDistance * yStep)
  }
}

private object CovarianceAccumulator {
  private final val Count = 0
  private final val MeanOfX = 1
  private final val MeanOfY = 2
  private final val Products = 3
  private final val SquaresOfX = 4
  private final val SquaresOfY = 5
  private final val Width = 6

  private def value(doubles: WordColumn, row: Int): Double = longBitsToDouble(doubles.words()(row))
}
