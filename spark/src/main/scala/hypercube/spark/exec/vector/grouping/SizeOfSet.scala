package hypercube.spark.exec.vector.grouping

import hypercube.core.vector.ValueKind
import hypercube.spark.runtime.columnar.ValueKinds
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, CollectSet}
import org.apache.spark.sql.catalyst.expressions.{Expression, Size, WindowExpression}

/** `size(collect_set(x) OVER w)`, which is how one counts distinct values over a window in Spark's SQL. */
private[vector] object SizeOfSet {

  /** The window, and the value that it collects. */
  def unapply(size: Expression): Option[(WindowExpression, Expression)] = PartialFunction.condOpt(size) {
    case Size(window: WindowExpression, _) if canCount(window) =>
      window -> window.windowFunction.children.head.children.head
  }

  def canCount(window: WindowExpression): Boolean = PartialFunction.cond(window.windowFunction) {
    case AggregateExpression(set: CollectSet, _, false, None, _) =>
      !Seq(ValueKind.OPAQUE, ValueKind.FLOATING).contains(ValueKinds.of(set.child.dataType))
  }
}
