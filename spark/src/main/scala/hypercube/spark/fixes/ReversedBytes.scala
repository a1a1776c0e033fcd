package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.catalyst.expressions.{Expression, Reverse, RuntimeReplaceable, UnaryExpression}
import org.apache.spark.sql.types.BinaryType

/** The `reverse` of a BINARY. Spark casts it to text, and keeps the order of any bytes that look like one character. */
private final case class ReversedBytes(child: Expression) extends UnaryExpression with RuntimeReplaceable {
  override lazy val replacement: Expression =
    StaticInvoke(MendedFunctions.getClass, BinaryType, "reversed", Seq(child), returnNullable = false)
  override def foldable: Boolean = child.foldable
  override def prettyName: String = "reverse"
  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
}

private object ReversedBytes {
  val mend: PartialFunction[Expression, Expression] = {
    case Reverse(value) if value.resolved && value.dataType == BinaryType => ReversedBytes(value)
  }
}
