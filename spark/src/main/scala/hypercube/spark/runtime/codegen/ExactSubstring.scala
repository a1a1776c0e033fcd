package hypercube.spark.runtime.codegen

import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.sql.catalyst.expressions.{Expression, TernaryExpression}
import org.apache.spark.sql.types.DataType
import org.apache.spark.unsafe.types.UTF8String

/** Spark's `substring` of a string, except that it never reads beyond a string that ends within a character. */
final case class ExactSubstring(first: Expression, second: Expression, third: Expression) extends TernaryExpression {
  override def dataType: DataType = first.dataType

  override def nullIntolerant: Boolean = true

  override def prettyName: String = "substring"

  override protected def nullSafeEval(text: Any, position: Any, count: Any): Any =
    ExactSubstring.of(text.asInstanceOf[UTF8String], position.asInstanceOf[Int], count.asInstanceOf[Int])

  override protected def doGenCode(context: CodegenContext, result: ExprCode): ExprCode =
    defineCodeGen(context, result, (text, position, count) => s"${getClass.getName}.of($text, $position, $count)")

  override protected def withNewChildrenInternal(
      text: Expression,
      position: Expression,
      count: Expression): Expression =
    ExactSubstring(text, position, count)
}

object ExactSubstring {
  def of(text: UTF8String, position: Int, count: Int): UTF8String =
    if (!mayEndWithinCharacter(text)) text.substringSQL(position, count)
    else {
      val last = text.numChars - 1
      val start = if (position < 0) last + 1 + position else (position - 1).max(0)
      if (start > last || start.toLong + count <= last) text.substringSQL(position, count)
      else {
        val skipped = text.substring(0, start).numBytes
        UTF8String.fromBytes(text.getBytes, skipped, text.numBytes - skipped)
      }
    }

  /** Whether one of the last three bytes begins a character for which there is no room. Valid UTF-8 has none such. */
  def mayEndWithinCharacter(text: UTF8String): Boolean = {
    def lacksRoom(room: Int): Boolean =
      room <= text.numBytes && UTF8String.numBytesForFirstByte(text.getByte(text.numBytes - room)) > room
    lacksRoom(1) || lacksRoom(2) || lacksRoom(3)
  }
}
