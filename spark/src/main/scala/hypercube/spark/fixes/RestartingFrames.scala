package hypercube.spark.fixes

import scala.collection.mutable

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.execution.ExternalAppendOnlyUnsafeRowArray
import org.apache.spark.sql.execution.window.{WindowEvaluatorFactory, WindowEvaluatorFactoryBase, WindowFunctionFrame}
import org.apache.spark.sql.internal.SQLConf

/**
 * Spark's frames move their ends only forwards. These begin their partition again whenever a bound moves back, which it does a
 * few times in a year of keys.
 */
private trait RestartingFrames extends WindowEvaluatorFactoryBase {
  override protected lazy val windowFrameExpressionFactoryPairs: RestartingFrames.Factories =
    new SparksFrames(this).factories.map { case (calls, create) =>
      val specification = calls.collect { case call: WindowExpression => call.windowSpec }.head
      val bounds = RangeBounds.movingBack(specification.copy(orderSpec = orderSpec), SQLConf.get.sessionLocalTimeZone)
      // A Python window first makes each frame without a target, only to look at its class.
      calls -> { (target: InternalRow) =>
        if (bounds.isEmpty || target == EmptyRow) create(target)
        else new RestartingFrame(create(target), bounds, orderSpec.head.isAscending, childOutput)
      }
    }
}

private object RestartingFrames {
  type Factories = Seq[(mutable.Buffer[Expression], InternalRow => WindowFunctionFrame)]
}

private final class SparksFrames(window: WindowEvaluatorFactoryBase)
    extends WindowEvaluatorFactory(
      window.windowExpression,
      window.partitionSpec,
      window.orderSpec,
      window.childOutput,
      window.spillSize) {
  def factories: RestartingFrames.Factories = windowFrameExpressionFactoryPairs
}

private final class RestartingFrame(
    frame: WindowFunctionFrame,
    bounds: Seq[Expression],
    isAscending: Boolean,
    input: Seq[Attribute])
    extends WindowFunctionFrame {
  // A bound that overflows is the frame's to report, if it needs that bound.
  private val boundsOf = UnsafeProjection.create(bounds.map(TryEval), input)
  private val previous = new Array[Long](bounds.size)
  private var partition: ExternalAppendOnlyUnsafeRowArray = _

  override def prepare(rows: ExternalAppendOnlyUnsafeRowArray): Unit = {
    partition = rows
    java.util.Arrays.fill(previous, if (isAscending) Long.MinValue else Long.MaxValue)
    frame.prepare(rows)
  }

  /** A RANGE frame reads the index only to tell whether the row is its first. */
  override def write(index: Int, current: InternalRow): Unit =
    if (movesBack(boundsOf(current))) {
      frame.prepare(partition)
      frame.write(0, current)
    } else frame.write(index, current)

  override def currentLowerBound(): Int = frame.currentLowerBound()
  override def currentUpperBound(): Int = frame.currentUpperBound()

  private def movesBack(values: InternalRow): Boolean = previous.indices.foldLeft(false) { (found, at) =>
    val before = previous(at)
    if (!values.isNullAt(at)) previous(at) = values.getLong(at)
    found || (if (isAscending) previous(at) < before else previous(at) > before)
  }
}
