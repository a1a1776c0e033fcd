package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Expression, Literal, SpecializedGetters}
import org.apache.spark.sql.catalyst.parser._
import org.apache.spark.sql.catalyst.util.{ArrayData, DateTimeUtils, MapData}
import org.apache.spark.sql.types._

/**
 * A parameter whose text means the same wherever Spark pastes it. Spark's own text for -1 starts a comment after a minus,
 * and its text for a timestamp is a local time, which is ambiguous when the clocks go back.
 */
final class PastedParameter private (literal: Literal, mark: String) extends Literal(literal.value, literal.dataType) {
  override def sql: String = s" $mark${PastedParameter.textOf(value, dataType)} "
}

/** For a parser to call, since no extension sees a statement's parameters. */
object PastedParameter {
  def allIn(context: ParameterContext): ParameterContext = context match {
    case NamedParameterContext(values) => NamedParameterContext(values.transform((_, value) => of(value)))
    case PositionalParameterContext(values) => PositionalParameterContext(values.map(of))
    case HybridParameterContext(values, names) => HybridParameterContext(values.map(of), names)
  }

  /** A text that [[TextParameters]] converts where it meets a number. */
  def untyped(text: String): Literal = new PastedParameter(Literal(text), TextParameters.Mark)

  def of(value: Expression): Expression = value match {
    case literal: Literal => new PastedParameter(literal, "")
    case other => other
  }

  private def textOf(value: Any, dataType: DataType): String = (value, dataType) match {
    case (micros: Long, TimestampType) => s"TIMESTAMP_LTZ '${DateTimeUtils.microsToInstant(micros)}'"
    case (array: ArrayData, ArrayType(element, _)) => call("ARRAY", array.numElements())(part(array, _, element))
    case (map: MapData, MapType(keys, values, _)) =>
      call("MAP", map.numElements())(at => s"${part(map.keyArray(), at, keys)}, ${part(map.valueArray(), at, values)}")
    case (row: InternalRow, StructType(fields)) =>
      call("NAMED_STRUCT", fields.length)(at =>
        s"${Literal(fields(at).name).sql}, ${part(row, at, fields(at).dataType)}")
    // A view's or a function's text is parsed again, and must not seem to have a variable then.
    case (_, _: StringType) => Literal(value, dataType).sql.replaceAll("(?<=[$])(?=[{])", "' '")
    case _ => Literal(value, dataType).sql
  }

  private def part(holder: SpecializedGetters, at: Int, dataType: DataType): String =
    textOf(if (holder.isNullAt(at)) null else holder.get(at, dataType), dataType)

  private def call(function: String, count: Int)(argument: Int => String): String =
    Iterator.range(0, count).map(argument).mkString(s"$function(", ", ", ")")
}
