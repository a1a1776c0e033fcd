package hypercube.spark.vector.expression

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import hypercube.core.vector.{ValueKind, VectorExpression}
import hypercube.core.vector.expression.{InputColumn, TextKernels, TextPattern}
import hypercube.spark.vector.ValueKinds
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.types.StringType
import org.apache.spark.unsafe.types.UTF8String

/**
 * The kernels for strings that have no collation.
 *
 * @param generated gives Spark's code for a call, which gets those rows that have characters beyond ASCII
 */
private final class TextRules(compile: Expression => VectorExpression, generated: Expression => VectorExpression) {
  def rule: PartialFunction[Expression, VectorExpression] = ofBytes.orElse(ofCharacters)

  private def ofBytes: PartialFunction[Expression, VectorExpression] = {
    case StartsWith(Plain(text), Bytes(sought)) => TextKernels.matches(compile(text), TextPattern.prefix(sought))
    case EndsWith(Plain(text), Bytes(sought)) => TextKernels.matches(compile(text), TextPattern.suffix(sought))
    case Contains(Plain(text), Bytes(sought)) => TextKernels.matches(compile(text), TextPattern.infix(sought))
    case Plain(Concat(parts)) if parts.nonEmpty => TextKernels.concat(parts.map(compile).toVector.asJava)
    case StringTrim(Plain(text), None) => TextKernels.trim(compile(text), true, true)
    case StringTrimLeft(Plain(text), None) => TextKernels.trim(compile(text), true, false)
    case StringTrimRight(Plain(text), None) => TextKernels.trim(compile(text), false, true)
    case OctetLength(Plain(text)) => TextKernels.length(compile(text))
  }

  private def ofCharacters: PartialFunction[Expression, VectorExpression] = {
    case call @ Length(Plain(_)) => whereAscii(call)(TextKernels.length)
    case call @ Upper(Plain(_)) => whereAscii(call)(TextKernels.changeCase(_, true))
    case call @ Lower(Plain(_)) => whereAscii(call)(TextKernels.changeCase(_, false))
    case call @ Substring(Plain(_), IntegerLiteral(position), IntegerLiteral(count)) =>
      whereAscii(call)(TextKernels.substring(_, position, count))
    case call @ LikePattern(pattern) => whereAscii(call)(TextKernels.matches(_, pattern))
  }

  /** For a call whose first argument is the string, and whose others are constants. */
  private def whereAscii(call: Expression)(kernel: VectorExpression => VectorExpression): VectorExpression = {
    val text = call.children.head
    val ofOthers = generated(
      call.withNewChildren(BoundReference(0, text.dataType, text.nullable) +: call.children.tail))
    TextKernels.asciiOrElse(ValueKinds.of(call.dataType), compile(text), kernel(new InputColumn(0)), ofOthers)
  }

  private object Plain {
    def unapply(text: Expression): Option[Expression] =
      Option.when(text.dataType.isInstanceOf[StringType] && ValueKinds.of(text.dataType) == ValueKind.BYTES)(text)
  }

  private object Bytes {
    def unapply(constant: Literal): Option[Array[Byte]] =
      PartialFunction.condOpt(constant.value) { case text: UTF8String => text.getBytes }
  }

  private object LikePattern {
    def unapply(call: Expression): Option[TextPattern] = call match {
      case Like(Plain(_), Bytes(pattern), escape) if escape <= Byte.MaxValue =>
        TextPattern.like(pattern, escape.toByte).toScala
      case _ => None
    }
  }
}
