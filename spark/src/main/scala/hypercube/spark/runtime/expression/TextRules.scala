package hypercube.spark.runtime.expression

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import hypercube.core.vector.{ValueKind, VectorExpression}
import hypercube.core.vector.expression.{InputColumn, TextKernels, TextPattern}
import hypercube.spark.runtime.codegen.ExactSubstring
import hypercube.spark.runtime.columnar.ValueKinds
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.types.{DataType, StringType}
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
    case Plain(ConcatWs((glue @ Bytes(separator)) +: parts))
        if parts.nonEmpty && parts.forall(Plain.unapply(_).nonEmpty) =>
      val prefixed = parts.map(part => compile(Coalesce(Seq(Concat(Seq(glue, part)), Literal("")))))
      TextKernels.substring(TextKernels.concat(prefixed.toVector.asJava), 1 + separator.length, Int.MaxValue)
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
    case call @ ExactSubstring(Plain(_), IntegerLiteral(position), IntegerLiteral(count)) =>
      whereAscii(call)(TextKernels.substring(_, position, count))
    case call @ StringInstr(Plain(_), Ascii(sought)) => whereAscii(call)(TextKernels.position(_, sought))
    case call @ StringReplace(Plain(_), Ascii(sought), Bytes(other))
        if other.length <= sought.length && other.forall(_ >= 0) =>
      whereAscii(call)(TextKernels.replace(_, sought, other))
    case call @ ElementAt(
          split @ StringSplitSQL(Plain(text), Ascii(delimiter)),
          IntegerLiteral(number),
          Some(Bytes(Array())),
          false) if number > 0 =>
      whereAscii(text, call.dataType, own => call.copy(left = split.copy(str = own)))(
        TextKernels.part(_, delimiter, number))
    case call @ LikePattern(pattern) => whereAscii(call)(TextKernels.matches(_, pattern))
  }

  /** For a call whose first argument is the string, and whose others are constants. */
  private def whereAscii(call: Expression)(kernel: VectorExpression => VectorExpression): VectorExpression =
    whereAscii(call.children.head, call.dataType, text => call.withNewChildren(text +: call.children.tail))(kernel)

  /** @param call makes the call for another string */
  private def whereAscii(text: Expression, result: DataType, call: Expression => Expression)(
      kernel: VectorExpression => VectorExpression): VectorExpression = {
    val ofOthers = generated(call(BoundReference(0, text.dataType, text.nullable)))
    TextKernels.asciiOrElse(ValueKinds.of(result), compile(text), kernel(new InputColumn(0)), ofOthers)
  }

  /** A constant that is not empty. */
  private object Ascii {
    def unapply(constant: Literal): Option[Array[Byte]] =
      Bytes.unapply(constant).filter(bytes => bytes.nonEmpty && bytes.forall(_ >= 0))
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
