package hypercube.spark.fixes

import hypercube.spark.runtime.codegen.ExactSubstring
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.types.StringType
import org.apache.spark.unsafe.types.UTF8String

/** Mends the functions that read up to three bytes beyond a string that ends within a character. */
object CutCharacters {
  private[fixes] def mend: PartialFunction[Expression, Expression] = {
    case part: Substring if isText(part) => ExactSubstring(part.str, part.pos, part.len)
    case end @ (_: Left | _: Right) if isText(end) => end.asInstanceOf[RuntimeReplaceable].replacement.transformUp(mend)
    case pad: StringLPad => invoke("lpad", pad)
    case pad: StringRPad => invoke("rpad", pad)
    case call @ (_: Ascii | _: Levenshtein) =>
      call.mapChildren {
        case done: StaticInvoke if done.staticObject == getClass && done.functionName == "uncut" => done
        case text if isText(text) => StaticInvoke(getClass, text.dataType, "uncut", Seq(text), returnNullable = false)
        case threshold => threshold
      }
  }

  private[fixes] def mended(call: Overlay): Expression = if (isText(call)) invoke("overlay", call) else call

  def lpad(text: UTF8String, length: Int, pad: UTF8String): UTF8String =
    if (length == text.numChars) text else text.lpad(length, pad)

  def rpad(text: UTF8String, length: Int, pad: UTF8String): UTF8String =
    if (length == text.numChars) text else text.rpad(length, pad)

  /** A negative length stands for that of the replacement. */
  def overlay(text: UTF8String, replacement: UTF8String, position: Int, length: Int): UTF8String = {
    val rest = position + (if (length < 0) replacement.numChars else length)
    UTF8String.concat(
      ExactSubstring.of(text, 1, position - 1),
      replacement,
      ExactSubstring.of(text, rest, Int.MaxValue))
  }

  /** A cut character becomes U+FFFD, as it does wherever Spark decodes a string. */
  def uncut(text: UTF8String): UTF8String = if (ExactSubstring.mayEndWithinCharacter(text)) text.makeValid() else text

  private def isText(value: Expression): Boolean = value.dataType.isInstanceOf[StringType]

  private def invoke(method: String, call: Expression): Expression =
    StaticInvoke(getClass, call.dataType, method, call.children, returnNullable = false)
}
